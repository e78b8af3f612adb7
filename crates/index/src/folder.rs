//! The index's files. A table is written as a draft, synced, and only then given its name.
//!
//! ```text
//! index/periods/0000/0000123.piece   a period's piece, a thousand to a folder
//! index/N.run, N.hashes, N.tags      runs and summaries; N only tells them apart
//! index/N.tmp                        drafts
//! ```

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use forewarn_disk::{Disk, Priority, WriteFile};

use crate::table::{Medium, Plan, Role, Sink, Table, Writer};
use crate::{Error, Result};

const PERIODS: &str = "periods";
const PIECES_PER_FOLDER: u64 = 1000;
pub const DRAFT: &str = "tmp";

pub struct Folder {
    dir: PathBuf,
    pub medium: Arc<Medium>,
    next_name: AtomicU64,
    /// Until this is set, no file is removed.
    pub is_own: AtomicBool,
}

/// A file that is removed when this is dropped, unless it has been published.
pub struct Draft<'a> {
    folder: &'a Folder,
    path: PathBuf,
    /// As written.
    pub plan: Plan,
}

fn number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse::<u64>().ok().filter(|&it| it < 1 << 48)
}

impl Folder {
    /// Also returns the runs, summaries and drafts that are there.
    pub fn open(dir: &Path, medium: Arc<Medium>) -> io::Result<(Self, Vec<PathBuf>)> {
        let folder = Self { dir: dir.into(), medium, next_name: 0.into(), is_own: false.into() };
        let files = folder.numbered(dir)?;
        folder.next_name.store(files.last().map_or(0, |(number, _)| number + 1), Relaxed);
        Ok((folder, files.into_iter().map(|(_, path)| path).collect()))
    }

    pub fn disk(&self) -> &Disk {
        &self.medium.disk
    }

    /// Ascending.
    fn numbered(&self, dir: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
        let names = match self.disk().volume().list(dir) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Vec::new()
            }
            names => names?,
        };
        let paths = names.into_iter().map(|name| dir.join(name));
        let mut files = Vec::from_iter(paths.filter_map(|path| Some((number(&path)?, path))));
        files.sort();
        Ok(files)
    }

    pub fn piece(&self, period: u64) -> PathBuf {
        self.dir.join(format!("{PERIODS}/{:04}/{period:07}.piece", period / PIECES_PER_FOLDER))
    }

    /// The last period before `end` whose piece has a file.
    pub fn last_piece_before(&self, end: u64) -> io::Result<Option<u64>> {
        let folders = self.numbered(&self.dir.join(PERIODS))?.into_iter().rev();
        for (_, dir) in folders.filter(|(number, _)| *number <= end / PIECES_PER_FOLDER) {
            let is_wanted = |it: &(u64, PathBuf)| it.0 < end && it.1 == self.piece(it.0);
            if let Some((period, _)) = self.numbered(&dir)?.into_iter().rfind(is_wanted) {
                return Ok(Some(period));
            }
        }
        Ok(None)
    }

    fn new_name(&self, extension: &str) -> PathBuf {
        self.dir.join(format!("{:08}.{extension}", self.next_name.fetch_add(1, Relaxed)))
    }

    /// Makes `dir` and those above it, but nothing above the index: that would hide a lost volume.
    fn make(&self, dir: &Path) -> io::Result<()> {
        let (volume, parent) = (self.disk().volume(), dir.parent().unwrap_or(dir));
        if volume.exists(dir)? {
            return Ok(());
        } else if dir != self.dir {
            self.make(parent)?;
        }
        match volume.create_dir(dir) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.disk().sync_dir(parent),
        }
    }

    /// `fill` gives the writer the postings.
    pub fn write(
        &self,
        plan: Plan,
        fill: impl FnOnce(&mut Writer) -> io::Result<()>,
    ) -> io::Result<Draft<'_>> {
        let (mut draft, file) = self.begin(plan)?;
        let mut writer = Writer::new(&self.medium, Sink::File(file), plan);
        fill(&mut writer)?;
        draft.plan = writer.finish()?.plan;
        Ok(draft)
    }

    /// Copies an archived table, and checks it against the digest in its header.
    pub fn copy(&self, table: &Table, goes_on: impl Fn() -> io::Result<()>) -> Result<Draft<'_>> {
        let (draft, file) = self.begin(*table.plan())?;
        let copied = table.copy(|bytes, offset| {
            // Chunks are long, and a sync of many at once would hold up the log's.
            let write =
                || goes_on().and(file.write_all_at(bytes, offset)).and_then(|()| file.sync());
            write().map_err(|error| io::Error::other(Error::Io(error)))
        });
        copied.map_err(|error| error.downcast().unwrap_or_else(Error::Archive))?;
        Ok(draft)
    }

    fn begin(&self, plan: Plan) -> io::Result<(Draft<'_>, WriteFile)> {
        self.make(&self.dir)?;
        let draft = Draft { folder: self, path: self.new_name(DRAFT), plan };
        let file = self.disk().create(&draft.path, Priority::Background)?;
        Ok((draft, file))
    }

    /// The first period from `start` on whose piece has a file.
    pub fn first_piece_from(&self, start: u64) -> io::Result<Option<u64>> {
        let folders = self.numbered(&self.dir.join(PERIODS))?.into_iter();
        for (_, dir) in folders.filter(|(number, _)| *number >= start / PIECES_PER_FOLDER) {
            let is_wanted = |it: &(u64, PathBuf)| it.0 >= start && it.1 == self.piece(it.0);
            if let Some((period, _)) = self.numbered(&dir)?.into_iter().find(is_wanted) {
                return Ok(Some(period));
            }
        }
        Ok(None)
    }

    /// Oldest first, so that a crash leaves no hole.
    pub fn remove_pieces_before(&self, end: u64) -> io::Result<()> {
        let folders = self.numbered(&self.dir.join(PERIODS))?.into_iter();
        for (number, dir) in folders.filter(|(number, _)| *number <= end / PIECES_PER_FOLDER) {
            self.numbered(&dir)?.iter().filter(|it| it.0 < end).for_each(|it| self.remove(&it.1));
            if number < end / PIECES_PER_FOLDER {
                let _stays_if_not_empty = self.disk().volume().remove_dir(&dir);
            }
        }
        Ok(())
    }

    /// What cannot be removed is only in the way, and the next start tries again.
    pub fn remove(&self, path: &Path) {
        let disk = self.disk();
        let unlink = || disk.volume().remove_file(path).and_then(|()| disk.sync_dir(&self.dir));
        match disk.discard(path, unlink) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%error, "a file of the index stays until the next start");
            }
            _ => {}
        }
    }

    /// A lost piece stays, until the right one takes its name.
    pub fn retire(&self, table: &Table) {
        if table.plan().role != Role::Piece && self.is_own.load(Relaxed) {
            self.remove(table.path());
        }
    }
}

impl Draft<'_> {
    pub fn open(&self) -> io::Result<Arc<Table>> {
        Table::open(&self.folder.medium, &self.path, Priority::Background)
    }

    /// Durably gives it its name.
    pub fn publish(mut self) -> io::Result<Arc<Table>> {
        let folder = self.folder;
        let path = match self.plan.role {
            Role::Piece => folder.piece(self.plan.periods.0),
            role => folder.new_name(role.extension()),
        };
        let dir = path.parent().expect("it is in the index");
        folder.make(dir)?;
        folder.disk().volume().rename(&self.path, &path)?;
        self.path.clear();
        folder.disk().sync_dir(dir)?;
        Table::open(&folder.medium, &path, Priority::Background)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        if !self.path.as_os_str().is_empty() {
            self.folder.remove(&self.path);
        }
    }
}
