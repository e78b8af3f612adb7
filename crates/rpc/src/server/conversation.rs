//! Reads one connection's HTTP requests, until it closes or becomes a WebSocket.

use std::future::poll_fn;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use http::StatusCode;
use tokio::io;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;

use super::Server;
use super::flight::Share;
use super::http::{Broken, Head, Manner, OVERRUN_MAX, Target, in_time};
use super::intake::{Intake, too_large};
use super::outbox::Outbox;
use super::places::{Holder, Place};
use super::response::Response;
use super::socket::{Input, Output, Wire};
use super::strangers::Stranger;
use super::turns::Turns;
use crate::budget::{Budget, Hold};
use crate::clients::Client;
use crate::error::Error;
use crate::request::RECOVERING;
use crate::seat::Seat;

/// How long a client may go on sending after its last reply.
const LINGER: Duration = Duration::from_secs(5);

/// Why no more requests are read.
enum Ending {
    /// The client has asked for that, or has gone, or has been told so.
    Last,
    /// The client has sent nothing more, so a plain close loses no reply.
    Quiet,
    /// With the origin of the page that has asked for it.
    Upgrade(Arc<Client>, Option<String>),
}

impl Server {
    pub(super) async fn converse(
        &self,
        mut stream: TcpStream,
        came: std::time::Instant,
        stranger: Stranger,
        place: Place,
        seat: &Seat,
    ) {
        // Fails only on a connection that is already dead, which the first read will report.
        let _ = stream.set_nodelay(true);
        // Until it is known to be readable, a read would find nothing, and take it for empty.
        let has_waited = rustix::io::ioctl_fionread(&stream).is_ok_and(|bytes| bytes > 0)
            && stream.readable().await.is_ok();
        let from = stream.peer_addr().ok().map(|address| address.ip());
        let socket = Some(stream.as_raw_fd());
        let (mut input, mut output) = stream.split();
        let mut input = Input::new(&mut input, self);
        (input.from, input.arrivals.socket) = (from, socket);
        if has_waited {
            input.arrivals.backdate(came);
        }
        self.talk(input, &mut output, Some(stranger), place, seat).await;
    }

    pub(super) async fn talk(
        &self,
        mut input: Input<'_>,
        output: &mut dyn Wire,
        mut stranger: Option<Stranger>,
        mut place: Place,
        seat: &Seat,
    ) {
        let mut outbox = Outbox::new(Output::new(output, &input));
        let mut turns = Turns::new(self, &mut outbox);
        let ending = self
            .requests(&mut input, &mut turns, &mut stranger, &mut place, seat)
            .await
            .unwrap_or_else(|broken| {
                if let Broken::Refused(status, error) = broken {
                    turns.push_ready(
                        Response::refusal(status, error).read_by(self.readers_of_all()),
                        Some(Manner::LAST),
                        None,
                    );
                }
                Ending::Last
            });
        turns.finish().await;
        let is_over = turns.is_over;
        drop(turns);
        match ending {
            Ending::Quiet if !is_over => {}
            Ending::Last | Ending::Quiet => _ = Box::pin(close(&mut input, &mut outbox)).await,
            Ending::Upgrade(client, origin) => {
                Box::pin(self.websocket(
                    (&client, origin.as_deref()),
                    &mut input,
                    &mut outbox,
                    seat,
                ))
                .await
            }
        }
        outbox.settle().await;
    }

    async fn requests<'a>(
        &'a self,
        input: &mut Input<'_>,
        turns: &mut Turns<'a, '_>,
        stranger: &mut Option<Stranger>,
        place: &mut Place,
        seat: &'a Seat,
    ) -> Result<Ending, Broken> {
        // A token of its own, because polling a token takes its lock.
        let closing = self.api.closing.child_token();
        let mut closing = pin!(closing.cancelled());
        let mut idle = pin!(sleep(self.api.limits.idle_max()));
        // A request of no client waits at the cost of the connection's last one, whose payments may follow.
        let mut last_client = None;
        loop {
            turns.room().await?;
            let next = self.head(input, turns, closing.as_mut(), idle.as_mut());
            let Some(mut head) = next.await? else { return Ok(Ending::Quiet) };
            // Not by its end, which the client may have had no room to send.
            let arrived = input.arrived(head.length);
            let (pass, readers) = self.admit(&mut head, input.from);
            let stamp =
                head.time_ms.map(|ms| self.clocks.note(input.from, head.target.stamped(), ms));
            let client =
                pass.as_ref().ok().filter(|_| !head.target.is_public()).map(|it| it.client.clone());
            let budget = client.as_ref().map(|it| &it.budget);
            // A balancer's connection carries many clients, until it is one's WebSocket.
            if let Some(client) = &client
                && (stranger.is_some() || matches!(head.target, Target::WebSocket(_)))
                && self.api.roll().0.anonymous.as_ref().is_none_or(|it| it.id != client.id)
                && !place.charge(Holder::Client(client.name.clone()))
            {
                return Err(Broken::Refused(
                    StatusCode::SERVICE_UNAVAILABLE,
                    crowded(place.places.most),
                ));
            }
            if budget.is_some() && stranger.take().is_some_and(|it| !it.admit()) {
                return Err(Broken::Gone);
            }
            let body = self.body(&head, budget, input, turns, seat).await?;
            last_client = client.or(last_client);
            let budget = last_client.as_ref().map(|it| &it.budget);
            let Head { target, manner, sender, .. } = head;
            match (target, pass, body) {
                (_, Err(refusal), _) => {
                    turns.push_ready(refusal.read_by(readers), Some(manner), budget)
                }
                (_, _, Err((status, error))) => {
                    turns.push_ready(
                        Response::refusal(status, error).read_by(readers),
                        Some(manner),
                        budget,
                    );
                }
                // A library that reconnects repeats the payments that were in flight, and would hand
                // its caller this node's refusal of one that is made. Turned away, it tries again.
                (Target::WebSocket(Ok(_)), Ok(pass), _) if !pass.is_current => {
                    let error = Error::unavailable(RECOVERING);
                    let refusal = Response::refusal(StatusCode::SERVICE_UNAVAILABLE, error);
                    turns.push_ready(refusal, Some(manner), budget);
                }
                (Target::WebSocket(Ok(key)), Ok(pass), _) => {
                    let accepted = Response::empty(StatusCode::SWITCHING_PROTOCOLS)
                        .with("connection", "upgrade")
                        .with("upgrade", "websocket")
                        .with("sec-websocket-accept", &derive_accept_key(key.as_bytes()));
                    turns.push_ready(accepted, None, budget);
                    return Ok(Ending::Upgrade(pass.client, sender.origin));
                }
                (target, Ok(pass), Ok((body, hold))) => {
                    let is_call = matches!(target, Target::Post { .. });
                    let share = if is_call { Share::of(&body) } else { Share::read(&body) };
                    let kept = target.bytes();
                    turns.push(
                        self.respond(target, pass, (body, hold), arrived, stamp, seat)
                            .map(|response| response.read_by(readers)),
                        Some(manner),
                        share,
                        kept,
                        budget,
                    );
                }
            }
            if !manner.keep_alive {
                return Ok(Ending::Last);
            }
        }
    }

    /// `None` if the connection has been idle for too long, or the node is closing.
    async fn head(
        &self,
        input: &mut Input<'_>,
        turns: &mut Turns<'_, '_>,
        mut closing: Pin<&mut impl Future>,
        mut idle: Pin<&mut Sleep>,
    ) -> Result<Option<Head>, Broken> {
        let (mut head, mut is_first) = (pin!(Head::read(input)), true);
        poll_fn(|context| {
            // The wait for room has only just polled them.
            if !std::mem::take(&mut is_first) {
                turns.poll(context)?;
            }
            if let Poll::Ready(head) = head.as_mut().poll(context) {
                return Poll::Ready(head.map(Some));
            }
            // Moved only when it runs out, since moving it for each request takes a lock.
            while idle.as_mut().poll(context).is_ready() {
                match turns.idle_since() + self.api.limits.idle_max() {
                    deadline if deadline > Instant::now() => idle.as_mut().reset(deadline),
                    _ => return Poll::Ready(Ok(None)),
                }
            }
            closing.as_mut().poll(context).map(|_| Ok(None))
        })
        .await
    }

    /// The inner error leaves the connection fit for another request. With no `budget`, nothing is kept.
    async fn body(
        &self,
        head: &Head,
        budget: Option<&Budget>,
        input: &mut Input<'_>,
        turns: &mut Turns<'_, '_>,
        seat: &Seat,
    ) -> Result<Result<(Vec<u8>, Hold), (StatusCode, Error)>, Broken> {
        let limit = self.api.limits.request_bytes_max;
        let too_large = || Error::invalid_request(too_large(limit));
        let overrun = if head.expects_continue { 1 } else { OVERRUN_MAX };
        if head.length > Some(limit.saturating_mul(overrun)) {
            return Err(Broken::Refused(StatusCode::PAYLOAD_TOO_LARGE, too_large()));
        }
        if head.expects_continue {
            turns.push_ready(Response::empty(StatusCode::CONTINUE), None, budget);
        }
        let mut intake = Intake::new(budget.unwrap_or(&self.api.budget), seat);
        if budget.is_none() {
            intake.discard();
        }
        let whole = if head.length.is_some_and(|length| length <= input.unread().len()) {
            head.read_body(input, &mut intake, limit).await?
        } else {
            turns.beside(in_time(head.read_body(input, &mut intake, limit))).await?
        };
        match () {
            _ if !whole => Err(Broken::Refused(StatusCode::PAYLOAD_TOO_LARGE, too_large())),
            _ if intake.size() > limit => Ok(Err((StatusCode::PAYLOAD_TOO_LARGE, too_large()))),
            _ if budget.is_none() => Ok(Ok((Vec::new(), self.api.budget.hold()))),
            _ => Ok(intake.finish().map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error))),
        }
    }

    /// Tells a connection over the limit so.
    pub(super) async fn turn_away(&self, mut stream: TcpStream, limit: usize) {
        let (mut input, mut output) = stream.split();
        let mut input = Input::new(&mut input, self);
        // Clients discard a reply that comes before their request.
        if let Ok(Ok(())) = timeout(LINGER, input.more()).await {
            let refusal = Response::refusal(StatusCode::SERVICE_UNAVAILABLE, crowded(limit));
            let mut outbox = Outbox::new(Output::new(&mut output, &input));
            refusal
                .read_by(self.readers_of_all())
                .with("connection", "close")
                .send(&mut outbox, None);
            let _ = close(&mut input, &mut outbox).await;
        }
    }
}

fn crowded(limit: usize) -> Error {
    Error::limit(format_args!("too many connections: limit {limit}"))
}

/// Reads on for a while, since closing with input unread would reset the connection and lose the
/// reply.
async fn close(input: &mut Input<'_>, outbox: &mut Outbox<'_>) -> io::Result<()> {
    outbox.close().await?;
    timeout(LINGER, io::copy_buf(input, &mut io::sink())).await?.map(drop)
}
