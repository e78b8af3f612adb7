//! Wide merges in full-sized batches, which the model's small stores never reach.

use super::*;
use crate::entries::Placed;
use crate::merge::Merge;
use crate::prefix::ALL_PREFIXES;
use crate::run::{PartWriter, Plan, Run};

/// Merges runs of very unlike sizes, each in several parts, whose records come from `record`.
fn check(record: impl Fn(&mut SmallRng) -> (Placed, Vec<u8>)) {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
    let plan = Plan {
        disk: &disk,
        dir: dir.path(),
        chunk_bytes: 64 << 10,
        filtered_keys: None,
        stride: 1,
    };
    let (random, mut runs, mut all) = (&mut seeded(1), Vec::new(), BTreeMap::new());
    for id in 0..20 {
        let records: BTreeMap<_, _> =
            (0..20_000 >> (id * 7 % 15)).map(|_| record(random)).collect();
        let part = |quarter| {
            let mut writer = PartWriter::new(plan, 4 * id + quarter);
            let own = records.iter().filter(|(key, _)| u64::from(key.prefix >> 30) == quarter);
            writer.extend(own.map(|(key, value)| (key, &value[..]))).unwrap();
            writer.finish().unwrap()
        };
        runs.insert(0, Run { id, blocks: 0..=0, parts: (0..4).filter_map(part).collect() });
        all.extend(records);
    }
    for (prefixes, chunk_bytes) in
        [(ALL_PREFIXES, 512 << 10), (ALL_PREFIXES, 16 << 10), (1 << 29..=3 << 30, 512 << 10)]
    {
        let mut merge = Merge::new(&disk, &runs, prefixes.clone(), chunk_bytes).unwrap();
        for (key, value) in all.iter().filter(|(key, _)| prefixes.contains(&key.prefix)) {
            assert_eq!(merge.current(), Some((key, &value[..])));
            merge.advance().unwrap();
        }
        assert!(merge.is_finished());
    }
}

#[test]
fn the_newest_entry_hides_the_others() {
    check(|random| {
        let key = key(random.random_range(0..100_000) >> random.random_range(0..8));
        let bytes = if matches!(key, Key::Code(_)) { 6000 } else { 40 };
        (Placed::new(&SALT, &key), vec![random.random(); random.random_range(1..bytes)])
    });
}
