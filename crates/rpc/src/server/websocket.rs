//! JSON-RPC over WebSocket. Each message is a request of its own, and they run concurrently.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{self, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error as SocketError, Message};

use super::Server;
use super::http::{Response, with_status};
use crate::error::Error;
use crate::limits::{SOCKET_REQUESTS_MAX, STALL_TIMEOUT, UNCOUNTED_BYTES_MAX};
use crate::methods::{Notice, Subscriber, Subscriptions};
use crate::reply::Reply;
use crate::request::{Origin, Request};

/// Keeps a quiet socket open through a load balancer, and finds out when its client has gone.
const PING_PERIOD: Duration = Duration::from_secs(30);
/// How long a stop waits for a client to close its end.
const STOP_LINGER: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 8 << 10;

type Stream = WebSocketStream<TokioIo<Upgraded>>;

impl Server {
    pub(super) fn upgrade(self: &Arc<Self>, request: hyper::Request<Incoming>) -> Response {
        let response = match create_response_with_body(&request, Default::default) {
            Ok(response) => response,
            Err(error) => {
                let body = Reply::of(format!("{error}\n"));
                return with_status(StatusCode::BAD_REQUEST, Response::new(body));
            }
        };
        let limit = Some(self.api.limits.request_bytes_max);
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(UNCOUNTED_BYTES_MAX)
            .max_message_size(limit)
            .max_frame_size(limit);
        let server = self.clone();
        self.tasks.spawn(async move {
            if let Ok(io) = hyper::upgrade::on(request).await {
                let io = TokioIo::new(io);
                let mut stream = Stream::from_raw_socket(io, Role::Server, Some(config)).await;
                if let Ok((code, reason)) = server.exchange(&mut stream).await {
                    let _ = server.close(stream, CloseFrame { code, reason: reason.into() }).await;
                }
            }
        });
        response
    }

    /// Reads on until the client has closed too. Dropping a socket with input unread resets it,
    /// which discards the replies that the kernel has not sent yet.
    async fn close(&self, mut stream: Stream, frame: CloseFrame) -> Result<(), SocketError> {
        stream.close(Some(frame)).await?;
        // Below the library, which reads no further after a message that is too large.
        let socket = stream.get_mut();
        socket.shutdown().await?;
        let mut nowhere = io::sink();
        let stopping = async {
            self.closing.cancelled().await;
            sleep(STOP_LINGER).await;
        };
        tokio::select! {
            _ = timeout(STALL_TIMEOUT, io::copy(socket, &mut nowhere)) => {}
            () = stopping => {}
        }
        Ok(())
    }

    /// Runs until the socket fails, or returns why it should be closed.
    async fn exchange(&self, stream: &mut Stream) -> Result<(CloseCode, String), SocketError> {
        // One slot: a feed renders no further than its client has read.
        let (outbox, mut notices) = mpsc::channel(1);
        let subscriptions = Arc::new(Subscriptions::new(outbox));
        let mut requests = FuturesUnordered::new();
        let mut pings = interval_at(Instant::now() + PING_PERIOD, PING_PERIOD);
        let closing = self.closing.child_token();
        while !(closing.is_cancelled() && requests.is_empty()) {
            let reading = requests.len() < SOCKET_REQUESTS_MAX && !closing.is_cancelled();
            tokio::select! {
                message = stream.next(), if reading => match message {
                    Some(Ok(message @ (Message::Text(_) | Message::Binary(_)))) => {
                        requests.push(self.answer(message.into_data(), &subscriptions));
                    }
                    // The library would queue a pong for every ping, however few the client reads.
                    Some(Ok(Message::Ping(_))) => stream.flush().await?,
                    Some(Ok(_)) => {}
                    Some(Err(SocketError::Capacity(_))) => {
                        let limit = self.api.limits.request_bytes_max;
                        return Ok((CloseCode::Size, format!("request too large: limit {limit} bytes")));
                    }
                    Some(Err(error)) => return Err(error),
                    None => return Err(SocketError::ConnectionClosed),
                },
                Some((reply, subscriber)) = requests.next() => {
                    // Only now, so that no notification overtakes the reply that gives its id.
                    subscriber.start_feeds(&self.api);
                    send(stream, reply).await?;
                }
                Some(notice) = notices.recv() => match notice {
                    Notice::Messages(messages) => {
                        for message in messages {
                            stream.feed(Message::Text(message.try_into()?)).await?;
                        }
                        stream.flush().await?;
                    }
                    Notice::Ended(reason) => return Ok((CloseCode::Again, reason.into())),
                },
                _ = pings.tick() => stream.send(Message::Ping(Bytes::new())).await?,
                () = closing.cancelled(), if !closing.is_cancelled() => {}
            }
        }
        Ok((CloseCode::Away, "the node is stopping".into()))
    }

    async fn answer(&self, body: Bytes, subscriptions: &Arc<Subscriptions>) -> (Reply, Subscriber) {
        let subscriber = Subscriber::new(subscriptions.clone());
        let mut hold = self.bodies.hold();
        let reply = if hold.grow(body.len()) {
            Request::new(&self.api, Origin::Socket(&subscriber)).reply(&body).await
        } else {
            Reply::refusal(Error::limit("server busy: too many large requests; retry"))
        };
        (reply, subscriber)
    }
}

/// Sends one message, in a frame for each of the reply's slices.
async fn send(stream: &mut Stream, mut reply: Reply) -> Result<(), SocketError> {
    let mut kind = Data::Text;
    while let Some((slice, last)) = poll_fn(|context| reply.poll_slice(context)).await {
        stream.feed(Message::Frame(Frame::message(slice, OpCode::Data(kind), last))).await?;
        kind = Data::Continue;
    }
    stream.flush().await
}
