//! Passes a call to another node's API, over the peer links, and brings back its answer.
//!
//! A filter's cursor is moved by one node at a time, and the status page shows every node, yet a client
//! behind a load balancer cannot choose whom it asks.
//!
//! ```text
//! message = kind: u8, ticket: u64 (little-endian), JSON
//! kind 0: a JSON-RPC call     1: its result     2: its error     3: a call that wants no answer
//! ```

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes};
use forewarn_types::NodeId;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Backend;
use crate::api::Api;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::postage::Postage;
use crate::protocol::Body;
use crate::request::{Origin, Request};

const CALL: u8 = 0;
const RESULT: u8 = 1;
const ERROR: u8 = 2;
const NOTICE: u8 = 3;
/// Calls in flight to other nodes, and again from them.
pub(crate) const CALLS_MAX: usize = 4_096;
/// Further calls in flight, to the holders of filters. Calls in turn wait for these.
pub(crate) const HOLDER_CALLS_MAX: usize = CALLS_MAX / 4;
/// Calls in turn to one node, so that four dead nodes leave the others some of half the places.
const TURNS_MAX: usize = CALLS_MAX / 10;
/// How long a call waits before it is repeated, if it was sent and if it could not be.
const REPEAT_PERIOD: Duration = Duration::from_millis(500);
const UNSENT_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Relay {
    backend: Arc<dyn Backend>,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Result<Json>>>>,
    serving: Arc<Semaphore>,
    turns: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    /// The other half is left to fills.
    all_turns: Semaphore,
    /// When each node last answered a call.
    answered: Mutex<HashMap<NodeId, Instant>>,
    pub postage: Postage,
}

impl Relay {
    pub fn start(backend: Arc<dyn Backend>, api: Weak<Api>) -> Self {
        let runtime = Handle::current();
        backend.on_peer_message(Box::new(move |from, message| {
            if let Some(api) = api.upgrade() {
                receive(api, &runtime, from, message);
            }
        }));
        Self {
            backend,
            waiting: Mutex::default(),
            serving: Arc::new(Semaphore::new(CALLS_MAX)),
            turns: Mutex::default(),
            all_turns: Semaphore::new(CALLS_MAX / 2),
            answered: Mutex::default(),
            postage: Postage::new(),
        }
    }

    pub fn has_answered(&self, node: NodeId, within: Duration) -> bool {
        self.answered.lock().get(&node).is_some_and(|at| at.elapsed() < within)
    }

    /// `None` if the node cannot be reached, or does not answer within `wait`.
    pub async fn call(
        &self,
        to: NodeId,
        method: &str,
        params: impl Serialize,
        wait: Duration,
    ) -> Option<Result<Json>> {
        let (ticket, answered) = match self.ticket() {
            Ok(ticket) => ticket,
            Err(error) => return Some(Err(error)),
        };
        if !self.send(to, CALL, ticket.1, call(method, params)) {
            return None;
        }
        timeout(wait, answered).await.ok()?.ok()
    }

    /// For a call that may run twice. It is repeated past a full link, a lost message or a restart.
    pub async fn insist(
        &self,
        to: NodeId,
        method: &str,
        params: impl Serialize + Copy,
        wait: Duration,
    ) -> Option<Result<Json>> {
        let calls = async {
            loop {
                let (ticket, mut answered) = self.ticket()?;
                let answer = loop {
                    let is_sent = self.send(to, CALL, ticket.1, call(method, params));
                    let pause = if is_sent { REPEAT_PERIOD } else { UNSENT_PAUSE };
                    if let Ok(answer) = timeout(pause, &mut answered).await {
                        break answer.map_err(Error::internal)?;
                    }
                };
                match answer {
                    Err(error) if error.is_unavailable() => sleep(UNSENT_PAUSE).await,
                    answer => return answer,
                }
            }
        };
        timeout(wait, calls).await.ok()
    }

    /// The same for calls that clients can make by the thousand. The `wait` includes that for a place.
    pub async fn insist_in_turn(
        &self,
        to: NodeId,
        method: &str,
        params: impl Serialize + Copy,
        wait: Duration,
    ) -> Option<Result<Json>> {
        let turns =
            self.turns.lock().entry(to).or_insert_with(|| Semaphore::new(TURNS_MAX).into()).clone();
        let call = async {
            let _places = (turns.acquire().await, self.all_turns.acquire().await);
            self.insist(to, method, params, wait).await
        };
        timeout(wait, call).await.ok()?
    }

    /// Sends a call once to each other node, and wants no answer.
    pub fn notify(&self, method: &str, params: impl Serialize) {
        self.backend.send_to_all(message(NOTICE, 0, call(method, params)));
    }

    fn ticket(&self) -> Result<(Ticket<'_>, oneshot::Receiver<Result<Json>>)> {
        // Random, so that an answer meant for this node's previous life matches nothing.
        let (number, (answer, answered)) = (rand::random(), oneshot::channel());
        let mut waiting = self.waiting.lock();
        if waiting.len() >= CALLS_MAX + HOLDER_CALLS_MAX {
            return Err(busy());
        }
        waiting.insert(number, answer);
        Ok((Ticket(self, number), answered))
    }

    fn send(&self, to: NodeId, kind: u8, ticket: u64, json: Json) -> bool {
        self.backend.send_to_peer(to, message(kind, ticket, json))
    }

    fn answer(&self, to: NodeId, ticket: u64, answer: Result<Json>) {
        match answer {
            Ok(result) => self.send(to, RESULT, ticket, result),
            Err(error) => self.send(to, ERROR, ticket, Json::of(error)),
        };
    }
}

/// Freed however its call ends, cancellation included.
struct Ticket<'a>(&'a Relay, u64);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

fn message(kind: u8, ticket: u64, json: Json) -> Bytes {
    [&[kind][..], &ticket.to_le_bytes(), &json.0].concat().into()
}

fn call(method: &str, params: impl Serialize) -> Json {
    Json::of(serde_json::json!({"jsonrpc": "2.0", "method": method, "params": params}))
}

fn busy() -> Error {
    Error::limit("server busy: too many calls are being passed between nodes; retry")
}

fn receive(api: Arc<Api>, runtime: &Handle, from: NodeId, mut message: Bytes) {
    let (Ok(kind), Ok(ticket)) = (message.try_get_u8(), message.try_get_u64_le()) else { return };
    if kind == CALL || kind == NOTICE {
        let Ok(permit) = api.relay.serving.clone().try_acquire_owned() else {
            return api.relay.answer(from, ticket, Err(busy()));
        };
        runtime.spawn(async move {
            if let Ok(Body::Single(call)) = Body::parse(&message, 1) {
                let answer = Request::new(
                    &api,
                    &api.clients.peer,
                    Origin::Peer,
                    api.budget.hold(),
                    std::time::Instant::now(),
                )
                .answer(&call)
                .await;
                if kind == CALL {
                    api.relay.answer(from, ticket, answer);
                }
            }
            drop(permit);
        });
    } else if let Some(waiter) = api.relay.waiting.lock().remove(&ticket) {
        if kind == RESULT {
            api.relay.answered.lock().insert(from, Instant::now());
        }
        let _ = waiter.send(match kind {
            RESULT => Ok(Json(message.into())),
            _ => Err(serde_json::from_slice(&message).unwrap_or_else(Error::internal)),
        });
    }
}
