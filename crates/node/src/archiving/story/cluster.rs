//! A cluster without consensus: one real log, store and index, which all its nodes share.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use forewarn_cluster::{ClusterState, Command, Order, Orderer};
use forewarn_disk::Disk;
use forewarn_ledger::testing::{SPEC, StoppedChain, TestChain, genesis_state};
use forewarn_ledger::{Folders, Options};
use forewarn_recovery::Needs;
use forewarn_store::{Checkpoint, Salt};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Payload, Versions};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::copies::Copies;
use super::model::{Model, WALLETS};
use super::store::Store;
use super::upkeep::Upkeep;
use crate::archiving::Own;

/// For threads that have only to get their turn.
pub const REAL_PATIENCE: Duration = Duration::from_secs(120);
const BLOCKS_PER_APPEND: usize = 16;

pub struct Cluster {
    pub tag: String,
    pub model: Model,
    pub copies: Copies,
    pub upkeep: Upkeep,
    pub own: Own,
    pub hash_span: Duration,
    chain: TestChain,
}

impl Cluster {
    /// At the first version.
    pub fn found(tag: String, places: Vec<Arc<Store>>, rng: &mut StdRng) -> Self {
        let period_bytes = rng.random_range(6..16) << 10;
        let folder = StoppedChain::salted(SPEC, Salt(rng.random()), genesis_state());
        let mut cluster = Self::start(tag, folder, Model::new(period_bytes), places, rng);
        cluster.order(Command::SetPeriod(period_bytes)).unwrap();
        cluster
    }

    pub fn start(
        tag: String,
        folder: StoppedChain,
        model: Model,
        places: Vec<Arc<Store>>,
        rng: &mut StdRng,
    ) -> Self {
        let hash_span = if rng.random() { Duration::MAX } else { Duration::from_secs(700) };
        // Few enough blocks stay in memory that most are read.
        let options = Options { blocks_bytes: 1 << 20, hash_span, ..TestChain::OPTIONS };
        let mut chain = folder.start(options);
        chain.log.set_segment_bytes(2 * model.period_bytes);
        let (ledger, log, disk) = (chain.ledger.clone(), chain.reader(), Disk::plain());
        let (upkeep, copies) = (Upkeep::new(&ledger, places, rng), Copies::default());
        Self { tag, model, copies, upkeep, own: Own { ledger, log, disk }, hash_span, chain }
    }

    /// Every node does. Without its index, it is like a node that has rejoined.
    pub fn restart(self, keeps_index: bool, rng: &mut StdRng) -> Self {
        let Self { tag, model, copies, upkeep, own, chain, .. } = self;
        let (places, wall_ms) = (upkeep.places.clone(), upkeep.wall_ms);
        drop((own, upkeep));
        let folder = chain.stop();
        let index = Folders::new(&folder.data_dir()).index;
        if !keeps_index && index.exists() {
            fs::remove_dir_all(index).unwrap();
        }
        let mut cluster = Self { copies, ..Self::start(tag, folder, model, places, rng) };
        cluster.upkeep.wall_ms = wall_ms;
        cluster
    }

    pub fn state(&self) -> Arc<ClusterState> {
        self.own.ledger.cluster()
    }

    pub fn data(&self) -> std::path::PathBuf {
        self.chain.data_dir()
    }

    pub fn grow(&mut self, blocks: u64, rng: &mut StdRng) {
        let (mut entries, term) = (Vec::new(), self.own.log.shape().last().term.max(1));
        for left in (0..blocks).rev() {
            let count = rng.random_range(0..4);
            let senders = Vec::from_iter(WALLETS.sample(rng, count));
            let (raw, payments): (Vec<_>, _) =
                senders.into_iter().map(|it| self.model.sign(rng, it)).unzip();
            let (transactions, writes) = self.chain.execute(raw);
            let mut entry = self.chain.seal(transactions, writes);
            entry.id.term = term;
            self.model.push(&self.own.ledger.apply(&entry, None).unwrap().unwrap(), payments);
            entries.push(entry);
            if left == 0 || entries.len() == BLOCKS_PER_APPEND {
                self.chain.append(&std::mem::take(&mut entries));
            }
        }
        self.own.ledger.store().flush().unwrap();
    }

    pub fn grow_in_a_new_segment(&mut self, rng: &mut StdRng) {
        self.chain.log.set_segment_bytes(1);
        self.grow(1, rng);
        self.chain.log.set_segment_bytes(2 * self.model.period_bytes);
    }

    /// An operator's.
    pub fn order(&mut self, command: Command) -> Result<(), String> {
        self.commit(Orderer::Operator, command)
    }

    pub fn commit(&mut self, by: Orderer, command: Command) -> Result<(), String> {
        let order = Order { by, at_ms: self.upkeep.wall_ms, command };
        if self.state().would_change(&order)? {
            let LogId { term, index } = self.own.log.shape().last();
            let id = LogId { term: term.max(1), index: index + 1 };
            self.chain.commit_entries(&[Entry { id, payload: Payload::Command(order.to_bytes()) }]);
        }
        Ok(())
    }

    pub fn finalize_upgrade(&mut self) {
        for id in self.state().nodes().ids() {
            self.commit(Orderer::Node(id), Command::Announce(Versions::SUPPORTED)).unwrap();
        }
        self.order(Command::RaiseVersion(Versions::SUPPORTED.newest)).unwrap();
    }

    /// On the node's own disk, from which it may yet go to an archive or a backup.
    pub fn flip_a_bit_of_the_index(&self, rng: &mut StdRng) {
        self.await_index();
        let index = self.own.ledger.index();
        let period = (index.first_period()..index.periods()).rev().take(20).choose(rng);
        let Some(Ok(Some(piece))) = period.map(|it| index.period(it)) else { return };
        let (at, mut byte) = (rng.random_range(0..piece.bytes), [0]);
        if let Ok(file) = fs::File::options().read(true).write(true).open(piece.path) {
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[byte[0] ^ 4], at).unwrap();
        }
    }

    /// Until it has frozen every period, unless it needs an archive for that.
    pub fn await_index(&self) {
        let (index, began) = (self.own.ledger.index(), Instant::now());
        while index.periods() < self.model.periods() && !index.is_cut_off(self.own.log.base().block)
        {
            assert!(began.elapsed() < REAL_PATIENCE, "{:?}", Vec::from_iter(index.alarms()));
            index.hurry();
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// As `Site::keep_base` does, with the least window.
    pub fn trim(&mut self) {
        let (Own { ledger, log, .. }, state) = (&self.own, self.state());
        let cover = state.archives().cover(state.nodes(), 0, Some(self.upkeep.keeping()), 0);
        let needs = Needs {
            safe_block: cover.safe,
            store: ledger.store().saved(),
            blocks_before: 256,
            unfinished_block: ledger.needs_log_from(),
            window_segments: 1,
        };
        let starts = log.starts();
        if let Some(after) = needs.floor(&starts).filter(|it| *it != log.base())
            && self.upkeep.sees_safe(&state, starts[0].block + 1..=after.block + 1)
        {
            log.trim(after).unwrap();
            if after.block > 0 {
                Checkpoint::hollow(&Folders::new(&self.data()).genesis).unwrap();
                ledger.close_genesis();
            }
            ledger.index().hurry();
        }
    }
}
