//! A node's disk. Reads, writes and syncs go through one [`Disk`], and pay its [`DiskModel`]. Names
//! and folders go through its [`Volume`], and a [`Fault`] says what an error of either means.
//!
//! Outside the simulation, files, writes and fsyncs are always real.
//! Under a model, reads go through the page cache, and
//! no operation ends before the modelled device would have finished it. The real work overlaps
//! the modelled wait, so an operation takes the longer of the two and never their sum. With
//! [`DiskModel::None`], reads bypass the page cache and nothing is added.
//!
//! The queues here hold only what callers have in flight: a blocking call holds one place, and
//! whoever calls [`Disk::read`] or has a [`Ring`] must bound its own unfinished reads.

mod aio;
mod capacity;
mod direct;
mod failed;
mod fault;
mod file;
mod freeing;
mod hung;
mod load;
mod modelled;
#[cfg(feature = "power-cuts")]
pub mod power;
mod queues;
mod ring;
mod schedule;
#[cfg(feature = "simulated")]
pub mod simulated;
mod volume;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::direct::Direct;
pub use crate::failed::FailedRead;
pub use crate::fault::Fault;
use crate::file::Read;
pub use crate::file::{ReadFile, WriteFile};
use crate::freeing::Freeing;
pub use crate::hung::HUNG;
use crate::hung::Watch;
use crate::modelled::Modelled;
pub use crate::queues::Priority;
pub use crate::ring::Ring;
pub use crate::schedule::Limits;
use crate::volume::Real;
pub use crate::volume::{Access, FileId, Handle, Kind, Stat, Volume};

/// A transfer counts as one operation for each piece of this size.
pub const OPERATION_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DiskModel {
    /// The real device, with direct reads.
    #[default]
    None,
    /// 500 µs, 256,000 operations and 4,000 MB a second.
    Io2,
    /// 1 ms, 80,000 operations and 2,000 MB a second.
    Gp3,
}

impl DiskModel {
    pub fn limits(self) -> Option<Limits> {
        let (latency_us, operations_per_second, bytes_per_second) = match self {
            Self::None => return None,
            Self::Io2 => (500, 256_000, 4_000_000_000),
            Self::Gp3 => (1_000, 80_000, 2_000_000_000),
        };
        let latency = Duration::from_micros(latency_us);
        Some(Limits { latency, operations_per_second, bytes_per_second })
    }
}

/// Its threads finish the reads in flight and exit when the last clone is dropped.
#[derive(Clone)]
pub struct Disk(Arc<Inner>, Arc<dyn Volume>);

struct Inner {
    model: DiskModel,
    direct_reads: bool,
    device: Device,
    freeing: Freeing,
    failed_reads: Mutex<Vec<FailedRead>>,
    watch: Arc<Watch>,
    operations: [Counter; Priority::ALL.len()],
}

enum Device {
    Modelled(Modelled),
    Direct(Direct),
    /// Every read is made at once, on its caller's thread.
    Inline,
}

impl Device {
    fn read(&self, read: Read, priority: Priority) {
        match self {
            Self::Modelled(device) => device.read(read, priority),
            Self::Direct(device) => device.read(read, priority),
            Self::Inline => match read.file.read_exact(read.offset, read.length) {
                Ok(bytes) => (read.tag)(Ok(&bytes)),
                Err(it) => {
                    (read.tag)(Err(FailedRead::wrap(&read.file, read.offset, read.length, it)))
                }
            },
        }
    }
}

impl Disk {
    /// Install the metrics recorder first.
    pub fn new(model: DiskModel) -> io::Result<Self> {
        Self::start(model, model == DiskModel::None)
    }

    /// The real device behind the page cache, for tools that work on a stopped node.
    pub fn cached() -> io::Result<Self> {
        Self::start(DiskModel::None, false)
    }

    /// The same with no thread, for a few small files. [`Self::read`] blocks.
    pub fn plain() -> Self {
        Self::on(Arc::new(Real::UNPINNED), Device::Inline, DiskModel::None, false)
    }

    fn start(model: DiskModel, direct_reads: bool) -> io::Result<Self> {
        let device = match model.limits() {
            Some(limits) => Device::Modelled(Modelled::start(limits)?),
            None => Device::Direct(Direct::start()?),
        };
        Ok(Self::on(Arc::new(Real::UNPINNED), device, model, direct_reads))
    }

    fn on(volume: Arc<dyn Volume>, device: Device, model: DiskModel, direct_reads: bool) -> Self {
        let operations = Priority::ALL.map(
            |priority| counter!("forewarn_disk_operations_total", "priority" => priority.name()),
        );
        let inner = Inner {
            model,
            direct_reads,
            device,
            freeing: Freeing::default(),
            failed_reads: Mutex::default(),
            watch: Arc::default(),
            operations,
        };
        Self(Arc::new(inner), volume)
    }

    pub fn volume(&self) -> &dyn Volume {
        &*self.1
    }

    /// The same disk, on which every path under `dir` goes by the folder that is there now, whatever is
    /// later mounted over it or moved to its place. Otherwise a node that had read one folder would write
    /// into another. [`Volume::check_in_place`] tells when that has happened.
    pub fn pinned(&self, dir: &Path) -> io::Result<Self> {
        if forewarn_types::planted("late-volume-is-overwritten") {
            return Ok(self.clone());
        }
        Ok(Self(self.0.clone(), self.1.pinned(dir)?))
    }

    pub fn model(&self) -> DiskModel {
        self.0.model
    }

    pub fn open(&self, path: impl AsRef<Path>) -> io::Result<ReadFile> {
        ReadFile::open(self, path.as_ref())
    }

    /// Says that `dir` is on another volume, as a file behind a link is: what fails or hangs there is
    /// not this device's fault. Only the first call counts.
    pub fn leave_out(&self, dir: &Path) {
        self.0.watch.left_out.get_or_init(|| dir.into());
    }

    /// Whether the device has held some read for [`HUNG`]. Files behind links are left out.
    pub fn has_hung_read(&self) -> bool {
        self.0.watch.has_hung_read()
    }

    /// Likewise for a write, a sync, or the opening of a file for those.
    pub fn has_hung_write(&self) -> bool {
        self.0.watch.writes.is_hung()
    }

    fn time_write<T>(&self, path: &Path, write: impl FnOnce() -> T) -> T {
        if self.0.watch.covers(path) { self.0.watch.writes.time(write) } else { write() }
    }

    /// Reads exactly `length` bytes, without blocking. `done` runs on a disk thread, where it
    /// delays other reads: it should take microseconds, and must not wait for this disk.
    pub fn read(
        &self,
        file: &ReadFile,
        offset: u64,
        length: usize,
        priority: Priority,
        done: impl FnOnce(io::Result<&[u8]>) + Send + 'static,
    ) {
        self.count(priority, length);
        // A disk's own threads must not keep it alive.
        let disk = Arc::downgrade(&self.0);
        let done = move |bytes: io::Result<&[u8]>| {
            if let Err(error) = &bytes
                && let Some(disk) = disk.upgrade()
            {
                disk.note_failure(error, priority);
            }
            done(bytes);
        };
        let read = Read { file: file.clone(), offset, length, tag: Box::new(done) };
        self.0.device.read(read, priority);
    }

    /// For a thread that makes many reads, and can look for their ends by itself.
    pub fn ring(&self) -> Ring {
        Ring::new(self.clone())
    }

    /// Reads exactly `length` bytes, on the caller's thread.
    pub fn read_blocking(
        &self,
        file: &ReadFile,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> io::Result<Vec<u8>> {
        let read = self.pay(priority, length, || file.read_exact(offset, length));
        read.map_err(|cause| FailedRead::wrap(file, offset, length, cause))
            .inspect_err(|error| self.0.note_failure(error, priority))
    }

    /// Creates a file, or empties the one that is there.
    pub fn create(&self, path: impl AsRef<Path>, priority: Priority) -> io::Result<WriteFile> {
        WriteFile::open(self.clone(), path.as_ref(), priority, Access::Create)
    }

    /// Creates a file, or opens the one that is there and keeps its bytes.
    pub fn overwrite(&self, path: impl AsRef<Path>, priority: Priority) -> io::Result<WriteFile> {
        WriteFile::open(self.clone(), path.as_ref(), priority, Access::Overwrite)
    }

    /// Opens a file that exists. [`io::Write`] continues from its end.
    pub fn open_for_write(
        &self,
        path: impl AsRef<Path>,
        priority: Priority,
    ) -> io::Result<WriteFile> {
        WriteFile::open(self.clone(), path.as_ref(), priority, Access::Write)
    }

    /// Replaces a small file, atomically and durably. One writer at a time for each path.
    pub fn replace(&self, path: impl AsRef<Path>, bytes: &[u8]) -> io::Result<()> {
        let path = path.as_ref();
        let draft = path.with_added_extension("tmp");
        let file = self.create(&draft, Priority::Log)?;
        file.write_all_at(bytes, 0)?;
        file.sync()?;
        self.volume().rename(&draft, path)?;
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        self.sync_dir(parent.unwrap_or(Path::new(".")))
    }

    /// Runs `unlink`, which removes or replaces the file at `path`. A large file's space is freed
    /// slowly, once its readers have gone, so that neither they nor the log's fsync wait for that.
    /// Unless `unlink` also syncs the folder, a crash may bring the file back cut short.
    pub fn discard(&self, path: &Path, unlink: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        // `unlink` may go by the path alone.
        self.volume().check_in_place()?;
        self.0.freeing.after(self.volume(), path, unlink)
    }

    /// Makes the names in the folder `path` durable.
    pub fn sync_dir(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let path = path.as_ref();
        #[cfg(feature = "power-cuts")]
        power::syncing(path)?;
        self.pay(Priority::Log, 0, || self.time_write(path, || self.volume().sync_dir(path)))
    }

    /// The share of the device's capacity used over the last 100 ms or so, from 0 to 1.
    pub fn load(&self) -> f32 {
        match &self.0.device {
            Device::Modelled(device) => device.load(),
            Device::Direct(device) => device.load(),
            Device::Inline => 0.0,
        }
    }

    /// For tests: holds each later [`Self::read`] back by a random time of up to `delay_max`, so
    /// that writes overtake cache fills. Only a modelled disk obeys, and not for background reads,
    /// which fill nothing.
    pub fn delay_reads(&self, delay_max: Duration) {
        if let Device::Modelled(device) = &self.0.device {
            device.delay_reads(delay_max);
        }
    }

    /// Does `work`, and returns no earlier than the model would have moved `bytes`.
    fn pay<T>(&self, priority: Priority, bytes: usize, work: impl FnOnce() -> T) -> T {
        self.count(priority, bytes);
        match &self.0.device {
            Device::Modelled(device) => device.pay(priority, bytes, work),
            Device::Direct(_) | Device::Inline => work(),
        }
    }

    fn count(&self, priority: Priority, bytes: usize) {
        self.0.operations[priority as usize].increment(operations(bytes));
    }
}

/// The operations that a transfer counts as. An fsync moves no bytes, and counts as one.
fn operations(bytes: usize) -> u64 {
    bytes.div_ceil(OPERATION_BYTES_MAX).max(1) as u64
}

/// Whether a volume is full, or a quota or a limit on file sizes has been reached.
pub fn is_out_of_room(kind: io::ErrorKind) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(kind, StorageFull | QuotaExceeded | FileTooLarge)
}
