//! The leader's preparers and executor over a cold cache, for one transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::{Address, B256, keccak256};
use forewarn_disk::Priority;
use forewarn_evm::Programs;
use forewarn_leader::Cut;
use forewarn_leader::testing::Rig;
use forewarn_protocol::cost::Tier;
use forewarn_protocol::{Hint, Reply};
use forewarn_state::State;
use forewarn_store::Store;
use forewarn_types::{BlockEnv, ChainSpec, Key, Refusal, Transaction};
use forewarn_warm::{Lessons, Order, Warmer};

const CACHE_BYTES: usize = 16 << 20;
/// Until a hold ends, the made-up clock moves this much a step.
const STEP: Duration = Duration::from_millis(20);

/// The verdicts so far: those that came from the executor's own run, and from a preparer's.
pub static VERDICTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

pub struct Attempt<'a> {
    pub store: &'a Store,
    pub spec: &'a ChainSpec,
    pub env: BlockEnv,
    /// Our chains keep it at zero, but the tests do not.
    pub prevrandao: B256,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
}

impl Attempt<'_> {
    /// The keys that a follower would name.
    pub fn right_hint(&self) -> Vec<Key> {
        let desk = self.rig().desk;
        let mut warmer = Warmer::new(
            Tier::Large,
            self.spec,
            &Lessons::new(Programs::new(self.spec)),
            desk.state.clone(),
        );
        let (transaction, sender, hint) = (self.transaction.clone(), self.sender, Hint::default());
        warmer.start(Order {
            tag: (),
            transaction,
            sender,
            hint,
            heeds_funds: true,
            reads_much_code: true,
            testify: None,
        });
        let mut keys = Vec::new();
        while warmer.in_hand() > 0 {
            warmer.turn(&desk, |warmed| keys = warmed.keys);
        }
        keys
    }

    /// Every other key is replaced by one that is not needed, so that the executor meets a pack
    /// that is right in part.
    pub fn wrong_hint(right: &[Key]) -> Vec<Key> {
        let spoil = |(index, key): (usize, &Key)| match *key {
            _ if index % 2 == 1 => *key,
            Key::Account(address) => Key::Slot(address, keccak256(address)),
            Key::Slot(address, slot) => Key::Slot(address, keccak256(slot)),
            Key::Code(hash) => Key::Account(Address::from_word(hash)),
        };
        right.iter().enumerate().map(spoil).collect()
    }

    /// Runs the leader on a new cache until it decides.
    pub fn execute(&self, hint: &[Key]) -> (State, Result<Cut, Refusal>) {
        let mut rig = self.rig();
        // So each case is run by a preparer, if it can be, and also by the executor.
        rig.lessons.falls.reset(hint.is_empty());
        let hint = Hint { keys: hint.to_vec(), ..Hint::default() };
        rig.leader.take_checked(self.transaction.clone(), self.sender, hint);
        loop {
            rig.step();
            // The disk is real, and a fast loop would make one of its reads last for minutes.
            if !rig.is_reading() {
                rig.desk.now += STEP;
            }
            if std::mem::take(&mut rig.desk.wants_confirmation) {
                rig.leader.confirmed();
            }
            let mut replies = rig.desk.sent.drain(..).flat_map(|(_, message)| message.replies);
            let refusal = replies.find_map(|(_, reply)| match reply {
                Reply::Judged(refusal, _) | Reply::Dropped(refusal) => Some(Err(refusal)),
                _ => None,
            });
            drop(replies);
            if let Some(verdict) = rig.desk.cuts.pop_front().map(Ok).or(refusal) {
                VERDICTS[rig.leader.run_ahead() as usize].fetch_add(1, Relaxed);
                return (rig.desk.state, verdict);
            }
        }
    }

    fn rig(&self) -> Rig<Store> {
        let (state, store) = (State::over(self.store.clone(), CACHE_BYTES), self.store.clone());
        let load = move |key: &Key| Some(store.get_blocking(key, Priority::Guess).unwrap());
        let mut rig = Rig::new(self.spec, self.env, state, load);
        // A halted leader makes no idle block, which would take the test's block number.
        rig.desk.is_halted = true;
        for machine in rig.machines() {
            machine.block_mut().prevrandao = Some(self.prevrandao);
        }
        rig
    }
}
