//! Witnesses between real stores: true ones fill, nothing else does, and the sums survive restarts.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use alloy_primitives::{Address, B256, U256, keccak256};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_state::{
    ErrandRunner, Loaded, Reader, Source, State, Use, Want, Witnessing, save_first_sums,
};
use forewarn_store::{Salt, Store};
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
    let hash = keccak256([&SALT.0[..], &key.to_bytes(), &value.to_bytes()].concat());
    [&[Family::of(key).unwrap().0.mark()], &hash[..24]].concat().try_into().unwrap()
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

    fn bucket(&self, bucket: Bucket) -> Entries {
        let is_in = |key: &Key| Bucket::of(SALT.place(key), bucket.bits) == bucket;
        let live = self.state.iter().filter(|(key, value)| !value.is_absent() && is_in(key));
        live.map(|(key, value)| (*key, value.clone())).collect()
    }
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
        store.apply(Position { index: 1, block: 1 }, &chain.lock().blocks[0], &[]).unwrap();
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
        let blocks_read = Arc::<Mutex<Vec<u64>>>::default();
        let (log, read) = (chain.clone(), blocks_read.clone());
        let history = Box::new(move |number: u64| {
            on_read(number);
            read.lock().push(number);
            let log = log.lock();
            let writes = log.blocks.get(number as usize - 1).ok_or(io::ErrorKind::NotFound)?;
            Ok((B256::repeat_byte(log.fork) ^ B256::from(U256::from(number)), writes.clone()))
        });
        let (file, bits_min) = (dir.path().join("sums"), Witnessing::BITS_MIN);
        let witnessing = Witnessing { file, bytes_max: 8 << bits, bits_min, history };
        let (store, disk) = (dir.path().join("store"), Disk::new(DiskModel::Io2).unwrap());
        let state = State::open(&store, disk, 1 << 20, Some(witnessing)).unwrap();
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
            self.state.apply(Position { index: block, block }, writes, &[]).unwrap();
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
                            || witnesses.find(SALT.place(key)).is_none())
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

#[test]
fn a_follower_witnesses_a_cached_key_until_it_is_in_frequent_use() {
    let (node, key) = (Node::new(&Chain::new(), 8), key(5));
    let (priority, usage, witnesses) = (Priority::Needed, Use::Witnessed, Witnesses::NONE);
    let want = Want { key, token: 0, priority, usage, witnesses, testify: Some(8) };
    let witnessed =
        [(); 5].map(|()| read_all(&mut node.state.reader(), &[want], || ())[0].witness.is_some());
    assert_eq!(witnessed, [true, true, true, false, false]);
}

#[test]
fn a_wide_batch_is_read_and_witnessed_by_other_workers_too() {
    let (chain, (errands, handed)) = (Chain::new(), mpsc::channel());
    let (follower, leader) = (Node::new(&chain, 8), Node::new(&chain, 8).ready());
    let (mut reader, mut runner) = (follower.state.reader(), ErrandRunner::new(&follower.state));
    reader.share_reads(move |some| errands.send(some).unwrap());
    let (priority, usage, witnesses) = (Priority::Needed, Use::Witnessed, Witnesses::NONE);
    let want =
        |token| Want { key: key(token), token, priority, usage, witnesses, testify: Some(8) };
    let mut count = 0;
    let mut loaded = read_all(&mut reader, &Vec::from_iter((0..150).map(want)), || {
        runner.turn(handed.try_iter().flatten().inspect(|_| count += 1).collect());
    });
    loaded.sort_by_key(|it| it.token);
    assert_eq!((count, loaded.len()), (4, 150));
    for (number, Loaded { value: read, witness, .. }) in (0..).zip(loaded) {
        assert_eq!(read.unwrap(), value(&key(number), number + 1));
        assert_eq!(leader.hear(&key(number), &alone(witness.unwrap())), Witnessed::Filled);
    }
}

#[test]
fn a_followers_witnesses_fill_any_leaders_cache_without_a_read() {
    let chain = Chain::new();
    let [follower, leader, next_leader] = [(); 3].map(|()| Node::new(&chain, 8).ready());
    for round in 0..30 {
        chain.lock().churn();
        [&follower, &leader, &next_leader].into_iter().for_each(Node::catch_up);
        if round % 10 == 0 {
            follower.state.store().flush().unwrap();
        }
    }
    let (mut read, mut witnessed, mut absent) = (0, 0, 0);
    for key in (0..KEYS + 400).step_by(7).map(key) {
        let expected = chain.lock().state.get(&key).cloned().unwrap_or_default();
        let loaded = follower.read(key, Witnesses::NONE, Some(8));
        assert_eq!(loaded.value.unwrap(), expected);
        read += u64::from(loaded.source == Source::Disk);
        // Only an absence can go unproved.
        assert!(
            loaded.witness.is_some() || loaded.source == Source::Memory || expected.is_absent()
        );
        let Some(witness) = loaded.witness else { continue };
        (witnessed, absent) = (witnessed + 1, absent + u64::from(expected.is_absent()));
        for leader in [&leader, &next_leader] {
            let loaded = leader.read(key, &alone(witness.clone()), None);
            assert_eq!((loaded.source, loaded.value.unwrap()), (Source::Witness, expected.clone()));
        }
    }
    assert!(witnessed > 300 && absent > 0, "{witnessed} and {absent}");
    assert_eq!(follower.state.usage().witnesses_withheld, read - witnessed);
    let usage = leader.state.usage();
    assert_eq!((usage.disk_fills, usage.witness_fills), (0, witnessed));
}

#[test]
fn no_altered_bucket_fills_anything() {
    let chain = Chain::new();
    let leader = Node::new(&chain, 8).ready();
    let (target, bucket) = (key(2), leader.bucket_of(&key(2)));
    let (own, others) = split(&target, &chain.lock().bucket(bucket));
    assert!(own.len() == 2 && own[0].0 == target && others.len() > 2);
    let foreign = chain.lock().bucket(Bucket { number: bucket.number ^ 1, ..bucket });
    type Alter<'a> = &'a dyn Fn(&mut Entries, &mut Entries);
    let altered = |alter: Alter| {
        let (mut own, mut others) = (own.clone(), others.clone());
        alter(&mut own, &mut others);
        leader.hear(&target, &testimony(&target, 8, &own, &others))
    };
    let lies: [(&str, Alter); 12] = [
        ("forged", &|own, _| own[0].1 = value(&target, 99)),
        ("false absence", &|own, _| drop(own.remove(0))),
        ("an absent value", &|own, _| own[0].1 = Value::Absent),
        ("truncated", &|_, others| drop(others.pop())),
        ("empty", &|own, others| (*own, *others) = Default::default()),
        ("a token twice", &|_, others| others.push(others[0].clone())),
        ("opened and closed", &|own, others| others.push(own[0].clone())),
        ("a second value", &|own, _| own.push((target, value(&target, 99)))),
        ("swapped", &|own, _| (own[0].0, own[1].0) = (own[1].0, own[0].0)),
        ("another family's value", &|own, others| std::mem::swap(&mut own[0], &mut others[0])),
        ("an added entry", &|_, others| others.push(foreign[0].clone())),
        ("another bucket", &|own, others| (*own, *others) = (Vec::new(), foreign.clone())),
    ];
    for (name, lie) in lies {
        assert_eq!(altered(lie), Witnessed::Failed, "{name}");
    }
    // The sum is right, but the token's mark gives the hidden entry away.
    assert_eq!(altered(&|own, others| others.push(own.remove(0))), Witnessed::Untried);
    assert_eq!(leader.hear(&target, &testimony(&target, 9, &own, &others)), Witnessed::Untried);

    let truth = testimony(&target, 8, &own, &others);
    let bytes = truth.to_bytes();
    for bit in 0..bytes.len() * 8 {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(flipped) = Witnesses::from_bytes(&bytes.into()) {
            assert_ne!(leader.hear(&target, &flipped), Witnessed::Filled, "bit {bit}");
        }
    }
    // A true witness says nothing of another family, or of code.
    for key in [others[0].0, foreign[0].0, Key::Code(B256::ZERO)] {
        assert_eq!(leader.hear(&key, &truth), Witnessed::Untried);
    }
    // The last is an absent member.
    let between = Key::Slot(Address::repeat_byte(1), U256::from(33).into());
    for key in [target, own[1].0, between] {
        assert_eq!(leader.hear(&key, &truth), Witnessed::Filled);
    }
}

#[test]
fn only_the_committed_version_of_a_bucket_passes() {
    let chain = Chain::new();
    let leader = Node::new(&chain, 8).ready();
    let (target, bucket) = (key(0), leader.bucket_of(&key(0)));
    let replayed = chain.lock().bucket(bucket);
    let discarded = {
        let other_history = Chain::new();
        other_history.lock().commit([(0, 50)]);
        other_history.lock().bucket(bucket)
    };
    chain.lock().commit([(0, 60)]);
    let committed = chain.lock().bucket(bucket);
    assert_eq!(leader.offer(&target, &discarded), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &committed), Witnessed::Failed, "not yet applied");
    leader.catch_up();
    assert_eq!(leader.offer(&target, &discarded), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &replayed), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &committed), Witnessed::Filled);
}

#[test]
fn sums_that_are_built_and_saved_beside_writes_are_exact() {
    let chain = Chain::new();
    let node = Node::new(&chain, 16);
    while !node.sums_file().exists() {
        chain.lock().churn();
        node.catch_up();
        thread::sleep(Duration::from_millis(1));
    }
    node.assert_every_bucket_is_summed();
    assert_eq!(fs::metadata(node.sums_file()).unwrap().permissions().mode() & 0o777, 0o600);
    node.restart(|_| ()).ready().assert_every_bucket_is_summed();
}

#[test]
fn a_restart_serves_from_the_disk_until_the_saved_sums_have_caught_up() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let (release, held) = mpsc::channel::<()>();
    let held = Mutex::new(held);
    let node = node.restart(move |block| _ = (block == 5).then(|| held.lock().recv()));
    chain.lock().churn();
    node.catch_up();

    let target = key(0);
    let truth = chain.lock().bucket(node.bucket_of(&target));
    assert_eq!(node.state.bucket_bits(), None);
    assert_eq!([node.offer(&target, &truth), node.offer(&target, &[])], [Witnessed::Untried; 2]);
    let loaded = node.state.load_blocking(target, Priority::Query).unwrap();
    assert_eq!(loaded, chain.lock().state[&target]);
    drop(release);
    let node = node.ready();
    node.assert_every_bucket_is_summed();
    assert_eq!(*node.blocks_read.lock(), Vec::from_iter(1..=11));
}

/// A node whose sums were saved at block 1, with two files of changes since, and some blocks in none.
fn with_changes(chain: &Arc<Mutex<Chain>>) -> (Node, Vec<PathBuf>) {
    let node = Node::new(chain, 18).ready().saved();
    let files = || {
        let entries = fs::read_dir(node.dir.path().join("sums.changes")).into_iter().flatten();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    let is_whole = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap();
        bytes.split_last_chunk().is_some_and(|(it, sum)| crc32fast::hash(it).to_le_bytes() == *sum)
    };
    for count in 1..=2 {
        (0..820).for_each(|_| chain.lock().churn());
        node.catch_up();
        wait_until(|| files().iter().filter(|path| is_whole(path)).count() == count);
    }
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let mut files = files();
    files.sort_by_key(|path| !path.file_name().unwrap().to_str().unwrap().starts_with("2-"));
    (node, files)
}

#[test]
fn a_restart_takes_from_the_log_only_the_blocks_that_no_file_of_changes_has() {
    let chain = Chain::new();
    let (node, files) = with_changes(&chain);
    assert_eq!(fs::metadata(&files[0]).unwrap().permissions().mode() & 0o777, 0o600);
    // A block that two files have is added once.
    fs::copy(&files[0], files[0].with_file_name("3-9")).unwrap();
    let node = node.restart(|_| ()).ready();
    node.assert_every_bucket_is_summed();
    assert!(node.blocks_read.lock().len() < 100, "of 1,650");
}

#[test]
fn changes_that_are_missing_damaged_or_foreign_come_from_the_log() {
    let chain = Chain::new();
    let (mut node, files) = with_changes(&chain);
    let sound = fs::read(&files[0]).unwrap();
    // These two also change what is added, behind a checksum that is right.
    fn forge(bytes: &mut [u8], at: usize) {
        bytes[60] ^= 1;
        bytes[at] ^= 1;
        let (rest, checksum) = bytes.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(rest).to_le_bytes();
    }
    type Spoil = fn(&mut Vec<u8>);
    let spoilers: [(&str, Spoil); 6] = [
        ("another secret", |bytes| forge(bytes, 30)),
        ("another chain", |bytes| {
            let in_hash = bytes.len() - 10;
            forge(bytes, in_hash);
        }),
        ("a flipped bit", |bytes| bytes[60] ^= 1),
        ("a hole", |bytes| bytes[4096..8192].fill(0)),
        ("cut short", |bytes| bytes.truncate(10_000)),
        ("missing", Vec::clear),
    ];
    for (name, spoil) in spoilers {
        let mut bytes = sound.clone();
        spoil(&mut bytes);
        match bytes.is_empty() {
            true => fs::remove_file(&files[0]).unwrap(),
            false => fs::write(&files[0], bytes).unwrap(),
        }
        node = node.restart(|_| ()).ready();
        node.assert_every_bucket_is_summed();
        let read = node.blocks_read.lock().clone();
        assert!(read.contains(&2) && !read.contains(&1200), "{name}");
    }
}

#[test]
fn a_save_removes_the_changes_that_it_covers() {
    let chain = Chain::new();
    let (node, files) = with_changes(&chain);
    (0..1700).for_each(|_| chain.lock().churn());
    node.catch_up();
    wait_until(|| !files.iter().any(|file| file.exists()));
    let node = node.restart(|_| ());
    node.catch_up();
    node.ready().assert_every_bucket_is_summed();
}

#[test]
fn saved_sums_catch_up_once_a_block_that_could_not_be_read_is_back() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let lost = chain.lock().blocks.split_off(5);
    let node = node.restart(|_| ());
    wait_until(|| !node.sums_file().exists());
    assert_eq!(node.state.bucket_bits(), None);
    chain.lock().blocks.extend(lost);
    node.ready().saved().assert_every_bucket_is_summed();
}

#[test]
fn condemned_sums_pass_nothing_and_are_built_again_at_a_restart() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    node.state.condemn_sums();
    let truth = chain.lock().bucket(node.bucket_of(&key(0)));
    assert_eq!((node.offer(&key(0), &truth), node.state.bucket_bits()), (Witnessed::Untried, None));
    wait_until(|| !node.sums_file().exists());
    node.restart(|_| ()).ready().assert_every_bucket_is_summed();
}

#[test]
fn saved_sums_that_are_old_damaged_or_of_another_chain_are_built_again() {
    let chain = Chain::new();
    let mut node = Node::new(&chain, 8).ready().saved();
    let secret = |bytes: &[u8]| bytes[25..41].to_vec();
    let spoilers: [fn(&mut Vec<u8>, &mut Chain); 7] = [
        // Version 1 summed other things, in the same layout.
        |bytes, _| {
            bytes[6] = 1;
            let (rest, checksum) = bytes.split_last_chunk_mut().unwrap();
            *checksum = crc32fast::hash(rest).to_le_bytes();
        },
        |bytes, _| bytes[8] = 200,
        |bytes, _| bytes[41] ^= 2,
        |bytes, _| bytes[100..2000].fill(0),
        |bytes, _| bytes.truncate(1000),
        |bytes, _| bytes.clear(),
        |_, chain| chain.fork += 1,
    ];
    for spoil in spoilers {
        let mut bytes = fs::read(node.sums_file()).unwrap();
        let old_secret = secret(&bytes);
        spoil(&mut bytes, &mut chain.lock());
        fs::write(node.sums_file(), &bytes).unwrap();
        node = node.restart(|_| ()).ready();
        node.assert_every_bucket_is_summed();
        wait_until(|| fs::read(node.sums_file()).unwrap() != bytes);
        assert_ne!(secret(&fs::read(node.sums_file()).unwrap()), old_secret);
    }
}

/// The sums were saved at block 3, and the store at block 1. A forced start may then replace the
/// log's end at any moment, such as just after the node has found that the sums fit it.
#[test]
fn saved_sums_that_are_ahead_of_the_store_wait_for_their_last_block_to_commit() {
    for is_given_up in [false, true] {
        let chain = Chain::new();
        let (dir, ahead) = (Node::create(&chain), Node::new(&chain, 8));
        (0..2).for_each(|_| chain.lock().churn());
        ahead.catch_up();
        ahead.state.store().checkpoint(&dir.path().join("ahead")).unwrap();
        let (hash, file) = (B256::from(U256::from(3)), dir.path().join("sums"));
        save_first_sums(&dir.path().join("ahead"), hash, 8 << 8, &[file]).unwrap();

        let (log, reads) = (chain.clone(), Mutex::new(0));
        let replace = move || {
            let mut other = Arc::into_inner(Chain::new()).unwrap().into_inner();
            (0..2).for_each(|_| other.churn());
            *log.lock() = Chain { fork: 1, ..other };
        };
        let (release, held) = mpsc::channel::<()>();
        let held = Mutex::new(held);
        let node = Node::open(dir, chain.clone(), 8, move |_| {
            *reads.lock() += 1;
            if *reads.lock() > 1 {
                _ = held.lock().recv();
            }
        });
        if is_given_up {
            replace();
        }
        drop(release);
        node.catch_up();
        if is_given_up {
            wait_until(|| node.state.bucket_bits().is_some() || !node.sums_file().exists());
            assert_eq!(node.state.bucket_bits(), None, "sums of other blocks are believed");
            node.restart(|_| ()).ready().assert_every_bucket_is_summed();
        } else {
            node.ready().assert_every_bucket_is_summed();
        }
    }
}

#[test]
fn sums_made_for_a_new_cluster_are_whole_and_each_has_its_own_secret() {
    let chain = Chain::new();
    let dirs = [(); 3].map(|()| Node::create(&chain));
    let files = dirs.each_ref().map(|dir| dir.path().join("sums"));
    let hash = B256::from(U256::from(1));
    save_first_sums(&dirs[0].path().join("store"), hash, 8 << 8, &files).unwrap();
    let saved = files.each_ref().map(|file| fs::read(file).unwrap());
    assert!(saved[0] != saved[1] && saved[1] != saved[2] && saved[0] != saved[2]);
    chain.lock().churn();
    for (dir, saved) in dirs.into_iter().zip(saved) {
        let node = Node::open(dir, chain.clone(), 8, |_| ()).ready();
        node.assert_every_bucket_is_summed();
        assert_eq!(*node.blocks_read.lock(), [1]);
        assert_eq!(fs::read(node.sums_file()).unwrap(), saved, "a scan would have replaced it");
    }
}

/// A client that knows the salt can choose a slot whose label is that of another family.
#[test]
fn families_that_share_a_label_do_not_share_values() {
    let mut labels = BTreeMap::new();
    let twins = |number| Some((labels.insert(SALT.place(&key(number)) >> 32, number)?, number));
    let (present, absent) = (KEYS..).step_by(2).find_map(twins).unwrap();
    let chain = Chain::new();
    let node = Node::new(&chain, 8).ready();
    chain.lock().commit([(present, 7)]);
    node.catch_up();
    let keys = [key(present), key(absent)];
    let (opened, closed) = split(&keys[0], &chain.lock().bucket(node.bucket_of(&keys[0])));
    let witnesses = &testimony(&keys[0], node.bits, &opened, &closed);
    let (priority, usage) = (Priority::Needed, Use::Speculative);
    let want =
        |at| Want { key: keys[at], token: at as u64, priority, usage, witnesses, testify: None };
    let (mut reader, mut answers) = (node.state.reader(), BTreeMap::new());
    let mut note = |it: Loaded| drop(answers.insert(it.token, (it.value.unwrap(), it.source)));
    reader.read(&[want(0), want(1)], &mut note);
    while reader.in_flight() > 0 {
        reader.poll(&mut note);
    }
    assert_eq!(answers[&0], (value(&keys[0], 7), Source::Witness));
    assert_eq!(answers[&1].0, Value::Absent);
}

#[test]
#[should_panic(expected = "known bug H18")]
fn a_state_that_outgrows_its_buckets_gets_witnesses_without_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let store = dir.path().join("store");
    Store::create(&store, SALT).unwrap();
    let open = || {
        let (file, history) = (dir.path().join("sums"), Box::new(|_| Ok((B256::ZERO, Vec::new()))));
        let witnessing = Witnessing { file, bytes_max: 1 << 16, bits_min: 2, history };
        let state =
            State::open(&store, Disk::cached().unwrap(), 1 << 20, Some(witnessing)).unwrap();
        wait_until(|| state.bucket_bits().is_some());
        state
    };
    let state = open();
    let write =
        |number| Write { key: key(number * 8), old: Value::Absent, new: Value::slot(U256::MAX) };
    let writes: Vec<_> = (0..KEYS).map(write).collect();
    state.apply(Position { index: 1, block: 1 }, &writes, &[]).unwrap();
    state.store().flush().unwrap();
    let takes_witnesses = (0..300).any(|_| {
        thread::sleep(Duration::from_millis(10));
        state.bucket_bits().is_some()
    });
    drop(state);
    assert!(open().bucket_bits() > Some(2), "a restart makes more buckets");
    assert!(takes_witnesses, "known bug H18: it takes no witnesses until it restarts");
}
