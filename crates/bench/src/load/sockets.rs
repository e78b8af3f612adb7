//! One thread's WebSockets, each with any number of requests in flight.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::{self, Error, Message, WebSocket};

use super::calls::IDS_EACH;
use super::pool::{Answer, Connections, REST, Take};
use crate::client::{Endpoint, Response};

/// A handshake blocks the thread, for this long at most.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Sockets<R> {
    poll: Poll,
    events: Events,
    /// By token.
    seats: Vec<Seat<R>>,
    next_seat: usize,
    requests_sent: usize,
}

struct Seat<R> {
    target: usize,
    endpoint: Endpoint,
    socket: Option<WebSocket<TcpStream>>,
    rests_until: Instant,
    /// The node is not reading as fast as this writes, so nothing more is added.
    is_blocked: bool,
    /// By their first call's id, over [`IDS_EACH`].
    requests: BTreeMap<usize, (R, Instant)>,
}

impl<R> Sockets<R> {
    /// One to each endpoint.
    pub fn new(endpoints: &[Endpoint]) -> io::Result<Self> {
        let seat = |(target, endpoint): (usize, &Endpoint)| Seat {
            target,
            endpoint: endpoint.clone(),
            socket: None,
            rests_until: Instant::now(),
            is_blocked: false,
            requests: BTreeMap::new(),
        };
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(endpoints.len()),
            seats: endpoints.iter().enumerate().map(seat).collect(),
            next_seat: 0,
            requests_sent: 0,
        })
    }
}

impl<R> Connections<R> for Sockets<R> {
    fn next_free(&mut self) -> Option<usize> {
        (0..self.seats.len()).find_map(|_| {
            self.next_seat = (self.next_seat + 1) % self.seats.len();
            let seat = &mut self.seats[self.next_seat];
            if seat.socket.is_none() && seat.rests_until <= Instant::now() {
                seat.socket = seat.connect(&self.poll).ok();
                seat.rests_until = Instant::now() + REST;
            }
            (seat.socket.is_some() && !seat.is_blocked).then_some(self.next_seat)
        })
    }

    fn endpoint_of(&self, token: usize) -> usize {
        token
    }

    fn first_id(&self) -> usize {
        self.requests_sent * IDS_EACH
    }

    fn send(&mut self, token: usize, body: &[u8], request: R) {
        let seat = &mut self.seats[token];
        seat.requests.insert(self.requests_sent, (request, Instant::now()));
        self.requests_sent += 1;
        let text = Message::text(str::from_utf8(body).expect("a request is JSON"));
        // The message is kept if the socket is full. A failure raises an event, and is handled there.
        seat.is_blocked = seat.socket.as_mut().expect("a free connection").send(text).is_err();
    }

    fn wait(&mut self, timeout: Duration, take: Take<R>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.events {
            let seat = &mut self.seats[event.token().0];
            if seat.advance(take).is_err() {
                seat.close(take);
            }
        }
        Ok(())
    }

    fn expire(&mut self, age: Duration, take: Take<R>) {
        for seat in &mut self.seats {
            if seat.requests.values().next().is_some_and(|(_, sent)| sent.elapsed() > age) {
                seat.close(take);
            }
        }
    }
}

impl<R> Seat<R> {
    fn connect(&self, poll: &Poll) -> Result<WebSocket<TcpStream>> {
        let stream =
            std::net::TcpStream::connect_timeout(&self.endpoint.address, HANDSHAKE_TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        // A node says nothing until it is asked, so no bytes are lost with the blocking socket.
        tungstenite::client(self.endpoint.handshake()?, &stream)
            .map_err(|error| anyhow!("{error}"))?;
        stream.set_nonblocking(true)?;
        let mut stream = TcpStream::from_std(stream);
        let interest = Interest::READABLE | Interest::WRITABLE;
        poll.registry().register(&mut stream, Token(self.target), interest)?;
        Ok(WebSocket::from_raw_socket(stream, Role::Client, None))
    }

    /// Writes and reads all that it can.
    fn advance(&mut self, take: Take<R>) -> Result<()> {
        let Some(socket) = &mut self.socket else { return Ok(()) };
        self.is_blocked = unless_blocked(socket.flush())?.is_none();
        while let Some(message) = unless_blocked(socket.read())? {
            let Message::Text(text) = message else { continue };
            let request = first_id(&text).and_then(|id| self.requests.remove(&(id / IDS_EACH)));
            let (request, _) = request.context("a reply to no request")?;
            take(request, Answer::Response(Response { status: 200, body: text.as_bytes().into() }));
        }
        Ok(())
    }

    fn close(&mut self, take: Take<R>) {
        (self.socket, self.is_blocked, self.rests_until) = (None, false, Instant::now() + REST);
        for (request, _) in std::mem::take(&mut self.requests).into_values().rev() {
            take(request, Answer::Broken { sent: true });
        }
    }
}

fn unless_blocked<T>(result: tungstenite::Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// No result that the load asks for has a field of this name.
fn first_id(reply: &str) -> Option<usize> {
    let rest = reply.split_once(r#""id":"#)?.1.trim_start();
    rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}
