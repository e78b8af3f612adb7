//! The manifest's annex and tie, and its later versions.

use std::fs;

use bytes::Bytes;

use super::*;
use crate::manifest::{FILE_NAME, Manifest};

fn tie_at(block: u64) -> Tie {
    Tie { hash: keccak256(block.to_le_bytes()), corrected: block / 7 }
}

#[test]
fn a_manifest_has_the_annex_and_tie_of_its_own_position_whatever_is_applied_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), SALT).unwrap();
    let (store, random) = (open(dir.path(), SMALL), &mut SmallRng::seed_from_u64(1));
    let annex_at = |block: u64| Bytes::from(vec![7; block as usize / 2]);
    let mut saved_behind = 0;
    for block in 0..300 {
        if block % 2 == 0 {
            store.set_annex(annex_at(block));
        }
        store.set_tie(tie_at(block));
        let write = |key| Write { new: value(&key, random), old: Value::Absent, key };
        let writes = Vec::from_iter((0..200).map(|it| key(16 * (200 * block + it))).map(write));
        store.apply(at(block), &writes).unwrap();
        assert_eq!(store.annex(), annex_at(block));
        store.shared().save().unwrap();
        let Manifest { position, annex, tie, .. } = Manifest::read(dir.path()).unwrap();
        assert_eq!(annex, annex_at(position.block));
        assert_eq!(tie, (position.index > 0).then(|| tie_at(position.block)));
        saved_behind += usize::from(!annex.is_empty() && annex != store.annex());
    }
    assert!(saved_behind > 0);
    store.flush().unwrap();
    drop(store);
    assert_eq!(open(dir.path(), SMALL).annex(), annex_at(299));
}

#[test]
fn a_later_versions_manifest_is_not_damage() {
    let (dir, body) = (tempfile::tempdir().unwrap(), b"FWSTOR\x63\0of another shape");
    let file = [&body[..], &crc32fast::hash(body).to_le_bytes()].concat();
    fs::write(dir.path().join(FILE_NAME), file).unwrap();
    assert!(matches!(Checkpoint::read(dir.path()), Err(Error::TooNew(_))));
}
