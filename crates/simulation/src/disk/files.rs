//! A machine's files, as seen from outside its process. The log is the product's. The store is one file,
//! which names the last entry that it has applied.

use std::ffi::OsString;
use std::io;
use std::path::Path;

use forewarn_consensus::LogWrite;
use forewarn_disk::simulated::{Memory, Snapshot};
use forewarn_disk::{Disk, Kind, Priority};
use forewarn_log::Log;
use forewarn_log::testing::{self, Located};
use forewarn_types::wire::{Reader, Wire, put_varint};
use forewarn_types::{Entry, LogId, Position};

use super::Image;

pub const DATA: &str = "/data";
pub const LOG: &str = "/data/log";
pub const STORE: &str = "/data/store";

/// How far a store has come.
#[derive(Clone, Copy, Default)]
pub struct Stored {
    pub id: LogId,
    pub block: u64,
}

impl Stored {
    pub fn after<'a>(
        applied: impl IntoIterator<Item = &'a Entry, IntoIter: DoubleEndedIterator>,
    ) -> Self {
        let mut back = applied.into_iter().rev().peekable();
        let id = back.peek().map(|it| it.id).unwrap_or_default();
        Self { id, block: back.find_map(Entry::block_number).unwrap_or(0) }
    }

    pub fn position(self) -> Position {
        Position { index: self.id.index, block: self.block }
    }
}

/// A copy of a node's `data/`, on a volume of its own that has no faults.
pub struct Files(Memory);

impl Files {
    pub fn of(snapshot: &Snapshot) -> Self {
        let memory = Memory::new(0);
        memory.restore(DATA.as_ref(), snapshot);
        Self(memory)
    }

    /// Those of a node that has written `image`, one entry at a time. Its remains are left out.
    pub fn holding(image: &Image, segment_bytes: u64) -> Self {
        let this = Self::of(&Snapshot::default());
        let write = || -> forewarn_log::Result<_> {
            let (dir, disk) = (Path::new(LOG), this.0.disk());
            Log::create_on(dir, &disk, None)?;
            let (mut writer, _) = Log::open(dir, disk.clone())?;
            writer.set_segment_bytes(segment_bytes);
            image.log.chunks(1).try_for_each(|entry| writer.append(entry))?;
            let marks =
                [(image.term > 0, LogWrite::Term(image.term)), (image.copied, LogWrite::Copied)];
            marks.iter().filter(|it| it.0).try_for_each(|it| writer.apply(&it.1))?;
            Ok(Stored::after(&image.log[..image.applied as usize]))
        };
        if *image != Image::default() {
            this.set_store(write().expect("nothing fails here"));
            this.set_commit_mark(image.commit_mark);
        }
        this
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.snapshot(DATA.as_ref())
    }

    /// A file or a folder.
    pub fn without(self, path: &Path) -> Snapshot {
        let disk = self.0.disk();
        let removed = disk.volume().remove_dir_all(path);
        removed.and_then(|()| disk.sync_dir(path.with_file_name("."))).expect("nothing fails here");
        self.snapshot()
    }

    /// With what can be read of the files of `old`'s log copied over these.
    pub fn under(self, old: &Self) -> Snapshot {
        for (name, _) in old.log_files() {
            let path = Path::new(LOG).join(name);
            let _ =
                old.0.disk().volume().read(&path).and_then(|it| self.0.disk().replace(path, &it));
        }
        self.snapshot()
    }

    pub fn healed(self) -> Self {
        self.0.heal_sectors();
        self
    }

    /// Each with its length.
    pub fn log_files(&self) -> Vec<(OsString, u64)> {
        let disk = self.0.disk();
        let file = |name: OsString| {
            let stat = disk.volume().stat(&Path::new(LOG).join(&name)).ok()??;
            (stat.kind == Kind::File).then_some((name, stat.bytes))
        };
        disk.volume().list(LOG.as_ref()).into_iter().flatten().filter_map(file).collect()
    }

    /// Whether it has a store, and shows that the cluster has committed something.
    pub fn has_run(&self) -> bool {
        self.store().is_some() && self.commit_mark().is_some_and(|it| it.term > 0)
    }

    pub fn image(&self) -> Image {
        let (dir, disk) = (Path::new(LOG), self.0.disk());
        let entries =
            |dir: &Path| Vec::from_iter(self.records_in(dir).into_iter().map(|it| it.entry));
        let folders = disk.volume().list(&dir.join("remains")).unwrap_or_default();
        let mut remains =
            Vec::from_iter(folders.iter().map(|it| entries(&dir.join("remains").join(it))));
        let shape = testing::base(dir, &disk).shape;
        let absent = |index| Entry { id: shape.id_at(index), payload: Image::BEFORE_BASE };
        let held = self.untorn_records().into_iter().map(|it| it.entry);
        let held = held.filter(|it| it.id.index > shape.last_index);
        let mut log = Vec::from_iter((1..=shape.last_index).map(absent).chain(held));
        let mut last = LogId::default();
        let follows = |it: &&Entry| {
            it.id.index == last.index + 1 && it.id > std::mem::replace(&mut last, it.id)
        };
        let sound = log.iter().take_while(follows).count();
        remains.push(log.split_off(sound));
        let in_order = |a: &Entry, b: &Entry| a.id < b.id;
        let remains = remains.iter().flat_map(|it| it.chunk_by(in_order)).map(Vec::from).collect();
        Image {
            term: testing::term(dir, &disk),
            log,
            applied: self.store().unwrap_or_default().index,
            commit_mark: self.commit_mark(),
            remains,
            copied: disk.volume().exists(&Log::record_file(dir)).expect("nothing fails here"),
        }
    }

    /// The sound ones in the log's own segments.
    pub fn records(&self) -> Vec<Located> {
        self.records_in(LOG.as_ref())
    }

    pub fn base(&self) -> Position {
        testing::base(LOG.as_ref(), &self.0.disk()).after
    }

    /// The sound entries in files that come before the base.
    pub fn ignored(&self) -> Vec<Entry> {
        let base = self.base().index;
        let records = if base == 0 { Vec::new() } else { self.records() };
        records.into_iter().map(|it| it.entry).filter(|it| it.id.index <= base).collect()
    }

    pub fn commit_mark(&self) -> Option<LogId> {
        Log::commit_mark(LOG.as_ref(), &self.0.disk())
    }

    pub fn store(&self) -> Option<LogId> {
        Some(self.stored()?.id)
    }

    pub fn stored(&self) -> Option<Stored> {
        read_store(&self.0.disk(), STORE).ok()?
    }

    pub fn disk(&self) -> Disk {
        self.0.disk()
    }

    pub fn set_store(&self, applied: Stored) {
        write_store(&self.0.disk(), STORE, applied).expect("nothing fails here");
    }

    pub fn set_commit_mark(&self, mark: Option<LogId>) {
        testing::set_commit_mark(LOG.as_ref(), &self.0.disk(), mark).expect("nothing fails here");
    }

    /// Without those that follow a hole in the last write, which looks torn unless the mark is past it.
    fn untorn_records(&self) -> Vec<Located> {
        let (mut records, marked) = (self.records(), self.commit_mark().unwrap_or_default());
        let first = records.last().map_or(0, |it| it.write_start);
        let start = records.iter().rposition(|it| it.entry.id.index < first).map_or(0, |at| at + 1);
        let whole = (first..)
            .zip(&records[start..])
            .take_while(|(index, it)| it.entry.id.index == *index)
            .count();
        if marked.index < first + whole as u64 {
            records.truncate(start + whole);
        }
        records
    }

    fn records_in(&self, dir: &Path) -> Vec<Located> {
        testing::records(dir, &self.0.disk()).unwrap_or_default()
    }
}

/// `None` if it is lost.
pub fn read_store(disk: &Disk, path: &str) -> io::Result<Option<Stored>> {
    match disk.volume().read(path.as_ref()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => {
            let decode =
                |mut it: Reader| Some(Stored { id: it.read().ok()?, block: it.varint().ok()? });
            Ok(decode(Reader::new(&bytes?)))
        }
    }
}

/// It fits in a sector, so it is never torn.
pub fn write_store(disk: &Disk, path: &str, applied: Stored) -> io::Result<()> {
    let mut bytes = Vec::from(applied.id.to_bytes());
    put_varint(&mut bytes, applied.block);
    bytes.resize(32, 0);
    match disk.open_for_write(path, Priority::Background) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.replace(path, &bytes),
        file => file.and_then(|it| it.write_all_at(&bytes, 0).and_then(|()| it.sync())),
    }
}
