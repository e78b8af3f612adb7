//! Adding blocks, and what the applier, the readers and the upkeep share.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, RangeInclusive};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use forewarn_disk::{Fault, Priority};
use parking_lot::{Condvar, Mutex, RwLock};

use crate::buffer::{Buffer, POSTING_BYTES};
use crate::filter::Filter;
use crate::folder::{Draft, Folder};
use crate::pieces::Pieces;
use crate::posting::Span;
use crate::shards::Timeless;
use crate::table::{PAGE_BYTES, Plan, Role, Table};
use crate::view::{Run, View};
use crate::{Archive, Edge, Error, Kind, Posted, Result};

/// Full buffers that may wait for the disk. With one more, the applier waits.
const SEALED_MAX: usize = 1;
/// However small they are. A search walks a buffer's postings of its tag.
pub(crate) const BUFFER_BLOCKS_MAX: u64 = 1 << 15;

#[derive(Clone, Debug)]
pub struct Options {
    pub dir: PathBuf,
    /// The same on all of a cluster's nodes, and unlike that of any with another key for its tags.
    pub seed: u32,
    pub genesis: Edge,
    /// Under about 4 MiB the index takes more than this, and so it does for a block larger than a buffer.
    pub memory_bytes: usize,
    /// As [`Chain::base`](crate::Chain::base) is at first.
    pub base: u64,
    /// How far back a bare hash is searched for, however little else the node keeps.
    pub hash_span: Duration,
}

/// Three buffers and the sorting of one take half of the memory, filters three eighths, and merges a
/// sixteenth. The last is for inner pages, and searches that found nothing.
impl Options {
    pub(crate) fn buffer_postings(&self) -> usize {
        (self.memory_bytes / 8 / POSTING_BYTES).clamp(if cfg!(test) { 1 } else { 1 << 15 }, 1 << 20)
    }

    pub(crate) fn filter_bytes(&self) -> u64 {
        self.memory_bytes as u64 / 8 * 3
    }

    pub(crate) fn cached_pages(&self) -> usize {
        self.memory_bytes / 16 / PAGE_BYTES
    }

    /// Unpacked, a chunk is about four times the size, and a merge has one of each input.
    pub(crate) fn chunk_pages(&self) -> usize {
        (self.memory_bytes / 16 / 4 / crate::merge::WIDTH / PAGE_BYTES).clamp(4, 64)
    }
}

/// A frozen period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Period {
    pub blocks: RangeInclusive<u64>,
    /// Of its piece, which is the same on every node.
    pub digest: [u8; 32],
    pub bytes: u64,
    pub path: PathBuf,
}

/// It has no thread until [`Index::start`]. Dropping it loses its buffers, as a crash would.
#[derive(Clone)]
pub struct Index(Arc<Shared>);

pub struct Shared {
    pub(crate) options: Options,
    pub(crate) folder: Folder,
    archive: OnceLock<Arc<dyn Archive>>,
    /// Held while runs are merged or frozen, or periods are taken from an archive in their place.
    pub(crate) freezing: Mutex<()>,
    view: RwLock<Arc<View>>,
    pub(crate) pieces: Mutex<Pieces>,
    pub(crate) timeless: Mutex<Timeless>,
    /// When each period that is lost for good was last asked for its hashes.
    pub(crate) holes_tried: Mutex<BTreeMap<u64, Instant>>,
    pub(crate) head: Mutex<Head>,
    /// Held while a buffer is written. Taken before `head`.
    flushing: Mutex<()>,
    /// A flushed buffer. Reusing it saves the applier a page fault for every 256 postings.
    spare: Mutex<Option<Arc<Buffer>>>,
    /// Why each kind of work last failed, until it succeeds.
    pub(crate) failures: Mutex<BTreeMap<&'static str, String>>,
    /// A block of the log that does not follow its parent. Nothing ties those before to the chain.
    pub(crate) seam: RwLock<Option<u64>>,
    /// Counts what the upkeep may have to act on.
    pub(crate) changes: Mutex<u64>,
    pub(crate) changed: Condvar,
    pub(crate) closed: AtomicBool,
    /// A failed request to an archive is made again at once.
    pub(crate) is_hurried: AtomicBool,
}

pub(crate) struct Head {
    pub edge: Edge,
    active: Arc<Buffer>,
    after: Edge,
    /// Of the blocks in the active buffer.
    pub log_bytes: u64,
}

impl Deref for Index {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Index {
    pub(crate) fn new(options: Options, folder: Folder, view: View) -> Self {
        let (edge, active) = (view.before_active, view.active.clone());
        Self(Arc::new(Shared {
            options,
            folder,
            archive: OnceLock::new(),
            freezing: Mutex::default(),
            view: RwLock::new(view.into()),
            pieces: Mutex::default(),
            timeless: Mutex::default(),
            holes_tried: Mutex::default(),
            head: Mutex::new(Head { edge, active, after: edge, log_bytes: 0 }),
            flushing: Mutex::default(),
            spare: Mutex::default(),
            failures: Mutex::default(),
            seam: RwLock::default(),
            changes: Mutex::default(),
            changed: Condvar::new(),
            closed: false.into(),
            is_hurried: false.into(),
        }))
    }

    /// Only the first call counts.
    pub fn set_archive(&self, archive: Arc<dyn Archive>) {
        self.archive.get_or_init(|| archive);
        self.announce();
    }

    pub(crate) fn archive(&self) -> Result<&dyn Archive> {
        let none = || io::Error::new(io::ErrorKind::NotFound, "this node has no archive");
        self.archive.get().map(Arc::as_ref).ok_or_else(|| Error::Archive(none()))
    }

    pub(crate) fn beginning(&self) -> forewarn_cluster::archives::Beginning {
        self.archive.get().map(|it| it.beginning()).unwrap_or_default()
    }

    /// See [`Archive::lost`].
    pub(crate) fn lost_for_good(&self) -> Vec<u64> {
        self.archive.get().map(|it| it.lost()).unwrap_or_default()
    }

    /// Whether it lacks blocks that a log with this `base` cannot give, and so freezes no more periods.
    pub fn is_cut_off(&self, base: u64) -> bool {
        self.view().gaps().any(|gap| gap.after.block < base)
    }

    /// The first period whose piece is on the node.
    pub fn first_period(&self) -> u64 {
        self.view().floor.0
    }

    /// The last block that was added.
    pub fn head(&self) -> u64 {
        self.head.lock().edge.block
    }

    /// How many periods are frozen.
    pub fn periods(&self) -> u64 {
        self.view().periods
    }

    /// The last block of those.
    pub fn frozen_block(&self) -> u64 {
        self.view().frozen.block
    }

    /// `None` unless it is frozen, and the node still keeps it.
    pub fn period(&self, number: u64) -> Result<Option<Period>> {
        let view = self.view();
        let piece = (view.floor.0..view.periods)
            .contains(&number)
            .then(|| self.piece(&view, number, Priority::Query));
        Ok(piece.transpose()?.map(|it| Period {
            blocks: it.span().blocks(),
            digest: it.header.digest,
            bytes: it.header.pages * PAGE_BYTES as u64,
            path: it.path().into(),
        }))
    }

    /// Whole pages of the node's own piece of a period. Each is checked, and a damaged piece is made again.
    pub fn piece_bytes(&self, period: u64, bytes: std::ops::Range<u64>) -> Result<Vec<u8>> {
        let piece = self.piece(&self.view(), period, Priority::Background)?;
        let [start, end] = [bytes.start, bytes.end].map(|it| it / PAGE_BYTES as u64);
        self.heed(&piece, piece.pages(start..end))
    }

    /// Adds the next block, or does nothing for the last one again. One thread only.
    ///
    /// It waits if the disk is a buffer behind. If the disk is failing it goes on, and what could not
    /// be written is made from the log later.
    pub fn add(&self, block: &Posted) {
        let mut head = self.head.lock();
        if head.edge == block.edge || self.is_closed() {
            return;
        }
        assert_eq!(head.edge, block.parent, "blocks are added in order");
        let postings = block.all_tags().size_hint().0;
        let is_full = !head.active.has_room(postings)
            || head.edge.block - head.after.block == BUFFER_BLOCKS_MAX;
        if is_full {
            self.seal(&mut head, postings);
        }
        head.active.insert(block);
        (head.edge, head.log_bytes) = (block.edge, head.log_bytes + block.bytes);
        drop(head);
        if is_full && self.view().sealed.len() > SEALED_MAX {
            let _turn = self.flushing.lock();
            while self.view().sealed.len() > SEALED_MAX {
                if self.write_oldest().is_err() {
                    self.edit(|view| drop(view.sealed.remove(0)));
                }
            }
        }
    }

    /// Makes the postings of the blocks up to `block` durable, so that a start need not read them.
    pub fn flush_through(&self, block: u64) -> Result<()> {
        // First, so that buffers do not pile up while the disk fails.
        self.flush_sealed(block)?;
        let mut head = self.head.lock();
        if head.after.block < block.min(head.edge.block) {
            self.seal(&mut head, 0);
        }
        drop(head);
        self.flush_sealed(block)
    }

    /// Writes the full buffers that begin no later than `block`.
    pub(crate) fn flush_sealed(&self, block: u64) -> Result<()> {
        loop {
            let _turn = self.flushing.lock();
            match self.view().sealed.first() {
                Some((_, span)) if span.after.block < block => {}
                _ => return Ok(()),
            }
            self.write_oldest()?;
        }
    }

    /// Begins a buffer with room for so many postings at least.
    fn seal(&self, head: &mut Head, postings: usize) {
        let (span, usual) =
            (Span { after: head.after, last: head.edge }, self.options.buffer_postings());
        let spare = self.spare.lock().take().and_then(Arc::into_inner);
        let active =
            Arc::new(match spare.filter(|it| postings <= usual && it.capacity() == usual) {
                Some(spare) => spare.reused(span.last.block),
                None => Buffer::new(span.last.block, usual.max(postings)),
            });
        let full = std::mem::replace(&mut head.active, active.clone());
        (head.after, head.log_bytes) = (span.last, 0);
        self.edit(|view| {
            view.sealed.extend((span.after != span.last).then_some((full, span)));
            (view.active, view.before_active) = (active, span.last);
        });
    }

    /// For the holder of `flushing`.
    fn write_oldest(&self) -> io::Result<()> {
        let (buffer, span) = self.view().sealed[0].clone();
        let (draft, filter) = self.write_buffer(&buffer, span)?;
        let table = draft.publish()?;
        *table.filter.write() = Some(filter);
        self.edit(|view| {
            view.sealed.remove(0);
            view.add_run(Run::whole(table));
        });
        *self.spare.lock() = Some(buffer);
        Ok(())
    }

    pub(crate) fn write_buffer(
        &self,
        buffer: &Buffer,
        span: Span,
    ) -> io::Result<(Draft<'_>, Filter)> {
        let postings = buffer.sorted();
        let hashes = &postings[..postings.partition_point(|it| Kind::Hash.marks(it.tag))];
        let plan = Plan { span, hashes: hashes.len() as u64, ..Plan::default() };
        let mut filter = Filter::new(plan.hashes);
        hashes.iter().for_each(|it| filter.insert(it.tag));
        let draft = self.folder.write(plan, |out| postings.iter().try_for_each(|it| out.push(*it)));
        Ok((draft?, filter))
    }

    pub(crate) fn view(&self) -> Arc<View> {
        self.view.read().clone()
    }

    /// Forgets all that was concluded from the view before.
    pub(crate) fn begin_with(&self, view: View) {
        (*self.view.write(), *self.pieces.lock()) = (view.into(), Pieces::default());
    }

    /// Changes the view, and removes the files that leave it.
    pub(crate) fn edit(&self, change: impl FnOnce(&mut View)) {
        let mut view = self.view.write();
        let before = view.clone();
        change(Arc::make_mut(&mut view));
        let after = view.clone();
        drop(view);
        self.announce();
        let gone = before.tables().filter(|old| !after.tables().any(|it| Arc::ptr_eq(it, old)));
        gone.for_each(|table| self.folder.retire(table));
    }

    pub(crate) fn announce(&self) {
        *self.changes.lock() += 1;
        self.changed.notify_all();
    }

    /// For a test that has no real time to lose: the upkeep looks for work now, and retries without a pause.
    #[cfg(feature = "testing")]
    pub fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
        self.announce();
    }

    /// From now on blocks are ignored, and work under way gives up.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        self.announce();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub(crate) fn check_open(&self) -> io::Result<()> {
        if self.is_closed() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    /// Passes on the result of reading `table`, and gives the table up if the fault is its own.
    pub(crate) fn heed<T>(&self, table: &Arc<Table>, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| {
            if table.is_archived() {
                return Error::Archive(error);
            } else if !is_loss(&error) {
                return error.into();
            }
            let is_summary = matches!(table.plan().role, Role::Summary(_));
            if is_summary && Fault::of(&error) != Some(Fault::Foreign) {
                if !table.is_damaged.swap(true, Relaxed) {
                    tracing::error!("{error}; that part of the index will be made again");
                    self.announce();
                }
                return Error::Lacking(table.span().blocks());
            }
            self.edit(|view| view.remove(table));
            match table.plan().role {
                Role::Piece => self.lose(table.plan().periods.0, &error),
                _ => tracing::error!("{error}; that part of the index will be made again"),
            }
            Error::Lacking(table.span().blocks())
        })
    }
}

/// Whether a file that gave this error is better made again.
pub(crate) fn is_loss(error: &io::Error) -> bool {
    use Fault::{Corrupt, Foreign, Missing, Unreadable};
    matches!(Fault::of(error), Some(Corrupt | Foreign | Missing | Unreadable))
}
