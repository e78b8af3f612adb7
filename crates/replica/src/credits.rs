//! A success that was lost with a session.
//!
//! Of equal calls one succeeds. If a source had chosen a replica's call, and its word never came, the copy that
//! is sent through the next source is called a duplicate. So a source remembers its choices, and the replica asks
//! it by mail. A choice names one call of one session, and so cannot make a second call succeed.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Of one session's calls, the latest. Only those whose answers were on their way are asked for.
const CALLS_MAX: usize = 1 << 16;
/// The latest, whether or not they have ended. Twice as many as a node may have at once.
const SESSIONS_MAX: usize = 32;

/// A session's number, which is random, and a call's.
pub type CallId = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub enum Credit {
    /// Only a call that was chosen gets an answer.
    #[n(0)]
    Ask(#[n(0)] CallId),
    /// With the block that holds its transaction.
    #[n(1)]
    Given(#[n(0)] CallId, #[n(1)] u64),
}

/// The block of each call of a session that was chosen.
#[derive(Default)]
pub(crate) struct Chosen(Mutex<BTreeMap<u64, u64>>);

#[derive(Default)]
pub(crate) struct Credits {
    sessions: Mutex<VecDeque<(u64, Arc<Chosen>)>>,
    asked: Mutex<HashMap<CallId, oneshot::Sender<u64>>>,
}

/// Ends a wait, however its call ends.
struct Waiting<'a>(&'a Credits, CallId);

impl Chosen {
    pub fn note(&self, call: u64, block: u64) {
        let mut calls = self.0.lock();
        calls.insert(call, block);
        if calls.len() > CALLS_MAX {
            calls.pop_first();
        }
    }
}

impl Credits {
    /// For a source's new session. One that is over is forgotten before one that is not.
    pub fn begin(&self, session: u64) -> Arc<Chosen> {
        let (mut sessions, chosen) = (self.sessions.lock(), Arc::<Chosen>::default());
        if sessions.len() >= SESSIONS_MAX {
            let ended = sessions.iter().position(|(_, it)| Arc::strong_count(it) == 1);
            sessions.remove(ended.unwrap_or(0));
        }
        sessions.push_back((session, chosen.clone()));
        chosen
    }

    /// Returns the reply, if there is one.
    pub fn hear(&self, credit: Credit) -> Option<Credit> {
        match credit {
            Credit::Ask(id @ (session, call)) => {
                let sessions = self.sessions.lock();
                let (_, chosen) = sessions.iter().find(|it| it.0 == session)?;
                chosen.0.lock().get(&call).map(|block| Credit::Given(id, *block))
            }
            Credit::Given(id, block) => {
                let _ = self.asked.lock().remove(&id)?.send(block);
                None
            }
        }
    }

    /// The block that is given for `call` from now on.
    pub fn expect(&self, call: CallId) -> impl Future<Output = Option<u64>> {
        let ((sender, given), waiting) = (oneshot::channel(), Waiting(self, call));
        self.asked.lock().insert(call, sender);
        async { (given.await.ok(), waiting).0 }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.asked.lock().remove(&self.1);
    }
}

#[tokio::test]
async fn only_the_call_that_was_chosen_is_told_so_after_its_session() {
    let (source, replica) = (Credits::default(), Credits::default());
    let open = source.begin(1);
    open.note(0, 40);
    (2..100).for_each(|session| source.begin(session).note(7, session));
    let ask = |call| source.hear(Credit::Ask(call));
    assert_eq!([(99, 6), (100, 7), (2, 7)].map(ask), [None; 3]);
    assert_eq!(ask((1, 0)), Some(Credit::Given((1, 0), 40)));
    let (given, other) = (replica.expect((99, 7)), replica.expect((99, 6)));
    assert_eq!(replica.hear(ask((99, 7)).unwrap()), None);
    assert_eq!(given.await, Some(99));
    drop(other);
    assert!(replica.asked.lock().is_empty());
}
