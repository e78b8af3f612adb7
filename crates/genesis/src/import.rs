//! Feeds every account to the store's importer, and sums the lattice of what the store kept.
//!
//! The lattice is summed after duplicates are merged, from the entries as they are written, so it
//! commits to the store's contents and not to our reading of the input.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, U512};
use forewarn_block::{Genesis, Lattice};
use forewarn_store::{Conflict, ImportWriter, Importer, Salt};
use forewarn_types::{Account, Fork, Key, Value};
use parking_lot::Mutex;

use crate::account::{AccountFields, Zeros, merge};
use crate::dump::{Dump, take_root};
use crate::lines::for_each_account;
use crate::{Error, GenesisFile, system, text};

/// The importer's buffers, whatever the size of the state.
const MEMORY_BYTES: usize = 1 << 30;
/// Code hashes that a thread remembers, so that a million copies of one wallet are written once.
const KNOWN_CODE_MAX: usize = 1 << 16;
/// Entries that a thread counts by itself before it tells the others.
const PROGRESS_STEP: u64 = 1 << 14;

/// Stands for the code of an account that was given storage, until it is given code or a nonce
/// too. No code has this hash.
const ONLY_STORAGE: B256 = B256::ZERO;

/// Stands for the storage root of a mention that gives slots, and does not say that they are all.
const SOME_SLOTS: B256 = B256::repeat_byte(0xff);

/// JSON Lines of accounts.
pub enum StateSource {
    File(PathBuf),
    /// Read once, so a conflict in it is named by its address and not by its lines.
    Stream {
        name: String,
        reader: Box<dyn Read + Send>,
    },
}

/// For another thread to watch. Reading ends before writing starts.
#[derive(Debug, Default)]
pub struct Progress {
    pub bytes_read: AtomicU64,
    /// Whether the state has given any account.
    pub has_accounts: AtomicBool,
    pub entries_read: AtomicU64,
    pub entries_written: AtomicU64,
}

/// Makes the store of block 0 in `dir`, which must not exist. On an error,
/// `dir` is removed.
pub fn import(
    dir: &Path,
    file: &GenesisFile,
    state: Option<StateSource>,
    progress: &Progress,
) -> Result<Genesis, Error> {
    assert!(!dir.exists(), "{} is in the way of an import", dir.display());
    let path = if let Some(StateSource::File(path)) = &state { Some(path.clone()) } else { None };
    let lattice = fill(dir, file, state, progress).map_err(|error| {
        let error = match error {
            Error::Store(forewarn_store::Error::Conflict(conflict)) => {
                explain(&conflict, file, path.as_deref(), dir)
            }
            other => other,
        };
        let _ = fs::remove_dir_all(dir);
        error
    })?;
    Ok(Genesis { spec: file.spec.clone(), header: file.header.clone(), lattice })
}

fn fill(
    dir: &Path,
    file: &GenesisFile,
    state: Option<StateSource>,
    progress: &Progress,
) -> Result<Lattice, Error> {
    let importer = Importer::new(dir, file.salt.map_or_else(Salt::random, Salt), MEMORY_BYTES)?;
    let is_in_state: HashMap<_, _> =
        file.alloc.iter().map(|(address, _)| (*address, AtomicBool::new(false))).collect();
    if let Some(state) = state {
        let state = State::open(state)?;
        let dump = state.root.map(|root| Dump::new(root, dir)).transpose()?;
        state.read(dir, &progress.bytes_read, || {
            let mut writer = AccountWriter::new(&importer, file, progress);
            let (is_in_state, dump) = (&is_in_state, &dump);
            move |_, address, fields: &AccountFields| {
                // Read first, so that the threads do not fight over its cache line.
                if !progress.has_accounts.load(Relaxed) {
                    progress.has_accounts.store(true, Relaxed);
                }
                if let Some(is_in_state) = is_in_state.get(&address) {
                    if dump.is_some() && !file.built_in {
                        return Err(Error::DumpOverlaps(address));
                    }
                    is_in_state.store(true, Relaxed);
                }
                dump.iter().try_for_each(|dump| dump.add(address, fields))?;
                writer.put(address, fields)
            }
        })?;
        dump.map(Dump::check).transpose()?;
    }
    let mut writer = AccountWriter::new(&importer, file, progress);
    for (address, fields) in &file.alloc {
        if !(file.built_in && is_in_state[address].load(Relaxed)) {
            writer.put(*address, fields)?;
        }
    }
    drop(writer);

    let resolve = |key: &Key, a: &Value, b: &Value| {
        matches!(key, Key::Account(_)).then(|| join(a, b).ok()).flatten()
    };
    let only_storage = OnceLock::new();
    let tallies = importer.finish(
        resolve,
        |(lattice, count, wei): &mut (Lattice, u64, U512), key, value| {
            if let (Key::Account(address), Value::Account(account)) = (key, value) {
                *wei += U512::from(account.balance);
                if account.code_hash == ONLY_STORAGE {
                    only_storage.get_or_init(|| *address);
                }
            }
            lattice.add(key, value);
            *count += 1;
            if *count == PROGRESS_STEP {
                progress.entries_written.fetch_add(std::mem::take(count), Relaxed);
            }
        },
    )?;
    if let Some(address) = only_storage.into_inner() {
        return Err(Error::OnlyStorage(address));
    }
    // No transaction makes money, so no balance can overflow if their sum does not.
    if tallies.iter().map(|(.., wei)| *wei).sum::<U512>() > U512::from(U256::MAX) {
        return Err(Error::Overflow);
    }
    let mut sum = Lattice::default();
    for (lattice, count, _) in tallies {
        sum.merge(&lattice);
        progress.entries_written.fetch_add(count, Relaxed);
    }
    Ok(sum)
}

/// Folds the values under an account's key, which may be marked [`ONLY_STORAGE`]. [`Zeros`] go in as
/// code, since the importer gives that last, when the account is whole. Storage roots go in as slots,
/// which it gives before any account. Neither goes in alone.
fn join(whole: &Value, next: &Value) -> Result<Value, String> {
    match (whole, next) {
        (Value::Slot(_), Value::Slot(_)) => {
            return Err("more storage, though its root says that one line has it all".into());
        }
        (_, Value::Slot(_)) => return Ok(next.clone()),
        _ => {}
    }
    let is_marked = |value: &Value| value.account().code_hash == ONLY_STORAGE;
    let unmarked = |value: &Value| match is_marked(value) {
        true => Account { code_hash: KECCAK256_EMPTY, ..value.account() },
        false => value.account(),
    };
    if let Value::Code(zeros) = next {
        let zeros = Zeros(zeros.original_byte_slice().try_into().expect("it was made of these"));
        return zeros.check(&unmarked(whole)).map(|()| whole.clone());
    }
    let both = merge(&unmarked(whole), &unmarked(next))?;
    let both = marked(both, is_marked(whole) || is_marked(next));
    // An empty account does not exist (EIP-161).
    Ok(if both == Account::default() { Value::Absent } else { Value::Account(both) })
}

fn marked(account: Account, has_storage: bool) -> Account {
    let only_storage = has_storage && account.nonce == 0 && !account.has_code();
    if only_storage { Account { code_hash: ONLY_STORAGE, ..account } } else { account }
}

/// A [`StateSource`], after any first line that holds a dump's root.
struct State {
    name: String,
    root: Option<B256>,
    lines: Box<dyn Read + Send>,
}

impl State {
    fn open(source: StateSource) -> Result<Self, Error> {
        let (name, reader): (_, io::Result<Box<dyn Read + Send>>) = match source {
            StateSource::Stream { name, reader } => (name, Ok(reader)),
            StateSource::File(path) => {
                (path.display().to_string(), File::open(&path).map(|file| Box::new(file) as _))
            }
        };
        match reader.and_then(|reader| take_root(BufReader::new(text(reader)))) {
            Ok((root, lines)) => Ok(Self { name, root, lines: Box::new(lines) }),
            Err(cause) => Err(Error::Read { name, cause }),
        }
    }

    fn read<V>(
        self,
        scratch: &Path,
        bytes_read: &AtomicU64,
        new_visitor: impl Fn() -> V + Sync,
    ) -> Result<(), Error>
    where
        V: FnMut(u64, Address, &AccountFields) -> Result<(), Error>,
    {
        // One input cannot feed more parsers than this.
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(16);
        for_each_account(&self.name, self.lines, threads, scratch, bytes_read, new_visitor)
    }
}

/// One thread's way into the importer.
struct AccountWriter<'a> {
    writer: ImportWriter<'a>,
    known_code: HashSet<B256>,
    last_mention: Option<(Address, Account, Zeros, Option<B256>)>,
    uncounted: u64,
    file: &'a GenesisFile,
    progress: &'a Progress,
}

impl<'a> AccountWriter<'a> {
    fn new(importer: &'a Importer, file: &'a GenesisFile, progress: &'a Progress) -> Self {
        Self {
            writer: importer.writer(),
            known_code: HashSet::new(),
            last_mention: None,
            uncounted: 0,
            file,
            progress,
        }
    }

    fn put(&mut self, address: Address, fields: &AccountFields) -> Result<(), Error> {
        let account = fields.account();
        match system::harm(address) {
            Some(_) if self.file.drops_system_contracts => return Ok(()),
            Some(harm) if account.has_code() => return Err(Error::SystemContract(address, harm)),
            _ => {}
        }
        let is_delegation = |code: &Bytes| code.starts_with(&[0xef, 0x01]);
        if self.file.spec.first_rules().fork < Fork::Prague
            && fields.code.as_ref().is_some_and(is_delegation)
        {
            return Err(Error::EarlyDelegation(address));
        }
        let has_storage = fields.storage.has_values();
        let root = fields.root.or(has_storage.then_some(SOME_SLOTS));
        let mention @ (_, given, zeros, _) =
            (address, marked(account, has_storage), Zeros::of(fields), root);
        // One contract's storage may take a million lines.
        if self.last_mention.replace(mention) != Some(mention) {
            let (key, has_zeros) = (Key::Account(address), zeros != Zeros::default());
            if let Some(root) = root {
                self.writer.put(&key, &Value::slot(root.into()))?;
            }
            if given != Account::default() || root.is_some() {
                self.put_entry(key, Value::Account(given))?;
            } else if has_zeros {
                self.writer.put(&key, &Value::Absent)?;
            }
            if has_zeros {
                self.writer.put(&key, &Value::code(zeros.0.into()))?;
            }
        }
        if self.known_code.len() == KNOWN_CODE_MAX {
            self.known_code.clear();
        }
        if let Some(code) = &fields.code
            && account.has_code()
            && self.known_code.insert(account.code_hash)
        {
            self.put_entry(Key::Code(account.code_hash), Value::code(code.clone()))?;
        }
        // Zeros go in too, so that a slot given both zero and another value is a conflict.
        fields
            .storage
            .try_for_each(|slot, word| self.put_entry(Key::Slot(address, slot), Value::slot(word)))
    }

    fn put_entry(&mut self, key: Key, value: Value) -> Result<(), Error> {
        self.uncounted += 1;
        if self.uncounted == PROGRESS_STEP {
            self.progress.entries_read.fetch_add(std::mem::take(&mut self.uncounted), Relaxed);
        }
        Ok(self.writer.put(&key, &value)?)
    }
}

impl Drop for AccountWriter<'_> {
    fn drop(&mut self) {
        self.progress.entries_read.fetch_add(self.uncounted, Relaxed);
    }
}

/// The importer keeps no line numbers, so a file is read a second time to find them.
fn explain(conflict: &Conflict, file: &GenesisFile, state: Option<&Path>, scratch: &Path) -> Error {
    const LINES_MAX: usize = 10;
    let [a, b] = &conflict.values;
    let (address, slot, what) = match conflict.key {
        Key::Slot(address, slot) => (
            address,
            Some(slot),
            format!("two values of slot {slot}, {:#x} and {:#x}", a.word(), b.word()),
        ),
        Key::Account(address) => (address, None, join(a, b).err().unwrap_or_default()),
        Key::Code(hash) => {
            return Error::Conflict(format!("two different codes have the hash {hash}"));
        }
    };
    let gives = |mentioned: Address, fields: &AccountFields| {
        mentioned == address
            && match slot {
                Some(slot) => {
                    let mut is_given = false;
                    let _ = fields.storage.try_for_each(|given, _| {
                        is_given |= given == slot;
                        Ok(())
                    });
                    is_given
                }
                None => {
                    fields.account() != Account::default() || Zeros::of(fields) != Zeros::default()
                }
            }
    };

    let mut message = format!("account {address} is given {what}");
    if !file.built_in && file.alloc.iter().any(|(address, fields)| gives(*address, fields)) {
        message += "; see the genesis file's alloc";
    }
    // Opening a named pipe again would wait for ever.
    if let Some(path) = state.filter(|path| path.is_file())
        && let Ok(state) = State::open(StateSource::File(path.into()))
    {
        let lines = Mutex::new(std::collections::BTreeSet::new());
        let _ = state.read(scratch, &AtomicU64::new(0), || {
            |line, address, fields: &AccountFields| {
                if gives(address, fields) {
                    let mut lines = lines.lock();
                    lines.insert(line);
                    if lines.len() > LINES_MAX {
                        lines.pop_last();
                    }
                }
                Ok(())
            }
        });
        let lines: Vec<_> = lines.into_inner().iter().map(|line| format!("line {line}")).collect();
        if !lines.is_empty() {
            message += &format!("; see {}, {}", path.display(), lines.join(", "));
        }
    }
    Error::Conflict(message)
}
