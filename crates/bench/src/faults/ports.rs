//! The nodes' public ports, as the recorder calls them.
//!
//! A request is sent once and never repeated here: whether a refused transaction may be applied
//! depends on every copy that left, so each must be in the record.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::record::{Recorder, Span};
use crate::client::{Endpoint, Reply, Response, batch_body, replies};

/// Longer than most pauses, so that what a node answers on waking is recorded.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// So that four nodes that hang do not soak up all the clients.
const CROWD: usize = 40;
pub(super) const RETRY: Duration = Duration::from_millis(50);

pub(super) type Call = (&'static str, Value);

pub(super) struct Ports {
    ports: Vec<Port>,
    pub recorder: Arc<Recorder>,
}

struct Port {
    endpoint: Endpoint,
    idle: Mutex<Vec<TcpStream>>,
    waiting: AtomicUsize,
    /// No member has this address at present.
    vacant: Arc<AtomicBool>,
}

impl Ports {
    pub fn new(endpoints: Vec<(Endpoint, Arc<AtomicBool>)>, recorder: Arc<Recorder>) -> Self {
        let port = |(endpoint, vacant)| Port {
            endpoint,
            vacant,
            idle: Mutex::default(),
            waiting: 0.into(),
        };
        Self { ports: endpoints.into_iter().map(port).collect(), recorder }
    }

    pub fn seated(&self) -> Vec<usize> {
        (0..self.ports.len()).filter(|&at| !self.ports[at].vacant.load(Relaxed)).collect()
    }

    pub fn endpoint(&self, node: usize) -> &Endpoint {
        &self.ports[node].endpoint
    }

    /// Any node, the leader and the dead included, but seldom one with a crowd waiting.
    pub fn pick(&self, random: &mut SmallRng) -> usize {
        let seated = self.seated();
        let mut draw = || seated[random.random_range(0..seated.len())];
        let free = (0..8).map(|_| draw()).find(|&at| self.ports[at].waiting.load(Relaxed) < CROWD);
        free.unwrap_or_else(draw)
    }

    /// The replies in the order of the calls, unless the node fails to give them all.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        node: usize,
        calls: &[Call],
    ) -> (Span, Option<Vec<Reply<T>>>) {
        let (port, start) = (&self.ports[node], self.recorder.now());
        port.waiting.fetch_add(1, Relaxed);
        let replies = timeout(PATIENCE, port.exchange(calls)).await.ok().and_then(Result::ok);
        port.waiting.fetch_sub(1, Relaxed);
        if replies.is_none() {
            port.idle.lock().expect("no panics").clear();
        }
        (Span { node, start, end: self.recorder.now() }, replies)
    }

    /// The results, if every call has one that is not null.
    pub async fn results<T: DeserializeOwned>(
        &self,
        node: usize,
        calls: &[Call],
    ) -> Option<(Span, Vec<T>)> {
        let (span, replies) = self.ask(node, calls).await;
        Some((span, replies?.into_iter().map(|reply| reply.result).collect::<Option<_>>()?))
    }

    /// Tries `nodes` in turn, over and over, until one gives every result. The caller bounds it.
    pub async fn insist<T: DeserializeOwned>(
        &self,
        nodes: impl Iterator<Item = usize> + Clone,
        calls: &[Call],
    ) -> (Span, Vec<T>) {
        loop {
            for node in nodes.clone() {
                if let Some(results) = self.results(node, calls).await {
                    return results;
                }
            }
            sleep(RETRY).await;
        }
    }
}

impl Port {
    async fn exchange<T: DeserializeOwned>(&self, calls: &[Call]) -> Result<Vec<Reply<T>>> {
        let mut bytes = Vec::new();
        self.endpoint.put_request(&mut bytes, batch_body(calls).as_bytes());
        let kept = self.idle.lock().expect("no panics").pop();
        let mut stream = match kept {
            Some(stream) => stream,
            None => TcpStream::connect(self.endpoint.address).await?,
        };
        stream.set_nodelay(true)?;
        stream.write_all(&bytes).await?;
        bytes.clear();
        loop {
            bytes.reserve(16 << 10);
            ensure!(stream.read_buf(&mut bytes).await? > 0, "the connection closed");
            if let Some(response) = Response::parse(&bytes)? {
                let mut replies = replies::<T>(&response.body)?;
                replies.sort_by_key(|reply| reply.id);
                ensure!(replies.iter().map(|reply| reply.id).eq((0..calls.len()).map(Some)));
                self.idle.lock().expect("no panics").push(stream);
                return Ok(replies);
            }
        }
    }
}
