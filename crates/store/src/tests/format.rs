//! Pins the stored format. A change here needs a new version in the magic.

use std::fs;

use forewarn_types::wire::Wire;

use super::*;
use crate::entries::Placed;
use crate::manifest::Manifest;
use crate::run::{PartWriter, Plan, Run};

#[test]
fn the_format_is_unchanged() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::new(DiskModel::None).unwrap());
    let plan = Plan {
        disk: &disk,
        dir: dir.path(),
        chunk_bytes: 8192,
        filtered_keys: Some(500),
        stride: 1,
    };
    let mut entries = PartWriter::new(plan, 1);
    for key in (0..500).map(|it| Placed::new(&SALT, &key(it))).collect::<BTreeSet<_>>() {
        let value = match key.key() {
            Key::Account(_) => Value::Account(Account { nonce: 300, ..Account::default() }),
            Key::Slot(..) => Value::slot(U256::from(key.prefix % 1000)),
            Key::Code(_) => Value::code(vec![0x5b; 5000].into()),
        };
        entries.push(&key, &value.to_bytes()).unwrap();
    }
    let run = |part| vec![Run { id: 3, blocks: 0..=1999, parts: vec![part] }];
    let runs = run(entries.finish().unwrap().unwrap().summary);
    let (annex, tie) = ("annex".into(), Some(Tie { hash: B256::repeat_byte(9), corrected: 5 }));
    let manifest =
        Manifest { salt: SALT, position: at(1999), runs, annex, tie, ..Manifest::default() };
    manifest.write(&disk, dir.path()).unwrap();

    let digest = |name: String| {
        format!("{name} {:.16}", keccak256(fs::read(dir.path().join(&name)).unwrap()).to_string())
    };
    let digests: Vec<_> = file_names(dir.path()).into_iter().map(digest).collect();
    assert_eq!(digests, ["0000000000000001.entries 0xe90f827cc55b04", "manifest 0xa95a0d522ba858"]);
    assert_eq!(open(dir.path(), SMALL).tie(), tie);
}
