//! HTTP/1.1 requests from bytes (RFC 9112), with `httparse`.
//!
//! A proxy in front must never disagree with this about where a request ends. So a request whose
//! length could be read two ways is refused, and its connection closed.

use std::io;
use std::mem::MaybeUninit;

use futures::FutureExt;
use http::{StatusCode, Uri};
use httparse::Status::{Complete, Partial};
use tokio::io::AsyncBufReadExt;
use tokio::time::timeout;

use super::clocks::Stamped;
use super::gate::{Sender, key_in_header, key_in_path};
use super::intake::Intake;
use super::socket::{BUFFER_BYTES_MAX, Input};
use crate::attempt::Attempt;
use crate::error::Error;
use crate::limits::STALL_TIMEOUT;

pub(super) const HEALTH: &str = "/health";
/// A query, since an older node ignores that, and would answer another path with 404.
pub(super) const DRAIN: &str = "/health?drain";
/// The same, but it drains the leader too, whose own clients' payments have no hints.
pub(super) const FOLLOWERS: &str = "/health?followers";
/// For a supervisor, which must not restart a node for a problem that only time cures.
pub(super) const LIVE: &str = "/health?live";
/// For a balancer's last resort, when no node has a leader.
pub(super) const READS: &str = "/health?reads";
/// A balancer with so many other nodes can spare the leader, even if one of them then fails.
const OTHERS_MIN: usize = 2;
const HEADERS_MAX: usize = 100;
/// Any of these shows that a request comes through a proxy.
const PROXY_HEADERS: [&str; 5] =
    ["forewarn-request", "forwarded", "via", "x-forwarded-for", "x-real-ip"];
const BALANCER_HEADERS: [&str; 3] = ["forewarn-request", "forewarn-try", "forewarn-time"];
/// viem calls `fetch`, which adds one of these wherever it runs. ethers under Node sends none, and asks
/// for gzip alone.
const FETCH_HEADERS: [&str; 4] = ["accept", "user-agent", "sec-fetch-mode", "cf-worker"];
/// A body is read to its end if it has no more than this many times the limit.
pub(super) const OVERRUN_MAX: usize = 4;

/// What a request says before its body.
pub(super) struct Head {
    pub target: Target,
    pub sender: Sender,
    /// `None` if the body comes in chunks.
    pub length: Option<usize>,
    pub expects_continue: bool,
    /// The time that a balancer gives it.
    pub time_ms: Option<u64>,
    pub manner: Manner,
}

/// How a request wants to be answered.
#[derive(Clone, Copy)]
pub(super) struct Manner {
    /// False for `HEAD`, whose reply ends at its head whatever the status.
    pub body_wanted: bool,
    pub keep_alive: bool,
    /// HTTP/1.0 closes unless told otherwise.
    pub is_old: bool,
    pub is_proxied: bool,
}

impl Manner {
    pub const LAST: Self =
        Self { body_wanted: true, keep_alive: false, is_old: false, is_proxied: false };
}

pub(super) enum Target {
    Post {
        attempt: Attempt,
        /// Whether its client is known to read a reply of any size.
        reads_any_size: bool,
        /// It would rather have an error than a `latest` that may be old.
        refuses_stale: bool,
    },
    /// A `POST` whose body is compressed.
    Encoded,
    Get(String),
    /// With the key, or with what is wrong.
    WebSocket(Result<String, &'static str>),
    /// With the headers that a page would like to send.
    Preflight(Option<String>),
    Other,
}

impl Target {
    pub fn is_health(&self) -> bool {
        matches!(self, Self::Get(path) if [HEALTH, DRAIN, FOLLOWERS, LIVE, READS].contains(&path.as_str()))
    }

    /// Whether anybody may ask for it.
    pub fn is_public(&self) -> bool {
        self.is_health() || matches!(self, Self::Preflight(_))
    }

    pub fn stamped(&self) -> Stamped {
        if self.is_health() { Stamped::Check } else { Stamped::Request }
    }

    /// The text that it keeps.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Get(text) | Self::Preflight(Some(text)) => text.len(),
            _ => 0,
        }
    }
}

/// From HAProxy's `http-check send-state`, in units of this node's weight. The total has that only while it is up.
fn others_in_service(state: &str) -> Option<usize> {
    let weights = state.split("; ").find_map(|field| field.strip_prefix("weight="))?;
    let (own, total) = weights.split_once('/')?;
    let nodes = decimal(total.as_bytes())?.checked_div(decimal(own.as_bytes())?)?;
    nodes.checked_sub(state.starts_with("UP").into())
}

/// Why a connection cannot go on.
pub(super) enum Broken {
    Gone,
    /// The client is told, and then it is closed.
    Refused(StatusCode, Error),
}

impl Broken {
    pub fn refused(status: StatusCode, cause: &str) -> Self {
        Self::Refused(status, Error::invalid_request(cause))
    }

    fn malformed(cause: &str) -> Self {
        Self::refused(StatusCode::BAD_REQUEST, cause)
    }

    fn too_long() -> Self {
        let cause =
            format!("a request's head may have {BUFFER_BYTES_MAX} bytes and {HEADERS_MAX} headers");
        Self::refused(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, &cause)
    }
}

impl From<io::Error> for Broken {
    fn from(_: io::Error) -> Self {
        Self::Gone
    }
}

/// Boxed, so that a request which arrives whole pays nothing for it.
pub(super) fn in_time<T>(
    read: impl Future<Output = Result<T, Broken>>,
) -> impl Future<Output = Result<T, Broken>> {
    let late =
        || Broken::refused(StatusCode::REQUEST_TIMEOUT, "the request did not arrive in time");
    Box::pin(timeout(STALL_TIMEOUT, read)).map(move |read| read.map_err(|_| late())?)
}

/// Reads until `parse` finds a whole item, and consumes as many bytes as it says.
async fn take<T>(
    input: &mut Input<'_>,
    parse: impl Fn(&[u8]) -> Result<Option<(usize, T)>, Broken>,
) -> Result<T, Broken> {
    loop {
        if let Some((bytes, item)) = parse(input.unread())? {
            input.consume(bytes);
            return Ok(item);
        }
        if input.unread().len() == BUFFER_BYTES_MAX {
            return Err(Broken::too_long());
        }
        input.more().await?;
    }
}

impl Head {
    /// Waits for a request to begin, and then only so long for the rest of its head.
    pub async fn read(input: &mut Input<'_>) -> Result<Self, Broken> {
        // Some clients send an empty line after a body.
        loop {
            match input.unread() {
                [b'\n', ..] => input.consume(1),
                [b'\r', b'\n', ..] => input.consume(2),
                [] | [b'\r'] => input.more().await?,
                _ => break,
            }
        }
        match Self::parse(input.unread())? {
            Some((bytes, head)) => {
                input.consume(bytes);
                Ok(head)
            }
            None => in_time(take(input, Self::parse)).await,
        }
    }

    fn parse(bytes: &[u8]) -> Result<Option<(usize, Self)>, Broken> {
        let mut headers = [const { MaybeUninit::uninit() }; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut []);
        match request.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(Complete(bytes)) => Ok(Some((bytes, Self::of(&request)?))),
            Ok(Partial) => Ok(None),
            Err(httparse::Error::TooManyHeaders) => Err(Broken::too_long()),
            Err(error) => Err(Broken::malformed(&format!("not HTTP/1: {error}"))),
        }
    }

    fn of(request: &httparse::Request) -> Result<Self, Broken> {
        let values = |name: &'static str| {
            let named = request.headers.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
            named.map(|header| header.value.trim_ascii())
        };
        let text = |name| values(name).next().and_then(|it| String::from_utf8(it.into()).ok());
        let lists = |name, word: &str| {
            let mut words = values(name).flat_map(|list| list.split(|&byte| byte == b','));
            words.any(|it| it.trim_ascii().eq_ignore_ascii_case(word.as_bytes()))
        };
        let has_any = |names: &[_]| names.iter().any(|&name| values(name).next().is_some());
        let is_old = request.version == Some(0);
        let mut hosts = values("host");
        if !hosts.next().map_or(is_old, is_host) || hosts.next().is_some() {
            return Err(Broken::malformed("give one valid host header"));
        }
        let (mut lengths, mut codings) = (values("content-length"), values("transfer-encoding"));
        let length = match (lengths.next(), codings.next()) {
            (None, None) => Some(0),
            (Some(length), None) if lengths.all(|other| other == length) => Some(
                decimal(length)
                    .ok_or_else(|| Broken::malformed("content-length is not a number"))?,
            ),
            (None, Some(coding))
                if coding.eq_ignore_ascii_case(b"chunked")
                    && codings.next().is_none()
                    && !is_old =>
            {
                None
            }
            _ => return Err(Broken::malformed("give one content-length, or plain chunks")),
        };
        let uri = Uri::try_from(request.path.unwrap_or_default())
            .map_err(|_| Broken::malformed("the request's target is no URI"))?;
        let (key, path) = key_in_path(uri.path());
        // A proxy may have changed the host. No page can set either header.
        let is_own = |origin: &[u8]| {
            let rest = values("host").next().and_then(|host| origin.strip_suffix(host));
            rest.is_some_and(|it| it.ends_with(b"://")) || lists("sec-fetch-site", "same-origin")
        };
        let origin = values("origin").next().filter(|it| !is_own(it));
        let sender = Sender {
            keys: [key, values("authorization").next().and_then(key_in_header)],
            origin: origin.map(|it| String::from_utf8_lossy(it).into()),
            is_balancer: has_any(&BALANCER_HEADERS),
        };
        let time_ms = values("forewarn-time").next().and_then(decimal).map(|ms| ms as u64);
        let target = match request.method.unwrap_or_default() {
            "POST" if values("content-encoding").any(is_encoding) => Target::Encoded,
            "POST" => Target::Post {
                attempt: Attempt::of(
                    values("forewarn-request").next(),
                    values("forewarn-try").next(),
                    time_ms,
                ),
                reads_any_size: values("accept-encoding").eq([b"gzip"]) && !has_any(&FETCH_HEADERS),
                refuses_stale: lists("forewarn-stale", "refuse"),
            },
            "GET" if let Some(key) = text("sec-websocket-key") => Target::WebSocket(match () {
                _ if is_old
                    || !lists("connection", "upgrade")
                    || !lists("upgrade", "websocket") =>
                {
                    Err(
                        "a WebSocket needs HTTP/1.1, `connection: upgrade` and `upgrade: websocket`",
                    )
                }
                _ if !lists("sec-websocket-version", "13") => Err("a WebSocket needs version 13"),
                _ if !is_websocket_key(&key) => Err("a WebSocket's key is 16 bytes in base64"),
                _ => Ok(key),
            }),
            "GET" if path == HEALTH && uri.query() == Some("drain") => {
                let others = text("x-haproxy-server-state").and_then(|it| others_in_service(&it));
                Target::Get(if others >= Some(OTHERS_MIN) { FOLLOWERS } else { DRAIN }.into())
            }
            "GET" if path == HEALTH && uri.query() == Some("followers") => {
                Target::Get(FOLLOWERS.into())
            }
            "GET" if path == HEALTH && uri.query() == Some("live") => Target::Get(LIVE.into()),
            "GET" if path == HEALTH && uri.query() == Some("reads") => Target::Get(READS.into()),
            "GET" | "HEAD" => Target::Get(path.into()),
            "OPTIONS" => match text("access-control-request-headers") {
                // No browser asks so. It is how HAProxy checks a server, on `/` unless told otherwise.
                None if values("access-control-request-method").next().is_none() => {
                    Target::Get(HEALTH.into())
                }
                asked => Target::Preflight(asked),
            },
            _ => Target::Other,
        };
        Ok(Self {
            target,
            sender,
            length,
            expects_continue: !is_old && lists("expect", "100-continue"),
            time_ms,
            manner: Manner {
                body_wanted: request.method != Some("HEAD"),
                keep_alive: !lists("connection", "close")
                    && (!is_old || lists("connection", "keep-alive")),
                is_old,
                is_proxied: has_any(&PROXY_HEADERS),
            },
        })
    }

    /// Reads the body, of which `intake` keeps no more than `limit`. False if it was left unfinished:
    /// most clients read no reply until they have sent everything, so too much is read on, within
    /// reason.
    pub async fn read_body(
        &self,
        input: &mut Input<'_>,
        intake: &mut Intake<'_>,
        limit: usize,
    ) -> Result<bool, Broken> {
        let malformed = || Broken::malformed("the request's body is malformed");
        if let Some(length) = self.length {
            return copy(input, length, intake, limit).await;
        }
        loop {
            let length = take(input, |bytes| match httparse::parse_chunk_size(bytes) {
                // The parser takes no digits for zero.
                Ok(Complete((end, length)))
                    if bytes[0].is_ascii_hexdigit() && !has_bare_line_feed(&bytes[..end]) =>
                {
                    Ok(Some((end, length as usize)))
                }
                Ok(Partial) => Ok(None),
                _ => Err(malformed()),
            })
            .await?;
            if !copy(input, length, intake, limit).await? {
                return Ok(false);
            }
            if length == 0 {
                break;
            }
            take(input, |bytes| match bytes {
                [b'\r', b'\n', ..] => Ok(Some((2, ()))),
                [] | [b'\r'] => Ok(None),
                _ => Err(malformed()),
            })
            .await?;
        }
        take(input, |bytes| {
            let mut trailers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            match httparse::parse_headers(bytes, &mut trailers) {
                Ok(Complete((end, _))) if !has_bare_line_feed(&bytes[..end]) => {
                    Ok(Some((end, true)))
                }
                Ok(Partial) => Ok(None),
                _ => Err(malformed()),
            }
        })
        .await
    }
}

/// Among chunks, some parsers end a line there and some do not.
fn has_bare_line_feed(lines: &[u8]) -> bool {
    lines.split_inclusive(|&byte| byte == b'\n').any(|line| !line.ends_with(b"\r\n"))
}

async fn copy(
    input: &mut Input<'_>,
    mut left: usize,
    intake: &mut Intake<'_>,
    limit: usize,
) -> Result<bool, Broken> {
    while left > 0 && intake.size() <= limit.saturating_mul(OVERRUN_MAX) {
        if input.unread().is_empty() {
            input.more().await?;
        }
        let bytes = left.min(input.unread().len());
        if intake.size() + bytes > limit {
            intake.discard();
        }
        intake.push(&input.unread()[..bytes]).await;
        input.consume(bytes);
        left -= bytes;
    }
    Ok(left == 0)
}

/// Whether it has only what RFC 3986 allows in a host and its port.
fn is_host(host: &[u8]) -> bool {
    host.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-._~!$&'()*+,;=%:[]".contains(byte))
}

fn is_websocket_key(key: &str) -> bool {
    let is_digit = |byte: u8| byte.is_ascii_alphanumeric() || b"+/".contains(&byte);
    key.strip_suffix("==").is_some_and(|digits| digits.len() == 22 && digits.bytes().all(is_digit))
}

fn is_encoding(coding: &[u8]) -> bool {
    !coding.is_empty() && !coding.eq_ignore_ascii_case(b"identity")
}

fn decimal(digits: &[u8]) -> Option<usize> {
    str::from_utf8(digits).ok().filter(|it| !it.starts_with('+'))?.parse().ok()
}
