//! An executor over a state in memory, where time passes in *rounds*: the executor runs until it is
//! stuck, then every read that it started comes in at once.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use bytes::Bytes;
use forewarn_evm::{Checks, Machine, MemoryState, Rehearser, StateView, Unavailable};
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_sequencer::executor::{Candidate, Cut, Executor, Host, Miss, Packed, Ticket};
use forewarn_types::{Account, Key, Refusal, Transaction, Value, Write};

pub const CONTRACT: Address = Address::repeat_byte(0xcc);
/// The contract's slots 1 to `SLOTS` exist, and start cold.
pub const SLOTS: u64 = 1 << 16;
const ROUND: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct World {
    committed: MemoryState,
    warm: HashSet<Key>,
    fetches: Vec<(Ticket, Vec<Key>)>,
    cuts: Vec<Cut>,
    pub reads: usize,
    pub rehearsals_stood: usize,
    /// Each transaction's tag is its place in the order of submission.
    pub included: Vec<usize>,
    pub refused: Vec<(usize, Refusal, u64)>,
    pub held: Vec<usize>,
    pub too_wide: Vec<usize>,
    pub withdrawn: HashSet<usize>,
}

impl Host for World {
    type Notes = usize;

    fn resident(&mut self, key: &Key) -> Option<Value> {
        let cold = matches!(key, Key::Slot(_, slot) if (1..=SLOTS).contains(&U256::from_be_bytes(slot.0).saturating_to()));
        (!cold || self.warm.contains(key)).then(|| self.committed.get(key).unwrap())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.committed.block_hash(number)
    }

    fn fetch(&mut self, _: &mut Candidate<usize>, misses: &[Miss], ticket: Ticket) {
        self.fetches.push((ticket, misses.iter().map(|miss| miss.key).collect()));
    }

    fn withdrawn(&self, candidate: &Candidate<usize>) -> bool {
        self.withdrawn.contains(&candidate.notes)
    }

    fn included(&mut self, candidate: Candidate<usize>, _: &[Key]) {
        self.rehearsals_stood += usize::from(candidate.rehearsal.is_some_and(|it| it.stood()));
        self.included.push(candidate.notes);
    }

    fn refused(&mut self, candidate: Candidate<usize>, refusal: Refusal, basis: u64) {
        self.refused.push((candidate.notes, refusal, basis));
    }

    fn held(&mut self, candidate: &Candidate<usize>) {
        self.held.push(candidate.notes);
    }

    fn too_wide(&mut self, candidate: Candidate<usize>) {
        self.too_wide.push(candidate.notes);
    }

    fn cut(&mut self, cut: Cut) {
        self.cuts.push(cut);
    }
}

pub struct Rig {
    pub world: World,
    executor: Executor<usize>,
    submitted: usize,
    pub head: u64,
    now: Duration,
}

impl Rig {
    pub fn new(code: &[u8], wallets: u64) -> (Self, Vec<Wallet>) {
        let wallets: Vec<_> = (0..wallets).map(Wallet::new).collect();
        let funded =
            Value::Account(Account { balance: U256::from(1u128 << 80), ..Account::default() });
        let accounts = wallets.iter().map(|wallet| (Key::Account(wallet.address), funded.clone()));
        let slot = |n: u64| {
            (
                Key::Slot(CONTRACT, U256::from(n).into()),
                Value::slot(U256::from(n * 7919 % SLOTS + 1)),
            )
        };
        let state = accounts.chain((1..=SLOTS).map(slot)).chain(contract(CONTRACT, code));
        let world = World { committed: MemoryState(state.collect()), ..World::default() };
        (
            Self {
                world,
                executor: Executor::new(&SPEC, 0, 0, 16),
                submitted: 0,
                head: 0,
                now: Duration::ZERO,
            },
            wallets,
        )
    }

    pub fn submit(&mut self, raw: Bytes) {
        let transaction = Transaction::decode(raw).unwrap();
        let sender = transaction.recover_sender().unwrap();
        let mut candidate = Candidate::new(Arc::new(transaction), sender, self.submitted);
        // Both go stale while the candidate waits.
        candidate.packed = Packed::new(self.head, 2);
        for key in [Key::Account(sender), Key::Slot(CONTRACT, B256::ZERO)] {
            candidate.packed.push(key, self.world.resident(&key));
        }
        let mut read = |key: &Key| self.world.resident(key);
        candidate.rehearsal = Rehearser::new(&SPEC).rehearse(
            &mut read,
            self.now.as_secs(),
            &candidate.transaction,
            sender,
        );
        self.executor.enqueue(candidate);
        self.submitted += 1;
    }

    pub fn wait(&mut self, time: Duration) {
        self.now += time;
    }

    pub fn round(&mut self) {
        self.wait(ROUND);
        self.executor.tick(self.now, &mut self.world);
        self.executor.set_time(self.now.as_millis() as u64, &mut self.world);
        while self.executor.step(&mut self.world) {}
        self.executor.cut(&mut self.world);
        for cut in std::mem::take(&mut self.world.cuts) {
            self.commit(&cut);
        }
        for (ticket, keys) in std::mem::take(&mut self.world.fetches) {
            self.world.reads += keys.into_iter().filter(|key| self.world.warm.insert(*key)).count();
            self.executor.loaded(ticket);
        }
    }

    /// Runs until only holds are left. Returns the number of rounds.
    pub fn settle(&mut self) -> usize {
        (1..100_000)
            .find(|_| {
                self.round();
                self.executor.is_idle()
            })
            .expect("the executor makes progress")
    }

    /// Checks the block against plain execution in its order, then applies it.
    fn commit(&mut self, cut: &Cut) {
        let state = &mut self.world.committed;
        assert!(cut.writes.iter().all(|write| state.get(&write.key) == Ok(write.old.clone())));
        let (mut machine, mut changed) = (Machine::new(&SPEC), std::collections::BTreeMap::new());
        for included in &cut.transactions {
            let transaction = Transaction::decode(included.raw.clone()).unwrap();
            let plain = machine
                .execute(state, &cut.env, &transaction, included.sender, Checks::All)
                .unwrap();
            assert_eq!(plain.outcome, included.outcome);
            assert!(plain.outcome.success);
            state.apply(&plain.writes);
            for Write { key, old, new } in plain.writes {
                changed.entry(key).or_insert((old, Value::Absent)).1 = new;
            }
        }
        // A key that is changed back within the block is no part of its write set.
        changed.retain(|_, (old, new)| old != new);
        assert_eq!(
            changed,
            cut.writes
                .iter()
                .map(|write| (write.key, (write.old.clone(), write.new.clone())))
                .collect()
        );
        self.head = cut.env.number;
        self.executor.applied(self.head);
    }
}
