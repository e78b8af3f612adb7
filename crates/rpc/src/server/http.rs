//! The HTTP routes: `POST` anywhere is JSON-RPC; `GET` serves `/`, `/health` and `/metrics`, or
//! upgrades to a WebSocket.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use metrics::gauge;
use serde_json::json;
use tokio::time::timeout;

use super::Server;
use super::intake::{Intake, too_large};
use crate::budget::Hold;
use crate::error::Error;
use crate::limits::{HEALTHY_LAG_MAX, STALL_TIMEOUT};
use crate::reply::Reply;
use crate::request::{Origin, Request};
use crate::seat::Seat;
use crate::{Role, Status, prometheus};

pub(super) type Response = hyper::Response<Reply>;

/// A connection's read buffer, and so the longest request head.
pub(super) const BUFFER_BYTES_MAX: usize = 16 << 10;

const JSON: &str = "application/json";
const TEXT: &str = "text/plain; charset=utf-8";
const PAGE: &str = include_str!("../../page/index.html");
const PAGE_SCRIPT: &str = include_str!("../../page/status.js");

impl Server {
    pub(super) async fn respond(
        self: &Arc<Self>,
        request: hyper::Request<Incoming>,
        seat: &Seat,
    ) -> Result<Response, Infallible> {
        let mut response = match (request.method(), request.uri().path()) {
            (&Method::POST, _) => match self.read_body(request.into_body(), seat).await {
                Ok((body, hold)) => typed(
                    JSON,
                    Request::new(&self.api, Origin::Http(seat), hold).reply(&body).await,
                ),
                Err((status, error)) => with_status(status, typed(JSON, Reply::refusal(error))),
            },
            (&Method::GET, _) if request.headers().contains_key(header::SEC_WEBSOCKET_KEY) => {
                return Ok(self.upgrade(request));
            }
            (&Method::GET | &Method::HEAD, path) => self.get(path),
            (&Method::OPTIONS, _) => preflight(&request),
            _ => with_status(StatusCode::METHOD_NOT_ALLOWED, ok(TEXT, "use POST for JSON-RPC\n")),
        };
        // The port is public and takes no credentials, so any page may call it.
        let headers = response.headers_mut();
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        if self.stopping.load(Relaxed) {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    async fn read_body(
        &self,
        mut body: Incoming,
        seat: &Seat,
    ) -> Result<(Vec<u8>, Hold), (StatusCode, Error)> {
        let limit = self.api.limits.request_bytes_max;
        let mut intake = Intake::new(&self.api, seat);
        let read = async {
            // Most clients read no reply until they have sent everything, so a refused body is
            // read to its end, within reason.
            while intake.size() <= 4 * limit
                && let Some(frame) = body.frame().await
            {
                let Ok(chunk) = frame?.into_data() else { continue };
                if intake.size() + chunk.len() > limit {
                    intake.discard();
                }
                intake.push(&chunk).await;
            }
            Ok::<_, hyper::Error>(())
        };
        let bad = |status, cause: &str| Err((status, Error::invalid_request(cause)));
        match timeout(STALL_TIMEOUT, read).await {
            Ok(Ok(())) if intake.size() > limit => {
                bad(StatusCode::PAYLOAD_TOO_LARGE, &too_large(limit))
            }
            Ok(Ok(())) => intake.finish().map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error)),
            Ok(Err(_)) => bad(StatusCode::BAD_REQUEST, "the request's body is malformed"),
            Err(_) => bad(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive in time"),
        }
    }

    fn get(&self, path: &str) -> Response {
        match path {
            "/" => ok("text/html; charset=utf-8", PAGE),
            "/status.js" => ok("text/javascript; charset=utf-8", PAGE_SCRIPT),
            "/metrics" => {
                gauge!("forewarn_rpc_held_bytes").set(self.api.budget.used() as f64);
                ok("text/plain; version=0.0.4", prometheus::render())
            }
            "/health" => {
                let status = self.api.backend.status();
                let problem = self.problem(&status);
                let code =
                    problem.as_ref().map_or(StatusCode::OK, |_| StatusCode::SERVICE_UNAVAILABLE);
                let Status { role, head, lag, .. } = status;
                let body = json!({
                    "healthy": problem.is_none(), "problem": problem,
                    "role": role, "head": head, "lag": lag,
                });
                with_status(code, ok(JSON, format!("{body}\n")))
            }
            _ => with_status(StatusCode::NOT_FOUND, ok(TEXT, "try /, /health or /metrics\n")),
        }
    }

    /// Why a load balancer should send its clients elsewhere.
    fn problem(&self, status: &Status) -> Option<String> {
        Some(match status {
            Status { alarm: Some(alarm), is_halted: true, .. } => format!("alarm: {alarm}"),
            _ if self.stopping.load(Relaxed) => "stopping".into(),
            Status { role: Role::Recovering, .. } => "recovering".into(),
            Status { leader: None, .. } => "no leader is known".into(),
            Status { lag, .. } if *lag > HEALTHY_LAG_MAX => format!("{lag} entries behind"),
            _ => return None,
        })
    }
}

fn preflight(request: &hyper::Request<Incoming>) -> Response {
    let mut response = with_status(StatusCode::NO_CONTENT, Response::default());
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST"));
    headers.insert(header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400"));
    if let Some(asked) = request.headers().get(header::ACCESS_CONTROL_REQUEST_HEADERS) {
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, asked.clone());
    }
    response
}

fn ok(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    typed(content_type, Reply::of(body))
}

fn typed(content_type: &'static str, body: Reply) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub(super) fn with_status(status: StatusCode, mut response: Response) -> Response {
    *response.status_mut() = status;
    response
}
