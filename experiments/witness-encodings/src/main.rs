//! What a witness costs in bytes and CPU, by bucket size and encoding, on an imported state.
//!
//! `cargo run --release -- NODE/data/genesis SCRATCH_DIR`, with both on one file system.

use std::hint::black_box;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_state::Sums;
use forewarn_store::{Checkpoint, Store};
use forewarn_types::{Bucket, Key, Value, Witness, Write};

const SAMPLES: usize = 2000;
/// A digest must resist collisions, because a client chooses the values on both sides.
const DIGEST_BYTES: usize = 20;
/// Enough of a key's hash to show that an entry is not the absent key's.
const FINGERPRINT_BYTES: usize = 2;

type Entries = Vec<(Key, Value)>;

fn read(store: &Store, bucket: Bucket) -> Entries {
    let (sender, entries) = mpsc::channel();
    let send = move |entries| sender.send(entries).expect("the receiver waits");
    store.bucket(bucket.number.into(), bucket.bits, Priority::Needed, send);
    entries.recv().expect("one answer").expect("an intact store")
}

/// Every entry whole, after a byte of length.
fn plain(entries: &Entries) -> Vec<u8> {
    let mut out = Vec::with_capacity(entries.len() * 80);
    for (key, value) in entries {
        out.push(0);
        Witness::put_entry(&mut out, key, value);
    }
    out
}

/// One entry whole, and a digest of each other. The sums would then be over digests, so every
/// node would pay two such hashes for each write as well.
fn digests(entries: &Entries) -> Vec<u8> {
    let (mut out, mut entry) = (Vec::with_capacity(1024), Vec::new());
    Witness::put_entry(&mut out, &entries[0].0, &entries[0].1);
    for (key, value) in &entries[1..] {
        entry.clear();
        Witness::put_entry(&mut entry, key, value);
        out.extend(&blake3::hash(&entry).as_bytes()[..DIGEST_BYTES + FINGERPRINT_BYTES]);
    }
    out
}

/// The mean of what `work` returns, and its nanoseconds in the best of five passes.
fn measure<T>(samples: &[T], work: impl Fn(&T) -> usize) -> (usize, u128) {
    let pass = |_| {
        let start = Instant::now();
        let total: usize = samples.iter().map(|sample| black_box(work(sample))).sum();
        (total / samples.len(), start.elapsed().as_nanos() / samples.len() as u128)
    };
    (0..5).map(pass).min().expect("five passes")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [genesis, scratch] = &paths[..] else { return Err("expected two folders".into()) };
    Checkpoint::link(genesis, scratch)?;
    let store = Store::open(scratch, Disk::new(DiskModel::Io2)?, Default::default())?;
    let finest = (store.entry_bytes() / 200).ilog2() as u8;
    println!("bits entries | (bytes, ns) for: plain, front-coded, digests | ns: check, one write");
    for bits in finest - 3..=finest {
        // Drawn by key, as traffic draws them, so larger buckets come up more often.
        let mut samples: Vec<(Bucket, Entries)> = Vec::new();
        while samples.len() < SAMPLES {
            let around = read(&store, Bucket::of(rand::random(), finest - 5));
            let (key, _) = &around[rand::random_range(0..around.len())];
            let bucket = Bucket::of(store.place(key), bits);
            samples.push((bucket, read(&store, bucket)));
        }
        let witness = |(bucket, entries): &(Bucket, Entries)| Witness::new(*bucket, entries);
        let entries = measure(&samples, |(_, entries)| entries.len()).0;
        let plain = measure(&samples, |(_, entries)| plain(entries).len());
        let coded = measure(&samples, |it| witness(it).map_or(0, |it| it.entries.len()));
        let digests = measure(&samples, |(_, entries)| digests(entries).len());

        let sums = Sums::new(rand::random(), store.salt(), bits, 0);
        let heard: Vec<_> = samples.iter().flat_map(|it| Some((it.1[0].0, witness(it)?))).collect();
        let (_, check_ns) = measure(&heard, |(key, witness)| {
            sums.hear(key, witness.bucket, witness).and_then(|it| it.verify()).iter().count()
        });
        let rewrite = |(_, entries): &(Bucket, Entries)| {
            let (key, value) = entries[0].clone();
            Write { key, old: value.clone(), new: value }
        };
        let writes: Vec<_> = samples.iter().map(rewrite).collect();
        let apply = |writes: &Vec<Write>| {
            sums.apply(1, writes);
            0
        };
        let write_ns = measure(&[writes], apply).1 / SAMPLES as u128;
        println!("{bits} {entries:3} | {plain:?} {coded:?} {digests:?} | {check_ns} {write_ns}");
    }
    Ok(std::fs::remove_dir_all(scratch)?)
}
