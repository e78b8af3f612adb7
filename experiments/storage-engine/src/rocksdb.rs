//! RocksDB through its C interface, with no compression, block cache or write-ahead log. State and
//! postings are two databases. Nothing is freed before the process ends, except those.
//!
//! An entry's key is its prefix, a four-byte contract number and its slot, which flatters RocksDB:
//! a real one would need a table of those numbers.

use std::collections::HashMap;
use std::ffi::{CStr, CString, c_char, c_void};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::{mem, ptr, slice};

use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Key, Value, Write};

use crate::{Engine, Posting, SALT, key, value};

type Handle = *mut c_void;
type Failure = *mut *mut c_char;
type Bytes = *const u8;

#[link(name = "rocksdb")]
unsafe extern "C" {
    fn rocksdb_options_create() -> Handle;
    fn rocksdb_get_options_from_string(_: Handle, _: *const c_char, _: Handle, _: Failure);
    fn rocksdb_open(_: Handle, _: *const c_char, _: Failure) -> Handle;
    fn rocksdb_close(_: Handle);
    fn rocksdb_readoptions_create() -> Handle;
    fn rocksdb_get_pinned(_: Handle, _: Handle, _: Bytes, _: usize, _: Failure) -> Handle;
    fn rocksdb_get_default_column_family_handle(_: Handle) -> Handle;
    fn rocksdb_batched_multi_get_cf(
        _: Handle,
        _: Handle,
        _: Handle,
        _: usize,
        _: *const Bytes,
        _: *const usize,
        _: *mut Handle,
        _: Failure,
        _: bool,
    );
    fn rocksdb_pinnableslice_value(_: Handle, _: *mut usize) -> Bytes;
    fn rocksdb_pinnableslice_destroy(_: Handle);
    fn rocksdb_create_iterator(_: Handle, _: Handle) -> Handle;
    fn rocksdb_readoptions_set_prefix_same_as_start(_: Handle, _: u8);
    fn rocksdb_readoptions_set_fill_cache(_: Handle, _: u8);
    fn rocksdb_iter_seek(_: Handle, _: Bytes, _: usize);
    fn rocksdb_iter_valid(_: Handle) -> u8;
    fn rocksdb_iter_key(_: Handle, _: *mut usize) -> Bytes;
    fn rocksdb_iter_destroy(_: Handle);
    fn rocksdb_writeoptions_create() -> Handle;
    fn rocksdb_writeoptions_disable_WAL(_: Handle, _: i32);
    fn rocksdb_writebatch_create() -> Handle;
    fn rocksdb_writebatch_put(_: Handle, _: Bytes, _: usize, _: Bytes, _: usize);
    fn rocksdb_writebatch_destroy(_: Handle);
    fn rocksdb_write(_: Handle, _: Handle, _: Handle, _: Failure);
    fn rocksdb_flushoptions_create() -> Handle;
    fn rocksdb_flush(_: Handle, _: Handle, _: Failure);
    fn rocksdb_envoptions_create() -> Handle;
    fn rocksdb_sstfilewriter_create(_: Handle, _: Handle) -> Handle;
    fn rocksdb_sstfilewriter_open(_: Handle, _: *const c_char, _: Failure);
    fn rocksdb_sstfilewriter_put(_: Handle, _: Bytes, _: usize, _: Bytes, _: usize, _: Failure);
    fn rocksdb_sstfilewriter_finish(_: Handle, _: Failure);
    fn rocksdb_sstfilewriter_destroy(_: Handle);
    fn rocksdb_ingestexternalfileoptions_create() -> Handle;
    fn rocksdb_ingestexternalfileoptions_set_move_files(_: Handle, _: u8);
    fn rocksdb_ingest_external_file(
        _: Handle,
        _: *const *const c_char,
        _: usize,
        _: Handle,
        _: Failure,
    );
    fn rocksdb_property_int(_: Handle, _: *const c_char, _: *mut u64) -> i32;
}

const SETTINGS: &str = "create_if_missing=true;compression=kNoCompression;max_open_files=-1;\
    max_background_jobs=4;write_buffer_size=48M;max_write_buffer_number=3;\
    compaction_style=kCompactionStyleUniversal;\
    compaction_options_universal={min_merge_width=4;size_ratio=20};\
    level0_file_num_compaction_trigger=8;level0_slowdown_writes_trigger=40;\
    level0_stop_writes_trigger=60;block_based_table_factory={block_size=4096;block_align=true;\
    index_block_restart_interval=16;no_block_cache=true;";
const FILTER: &str = "filter_policy=bloomfilter:14;}";
const TAG_FILTER: &str =
    "filter_policy=bloomfilter:14;whole_key_filtering=false;};prefix_extractor=fixed:8";
const FILE_RECORDS: usize = 600_000;

/// Makes a call that may report a failure, and panics if it does.
fn checked<T>(call: impl FnOnce(Failure) -> T) -> T {
    let mut failure = ptr::null_mut();
    let result = call(&mut failure);
    assert!(failure.is_null(), "{:?}", unsafe { CStr::from_ptr(failure) });
    result
}

fn c_path(path: &Path) -> CString {
    CString::new(path.to_str().unwrap()).unwrap()
}

#[derive(Clone)]
struct Database {
    handle: Handle,
    options: Handle,
    read: Handle,
    write: Handle,
    family: Handle,
    dir: PathBuf,
}

// RocksDB's databases, and options that are only read, may be shared by threads.
unsafe impl Send for Database {}
unsafe impl Sync for Database {}

impl Database {
    fn open(dir: PathBuf, settings: &str, direct: bool) -> Self {
        let settings =
            CString::new(format!("use_direct_reads={direct};{SETTINGS}{settings}")).unwrap();
        unsafe {
            let (base, options) = (rocksdb_options_create(), rocksdb_options_create());
            checked(|it| rocksdb_get_options_from_string(base, settings.as_ptr(), options, it));
            let handle = checked(|it| rocksdb_open(options, c_path(&dir).as_ptr(), it));
            let (read, write) = (rocksdb_readoptions_create(), rocksdb_writeoptions_create());
            rocksdb_readoptions_set_prefix_same_as_start(read, 1);
            rocksdb_readoptions_set_fill_cache(read, 0);
            rocksdb_writeoptions_disable_WAL(write, 1);
            let family = rocksdb_get_default_column_family_handle(handle);
            Self { handle, options, read, write, family, dir }
        }
    }

    fn ingest<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &self,
        name: &str,
        sorted: impl Iterator<Item = (K, V)>,
    ) {
        let path = c_path(&self.dir.join(name));
        unsafe {
            let file = rocksdb_sstfilewriter_create(rocksdb_envoptions_create(), self.options);
            checked(|it| rocksdb_sstfilewriter_open(file, path.as_ptr(), it));
            for (key, value) in sorted {
                let (key, value) = (key.as_ref(), value.as_ref());
                checked(|it| {
                    rocksdb_sstfilewriter_put(
                        file,
                        key.as_ptr(),
                        key.len(),
                        value.as_ptr(),
                        value.len(),
                        it,
                    )
                });
            }
            checked(|it| rocksdb_sstfilewriter_finish(file, it));
            rocksdb_sstfilewriter_destroy(file);
            let options = rocksdb_ingestexternalfileoptions_create();
            rocksdb_ingestexternalfileoptions_set_move_files(options, 1);
            checked(|it| rocksdb_ingest_external_file(self.handle, &path.as_ptr(), 1, options, it));
        }
    }

    fn write<K: AsRef<[u8]>, V: AsRef<[u8]>>(&self, records: impl Iterator<Item = (K, V)>) {
        unsafe {
            let batch = rocksdb_writebatch_create();
            for (key, value) in records {
                let (key, value) = (key.as_ref(), value.as_ref());
                rocksdb_writebatch_put(batch, key.as_ptr(), key.len(), value.as_ptr(), value.len());
            }
            checked(|it| rocksdb_write(self.handle, self.write, batch, it));
            rocksdb_writebatch_destroy(batch);
        }
    }

    fn memory_bytes(&self) -> u64 {
        let property = |name: &CStr| {
            let mut bytes = 0;
            assert_eq!(unsafe { rocksdb_property_int(self.handle, name.as_ptr(), &mut bytes) }, 0);
            bytes
        };
        property(c"rocksdb.estimate-table-readers-mem") + property(c"rocksdb.size-all-mem-tables")
    }
}

type EntryKey = [u8; 40];
/// Every value in the benchmark fits. A shorter one is followed by zeros.
type EntryValue = [u8; 10];

fn entry_key(key: &Key) -> EntryKey {
    let Key::Slot(address, slot) = key else { unreachable!() };
    let mut bytes = [0; 40];
    bytes[..8]
        .copy_from_slice(&(SALT.place(key) >> 32 << 32 | u64::from(address[0])).to_be_bytes());
    bytes[8..].copy_from_slice(slot.as_slice());
    bytes
}

fn entry(key: &Key, value: &Value, scratch: &mut Vec<u8>) -> (EntryKey, EntryValue) {
    scratch.clear();
    value.encode(scratch);
    scratch.resize(size_of::<EntryValue>(), 0);
    (entry_key(key), scratch[..].try_into().unwrap())
}

fn sort(entries: &mut [(EntryKey, EntryValue)]) {
    let head = |key: &EntryKey| u64::from_be_bytes(*key.first_chunk().unwrap());
    entries.sort_unstable_by(|(a, _), (b, _)| head(a).cmp(&head(b)).then_with(|| a.cmp(b)));
}

fn posting_key(tag: u64, block: u64) -> u128 {
    u128::from(tag) << 64 | u128::from(block)
}

/// Takes the value out of a pinned slice.
fn unpin(pinned: Handle) -> Value {
    assert!(!pinned.is_null());
    let mut length = 0;
    unsafe {
        let bytes = rocksdb_pinnableslice_value(pinned, &mut length);
        let value = Reader::new(slice::from_raw_parts(bytes, length)).read().unwrap();
        rocksdb_pinnableslice_destroy(pinned);
        value
    }
}

/// With `INGEST`, writes gather in a plain hash map and postings in a list, and another thread
/// ingests them as sorted files. No lock or index makes them readable meanwhile, which flatters it.
pub struct Rocks<const INGEST: bool> {
    databases: [Database; 2],
    entries: HashMap<EntryKey, EntryValue, alloy_primitives::map::DefaultHashBuilder>,
    postings: Vec<u128>,
    ingesting: Option<JoinHandle<()>>,
}

impl<const INGEST: bool> Rocks<INGEST> {
    fn hand_over(&mut self) {
        self.ingesting.take().map(JoinHandle::join).transpose().unwrap();
        let empty = HashMap::with_capacity_and_hasher(self.entries.len(), Default::default());
        let entries = mem::replace(&mut self.entries, empty);
        let (mut postings, databases) = (mem::take(&mut self.postings), self.databases.clone());
        self.ingesting = Some(thread::spawn(move || {
            let mut entries: Vec<_> = entries.into_iter().collect();
            sort(&mut entries);
            if !entries.is_empty() {
                databases[0].ingest("new", entries.into_iter());
            }
            postings.sort_unstable();
            postings.dedup();
            if !postings.is_empty() {
                databases[1].ingest("new", postings.into_iter().map(|it| (it.to_be_bytes(), [])));
            }
        }));
    }
}

impl<const INGEST: bool> Engine for Rocks<INGEST> {
    /// Each of eight threads makes every key and sorts its share in memory, so the time is not
    /// comparable with an import in bounded memory.
    const HAS_POSTINGS: bool = true;

    fn load(dir: &Path, slots: u64) {
        let database = &Database::open(dir.join("entries"), "}", false);
        thread::scope(|scope| {
            for share in 0..8 {
                scope.spawn(move || {
                    let mut scratch = Vec::new();
                    let mine = (0..slots).filter(|&it| SALT.place(&key(it)) >> 61 == share);
                    let mut entries: Vec<_> =
                        mine.map(|it| entry(&key(it), &value(it), &mut scratch)).collect();
                    sort(&mut entries);
                    for (number, file) in entries.chunks(4_000_000).enumerate() {
                        database.ingest(&format!("load-{share}-{number}"), file.iter().copied());
                    }
                });
            }
        });
        unsafe { rocksdb_close(database.handle) };
    }

    fn open(dir: &Path, direct: bool) -> Self {
        let databases = [("entries", FILTER), ("postings", TAG_FILTER)]
            .map(|(name, settings)| Database::open(dir.join(name), settings, direct));
        Self { databases, entries: HashMap::default(), postings: Vec::new(), ingesting: None }
    }

    fn get(&self, key: &Key) -> Value {
        let (Database { handle, read, .. }, key) = (&self.databases[0], entry_key(key));
        unpin(checked(|it| unsafe {
            rocksdb_get_pinned(*handle, *read, key.as_ptr(), key.len(), it)
        }))
    }

    fn get_many(&self, keys: &[Key]) {
        let Database { handle, read, family, .. } = self.databases[0];
        let keys: Vec<_> = keys.iter().map(entry_key).collect();
        let starts: Vec<_> = keys.iter().map(|key| key.as_ptr()).collect();
        let lengths = vec![size_of::<EntryKey>(); keys.len()];
        let (mut values, mut failures) =
            (vec![ptr::null_mut(); keys.len()], vec![ptr::null_mut(); keys.len()]);
        unsafe {
            rocksdb_batched_multi_get_cf(
                handle,
                read,
                family,
                keys.len(),
                starts.as_ptr(),
                lengths.as_ptr(),
                values.as_mut_ptr(),
                failures.as_mut_ptr(),
                false,
            );
        }
        values.into_iter().for_each(|pinned| assert!(!unpin(pinned).is_absent()));
    }

    fn first_posting(&self, tag: u64, from: u64) -> Option<u64> {
        let Database { handle, read, .. } = self.databases[1];
        unsafe {
            let (cursor, mut length) = (rocksdb_create_iterator(handle, read), 0);
            rocksdb_iter_seek(cursor, posting_key(tag, from).to_be_bytes().as_ptr(), 16);
            let key = (rocksdb_iter_valid(cursor) != 0)
                .then(|| *rocksdb_iter_key(cursor, &mut length).cast());
            rocksdb_iter_destroy(cursor);
            key.map(|key| u128::from_be_bytes(key) as u64)
        }
    }

    fn apply(&mut self, _: u64, writes: &[Write], postings: &[Posting]) {
        let mut scratch = Vec::new();
        let entries = writes.iter().map(|write| entry(&write.key, &write.new, &mut scratch));
        let postings = postings.iter().map(|posting| posting_key(posting.tag, posting.block));
        if INGEST {
            self.entries.extend(entries);
            self.postings.extend(postings);
            if self.entries.len().max(self.postings.len()) >= FILE_RECORDS {
                self.hand_over();
            }
        } else {
            self.databases[0].write(entries);
            self.databases[1].write(postings.map(|it| (it.to_be_bytes(), [])));
        }
    }

    fn flush(&mut self) {
        self.hand_over();
        self.ingesting.take().map(JoinHandle::join).transpose().unwrap();
        for database in &self.databases {
            checked(|it| unsafe {
                rocksdb_flush(database.handle, rocksdb_flushoptions_create(), it)
            });
        }
    }

    /// Leaves out the hash map and the list.
    fn memory_bytes(&self) -> u64 {
        self.databases.iter().map(Database::memory_bytes).sum()
    }
}

impl<const INGEST: bool> Drop for Rocks<INGEST> {
    fn drop(&mut self) {
        self.databases.iter().for_each(|database| unsafe { rocksdb_close(database.handle) });
    }
}
