//! Admits an HTTP request by its head: by the page that sends it, the balancer that speaks for it, and its key.
//!
//! A balancer's connection carries many clients, so each request is judged by itself. A key is hashed as it is
//! parsed, and nothing later has its text.

use std::net::IpAddr;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use forewarn_cluster::{ClientRole, KeyHash};
use http::StatusCode;
use metrics::counter;

use super::Server;
use super::http::{Head, Target};
use super::response::{Readers, Response};
use crate::clients::Client;
use crate::error::Error;
use crate::methods::unknown_outcome;
use crate::request::RECOVERING;

/// What a request says of who sends it.
pub(super) struct Sender {
    /// From its path, and from `Authorization`. A proxy may use that header for a secret of its own.
    pub keys: [Option<KeyHash>; 2],
    /// Its `Origin`, unless that is this server.
    pub origin: Option<String>,
    /// Whether it has a `Forewarn-` header.
    pub is_balancer: bool,
}

pub(super) struct Pass {
    pub client: Arc<Client>,
    /// False if the node was not serving, and so went by an access that may be out of date.
    pub is_current: bool,
}

/// The key in an `Authorization` header.
pub(super) fn key_in_header(value: &[u8]) -> Option<KeyHash> {
    let (scheme, rest) = value.split_at(memchr::memchr(b' ', value)?);
    if scheme.eq_ignore_ascii_case(b"basic") {
        let pair = BASE64_STANDARD.decode(rest.trim_ascii()).ok()?;
        return Some(KeyHash::of(pair[memchr::memchr(b':', &pair)? + 1..].trim_ascii()));
    }
    scheme.eq_ignore_ascii_case(b"bearer").then(|| KeyHash::of(rest.trim_ascii()))
}

/// The key that a path begins with, and the path without it.
pub(super) fn key_in_path(path: &str) -> (Option<KeyHash>, &str) {
    let Some(keyed) = path.strip_prefix('/').filter(|it| it.starts_with(KeyHash::KEY_PREFIX))
    else {
        return (None, path);
    };
    let (key, rest) = keyed.find('/').map_or((keyed, "/"), |at| keyed.split_at(at));
    (Some(KeyHash::of(key.as_bytes())), rest)
}

impl Server {
    /// For a refusal that comes before a request's origin is known.
    pub(super) fn readers_of_all(&self) -> Readers {
        if self.api.roll().0.allows_any_origin() { Readers::Any } else { Readers::Own }
    }

    /// Also takes out of `head` what is not believed.
    pub(super) fn admit(
        &self,
        head: &mut Head,
        from: Option<IpAddr>,
    ) -> (Result<Pass, Box<Response>>, Readers) {
        let is_second = matches!(head.target, Target::Post { attempt, .. } if attempt.is_second);
        match self.judge(head, from) {
            // Its body is not kept, and may be a payment whose first try was let in.
            (Err(refusal), readers) if is_second && refusal.status.is_client_error() => {
                (Err(Response::refusal(StatusCode::OK, unknown_outcome()).into()), readers)
            }
            verdict => verdict,
        }
    }

    fn judge(
        &self,
        head: &mut Head,
        from: Option<IpAddr>,
    ) -> (Result<Pass, Box<Response>>, Readers) {
        let (roll, is_current) = self.api.roll();
        let readers = match &head.sender.origin {
            _ if roll.allows_any_origin() => Readers::Any,
            Some(origin) if roll.lists_origin(origin) => Readers::Only(origin.clone()),
            Some(_) if !head.target.is_health() => {
                let cause =
                    "pages of that origin may not call; see `forewarn set-access --origins`";
                return (
                    Err(refuse(StatusCode::FORBIDDEN, "origin", cause, is_current)),
                    Readers::Own,
                );
            }
            _ => Readers::Own,
        };
        let is_believed = roll.is_balancer(from);
        if !is_believed {
            (head.time_ms, head.manner.is_proxied) = (None, false);
        }
        let mut keys = head.sender.keys.iter().flatten().peekable();
        let has_key = keys.peek().is_some();
        let client = match keys.find_map(|key| roll.find(key)).or(roll.anonymous.as_ref()) {
            _ if head.target.is_public() => Ok(&self.api.clients.peer),
            None if has_key => {
                let cause = "the key is not that of any client";
                Err(refuse(StatusCode::UNAUTHORIZED, "unknown_key", cause, is_current))
            }
            None => {
                let cause = "a client's key is needed, as `Authorization: Bearer KEY`, as the password of basic \
                             authentication, or as the path /KEY";
                Err(refuse(StatusCode::UNAUTHORIZED, "no_key", cause, true))
            }
            // Served as a first try, a second one could be refused though its payment is made.
            Some(_) if head.sender.is_balancer && !is_believed => {
                let from = from.map_or("this address".into(), |it| it.to_canonical().to_string());
                let cause = format!(
                    "{from} sends Forewarn- headers, and is not a named balancer; see `forewarn set-access --balancers`"
                );
                Err(refuse(StatusCode::FORBIDDEN, "balancer", &cause, is_current))
            }
            Some(client) if matches!(head.target, Target::Get(_)) => client
                .require(&[ClientRole::Monitor], "this page")
                .map(|()| client)
                .map_err(|error| match is_current {
                    true => Response::refusal(StatusCode::FORBIDDEN, error).into(),
                    false => unsure(),
                }),
            Some(client) => Ok(client),
        };
        (client.map(|client| Pass { client: client.clone(), is_current }), readers)
    }
}

/// An order that this node has yet to apply may let the request in, and so may another node.
fn unsure() -> Box<Response> {
    Response::refusal(StatusCode::SERVICE_UNAVAILABLE, Error::unavailable(RECOVERING)).into()
}

fn refuse(status: StatusCode, reason: &'static str, cause: &str, is_sure: bool) -> Box<Response> {
    if !is_sure {
        return unsure();
    }
    counter!("forewarn_rpc_denied_total", "reason" => reason).increment(1);
    let refusal = Response::refusal(status, Error::unauthorized(cause));
    Box::new(match status {
        StatusCode::UNAUTHORIZED => refusal
            .with("www-authenticate", "Basic realm=\"forewarn\"")
            .with("www-authenticate", "Bearer realm=\"forewarn\""),
        _ => refusal,
    })
}
