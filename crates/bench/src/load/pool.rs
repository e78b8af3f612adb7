//! One thread's non-blocking keep-alive connections, each with at most one request in flight.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::client::{Endpoint, Response};

/// How long an endpoint is passed over after a connection to it fails.
pub(super) const REST: Duration = Duration::from_millis(250);

pub(super) enum Answer<'a> {
    Response(Response<'a>),
    /// The connection failed. If `sent`, the node may have the request.
    Broken {
        sent: bool,
    },
}

pub(super) type Take<'a, R> = &'a mut dyn FnMut(R, Answer);

/// One thread's ways to the nodes. `R` is what the caller wants back with each answer.
pub(super) trait Connections<R> {
    /// A free connection to the next endpoint in turn that has one. It stays free until `send`.
    fn next_free(&mut self) -> Option<usize>;

    /// The place among the endpoints of the one that a connection leads to.
    fn endpoint_of(&self, token: usize) -> usize;

    /// Passes an endpoint over for [`REST`]. Open WebSockets stay where they are.
    fn rest(&mut self, _endpoint: usize) {}

    /// The id for the first call of the next request: a multiple of [`super::calls::IDS_EACH`].
    fn first_id(&self) -> usize {
        0
    }

    /// Sends `body` on the connection that `next_free` has just returned.
    fn send(&mut self, token: usize, body: &[u8], request: R);

    /// Waits up to `timeout` for answers, and hands over those that have come.
    fn wait(&mut self, timeout: Duration, take: Take<R>) -> io::Result<()>;

    /// Closes the connections that have a request older than `age`.
    fn expire(&mut self, age: Duration, take: Take<R>);
}

pub(super) struct Pool<R> {
    poll: Poll,
    events: Events,
    targets: Vec<Target>,
    next_target: usize,
    connections_each_max: usize,
    /// By token.
    connections: Vec<Option<Connection<R>>>,
    free_tokens: Vec<usize>,
    scratch: Vec<u8>,
}

struct Target {
    endpoint: Endpoint,
    idle: Vec<usize>,
    open: usize,
    rests_until: Instant,
}

struct Connection<R> {
    stream: TcpStream,
    target: usize,
    request: Option<(R, Instant)>,
    output: Vec<u8>,
    written: usize,
    /// A response that has arrived in part.
    input: Vec<u8>,
}

impl<R> Pool<R> {
    pub fn new(endpoints: &[Endpoint], connections_max: usize) -> io::Result<Self> {
        let target = |endpoint: &Endpoint| Target {
            endpoint: endpoint.clone(),
            idle: Vec::new(),
            open: 0,
            rests_until: Instant::now(),
        };
        Ok(Self {
            poll: Poll::new()?,
            // Room for all. A tick that took fewer answers than it sent requests would open more
            // connections, run longer, and never catch up.
            events: Events::with_capacity(connections_max.max(endpoints.len())),
            targets: endpoints.iter().map(target).collect(),
            next_target: 0,
            connections_each_max: (connections_max / endpoints.len()).max(1),
            connections: Vec::new(),
            free_tokens: Vec::new(),
            scratch: vec![0; 256 << 10],
        })
    }

    fn connect(&mut self, target: usize) -> io::Result<()> {
        let mut stream = TcpStream::connect(self.targets[target].endpoint.address)?;
        stream.set_nodelay(true)?;
        let token = self.free_tokens.last().copied().unwrap_or(self.connections.len());
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(token), interest)?;
        if self.free_tokens.pop().is_none() {
            self.connections.push(None);
        }
        let (output, input) = Default::default();
        self.connections[token] =
            Some(Connection { stream, target, request: None, output, written: 0, input });
        self.targets[target].open += 1;
        self.targets[target].idle.push(token);
        Ok(())
    }

    fn close(&mut self, token: usize, take: Take<R>) {
        let Some(connection) = self.connections[token].take() else { return };
        self.free_tokens.push(token);
        let target = &mut self.targets[connection.target];
        target.open -= 1;
        target.idle.retain(|&idle| idle != token);
        if let Some((request, _)) = connection.request {
            target.rests_until = Instant::now() + REST;
            take(request, Answer::Broken { sent: connection.written > 0 });
        }
    }
}

impl<R> Connections<R> for Pool<R> {
    fn next_free(&mut self) -> Option<usize> {
        let now = Instant::now();
        (0..self.targets.len()).find_map(|_| {
            self.next_target = (self.next_target + 1) % self.targets.len();
            let (at, target) = (self.next_target, &self.targets[self.next_target]);
            if now < target.rests_until {
                return None;
            }
            if target.idle.is_empty()
                && target.open < self.connections_each_max
                && self.connect(at).is_err()
            {
                self.targets[at].rests_until = now + REST;
            }
            self.targets[at].idle.last().copied()
        })
    }

    fn endpoint_of(&self, token: usize) -> usize {
        self.connections[token].as_ref().expect("an open connection").target
    }

    fn rest(&mut self, endpoint: usize) {
        self.targets[endpoint].rests_until = Instant::now() + REST;
    }

    fn send(&mut self, token: usize, body: &[u8], request: R) {
        let connection = self.connections[token].as_mut().expect("a free connection");
        let target = &mut self.targets[connection.target];
        assert_eq!(target.idle.pop(), Some(token));
        connection.output.clear();
        connection.written = 0;
        target.endpoint.put_request(&mut connection.output, body);
        connection.request = Some((request, Instant::now()));
        // A failure also raises an event, and is handled there.
        let _ = connection.write();
    }

    fn wait(&mut self, timeout: Duration, take: Take<R>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let mut failed = Vec::new();
        for event in &self.events {
            let token = event.token().0;
            let Some(connection) = &mut self.connections[token] else { continue };
            let progress = connection.write().and_then(|()| match event.is_readable() {
                true => connection.read(&mut self.scratch, take),
                false => Ok(false),
            });
            match progress {
                Ok(_) if event.is_read_closed() || event.is_error() => failed.push(token),
                Ok(true) => self.targets[connection.target].idle.push(token),
                Ok(false) => {}
                Err(_) => failed.push(token),
            }
        }
        failed.into_iter().for_each(|token| self.close(token, take));
        Ok(())
    }

    fn expire(&mut self, age: Duration, take: Take<R>) {
        let now = Instant::now();
        for token in 0..self.connections.len() {
            let request = self.connections[token].as_ref().and_then(|it| it.request.as_ref());
            if request.is_some_and(|(_, sent)| now > *sent + age) {
                self.close(token, take);
            }
        }
    }
}

impl<R> Connection<R> {
    fn write(&mut self) -> Result<()> {
        while self.written < self.output.len() {
            match self.stream.write(&self.output[self.written..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                count => self.written += count?,
            }
        }
        Ok(())
    }

    /// Returns whether the request has now been answered.
    fn read(&mut self, scratch: &mut [u8], take: Take<R>) -> Result<bool> {
        loop {
            let fresh = match self.stream.read(scratch) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Ok(0) => bail!("closed"),
                count => &scratch[..count?],
            };
            // Most responses arrive whole, and are parsed where they are.
            let whole = self.input.is_empty();
            if !whole {
                self.input.extend_from_slice(fresh);
            }
            if let Some(response) = Response::parse(if whole { fresh } else { &self.input })? {
                let Some((request, _)) = self.request.take() else { bail!("an unasked response") };
                take(request, Answer::Response(response));
                self.input = Vec::new();
                return Ok(true);
            }
            if whole {
                self.input.extend_from_slice(fresh);
            }
        }
    }
}
