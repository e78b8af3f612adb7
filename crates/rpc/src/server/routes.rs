//! The HTTP routes: `POST` anywhere is JSON-RPC; `GET` serves `/`, `/health` and `/metrics`.

use std::time::Instant;

use bytes::Bytes;
use http::StatusCode;
use metrics::gauge;
use serde_json::json;

use super::Server;
use super::gate::Pass;
use super::http::{DRAIN, FOLLOWERS, HEALTH, LIVE, READS, Target};
use super::response::{JSON, Response};
use crate::attempt::Stamp;
use crate::budget::{Claim, Hold};
use crate::error::Error;
use crate::methods::holders::stock;
use crate::reply::{Reply, with_kept};
use crate::request::{Origin, Request};
use crate::seat::Seat;
use crate::{Role, Status, prometheus};

const TEXT: &str = "text/plain; charset=utf-8";
const PAGE: &str = include_str!("../../page/index.html");
const LOOKUP_SCRIPT: &str = include_str!("../../page/lookup.js");
const PAGE_SCRIPT: &str = include_str!("../../page/status.js");

impl Server {
    pub(super) async fn respond(
        &self,
        target: Target,
        pass: Pass,
        (body, hold): (Vec<u8>, Hold),
        arrived: Instant,
        stamp: Option<Stamp>,
        seat: &Seat,
    ) -> Response {
        match target {
            Target::Post { attempt, reads_any_size, refuses_stale } => {
                let mut request =
                    Request::new(&self.api, &pass.client, Origin::Http(seat), hold, arrived);
                (request.attempt, request.arrived) =
                    (attempt, attempt.began(arrived, stamp, &*self.api.backend));
                (request.reads_any_size, request.refuses_stale) = (reads_any_size, refuses_stale);
                if !pass.is_current {
                    request.keep_recovering();
                }
                let reply = request.reply(&body).await;
                let status = match reply.is_for_another {
                    true => StatusCode::SERVICE_UNAVAILABLE,
                    false => StatusCode::OK,
                };
                Response::new(status, JSON, reply)
            }
            Target::Encoded => {
                let error = Error::invalid_request("content-encoding is not supported");
                Response::refusal(StatusCode::UNSUPPORTED_MEDIA_TYPE, error)
                    .with("accept-encoding", "identity")
            }
            Target::Get(path) => {
                if matches!(&*path, HEALTH | DRAIN | FOLLOWERS | LIVE) {
                    stock::known(&self.api, &*path != HEALTH).await;
                }
                self.get(&path, hold)
            }
            Target::WebSocket(handshake) => {
                let cause = ok(TEXT, format!("{}\n", handshake.err().unwrap_or_default()));
                with_status(StatusCode::BAD_REQUEST, cause).with("sec-websocket-version", "13")
            }
            Target::Preflight(asked) => {
                let allowed = Response::empty(StatusCode::NO_CONTENT)
                    .with("access-control-allow-methods", "GET, POST")
                    .with("access-control-max-age", "86400");
                asked
                    .iter()
                    .fold(allowed, |it, asked| it.with("access-control-allow-headers", asked))
            }
            Target::Other => {
                with_status(StatusCode::METHOD_NOT_ALLOWED, ok(TEXT, "use POST for JSON-RPC\n"))
                    .with("allow", "GET, HEAD, OPTIONS, POST")
            }
        }
    }

    fn get(&self, path: &str, hold: Hold) -> Response {
        match path {
            "/" => ok("text/html; charset=utf-8", PAGE),
            "/lookup.js" => ok("text/javascript; charset=utf-8", LOOKUP_SCRIPT),
            "/status.js" => ok("text/javascript; charset=utf-8", PAGE_SCRIPT),
            "/metrics" => {
                gauge!("forewarn_rpc_held_bytes").set(self.api.budget.used() as f64);
                let text = counted(prometheus::render(), hold, Claim::Request);
                text.map_or_else(busy, |text| ok("text/plain; version=0.0.4", text))
            }
            HEALTH | DRAIN | FOLLOWERS | LIVE | READS => {
                let status = self.api.backend.status();
                let problem = if path == READS {
                    self.problem_for_reads(&status)
                } else {
                    self.problem(&status, path == DRAIN || path == FOLLOWERS)
                };
                let code = match problem {
                    None if path == FOLLOWERS && status.role == Role::Leader => {
                        StatusCode::NOT_FOUND
                    }
                    None => StatusCode::OK,
                    Some(_) if path == LIVE => StatusCode::OK,
                    Some(_) if path == DRAIN || path == FOLLOWERS => self.status_to_drain(&status),
                    Some(_) => StatusCode::SERVICE_UNAVAILABLE,
                };
                let Status { role, head, lag, .. } = status;
                let body = json!({
                    "healthy": problem.is_none(), "problem": problem,
                    "role": role, "head": head, "lag": lag,
                });
                let text = counted(format!("{body}\n"), hold, Claim::Input);
                text.map_or_else(busy, |text| with_status(code, ok(JSON, text)))
            }
            _ => with_status(StatusCode::NOT_FOUND, ok(TEXT, "try /, /health or /metrics\n")),
        }
    }
}

/// `None` if the budget has no room for it.
fn counted(text: String, mut hold: Hold, claim: Claim) -> Option<Bytes> {
    hold.grow(text.capacity(), claim).then(|| with_kept(text.into_bytes(), hold))
}

fn busy() -> Response {
    Response::refusal(StatusCode::SERVICE_UNAVAILABLE, Error::out_of_memory())
}

fn ok(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    Response::new(StatusCode::OK, content_type, Reply::of(body))
}

fn with_status(status: StatusCode, response: Response) -> Response {
    Response { status, ..response }
}
