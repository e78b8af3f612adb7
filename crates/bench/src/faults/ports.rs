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

use super::record::{Asked, Event, Failed, Lack, Recorder, Span};
use crate::client::{Endpoint, Reply, Response, RpcError, batch_body, replies};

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

    /// The same nodes, on connections of their own, for a client with that key or none.
    pub fn with_key(&self, key: Option<&str>) -> Result<Self> {
        let keyed = |port: &Port| {
            let url = format!("http://{}/{}", port.endpoint.address, key.unwrap_or_default());
            Ok((url.parse()?, port.vacant.clone()))
        };
        Ok(Self::new(self.ports.iter().map(keyed).collect::<Result<_>>()?, self.recorder.clone()))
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

    /// The same for a client's reads, whose failure is recorded. A connection that ends says nothing.
    pub async fn read<T: DeserializeOwned>(
        &self,
        node: usize,
        calls: &[Call],
        asked: Asked,
    ) -> Option<(Span, Vec<T>)> {
        let (span, replies) = self.ask(node, calls).await;
        let fail = |method: &str, lack| {
            self.recorder.put(Event::Failed(Failed { span, method: method.into(), asked, lack }));
        };
        if replies.is_none() && Duration::from_micros(span.end - span.start) >= PATIENCE {
            fail(calls[0].0, Lack::Silence);
        }
        let results = replies?.into_iter().zip(calls).map(|(reply, (method, _))| {
            if reply.result.is_none() {
                fail(method, reply.error.map_or(Lack::Null, Into::into));
            }
            reply.result
        });
        Some((span, results.collect::<Option<_>>()?))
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

impl From<RpcError> for Lack {
    fn from(RpcError { code, message, .. }: RpcError) -> Self {
        Self::Error { code, message }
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
                // The whole request was refused, as for its key.
                if let [Reply { id: None, error: Some(error), .. }] = &replies[..] {
                    let refuse =
                        |id| Reply { id: Some(id), result: None, error: Some(error.clone()) };
                    return Ok((0..calls.len()).map(refuse).collect());
                }
                replies.sort_by_key(|reply| reply.id);
                ensure!(replies.iter().map(|reply| reply.id).eq((0..calls.len()).map(Some)));
                self.idle.lock().expect("no panics").push(stream);
                return Ok(replies);
            }
        }
    }
}
