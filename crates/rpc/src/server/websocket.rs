//! JSON-RPC over WebSocket. Each message is a request of its own, and they run concurrently.
//!
//! However a socket ends, the requests that were read run to their end, and their replies come
//! before the closing frame. That may take seconds. So when it is the node that ends the socket, it
//! reads on and turns each request away: one may be the nonce that the others wait for. Only the
//! socket of a client that has been removed is cut short.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, unfold};
use futures::{FutureExt, Stream};
use tokio::io;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, sleep, timeout};
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control};

use super::Server;
use super::delivery::RESET_WAIT;
use super::flight::{self, Reads, Share, TURN_REQUESTS};
use super::frames::{self, Incoming, Reader};
use super::outbox::{Outbox, come_back};
use super::socket::Input;
use crate::budget::Hold;
use crate::clients::Client;
use crate::limits::{STALL_TIMEOUT, TASK_BYTES};
use crate::methods::{Notice, Subscriber, Subscriptions};
use crate::reply::{Fate, Reply};
use crate::request::{Origin, Request};
use crate::seat::Seat;

/// Keeps a quiet socket open through a load balancer, and finds out when its client has gone.
const PING_PERIOD: Duration = Duration::from_secs(30);
/// How long a stop waits for a client to close its end.
const STOP_LINGER: Duration = Duration::from_secs(1);
/// How long a removed client's socket gets to end in good order.
const REMOVAL_GRACE: Duration = Duration::from_millis(500);
/// Each write carries the news that a client has gone past one more proxy.
const PROBE_PERIOD: Duration = Duration::from_millis(25);

/// The closing frame's code and reason, or else why none can be sent.
type Ending = io::Result<(CloseCode, String)>;

/// A client, and the origin of its page.
type Caller<'a> = (&'a Arc<Client>, Option<&'a str>);

impl Server {
    pub(super) async fn websocket(
        &self,
        caller: Caller<'_>,
        input: &mut Input<'_>,
        outbox: &mut Outbox<'_>,
        seat: &Seat,
    ) {
        tokio::select! {
            () = self.serve_socket(caller, input, outbox, seat) => {}
            () = self.until_ended(caller).then(|()| sleep(REMOVAL_GRACE)) => {}
        }
    }

    async fn until_ended(&self, (client, origin): Caller<'_>) {
        tokio::select! {
            biased;
            () = client.ended() => {}
            () = self.api.until_refused(origin) => {}
        }
    }

    async fn serve_socket(
        &self,
        caller: Caller<'_>,
        input: &mut Input<'_>,
        outbox: &mut Outbox<'_>,
        seat: &Seat,
    ) {
        let mut withheld = Vec::new();
        let ending = self.exchange(caller, input, outbox, seat, &mut withheld).await;
        if !withheld.is_empty() {
            let is_open = probe(outbox).await;
            // A client that has left the network refuses nothing either, so its filter must end.
            for mut reply in withheld.into_iter().filter(|_| is_open) {
                reply.awaiting.drain(..).for_each(|awaiting| _ = awaiting.send(Fate::Unknown));
                frames::send_reply(outbox, reply);
            }
            outbox.flush().await;
        }
        let Ok((code, reason)) = ending else { return };
        // First, or a reset might be the answer to the closing frame alone.
        outbox.settle().await;
        let payload = [&u16::from(code).to_be_bytes(), reason.as_bytes()].concat();
        frames::send_control(outbox, Control::Close, payload.into());
        if outbox.close().await.is_err() {
            return;
        }
        // Reads on until the client has closed too. Dropping a socket with input unread resets it,
        // which discards the replies that the kernel has not sent yet.
        let mut nowhere = io::sink();
        let stopping = async {
            self.api.closing.cancelled().await;
            sleep(STOP_LINGER).await;
        };
        tokio::select! {
            _ = timeout(STALL_TIMEOUT, io::copy_buf(input, &mut nowhere)) => {}
            () = stopping => {}
        }
    }

    /// `withheld` gets the replies with a poll's changes whose client has closed its side, and may have gone.
    async fn exchange(
        &self,
        caller: Caller<'_>,
        input: &mut Input<'_>,
        outbox: &mut Outbox<'_>,
        seat: &Seat,
        withheld: &mut Vec<Reply>,
    ) -> Ending {
        let (client, _) = caller;
        let mut incoming =
            pin!(unfold(Reader::new(input, &self.api, &client.budget, seat), |mut reader| async {
                Some((reader.next().await, reader))
            }));
        // One slot: a feed renders no further than its client has read.
        let (feeds, mut notices) = mpsc::channel(1);
        let subscriptions = Arc::new(Subscriptions::new(feeds));
        let (mut requests, mut reads) = (FuturesUnordered::new(), Reads::default());
        let mut pings = interval_at(Instant::now() + PING_PERIOD, PING_PERIOD);
        let closing = self.api.closing.child_token();
        let (mut closing, mut ending) = (pin!(closing.cancelled()), None::<Ending>);
        let mut evicted = pin!(self.progress.eviction().cancelled_owned());
        let mut removed = pin!(self.until_ended(caller));
        // The requests that came before the ending. The socket is read for as long as they last.
        let (mut awaited, mut has_read_all) = (0, false);
        let mut pinged = 0;
        poll_fn(|context| {
            if ending.is_none() && closing.as_mut().poll(context).is_ready() {
                ending = Some(Ok((CloseCode::Away, "the node is stopping".into())));
            }
            if ending.is_none() && evicted.as_mut().poll(context).is_ready() {
                let reason = "the node no longer follows the chain; connect to another";
                ending = Some(Ok((CloseCode::Again, reason.into())));
            }
            if ending.is_none() && removed.as_mut().poll(context).is_ready() {
                ending = Some(Ok((CloseCode::Policy, Client::ENDED.into())));
            }
            has_read_all |= ending.is_some() && awaited == 0;
            // Nothing is taken on while the client is slow to read. But requests run on, so that
            // their results leave the pools and are counted.
            let is_open = outbox.is_empty();
            // Whether there may be more to take on, of which nothing will wake this task.
            let (mut has_input, mut has_notices) = (true, true);
            for _ in 0..TURN_REQUESTS {
                if !is_open || has_read_all || !reads.has_room() {
                    break;
                }
                let Poll::Ready(Some(next)) = incoming.as_mut().poll_next(context) else {
                    has_input = false;
                    break;
                };
                match next {
                    Ok(Incoming::Message(body, hold, arrived)) => {
                        let share = Share::of(&body);
                        reads.add(share);
                        let is_late = ending.is_some();
                        awaited += usize::from(!is_late);
                        let answer = self.answer(
                            client,
                            (body, hold),
                            arrived,
                            is_late,
                            seat,
                            Subscriber::new(subscriptions.clone()),
                        );
                        // If this fills the budget, the request is refused at its first step.
                        let mut room = client.budget.hold();
                        room.add(size_of_val(&answer) + TASK_BYTES);
                        requests.push(answer.map(move |answer| (answer, share, is_late, room)));
                    }
                    Ok(Incoming::Ping(data)) => frames::send_control(outbox, Control::Pong, data),
                    Ok(Incoming::Pong(number)) => subscriptions.note_pong(number),
                    Ok(Incoming::Close(code, reason)) => {
                        (ending, has_read_all) = (Some(Ok((code, reason))), true);
                    }
                    Err(error) => (ending, has_read_all) = (Some(Err(error)), true),
                }
            }
            if is_open && ending.is_none() {
                match notices.poll_recv(context) {
                    Poll::Ready(Some(Notice::Messages(messages, hold))) => {
                        frames::send_messages(outbox, messages, hold);
                    }
                    Poll::Ready(Some(Notice::Ping)) => {}
                    Poll::Ready(Some(Notice::Ended(reason))) => {
                        ending = Some(Ok((CloseCode::Again, reason.into())));
                    }
                    _ => has_notices = false,
                }
            }
            flight::run(&mut requests, context, |((reply, subscriber), share, is_late, _)| {
                awaited -= usize::from(!is_late);
                reads.remove(share);
                if !reply.awaiting.is_empty() && outbox.peer_has_closed() {
                    return withheld.push(reply);
                }
                frames::send_reply(outbox, reply);
                // Only now, so that no notification overtakes the reply that gives its id.
                subscriber.start_feeds(&self.api);
            });
            if pinged < subscriptions.last_ping() {
                pinged = subscriptions.last_ping();
                frames::send_control(outbox, Control::Ping, pinged.to_be_bytes().to_vec().into());
            }
            while pings.poll_tick(context).is_ready() {
                frames::send_control(outbox, Control::Ping, Bytes::new());
            }
            std::task::ready!(outbox.poll_send(context));
            if outbox.has_stalled() {
                (ending, has_read_all) = (Some(Err(io::ErrorKind::TimedOut.into())), true);
            }
            if ending.is_none() && has_notices || !has_read_all && has_input && reads.has_room() {
                come_back(context);
            }
            ending.take_if(|_| requests.is_empty()).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    async fn answer(
        &self,
        client: &Arc<Client>,
        (body, hold): (Vec<u8>, Hold),
        arrived: std::time::Instant,
        is_late: bool,
        seat: &Seat,
        subscriber: Subscriber,
    ) -> (Reply, Subscriber) {
        let mut request =
            Request::new(&self.api, client, Origin::Socket(seat, &subscriber), hold, arrived);
        if is_late {
            request.turn_away();
        }
        (request.reply(&body).await, subscriber)
    }
}

/// False if the client is known to have gone. A proxy acknowledges bytes for it, and resets the
/// connection only when more follow those that the client's machine has refused.
async fn probe(outbox: &mut Outbox<'_>) -> bool {
    // First, or a reset might be the answer to a ping alone.
    outbox.settle().await;
    for _ in 0..RESET_WAIT.div_duration_f32(PROBE_PERIOD) as usize {
        frames::send_control(outbox, Control::Ping, Bytes::new());
        outbox.flush().await;
        if outbox.has_failed() {
            return false;
        }
        sleep(PROBE_PERIOD).await;
    }
    true
}
