//! Gets the second record of a value from a peer, for a node that has none of its own, and gives peers theirs.
//!
//! A question names a key and a block, and its answer is a digest of the value after that block. Either may be
//! lost. The peer that answered last is asked first, and one more after each [`HEDGE`].
//! An answer is *bare* if only that peer's store gave it. Two stores may be wrong alike, so it confirms nothing by itself.
//! A peer whose answer proves wrong is told, and scans its store.
//! A replica's only peer is its source, which therefore [gets the second record](Ledger::vouch) for it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, keccak256};
use crossbeam_channel::{Receiver, Sender, after, bounded, never, select};
use forewarn_ledger::{Ledger, Opinion, Poll, Testimony};
use forewarn_types::wire::Wire;
use forewarn_types::{Key, NodeId, Value};
use metrics::{Counter, counter};
use parking_lot::Mutex;

use super::Cluster;
use super::message::{Inquiry, Message};

/// Longer than a round trip between sites and a read.
const HEDGE: Duration = Duration::from_millis(40);
/// The wait for any answer. While no peer answers at all, it is only one [`HEDGE`].
const PATIENCE: Duration = Duration::from_secs(1);
/// Of one asker, and at one peer. They take a fraction of the link's queue, which votes share.
pub(super) const OPEN_MAX: usize = 4096;
/// A majority of stores is no fewer than this, though a replica knows only one peer.
const STORES_MIN: usize = 3;
const LOOK_FOR_BLOCK_EVERY: Duration = Duration::from_millis(1);

pub(super) struct Asker {
    id: NodeId,
    cluster: Arc<dyn Cluster>,
    book: Mutex<Book>,
    confirmed: Counter,
}

#[derive(Default)]
struct Book {
    last_ticket: u64,
    open: HashMap<u64, Sender<Answer>>,
    /// The peer to ask first, or the next after it.
    first: NodeId,
    /// The last question got no answer, and none has come since.
    is_cut_off: bool,
    /// Those that have given a wrong value, and have yet to be told.
    mistaken: HashSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Answer {
    from: NodeId,
    digest: B256,
    is_bare: bool,
}

/// A question that has been sent.
struct Open {
    asker: Arc<Asker>,
    inquiry: Inquiry,
    last_asked: Instant,
    unasked: std::vec::IntoIter<NodeId>,
    answers: Receiver<Answer>,
    /// Those that have been taken from `answers`.
    heard: Vec<Answer>,
}

impl Asker {
    pub fn new(id: NodeId, cluster: Arc<dyn Cluster>) -> Arc<Self> {
        // An answer to an earlier run of this node must match no ticket.
        let book = Book { last_ticket: rand::random::<u64>() >> 1, first: id, ..Book::default() };
        let confirmed = counter!("forewarn_peer_confirmations_total");
        Arc::new(Self { id, cluster, book: book.into(), confirmed })
    }

    /// Never blocks.
    pub fn ask(self: &Arc<Self>, block: u64, key: Key, poll: Poll) -> Opinion {
        let (mut peers, leader) = (self.cluster.members(), self.cluster.leader());
        let ((answer, answers), mut book) = (bounded(peers.len()), self.book.lock());
        if book.open.len() >= OPEN_MAX {
            return Box::new(|_, _| None);
        }
        book.last_ticket += 1;
        let inquiry = Inquiry { ticket: book.last_ticket, block, key };
        book.open.insert(inquiry.ticket, answer);
        let majority = STORES_MIN.max(peers.len() / 2 + 1);
        peers.retain(|id| *id != self.id);
        peers.sort_by_key(|id| (Some(*id) == leader, id.wrapping_sub(book.first)));
        drop(book);
        let (count, last_asked, unasked) = (peers.len(), Instant::now(), peers.into_iter());
        let mut open =
            Open { asker: self.clone(), inquiry, last_asked, unasked, answers, heard: Vec::new() };
        while open.ask_next() && poll != Poll::Quick {}
        Box::new(move |value, poll| {
            let (asker, ours) = (open.asker.clone(), digest(value));
            let agrees = match poll {
                Poll::Quick => open.first_agrees(ours),
                Poll::All | Poll::Most => open.all_agree(ours, count, majority, poll == Poll::Most),
                Poll::Sure => open.all_agree(ours, count, usize::MAX, false),
                Poll::Closed => {
                    open.close(ours);
                    None
                }
            };
            agrees.inspect(|agrees| asker.confirmed.increment((*agrees).into()))
        })
    }

    pub fn take_mistaken(&self) -> HashSet<NodeId> {
        std::mem::take(&mut self.book.lock().mistaken)
    }

    pub fn hear(&self, from: NodeId, ticket: u64, digest: B256, is_bare: bool) {
        let mut book = self.book.lock();
        book.is_cut_off = false;
        if let Some(answer) = book.open.get(&ticket) {
            let _ = answer.try_send(Answer { from, digest, is_bare });
        }
    }
}

impl Open {
    /// False if every peer has been asked.
    fn ask_next(&mut self) -> bool {
        let Some(to) = self.unasked.next() else { return false };
        self.asker.cluster.send(to, Message::Inquiry(self.inquiry).to_bytes());
        self.last_asked = Instant::now();
        true
    }

    fn first_agrees(&mut self, ours: B256) -> Option<bool> {
        let Some(answer @ Answer { from, digest, is_bare }) = self.await_answer() else {
            self.asker.book.lock().is_cut_off = true;
            return None;
        };
        self.heard.push(answer);
        let agrees = digest == ours;
        // One that differs may be the wrong one, and another may have sums. So the next try goes there.
        self.asker.book.lock().first = from.wrapping_add((!agrees || is_bare).into());
        (!agrees || !is_bare).then_some(agrees)
    }

    fn all_agree(
        &mut self,
        ours: B256,
        peers: usize,
        majority: usize,
        may_outvote: bool,
    ) -> Option<bool> {
        while self.ask_next() {}
        let patience = if self.asker.book.lock().is_cut_off { HEDGE } else { PATIENCE };
        let (mut stores, mut is_disputed) = (HashSet::from([self.asker.id]), false);
        for place in 0..peers {
            if place == self.heard.len() {
                self.heard.extend(self.answers.recv_deadline(self.last_asked + patience));
            }
            let Some(&Answer { from, digest, is_bare }) = self.heard.get(place) else { break };
            if !is_bare {
                return Some(digest == ours);
            }
            is_disputed |= digest != ours;
            stores.extend((digest == ours).then_some(from));
            if stores.len() >= majority && (may_outvote || !is_disputed) {
                return Some(true);
            }
        }
        is_disputed.then_some(false)
    }

    fn close(&mut self, right: B256) {
        self.heard.extend(self.answers.try_iter());
        for wrong in self.heard.iter().filter(|it| it.digest != right) {
            self.asker.book.lock().mistaken.insert(wrong.from);
        }
    }

    fn await_answer(&mut self) -> Option<Answer> {
        if self.asker.book.lock().is_cut_off {
            while self.ask_next() {}
            return self.answers.recv_deadline(self.last_asked + HEDGE).ok();
        }
        loop {
            match self.answers.recv_deadline(self.last_asked + HEDGE) {
                Ok(answer) => return Some(answer),
                Err(_) if self.ask_next() => {}
                Err(_) => return self.answers.recv_timeout(PATIENCE).ok(),
            }
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.asker.book.lock().open.remove(&self.inquiry.ticket);
    }
}

fn digest(value: &Value) -> B256 {
    keccak256(value.to_bytes())
}

/// Answers peers until it is `stopped`. A question about a block that is not yet applied waits for it.
pub(super) fn answer<Read: FnOnce() -> forewarn_ledger::Result<Testimony>>(
    ledger: &Ledger,
    cluster: &dyn Cluster,
    asked: &Receiver<(NodeId, Inquiry, Instant)>,
    stopped: &Receiver<()>,
    start_read: impl Fn(u64, Key) -> Read,
) {
    let mut waiting = Vec::new();
    loop {
        let look = if waiting.is_empty() { never() } else { after(LOOK_FOR_BLOCK_EVERY) };
        select! {
            recv(asked) -> first => waiting.extend(first),
            recv(look) -> _ => {}
            recv(stopped) -> _ => return,
        }
        waiting.extend(asked.try_iter().take(OPEN_MAX));
        waiting.retain(|(.., came)| came.elapsed() < PATIENCE);
        let head = ledger.head_number();
        let due = waiting.extract_if(.., |(_, it, _)| it.block <= head);
        let reads = due.map(|(to, it, _)| (to, it.ticket, start_read(it.block, it.key)));
        let (reads, began) = (Vec::from_iter(reads), Instant::now());
        // Each may wait for peers, and those who asked give up.
        for (to, ticket, read) in reads.into_iter().take_while(|_| began.elapsed() < PATIENCE) {
            if let Ok(Testimony { value, is_bare }) = read() {
                cluster.send(
                    to,
                    Message::Value { ticket, digest: digest(&value), is_bare }.to_bytes(),
                );
            }
        }
        waiting.truncate(OPEN_MAX);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use forewarn_ledger::testing::TestChain;

    use super::*;

    /// Five members, of whom nobody answers unless the test does.
    #[derive(Default)]
    struct Post(Mutex<Vec<(NodeId, Inquiry)>>);

    impl Cluster for Post {
        fn members(&self) -> Vec<NodeId> {
            (0..5).collect()
        }

        fn leader(&self) -> Option<NodeId> {
            None
        }

        fn send(&self, to: NodeId, message: Bytes) {
            let Ok(Message::Inquiry(inquiry)) = Message::from_bytes(&message) else { panic!() };
            self.0.lock().push((to, inquiry));
        }

        fn pass(&self, _: u64, _: u64) {}

        fn withdraw(&self, _: u64, _: u64, _: bool) {}
    }

    #[test]
    fn a_source_without_sums_vouches_for_many_keys_in_one_round_trip() {
        let (chain, post) = (TestChain::default(), Arc::new(Post::default()));
        let asker = Asker::new(0, post.clone());
        let for_ledger = asker.clone();
        chain.ledger.consult_peers(move |block, key, poll| for_ledger.ask(block, key, poll));
        let keys = (0x80..0x88).map(|it| Key::Account([it; 20].into()));
        let reads = Vec::from_iter(keys.map(|key| chain.ledger.vouch(0, key)));
        for (from, inquiry) in std::mem::take(&mut *post.0.lock()) {
            asker.hear(from, inquiry.ticket, digest(&Value::Absent), true);
        }
        for read in reads {
            let Testimony { value, is_bare } = read().unwrap();
            assert_eq!((value, is_bare), (Value::Absent, false));
        }
        assert!(post.0.lock().is_empty());
    }
}
