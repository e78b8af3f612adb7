//! Witnesses between real stores. This file has the chain and the nodes that the tests share.

mod calls;
mod checks;
mod growth;
mod prints;
mod saved;

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_state::{
    ErrandRunner, History, Loaded, Reader, Source, State, Use, Want, Witnessing, save_first_sums,
};
use forewarn_store::{Importer, Salt, Store};
use forewarn_types::wire::Wire;
use forewarn_types::{
    Account, Bucket, Family, Key, Position, Token, Value, Witness, Witnesses, Write,
};
use parking_lot::Mutex;
use tempfile::TempDir;

type Entries = Vec<(Key, Value)>;

const SALT: Salt = Salt([3; 16]);
const KEYS: u64 = 3000;

/// Every eighth is an account, and slots come in pairs that share a place.
fn key(number: u64) -> Key {
    match number % 8 {
        7 => Key::Account(Address::from_word(U256::from(number).into())),
        _ => Key::Slot(Address::repeat_byte(1), U256::from(number * 16).into()),
    }
}

fn value(key: &Key, seed: u64) -> Value {
    match key {
        _ if seed == 0 => Value::Absent,
        Key::Account(_) => Value::Account(Account { nonce: seed, ..Account::default() }),
        _ => Value::slot(U256::from(seed)),
    }
}

/// As the format's description gives it.
fn token((key, value): &(Key, Value)) -> Token {
    let (entry, mut hash) =
        ([&SALT.0[..], &key.to_bytes(), &value.to_bytes()].concat(), B256::ZERO);
    forewarn_keccak::turbo_hash_each([(&entry[..], &mut hash)].into_iter());
    let (family, member) = Family::of(key).unwrap();
    [&family.mark(member).to_be_bytes()[..], &hash[..24]].concat().try_into().unwrap()
}

/// Opens `opened` as members of the key's family, whatever they are.
fn testimony(key: &Key, bits: u8, opened: &[(Key, Value)], closed: &[(Key, Value)]) -> Witnesses {
    let mut opened: Vec<_> =
        opened.iter().map(|(key, it)| (Family::of(key).unwrap().1, it)).collect();
    let mut closed: Vec<_> = closed.iter().map(token).collect();
    alone(Witness::new(SALT.place(key), bits, &mut opened, &mut closed).unwrap())
}

/// The entries of the key's family, and the others.
fn split(key: &Key, entries: &[(Key, Value)]) -> (Entries, Entries) {
    let family = |key| Family::of(key).unwrap().0;
    let (own, others): (Vec<_>, Vec<_>) =
        entries.iter().partition(|(it, _)| family(it) == family(key));
    (own.into_iter().cloned().collect(), others.into_iter().cloned().collect())
}

fn alone(witness: Witness) -> Witnesses {
    let mut witnesses = Witnesses::default();
    witnesses.push(witness);
    witnesses
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Witnessed {
    Filled,
    Failed,
    Untried,
}

/// The committed blocks, from 1, and the state after the last.
#[derive(Default)]
struct Chain {
    blocks: Vec<Vec<Write>>,
    state: BTreeMap<Key, Value>,
    /// Mixed into the blocks' hashes.
    fork: u8,
}

impl Chain {
    fn new() -> Arc<Mutex<Self>> {
        let mut chain = Self::default();
        chain.commit((0..KEYS).map(|number| (number, number + 1)));
        Arc::new(Mutex::new(chain))
    }

    fn commit(&mut self, changes: impl IntoIterator<Item = (u64, u64)>) {
        let changes: BTreeMap<_, _> = changes.into_iter().collect();
        let write = |(number, seed)| {
            let (key, new) = (key(number), value(&key(number), seed));
            Write { key, old: self.state.insert(key, new.clone()).unwrap_or_default(), new }
        };
        let writes = changes.into_iter().map(write).collect();
        self.blocks.push(writes);
    }

    /// Writes, deletes and creates.
    fn churn(&mut self) {
        self.commit((0..20).map(|_| (rand::random_range(0..KEYS + 200), rand::random_range(0..4))));
    }

    fn root(&self, block: u64) -> B256 {
        root(&self.blocks[..block as usize])
    }

    fn bucket(&self, bucket: Bucket) -> Entries {
        let is_in = |key: &Key| Bucket::of(SALT.place(key), bucket.bits) == bucket;
        let live = self.state.iter().filter(|(key, value)| !value.is_absent() && is_in(key));
        live.map(|(key, value)| (*key, value.clone())).collect()
    }
}

fn root(blocks: &[Vec<Write>]) -> B256 {
    let mut lattice = forewarn_block::Lattice::default();
    blocks.iter().for_each(|writes| lattice.apply(writes));
    lattice.digest()
}

/// `on_read` runs before each read of a block.
fn history(chain: &Arc<Mutex<Chain>>, on_read: impl Fn(u64) + Send + Sync + 'static) -> History {
    let log = chain.clone();
    Box::new(move |number: u64| {
        on_read(number);
        let log = log.lock();
        let writes = log.blocks.get(number as usize - 1).ok_or(io::ErrorKind::NotFound)?;
        Ok((B256::repeat_byte(log.fork) ^ B256::from(U256::from(number)), writes.clone()))
    })
}

fn read_all(reader: &mut Reader, wants: &[Want], mut meanwhile: impl FnMut()) -> Vec<Loaded> {
    let mut answers = Vec::new();
    reader.read(wants, |loaded| answers.push(loaded));
    while reader.in_flight() > 0 {
        thread::sleep(Duration::from_micros(200));
        meanwhile();
        reader.poll(|loaded| answers.push(loaded));
    }
    answers
}

struct Node {
    state: State,
    dir: Arc<TempDir>,
    chain: Arc<Mutex<Chain>>,
    bits: u8,
    /// The blocks that the sums' upkeep has read.
    blocks_read: Arc<Mutex<Vec<u64>>>,
}

impl Node {
    fn new(chain: &Arc<Mutex<Chain>>, bits: u8) -> Self {
        Self::open(Self::create(chain), chain.clone(), bits, |_| ())
    }

    /// A folder whose store has the first block.
    fn create(chain: &Arc<Mutex<Chain>>) -> Arc<TempDir> {
        let dir = Arc::new(tempfile::tempdir().unwrap());
        Store::create(&dir.path().join("store"), SALT).unwrap();
        let disk = Disk::new(DiskModel::Io2).unwrap();
        let store = Store::open(&dir.path().join("store"), disk, Default::default()).unwrap();
        store.apply(Position { index: 1, block: 1 }, &chain.lock().blocks[0]).unwrap();
        store.flush().unwrap();
        dir
    }

    /// The same, with that block in the oldest run, as a genesis is.
    fn imported(chain: &Arc<Mutex<Chain>>) -> Arc<TempDir> {
        let dir = Arc::new(tempfile::tempdir().unwrap());
        let importer = Importer::new(&dir.path().join("store"), SALT, 1 << 20).unwrap();
        let mut writer = importer.writer();
        chain.lock().blocks[0].iter().for_each(|it| writer.put(&it.key, &it.new).unwrap());
        drop(writer);
        importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
        let store =
            State::open_store(&dir.path().join("store"), Disk::cached().unwrap(), 1 << 20).unwrap();
        store.apply(Position { index: 1, block: 1 }, &[]).unwrap();
        store.flush().unwrap();
        dir
    }

    /// `on_read` runs before each read of a block.
    fn open(
        dir: Arc<TempDir>,
        chain: Arc<Mutex<Chain>>,
        bits: u8,
        on_read: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        Self::open_with(
            dir,
            chain,
            Disk::new(DiskModel::Io2).unwrap(),
            Witnessing::BITS_MIN,
            bits,
            on_read,
        )
    }

    /// It has room for `bits`, and wants at least `bits_min`.
    fn open_with(
        dir: Arc<TempDir>,
        chain: Arc<Mutex<Chain>>,
        disk: Disk,
        bits_min: u8,
        bits: u8,
        on_read: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let blocks_read = Arc::<Mutex<Vec<u64>>>::default();
        let read = blocks_read.clone();
        let history = history(&chain, move |number| {
            on_read(number);
            read.lock().push(number);
        });
        let file = dir.path().join("sums");
        let log = chain.clone();
        let roots = Box::new(move |block| Ok(log.lock().root(block)));
        let witnessing = Witnessing { file, bytes_max: 8 << bits, bits_min, history, roots };
        let state =
            State::open(&dir.path().join("store"), disk, 1 << 20, Some(witnessing)).unwrap();
        Self { state, dir, chain, bits, blocks_read }
    }

    /// Loses the write buffers, as a crash would.
    fn restart(self, on_read: impl Fn(u64) + Send + Sync + 'static) -> Self {
        drop(self.state);
        Self::open(self.dir, self.chain, self.bits, on_read)
    }

    fn sums_file(&self) -> PathBuf {
        self.dir.path().join("sums")
    }

    fn ready(self) -> Self {
        wait_until(|| self.state.bucket_bits() == Some(self.bits));
        self
    }

    fn saved(self) -> Self {
        wait_until(|| self.sums_file().exists());
        self
    }

    fn catch_up(&self) {
        let blocks = self.chain.lock().blocks.clone();
        let applied = self.state.store().position().block;
        for (block, writes) in (1..).zip(&blocks).skip(applied as usize) {
            self.state.apply(Position { index: block, block }, writes).unwrap();
        }
    }

    fn bucket_of(&self, key: &Key) -> Bucket {
        Bucket::of(SALT.place(key), self.bits)
    }

    fn read(&self, key: Key, witnesses: &Witnesses, testify: Option<u8>) -> Loaded {
        let (priority, usage) = (Priority::Needed, Use::Speculative);
        let want = Want { key, token: 0, priority, usage, witnesses, testify };
        read_all(&mut self.state.reader(), &[want], || ()).remove(0)
    }

    /// Makes the key cold, in the cache and in the store.
    fn forget(&self, key: &Key) {
        self.state.store().flush().unwrap();
        for fills in (0..).take_while(|_| self.state.resident(key, Use::Speculative).is_some()) {
            assert!(fills < 1_000_000, "a key that was never really used has stayed");
            let other = Key::Code(rand::random::<[u8; 32]>().into());
            self.state.load_blocking(other, Priority::Query).unwrap();
        }
    }

    /// Checks the answer, whatever came of the witnesses.
    fn hear(&self, key: &Key, witnesses: &Witnesses) -> Witnessed {
        self.forget(key);
        let (before, loaded) = (self.state.usage(), self.read(*key, witnesses, None));
        assert_eq!(
            loaded.value.unwrap(),
            self.state.store().get_blocking(key, Priority::Needed).unwrap()
        );
        match loaded.source {
            Source::Witness => Witnessed::Filled,
            _ if loaded.doubted => Witnessed::Failed,
            _ => {
                let counted = self.state.usage().witnesses_unusable - before.witnesses_unusable;
                assert!(
                    counted <= 1
                        && (counted == 1
                            || loaded.source == Source::Memory
                            || witnesses.of(key, SALT.place(key)).is_none())
                );
                Witnessed::Untried
            }
        }
    }

    fn offer(&self, key: &Key, entries: &[(Key, Value)]) -> Witnessed {
        let (opened, closed) = split(key, entries);
        self.hear(key, &testimony(key, self.bits, &opened, &closed))
    }

    fn assert_every_bucket_is_summed(&self) {
        self.catch_up();
        let chain = self.chain.lock();
        let mut buckets = BTreeMap::<u32, (Key, Vec<_>)>::new();
        for (key, value) in &chain.state {
            let bucket = buckets.entry(self.bucket_of(key).number).or_insert((*key, Vec::new()));
            bucket.1.extend((!value.is_absent()).then(|| (*key, value.clone())));
        }
        for (key, entries) in buckets.values() {
            let key = entries.first().map_or(key, |(present, _)| present);
            assert_eq!(self.offer(key, entries), Witnessed::Filled);
            assert_eq!(
                self.state.resident(key, Use::Speculative).as_ref(),
                Some(&chain.state[key])
            );
        }
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "waited in vain");
        thread::sleep(Duration::from_millis(2));
    }
}
