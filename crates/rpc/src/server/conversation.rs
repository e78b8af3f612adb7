//! One connection's HTTP requests, in turn, until it closes or becomes a WebSocket.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::StatusCode;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;

use super::Server;
use super::http::{Broken, Head, OVERRUN_MAX, Response, Target, in_time};
use super::intake::{Intake, too_large};
use super::socket::{Input, Output};
use crate::budget::Hold;
use crate::error::Error;
use crate::limits::IDLE_TIMEOUT;
use crate::seat::Seat;

/// How long a client may go on sending after its last reply.
const LINGER: Duration = Duration::from_secs(5);

impl Server {
    pub(super) async fn converse(&self, mut stream: TcpStream, seat: &Seat) {
        // Fails only on a connection that is already dead, which the first read will report.
        let _ = stream.set_nodelay(true);
        let (input, output) = stream.split();
        let (mut input, mut output) =
            (Input::new(input, self.api.budget.hold()), Output::new(output));
        if let Err(Broken::Refused(status, error)) =
            self.requests(&mut input, &mut output, seat).await
        {
            Box::pin(refuse(input, output, status, error)).await;
        }
    }

    async fn requests(
        &self,
        input: &mut Input<'_>,
        output: &mut Output<'_>,
        seat: &Seat,
    ) -> Result<(), Broken> {
        // A token of its own, because polling a token takes its lock.
        let closing = self.closing.child_token();
        let (mut closing, mut idle) = (pin!(closing.cancelled()), pin!(sleep(IDLE_TIMEOUT)));
        loop {
            let deadline = Instant::now() + IDLE_TIMEOUT;
            let head = loop {
                tokio::select! {
                    biased;
                    head = Head::read(input) => break head?,
                    () = &mut closing => return Ok(()),
                    // Moved only when it runs out, since moving it for each request takes a lock.
                    () = &mut idle => match idle.deadline() < deadline {
                        true => idle.as_mut().reset(deadline),
                        false => return Ok(()),
                    },
                }
            };
            let body = self.body(&head, input, output, seat).await?;
            let mut response = match (head.target, body) {
                (_, Err((status, error))) => Response::refusal(status, error),
                (Target::WebSocket(Ok(key)), _) => {
                    let accepted = Response::empty(StatusCode::SWITCHING_PROTOCOLS)
                        .with("connection", "upgrade")
                        .with("upgrade", "websocket")
                        .with("sec-websocket-accept", &derive_accept_key(key.as_bytes()));
                    accepted.send(output).await?;
                    break;
                }
                (target, Ok((body, hold))) => self.respond(target, body, hold, seat).await,
            };
            response.body_wanted = head.body_wanted;
            let goes_on = head.keep_alive && !self.stopping.load(Relaxed);
            if !goes_on || head.is_old {
                response =
                    response.with("connection", if goes_on { "keep-alive" } else { "close" });
            }
            response.send(output).await?;
            if !goes_on {
                return Ok(Box::pin(close(input, output)).await?);
            }
        }
        Ok(Box::pin(self.websocket(input, output, seat)).await?)
    }

    /// The inner error leaves the connection fit for another request.
    async fn body(
        &self,
        head: &Head,
        input: &mut Input<'_>,
        output: &mut Output<'_>,
        seat: &Seat,
    ) -> Result<Result<(Vec<u8>, Hold), (StatusCode, Error)>, Broken> {
        let limit = self.api.limits.request_bytes_max;
        let too_large = || Error::invalid_request(too_large(limit));
        let overrun = if head.expects_continue { 1 } else { OVERRUN_MAX };
        if head.length > Some(limit.saturating_mul(overrun)) {
            return Err(Broken::Refused(StatusCode::PAYLOAD_TOO_LARGE, too_large()));
        }
        if head.expects_continue {
            output.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
        }
        let mut intake = Intake::new(&self.api, seat);
        let whole = if head.length.is_some_and(|length| length <= input.unread().len()) {
            head.read_body(input, &mut intake, limit).await?
        } else {
            in_time(head.read_body(input, &mut intake, limit)).await?
        };
        match () {
            _ if !whole => Err(Broken::Refused(StatusCode::PAYLOAD_TOO_LARGE, too_large())),
            _ if intake.size() > limit => Ok(Err((StatusCode::PAYLOAD_TOO_LARGE, too_large()))),
            _ => Ok(intake.finish().map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error))),
        }
    }

    /// Tells a connection over the limit so.
    pub(super) async fn turn_away(&self, mut stream: TcpStream, limit: usize) {
        let (input, output) = stream.split();
        let mut input = Input::new(input, self.api.budget.hold());
        // Clients discard a reply that comes before their request.
        if let Ok(Ok(())) = timeout(LINGER, input.more()).await {
            let error = Error::limit(format_args!("too many connections: limit {limit}"));
            refuse(input, Output::new(output), StatusCode::SERVICE_UNAVAILABLE, error).await;
        }
    }
}

async fn refuse(mut input: Input<'_>, mut output: Output<'_>, status: StatusCode, error: Error) {
    let refusal = Response::refusal(status, error).with("connection", "close");
    if let Ok(Ok(())) = timeout(LINGER, refusal.send(&mut output)).await {
        let _ = close(&mut input, &mut output).await;
    }
}

/// Reads on for a while, since closing with input unread would reset the connection and lose the
/// reply.
async fn close(input: &mut Input<'_>, output: &mut Output<'_>) -> io::Result<()> {
    output.shutdown().await?;
    timeout(LINGER, io::copy_buf(input, &mut io::sink())).await?.map(drop)
}
