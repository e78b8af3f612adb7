//! Pins the stored format. A change here needs a new version in the magic.

use std::fs;

use forewarn_types::wire::Wire;

use super::*;
use crate::entries::{Entries, Placed};
use crate::manifest::Manifest;
use crate::postings::Postings;
use crate::run::{PartWriter, Plan, Run};

#[test]
fn the_format_is_unchanged() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::new(DiskModel::None).unwrap());
    let plan = Plan {
        disk: &disk,
        dir: dir.path(),
        chunk_bytes: 8192,
        run_bytes: 1 << 20,
        index_bytes: 100,
        filtered_keys: Some(500),
    };
    let mut entries = PartWriter::<Entries>::new(plan, 1);
    for key in (0..500).map(|it| Placed::new(&SALT, &key(it))).collect::<BTreeSet<_>>() {
        let value = match key.key() {
            Key::Account(_) => Value::Account(Account { nonce: 300, ..Account::default() }),
            Key::Slot(..) => Value::slot(U256::from(key.prefix % 1000)),
            Key::Code(_) => Value::code(vec![0x5b; 5000].into()),
        };
        entries.push(&key, &value.to_bytes()).unwrap();
    }
    let mut postings = PartWriter::<Postings>::new(plan, 2);
    let some = (0..2000).map(|it| Posting { tag: tag(it % 900), block: it });
    let of_keys = (0..20).map(|it| Posting { tag: SALT.key_tag(&key(it)), block: it });
    for posting in some.chain(of_keys).collect::<BTreeSet<_>>() {
        postings.push(&posting, &[]).unwrap();
    }
    let tables = [entries.finish(), postings.finish()].map(|part| {
        vec![Run { id: 3, blocks: 0..=1999, parts: vec![part.unwrap().unwrap().summary] }]
    });
    let manifest = Manifest {
        salt: SALT,
        position: at(1999),
        keys_kept_from: 5,
        tables,
        ..Manifest::default()
    };
    manifest.write(&disk, dir.path()).unwrap();

    let digest = |name: String| {
        format!("{name} {:.16}", keccak256(fs::read(dir.path().join(&name)).unwrap()).to_string())
    };
    let digests: Vec<_> = file_names(dir.path()).into_iter().map(digest).collect();
    assert_eq!(
        digests,
        [
            "0000000000000001.entries 0xe90f827cc55b04",
            "0000000000000002.postings 0xc91ab01b8e3476",
            "manifest 0x12a56c7a6bd621"
        ]
    );
    assert_eq!(open(dir.path(), SMALL).postings(tag(7), 0..=1999, 9).unwrap(), [7, 907, 1807]);
}
