//! JSON-RPC over WebSocket. Each message is a request of its own, and they run concurrently.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{FuturesUnordered, unfold};
use tokio::io::{self, AsyncBufRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, sleep, timeout};
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::Server;
use super::frames::{self, Incoming, Reader};
use super::socket::{Input, Output};
use crate::budget::Hold;
use crate::json::Json;
use crate::limits::{SOCKET_BYTES_MAX, SOCKET_REQUESTS_MAX, STALL_TIMEOUT};
use crate::methods::{Notice, Subscriber, Subscriptions};
use crate::reply::Reply;
use crate::request::{Origin, Request};
use crate::seat::Seat;

/// Keeps a quiet socket open through a load balancer, and finds out when its client has gone.
const PING_PERIOD: Duration = Duration::from_secs(30);
/// How long a stop waits for a client to close its end.
const STOP_LINGER: Duration = Duration::from_secs(1);

enum Outgoing {
    Reply(Reply),
    Notifications(Vec<Json>, Hold),
    Control(Control, Bytes),
}

impl Server {
    pub(super) async fn websocket(
        &self,
        input: &mut Input<'_>,
        output: &mut Output<'_>,
        seat: &Seat,
    ) -> io::Result<()> {
        let (code, reason) = self.exchange(&mut *input, &mut *output, seat).await?;
        self.close(input, output, code, &reason).await
    }

    /// Reads on until the client has closed too. Dropping a socket with input unread resets it,
    /// which discards the replies that the kernel has not sent yet.
    async fn close(
        &self,
        mut input: impl AsyncBufRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
        code: CloseCode,
        reason: &str,
    ) -> io::Result<()> {
        let payload = [&u16::from(code).to_be_bytes(), reason.as_bytes()].concat();
        send(&mut output, Outgoing::Control(Control::Close, payload.into())).await?;
        output.shutdown().await?;
        let mut nowhere = io::sink();
        let stopping = async {
            self.closing.cancelled().await;
            sleep(STOP_LINGER).await;
        };
        tokio::select! {
            _ = timeout(STALL_TIMEOUT, io::copy_buf(&mut input, &mut nowhere)) => {}
            () = stopping => {}
        }
        Ok(())
    }

    /// Runs until the socket fails, or returns why it should be closed.
    async fn exchange(
        &self,
        input: impl AsyncBufRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
        seat: &Seat,
    ) -> io::Result<(CloseCode, String)> {
        let mut incoming = pin!(unfold(Reader::new(input, &self.api, seat), |mut reader| async {
            Some((reader.next().await, reader))
        }));
        // One slot: a feed renders no further than its client has read.
        let (outbox, mut notices) = mpsc::channel(1);
        let subscriptions = Arc::new(Subscriptions::new(outbox));
        let (mut requests, mut answered) = (FuturesUnordered::new(), VecDeque::new());
        let mut request_bytes = 0;
        let mut pings = interval_at(Instant::now() + PING_PERIOD, PING_PERIOD);
        let closing = self.closing.child_token();
        loop {
            let reading = requests.len() < SOCKET_REQUESTS_MAX
                && request_bytes < SOCKET_BYTES_MAX
                && !closing.is_cancelled();
            let outgoing = if let Some(Answered { reply, subscriber, bytes }) = answered.pop_front()
            {
                request_bytes -= bytes;
                // Only now, so that no notification overtakes the reply that gives its id.
                subscriber.start_feeds(&self.api);
                Outgoing::Reply(reply)
            } else if closing.is_cancelled() && requests.is_empty() {
                return Ok((CloseCode::Away, "the node is stopping".into()));
            } else {
                tokio::select! {
                    Some(incoming) = incoming.next(), if reading => match incoming? {
                        Incoming::Message(Ok((body, hold))) => {
                            request_bytes += body.len();
                            requests.push(self.answer(body, hold, seat, &subscriptions));
                            continue;
                        }
                        Incoming::Message(Err(error)) => Outgoing::Reply(Reply::refusal(error)),
                        Incoming::Ping(payload) => Outgoing::Control(Control::Pong, payload),
                        Incoming::Close(code, reason) => return Ok((code, reason)),
                    },
                    Some(answer) = requests.next() => {
                        answered.push_back(answer);
                        continue;
                    }
                    Some(notice) = notices.recv() => match notice {
                        Notice::Messages(messages, hold) => Outgoing::Notifications(messages, hold),
                        Notice::Ended(reason) => return Ok((CloseCode::Again, reason.into())),
                    },
                    _ = pings.tick() => Outgoing::Control(Control::Ping, Bytes::new()),
                    () = closing.cancelled(), if !closing.is_cancelled() => continue,
                }
            };
            // Nothing is read while the client is slow to take this, but requests run on, so that
            // their results leave the pools and are counted.
            let mut sending = pin!(send(&mut output, outgoing));
            loop {
                tokio::select! {
                    biased;
                    sent = &mut sending => break sent?,
                    Some(answer) = requests.next() => answered.push_back(answer),
                }
            }
        }
    }

    async fn answer(
        &self,
        body: Vec<u8>,
        hold: Hold,
        seat: &Seat,
        subscriptions: &Arc<Subscriptions>,
    ) -> Answered {
        let subscriber = Subscriber::new(subscriptions.clone());
        let request = Request::new(&self.api, Origin::Socket(seat, &subscriber), hold);
        Answered { reply: request.reply(&body).await, subscriber, bytes: body.len() }
    }
}

struct Answered {
    reply: Reply,
    subscriber: Subscriber,
    /// The request's size.
    bytes: usize,
}

async fn send(output: &mut (impl AsyncWrite + Unpin), outgoing: Outgoing) -> io::Result<()> {
    match outgoing {
        // One message, in a frame for each of its slices.
        Outgoing::Reply(mut reply) => {
            let mut kind = Data::Text;
            while let Some((slice, last)) = poll_fn(|context| reply.poll_slice(context)).await {
                frames::write(output, OpCode::Data(kind), last, slice).await?;
                kind = Data::Continue;
            }
            Ok(())
        }
        Outgoing::Notifications(messages, _hold) => {
            let mut bytes = Vec::with_capacity(messages.iter().map(|it| it.len() + 10).sum());
            for message in messages {
                frames::put_header(&mut bytes, OpCode::Data(Data::Text), true, message.len());
                bytes.extend(message.0);
            }
            output.write_all(&bytes).await
        }
        Outgoing::Control(kind, payload) => {
            frames::write(output, OpCode::Control(kind), true, payload).await
        }
    }
}
