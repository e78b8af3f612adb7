//! The operators' orders that a forced start or a restore gives up with its entries, until they hold again.
//!
//! ```text
//! owed-orders   "FWOWED\0" and 1, the `Decrees` in CBOR, CRC-32 of both; absent once the state has them
//! ```
//!
//! Every node that is told to force a start notes them first, since any may come to lead, and after the operator's
//! command has ended. From that start on it serves no client until the leader has ordered them. It sends them to
//! a leader that lacks them. A note that cannot be read holds its node back just as long.
//!
//! A node that missed the start has no note. So every forced start ends with an order, and all nodes wait for that.
//! They wait in the same way for a cluster that is too old to rise. That order would pass for the other, so it too
//! comes only after the notes.
//!
//! The rights that they took from accounts must be taken again, in blocks. Clients wait for that too, and for the
//! programs that nodes had retired. The leader also shuts removed nodes out again.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use forewarn_cluster::{ClusterState, Command, Decrees};
use forewarn_config::{NodeFolder, read_sealed, replace_file};
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_replication::{Force, Replication, Role};
use forewarn_types::{LogId, tagged};
use parking_lot::Mutex;

use crate::orders::Orders;
use crate::replica::Replica;

const MAGIC: &[u8; 8] = b"FWOWED\0\x01";
/// For so long after an order to force a start, any forced start is that order's.
const ORDER_LASTS: Duration = Duration::from_millis(Force::LAPSE_MS);
/// A leader that had no such order waits this long for the other members' notes. They send them ten times a second.
const NOTES_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Owed {
    file: PathBuf,
    noted: Mutex<Option<Note>>,
    /// Spares each request the lock.
    is_noted: AtomicBool,
    /// The last forced start is known to have ended. It spares each request a look at the log.
    has_ended: AtomicBool,
    /// When this node was last told to force a start.
    told_at: Mutex<Option<Instant>>,
    /// Some rights that are owed are in no block yet.
    is_repaying: AtomicBool,
    /// The last such call that was seen in a block, so that the store is not asked again.
    repaid: AtomicU64,
}

#[derive(Clone)]
enum Note {
    Sound(Box<Decrees>),
    Unread,
}

impl Owed {
    pub fn load(folder: &NodeFolder) -> Arc<Self> {
        let file = folder.dir().join("owed-orders");
        let noted = read_sealed(&file, MAGIC).map(|it| it.map(Note::Sound)).unwrap_or_else(|error| {
            tracing::error!(
                "{error}. This node serves nobody until another has put back the orders from before the forced \
                 start. If none does, delete that file, restart this node, and give those orders again"
            );
            Some(Note::Unread)
        });
        let (is_noted, is_repaying) = (noted.is_some().into(), false.into());
        let (has_ended, told_at, repaid) = Default::default();
        Arc::new(Self {
            file,
            noted: noted.into(),
            is_noted,
            has_ended,
            told_at,
            is_repaying,
            repaid,
        })
    }

    /// With each order to force a start, once its decrees are noted.
    pub fn expect_start(&self) {
        *self.told_at.lock() = Some(Instant::now());
    }

    /// That of the last order that is noted. Only a forced start with a later term puts it back.
    pub fn term(&self) -> u64 {
        match &*self.noted.lock() {
            Some(Note::Sound(it)) => it.last.term,
            _ => 0,
        }
    }

    pub fn note(&self, decrees: Decrees) {
        let mut noted = self.noted.lock();
        let old = match &*noted {
            Some(Note::Sound(it)) => Some(&**it),
            _ => None,
        };
        let both = [decrees].into_iter().chain(old.cloned());
        let Some(decrees) = Decrees::latest(both).filter(|it| Some(it) != old) else { return };
        // A full disk must not stop the start, and any one node's note is enough.
        if let Err(error) = replace_file(&self.file, &tagged::seal(MAGIC, &decrees)) {
            tracing::warn!(%error, "cannot keep the archives' orders for the next start");
        }
        *noted = Some(Note::Sound(decrees.into()));
        self.is_noted.store(true, SeqCst);
    }

    pub fn is_due(&self, Replica { ledger, log, caught_up, auditor, .. }: &Replica) -> bool {
        let is_halted = || auditor.wrong_block().is_some();
        self.waits(caught_up.load(SeqCst), is_halted, || ledger.cluster(), log)
    }

    /// A halted cluster takes no payment and makes no block, so no right is waited for. `clear-halt` must find it.
    fn waits(
        &self,
        is_current: bool,
        is_halted: impl Fn() -> bool,
        state: impl Fn() -> Arc<ClusterState>,
        log: &LogReader,
    ) -> bool {
        if !self.has_ended.load(SeqCst) {
            let state = state();
            let may_owe = self.may_owe(&state);
            if state.must_rise() || is_unended(&state, log) || may_owe && !is_halted() {
                return true;
            }
            self.has_ended.store(is_current && !may_owe, SeqCst);
        }
        let waits = |note: &Note| {
            let state = state();
            note.is_due(&state, log)
                || note.retirement(&state).is_some()
                || self.may_owe(&state) && !is_halted()
        };
        // In this order, since the note goes only once the other flag stands in for it.
        self.is_noted.load(SeqCst) && self.noted.lock().as_ref().is_some_and(waits)
            || self.is_repaying.load(SeqCst) && !is_halted()
    }

    pub fn follow(self: &Arc<Self>, orders: &Arc<Orders>, log: LogReader) {
        let (own, leader) = (self.clone(), orders.clone());
        let mut leads_since = None;
        self.check_bars(&orders.ledger);
        orders.pursue(move |state| {
            let leads = leader.replication.status().role == Role::Leader;
            let is_unended = is_unended(state, &log);
            if is_unended {
                own.has_ended.store(false, SeqCst);
            }
            let is_due = leads && state.opening_order(is_unended).is_some();
            leads_since = is_due.then(|| leads_since.unwrap_or_else(Instant::now));
            if leads {
                shut_out(state, &leader.replication);
            }
            let head = leader.ledger.head_rules();
            if own.check_bars(&leader.ledger) {
                leader.give_for_operator(|state| {
                    Some(Command::CallSystem(state.rulebook().bars()?.next_call()?, head))
                });
            }
            let was_told = own.told_at.lock().is_some_and(|it| it.elapsed() < ORDER_LASTS);
            let mut noted = own.noted.lock();
            let is_over = |note: &mut Note| match &*note {
                Note::Sound(it) if it.retirement(state).is_some() => false,
                // The chain has gone on without them, and a later forced start would put them over newer orders.
                Note::Sound(it)
                    if !was_told && leader.led_term().is_some_and(|term| term < it.last.term) =>
                {
                    tracing::error!(
                        "an archive had later orders than this chain, and no forced start has put them back. \
                         Check `forewarn orders`, and give those that it lacks again"
                    );
                    true
                }
                Note::Sound(it) => it.last <= last_decree(state, &log),
                Note::Unread => {
                    leader.led_term() == Some(log.shape().last().term) && !note.is_due(state, &log)
                }
            };
            if noted.take_if(is_over).is_some() {
                own.is_noted.store(false, SeqCst);
                // One that stays is dropped again at the next start.
                let _ = fs::remove_file(&own.file);
            }
            if let Some(note) = noted.as_ref() {
                match (note, note.is_due(state, &log)) {
                    (Note::Sound(due), true) => return Some(Command::Reinstate(due.clone())),
                    (Note::Unread, true) => return None,
                    _ if let Some(order) = note.retirement(state) => return Some(order),
                    _ => {}
                }
            }
            drop(noted);
            if leads_since.is_some_and(|it| !is_unended || was_told || it.elapsed() > NOTES_PATIENCE) {
                leader.give_for_operator(|state| state.opening_order(self::is_unended(state, &log)));
            }
            None
        });
    }

    /// Whether any right is not known to have been taken again.
    fn may_owe(&self, state: &ClusterState) -> bool {
        let is_repaid = self.repaid.load(SeqCst) == state.rulebook().calls();
        state
            .rulebook()
            .bars()
            .is_some_and(|it| it.next_call().is_some() || it.is_repaying() && !is_repaid)
    }

    fn check_bars(&self, ledger: &Ledger) -> bool {
        let state = ledger.cluster();
        if self.may_owe(&state) && matches!(ledger.pending_system_call(), Ok(None)) {
            self.repaid.store(state.rulebook().calls(), SeqCst);
        }
        let is_repaying = self.may_owe(&state);
        self.is_repaying.store(is_repaying, SeqCst);
        is_repaying
    }
}

impl Note {
    fn retirement(&self, state: &ClusterState) -> Option<Command> {
        let Self::Sound(decrees) = self else { return None };
        decrees.retirement(state)
    }

    fn is_due(&self, state: &ClusterState, log: &LogReader) -> bool {
        match self {
            Self::Sound(decrees) => is_given_up(decrees, state, log),
            Self::Unread => log.shape().last_forced() > Some(last_decree(state, log)),
        }
    }
}

/// Whether the log has a forced start that no order has followed.
fn is_unended(state: &ClusterState, log: &LogReader) -> bool {
    let shape = log.shape();
    let known = shape.id_at(state.last_decree()).max(shape.founding());
    shape.last_forced() > Some(known)
}

/// On the leader: removes one more of the nodes whose removal was given up.
fn shut_out(state: &ClusterState, replication: &Replication) {
    let Some(register) = state.removed().next().and_then(|_| replication.register()) else {
        return;
    };
    let is_in_use = |id| register.members.contains(id) || state.replicas().contains(id);
    let is_back = |id: &_| !register.removed.contains(id) && !is_in_use(*id);
    if let Some(id) = state.removed().find(is_back)
        && replication.remove_member(id).is_ok()
    {
        tracing::info!(id, "a node that was removed before the forced start is removed again");
    }
}

pub(crate) fn is_given_up(decrees: &Decrees, state: &ClusterState, log: &LogReader) -> bool {
    log.shape().last_forced() > Some(decrees.last) && last_decree(state, log) < decrees.last
}

/// For the head of an archive or a backup.
pub(crate) fn decrees(state: &ClusterState, ledger: &Ledger, log: &LogReader) -> Decrees {
    let mut decrees = state.decrees(last_decree(state, log));
    decrees.time_ms = Some(ledger.head_rules().time_ms);
    let mut members = state.nodes().voters.clone();
    members.0.sort_by_key(|it| it.id);
    decrees.members = Some(members);
    let shape = log.shape();
    decrees.note_terms(&shape.term_starts);
    decrees.removed.extend(shape.used_ids().filter(|id| !shape.voters().contains(*id)));
    decrees
}

fn last_decree(state: &ClusterState, log: &LogReader) -> LogId {
    log.shape().id_at(state.last_decree())
}

#[cfg(test)]
mod tests {
    use forewarn_cluster::{Head, Order, Orderer};
    use forewarn_disk::Disk;
    use forewarn_log::Log;
    use forewarn_types::tagged::Raw;
    use forewarn_types::{
        Address, Allowed, Entry, Fork, Member, Members, Payload, Right, Rules, SystemCall, Versions,
    };

    use super::*;

    /// Whether a node that starts with that file holds its clients back, after a forced start at entry 3.
    fn waits(file: Option<&[u8]>, state: &ClusterState) -> bool {
        waits_if(false, file, state)
    }

    fn waits_if(is_halted: bool, file: Option<&[u8]>, state: &ClusterState) -> bool {
        let dir = tempfile::tempdir().unwrap();
        file.iter().for_each(|it| fs::write(dir.path().join("owed-orders"), it).unwrap());
        let path = dir.path().join("log");
        Log::create(&path, &Members(vec![Member::new(0, "h:1".into())])).unwrap();
        let (mut writer, log) = Log::open(&path, Disk::cached().unwrap()).unwrap();
        for (index, term) in [(2, 1), (3, 3 << 24), (4, 3 << 24)] {
            writer.set_term(term).unwrap();
            writer.append(&[Entry { id: LogId { term, index }, payload: Payload::NoOp }]).unwrap();
        }
        Owed::load(&NodeFolder::new(dir.path())).waits(
            true,
            || is_halted,
            || state.clone().into(),
            &log,
        )
    }

    #[test]
    fn a_damaged_note_holds_clients_back_as_a_sound_one_does() {
        let state = ClusterState::default();
        let mut file = tagged::seal(MAGIC, &state.decrees(LogId { term: 1, index: 9 }));
        assert!(waits(Some(&file), &state));
        file[10] ^= 1;
        assert!(waits(Some(&file), &state));
    }

    #[test]
    fn in_a_halt_clients_wait_for_orders_to_be_put_back_but_not_for_a_block() {
        let mut state = ClusterState::default();
        let (senders, deployers, fork) = (Allowed::Listed, Allowed::Listed, Fork::Cancun);
        let rules =
            Rules { revision: 0, fork, base_fee: 0, block_gas_limit: 1 << 30, senders, deployers };
        let (accounts, revoked) = (vec![Raw(Address::ZERO)], Right::Send as u8);
        let call = SystemCall { accounts, revoked, ..Default::default() };
        let (mut later, command) =
            (state.clone(), Command::CallSystem(call, Head { time_ms: 0, rules }));
        later.apply(9, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
        let decrees = later.decrees(LogId { term: 1, index: 9 });
        let file = tagged::seal(MAGIC, &decrees);
        assert!(waits_if(true, Some(&file), &state));
        let command = decrees.reinstatement(&state).unwrap();
        state.apply(4, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
        assert_eq!([false, true].map(|it| waits_if(it, Some(&file), &state)), [true, false]);
    }

    #[test]
    fn an_old_cluster_serves_nobody_until_it_has_risen() {
        let mut state = ClusterState::default();
        let mut waits_after = |index, command| {
            state.apply(index, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
            waits(None, &state)
        };
        assert!(waits_after(3, Command::DropWriteSets(1)));
        assert!(!waits_after(4, Command::RaiseVersion(Versions::SIXTH)));
    }

    #[test]
    fn a_node_that_missed_the_forced_start_holds_clients_back_too() {
        let mut state = ClusterState::default();
        let mut waits_after = |index, command| {
            state.apply(index, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
            waits(None, &state)
        };
        assert!(waits_after(2, Command::RaiseVersion(Versions::SIXTH)));
        assert!(!waits_after(4, Command::EndForcedStart));
    }
}
