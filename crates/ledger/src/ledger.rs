//! Opening the ledger, applying entries, and reading blocks.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::{Block, Genesis, Lattice, Tip};
use forewarn_cluster::ClusterState;
use forewarn_disk::{Disk, Priority};
use forewarn_index::{Index, Workers};
use forewarn_log::LogReader;
use forewarn_state::{History, INDEX_SHARE, Roots, State, Witnessing};
use forewarn_store::{Store, Tie};
use forewarn_types::wire::DecodeError;
use forewarn_types::{ChainSpec, Entry, Payload, Position};
use metrics::{Counter, Gauge};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::accounts::Accounts;
use crate::doubt::Doubt;
use crate::extracts::Extracts;
use crate::indexing::{self, Logged, logged_edge};
use crate::old::OldBlocks;
use crate::receipts::Receipts;
use crate::recent::{Kept, Recent};
use crate::tie::check_last_seam;
use crate::{Error, Folders, Result, Tagger, check_tie, read_genesis};

/// Loaded at the start, so that `BLOCKHASH` never waits for the disk.
const BLOCKS_PRELOADED: u64 = 256;
/// Old blocks get one part in this many of the blocks' memory.
const OLD_BLOCKS_SHARE: usize = 8;
/// And thin ones one in this many of that.
const THIN_BLOCKS_SHARE: usize = 6;
/// The table of the receipts' cache gets one part in this many of the blocks' memory.
const RECEIPTS_SHARE: usize = 16;
/// A block's link is kept for so much of the blocks' memory. By default that is ten busy minutes, in 1.5 MiB.
const BYTES_PER_LINK: usize = 1024;
/// A decoded block may take ten times the size of its contents, and dozens of threads read old ones.
/// So only a few that are larger than this are decoded at once.
pub(crate) const LARGE_BLOCK_BYTES: usize = 128 << 10;
const LARGE_DECODES_MAX: usize = 4;
/// A start waits so long for the index to be made from the log. Payments do not need it, so after that the
/// node goes on, and reads that do need it fail until it is whole.
const INDEX_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct Options {
    /// Everything that holds state: the cache's entries, the store's buffers and indexes, and the index of blocks.
    pub cache_bytes: usize,
    /// The most of that which may go to the sums. With zero there are none, which is for tools and tests.
    pub sums_bytes_max: usize,
    /// Decoded blocks. The default holds about five seconds of them at 20,000 payments a second.
    pub blocks_bytes: usize,
    /// How far back a bare hash is searched for, even if the log is shorter.
    pub hash_span: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            sums_bytes_max: 0,
            blocks_bytes: 192 << 20,
            hash_span: Duration::MAX,
        }
    }
}

/// Methods that return a [`Result`] may wait for the disk. The others never do.
#[derive(Clone)]
pub struct Ledger(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    genesis: Genesis,
    pub genesis_block: Arc<Block>,
    pub log: LogReader,
    state: State,
    index: Index,
    _indexers: Option<Workers>,
    pub tagger: Tagger,
    /// The last block whose write set an archive has dropped. A copy, since every read asks.
    pub thinned: AtomicU64,
    pub doubt: Doubt,
    pub confirming: crate::confirm::Confirming,
    pub accounts: Accounts,
    pub extracts: Extracts,
    pub receipts: Receipts,
    pub recent: RwLock<Recent>,
    /// As `recent` has it. A reader of low priority that took that lock could hold up the applier.
    head_number: AtomicU64,
    pub old: Mutex<OldBlocks>,
    /// The same for those that were decoded thin.
    old_thin: Mutex<OldBlocks>,
    /// The index's links of the blocks that were applied lately, in a ring. They spare a read of the index.
    links: Box<[AtomicU64]>,
    pub archive: std::sync::OnceLock<crate::archived::ArchiveReader>,
    pub searches: crate::logs::Searches,
    decoding: [Mutex<()>; LARGE_DECODES_MAX],
    pub cluster: watch::Sender<Arc<ClusterState>>,
    /// Of its encoding. The next order's result is saved, and other nodes may take that on trust.
    pub cluster_checksum: AtomicU32,
    heads: watch::Sender<u64>,
    head_gauge: Gauge,
    transactions_applied: Counter,
    transactions_reverted: Counter,
}

impl Ledger {
    /// Opens at the store's last flush. The caller applies the entries after [`Self::position`].
    pub fn open(data_dir: &Path, disk: Disk, log: LogReader, options: Options) -> Result<Self> {
        let ledger = Self::open_with(data_dir, disk, log, options, true)?;
        ledger.index().await_whole(ledger.0.log.base().block, INDEX_PATIENCE);
        Ok(ledger)
    }

    /// For bringing a store up to date. It makes no index, and reads that need one fail.
    pub fn open_to_apply(data_dir: &Path, log: LogReader) -> Result<Self> {
        let disk = Disk::cached().map_err(forewarn_store::Error::from)?;
        Self::open_with(data_dir, disk, log, Options::default(), false)
    }

    fn open_with(
        data_dir: &Path,
        disk: Disk,
        log: LogReader,
        options: Options,
        indexes: bool,
    ) -> Result<Self> {
        let genesis = read_genesis(data_dir)?;
        let folders = Folders::new(data_dir);
        let witnessing = (options.sums_bytes_max > 0).then(|| Witnessing {
            file: folders.sums,
            bytes_max: options.sums_bytes_max,
            bits_min: Witnessing::BITS_MIN,
            history: history(genesis.clone(), log.with_priority(Priority::Background)),
            roots: roots(genesis.clone(), log.with_priority(Priority::Background)),
        });
        let doubt = Doubt::new(data_dir, disk.clone());
        let store = State::open_store(&folders.store, disk.clone(), options.cache_bytes)?;
        let cluster = crate::cluster::load(&store, &log)?;
        check_tie(&genesis.spec, &store, &log)?;
        check_last_seam(&store, &log)?;
        let (position, tagger, genesis_block) =
            (store.position(), Tagger(store.salt()), Arc::new(genesis.block()));
        let tie = store.tie().unwrap_or(Tie { hash: genesis_block.hash, corrected: 0 });
        doubt.note_correction(tie.corrected);
        let accounts = Accounts::new(disk.clone(), data_dir);
        let receipts_bytes = options.blocks_bytes / RECEIPTS_SHARE;
        let receipts = Receipts::new(disk.clone(), data_dir, receipts_bytes, tagger);
        let extracts = Extracts::new(disk.clone(), data_dir, options.cache_bytes, tagger);

        let sizes = (options.cache_bytes / INDEX_SHARE, options.hash_span);
        let for_index = indexing::options(data_dir, &genesis, tagger, &log, sizes);
        let logged = |number| logged_edge(&genesis, &log, tagger, number).ok();
        let index =
            Index::open(disk.clone(), for_index, tagger.edge(position.block, &tie.hash), logged)
                .map_err(forewarn_store::Error::from)?;
        let flushed = index.clone();
        // If it fails, the next start reads those blocks from the log.
        store.before_save(move |position| drop(flushed.flush_through(position.block)));
        let chain = Logged {
            spec: genesis.spec.clone(),
            log: log.with_priority(Priority::Background),
            store: store.clone(),
            cluster: cluster.subscribe(),
        };
        let indexers = indexes.then(|| index.start(Arc::new(chain))).transpose();
        if !indexes {
            index.close();
        }

        let state = State::start(store, disk, options.cache_bytes, witnessing)?;
        let old_bytes = options.blocks_bytes / OLD_BLOCKS_SHARE;
        let thinned = crate::cluster::thinned(&cluster.borrow());
        let cluster_checksum = crate::cluster::checksum(&cluster.borrow()).into();
        let shared = Shared {
            genesis_block,
            genesis,
            log,
            index,
            _indexers: indexers.map_err(forewarn_store::Error::from)?,
            tagger,
            state,
            thinned: thinned.into(),
            doubt,
            confirming: Default::default(),
            accounts,
            extracts,
            receipts,
            recent: RwLock::new(Recent::new(options.blocks_bytes - old_bytes - receipts_bytes)),
            decoding: Default::default(),
            archive: Default::default(),
            searches: Default::default(),
            head_number: 0.into(),
            old: Mutex::new(OldBlocks::new(old_bytes - old_bytes / THIN_BLOCKS_SHARE)),
            old_thin: Mutex::new(OldBlocks::new(old_bytes / THIN_BLOCKS_SHARE)),
            links: (0..=options.blocks_bytes / BYTES_PER_LINK).map(|_| u64::MAX.into()).collect(),
            cluster,
            cluster_checksum,
            heads: watch::Sender::new(position.block),
            head_gauge: metrics::gauge!("forewarn_head"),
            transactions_applied: metrics::counter!("forewarn_transactions_applied_total"),
            transactions_reverted: metrics::counter!("forewarn_transactions_reverted_total"),
        };
        let ledger = Self(Arc::new(shared));
        ledger.judge_log();
        ledger.preload(position)?;
        ledger.0.head_gauge.set(position.block as f64);
        Ok(ledger)
    }

    /// The first block that [`Self::open`] reads, with a store that is at `position`.
    pub fn first_to_open(position: Position) -> u64 {
        position.block.saturating_sub(BLOCKS_PRELOADED)
    }

    fn preload(&self, position: Position) -> Result<()> {
        let mut recent = self.0.recent.write();
        let first = Self::first_to_open(position);
        for number in first..=position.block {
            let block = self.read_block(number, Block::decode, usize::MAX)?;
            if number > first {
                check_parent(recent.head(), &block)?;
            }
            let posted = self.0.tagger.posted(&block);
            recent.stage(Kept::new(block, &posted.tags));
            drop(self.publish(&mut recent, position.index));
        }
        Ok(())
    }

    /// Applies the entry after [`Self::position`], and returns its block if it is one. `decoded` is
    /// that block, if the caller has it already. One thread only. After an error, nothing of the
    /// entry is visible, and it may be tried again.
    pub fn apply(&self, entry: &Entry, decoded: Option<Arc<Block>>) -> Result<Option<Arc<Block>>> {
        let shared = &*self.0;
        let (applied, index) = (self.position(), entry.id.index);
        if !entry.comes_after(applied) {
            return Err(Error::EntryOutOfOrder { index, applied: applied.index });
        }
        let Payload::Block { number, bytes } = &entry.payload else {
            let advance = || Ok(shared.state.apply(Position { index, ..applied }, &[])?);
            self.apply_to_cluster(entry, advance)?;
            shared.recent.write().pass(index);
            return Ok(None);
        };
        let block = decoded.map_or_else(|| self.decode(*number, bytes), Ok)?;
        // First, since it also shows that the block is sound.
        let posted = shared.tagger.posted(&block);
        check_parent(&self.head(), &block)?;
        if block.correction().is_some() {
            shared.doubt.note_correction(block.number());
        }
        shared.index.add(&posted);
        self.store().set_tie(Tie { hash: block.hash, corrected: shared.doubt.corrected() });

        // Staged before the state changes: a reader of the head that meets one of this block's
        // values must find the block, which holds the value that the reader wants. Published after:
        // a reader of this block must not meet the previous block's values.
        let kept = Kept::new(block.clone(), &posted.tags);
        shared.recent.write().stage(kept);
        shared.state.apply(Position { index, block: block.number() }, &block.writes)?;
        // Not sooner, or new sums might begin before it, at the wrong root.
        if block.correction().is_some() {
            shared.state.condemn_sums();
        }
        let evicted = self.publish(&mut shared.recent.write(), index);
        shared.heads.send_replace(block.number());
        evicted.into_iter().for_each(Kept::discard);
        let link = shared.tagger.edge(block.number(), &block.hash).link;
        self.link_of(block.number()).store(link, SeqCst);

        shared.head_gauge.set(block.number() as f64);
        shared.transactions_applied.increment(block.transactions.len() as u64);
        let reverted = block.transactions.iter().filter(|it| !it.outcome.success);
        shared.transactions_reverted.increment(reverted.count() as u64);
        Ok(Some(block))
    }

    /// Decodes the payload of block `number`'s entry.
    pub fn decode(&self, number: u64, bytes: &[u8]) -> Result<Arc<Block>> {
        decode_block(self.spec(), number, bytes).map(Arc::new)
    }

    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The genesis's. A block has its own rules, and the head's are in [`Self::spec_now`].
    pub fn spec(&self) -> &ChainSpec {
        &self.0.genesis.spec
    }

    /// The newest state. While a block is being applied it is a mixture of two blocks' states, so
    /// anything that a client will see must come from [`Self::at`].
    pub fn state(&self) -> &State {
        &self.0.state
    }

    pub fn store(&self) -> &Store {
        self.0.state.store()
    }

    pub fn index(&self) -> &Index {
        &self.0.index
    }

    pub fn position(&self) -> Position {
        self.0.recent.read().position()
    }

    pub fn head(&self) -> Arc<Block> {
        let head = self.0.recent.read().head().clone();
        head.sound_head();
        head
    }

    pub fn head_number(&self) -> u64 {
        self.0.head_number.load(SeqCst)
    }

    /// The head's number, as it moves.
    pub fn heads(&self) -> watch::Receiver<u64> {
        self.0.heads.subscribe()
    }

    /// The head, ready to be extended.
    pub fn tip(&self) -> Result<Tip> {
        let head = self.head();
        Ok(Tip::new(self.spec(), &head, self.lattice_at(head.number())?))
    }

    /// The lattice after block `number`, from the last block that carries one and the write sets
    /// since: some milliseconds of hashing.
    pub fn lattice_at(&self, number: u64) -> Result<Lattice> {
        let mut block = self.committed_block(number)?;
        let state_root = block.header.state_root;
        let mut lattice = Lattice::default();
        while block.lattice.is_none() {
            lattice.apply(&block.writes);
            block = self.committed_block(block.number() - 1)?;
        }
        lattice.merge(block.lattice.as_ref().expect("the loop ended on it"));
        if lattice.digest() == state_root { Ok(lattice) } else { Err(Error::StateRoot(number)) }
    }

    /// The block, if it is among the newest, which are kept in memory.
    pub fn recent_block(&self, number: u64) -> Option<Arc<Block>> {
        let block = self.0.recent.read().block(number).cloned();
        block.inspect(|it| _ = it.sound_head())
    }

    /// `None` past the head.
    pub fn block(&self, number: u64) -> Result<Option<Arc<Block>>> {
        (number <= self.head_number()).then(|| self.committed_block(number)).transpose()
    }

    /// An old block, if it was read lately.
    pub fn kept_block(&self, number: u64) -> Option<Arc<Block>> {
        self.0.old.lock().get(number)
    }

    /// An error past the head.
    pub fn committed_block(&self, number: u64) -> Result<Arc<Block>> {
        self.committed_block_as(number, false)
    }

    /// With `may_be_thin`, it may lack its write set.
    pub(crate) fn committed_block_as(&self, number: u64, may_be_thin: bool) -> Result<Arc<Block>> {
        self.committed_block_within(number, may_be_thin, usize::MAX)
    }

    /// It decodes none whose contents take over `bytes_max`.
    pub(crate) fn committed_block_within(
        &self,
        number: u64,
        may_be_thin: bool,
        bytes_max: usize,
    ) -> Result<Arc<Block>> {
        self.check_committed(number)?;
        let (old, decode): (_, Decode) = match may_be_thin {
            true => (&self.0.old_thin, Block::decode_thin),
            false => (&self.0.old, Block::decode),
        };
        let kept = || [&self.0.old, old].into_iter().find_map(|it| it.lock().get(number));
        if let Some(block) = self.recent_block(number).or_else(kept) {
            return Ok(block);
        }
        let block = match self.read_old_block(number, decode, bytes_max) {
            Err(error) if !matches!(error, Error::Large { .. }) => {
                self.archived_block(number, error, bytes_max)?
            }
            read => read?,
        };
        let evicted = old.lock().insert(&block);
        evicted.into_iter().filter_map(Arc::into_inner).for_each(Block::discard);
        Ok(block)
    }

    fn publish(&self, recent: &mut Recent, index: u64) -> Vec<Kept> {
        let evicted = recent.publish(index);
        self.0.head_number.store(recent.position().block, SeqCst);
        evicted
    }

    fn link_of(&self, number: u64) -> &AtomicU64 {
        &self.0.links[number as usize % self.0.links.len()]
    }

    /// The log may hold later blocks, but they may yet be discarded.
    pub(crate) fn check_committed(&self, number: u64) -> Result<()> {
        let head = self.head_number();
        if number <= head { Ok(()) } else { Err(Error::Future { number, head }) }
    }

    fn read_block(&self, number: u64, decode: Decode, bytes_max: usize) -> Result<Arc<Block>> {
        if number == 0 {
            return Ok(self.0.genesis_block.clone());
        }
        self.decode_in_turn(number, &self.0.log.block(number)?, decode, bytes_max)
    }

    /// The same as [`Self::read_block`], for one that no later block in memory vouches for.
    fn read_old_block(&self, number: u64, decode: Decode, bytes_max: usize) -> Result<Arc<Block>> {
        let is_own = |block: &Block| match self.0.tagger.edge(number, &block.hash) {
            edge if edge.link == self.link_of(number).load(SeqCst) => Ok(true),
            _ if let Some(hash) = self.block_hash(number) => Ok(hash == block.hash),
            edge => self.index().holds(edge),
        };
        match self.read_block(number, decode, bytes_max) {
            Ok(block) if number == 0 || is_own(&block)? => Ok(block),
            // Under another genesis, a block does not give its own hash.
            Ok(_) | Err(Error::Block { .. }) => {
                self.0.log.reject_block(number)?;
                Err(Error::Foreign(number))
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) fn decode_in_turn(
        &self,
        number: u64,
        bytes: &[u8],
        decode: Decode,
        bytes_max: usize,
    ) -> Result<Arc<Block>> {
        let plain = Block::plain_bytes(bytes).unwrap_or(0);
        if plain > bytes_max {
            return Err(Error::Large { bytes: plain });
        }
        let is_large = plain > LARGE_BLOCK_BYTES;
        let _turn = is_large.then(|| self.0.decoding[number as usize % LARGE_DECODES_MAX].lock());
        numbered(number, decode(self.spec(), bytes)).map(Arc::new)
    }

    /// Knows at least the head and the 256 blocks before it.
    pub fn block_hash(&self, number: u64) -> Option<B256> {
        self.0.recent.read().block_hash(number)
    }
}

/// Decodes the payload of block `number`'s entry.
pub fn decode_block(spec: &ChainSpec, number: u64, bytes: &[u8]) -> Result<Block> {
    numbered(number, Block::decode(spec, bytes))
}

type Decode = fn(&ChainSpec, &[u8]) -> Result<Block, DecodeError>;

fn numbered(number: u64, decoded: Result<Block, DecodeError>) -> Result<Block> {
    let damaged = |cause| Error::Block { number, cause };
    let block = decoded.map_err(damaged)?;
    if block.number() != number {
        return Err(damaged(DecodeError("the entry holds a block of another number")));
    }
    Ok(block)
}

pub(crate) fn logged_block(genesis: &Genesis, log: &LogReader, number: u64) -> Result<Block> {
    match number {
        0 => Ok(genesis.block()),
        _ => decode_block(&genesis.spec, number, &log.block(number)?),
    }
}

/// Reads the log directly, because the state that keeps it is part of the ledger.
fn history(genesis: Genesis, log: LogReader) -> History {
    Box::new(move |number| {
        match logged_block(&genesis, &log, number).map_err(io::Error::other)? {
            block if block.correction().is_some() => {
                Err(io::Error::other(format!("block {number} corrects a wrong old value")))
            }
            block => Ok((block.hash, block.writes)),
        }
    })
}

fn roots(genesis: Genesis, log: LogReader) -> Roots {
    Box::new(move |number| {
        Ok(logged_block(&genesis, &log, number).map_err(io::Error::other)?.header.state_root)
    })
}

/// Fails unless `block` is the child of `head`.
pub fn check_parent(head: &Block, block: &Block) -> Result<()> {
    if block.header.parent_hash == head.hash && block.number() == head.number() + 1 {
        return Ok(());
    }
    Err(Error::WrongParent {
        number: block.number(),
        parent: block.header.parent_hash,
        head: head.number(),
        head_hash: head.hash,
    })
}
