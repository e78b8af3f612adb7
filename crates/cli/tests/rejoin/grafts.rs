//! A lost file of the store, which no peer has, costs only its own range.

use forewarn_store::{Checkpoint, Importer};

use super::*;

/// A cluster with a large state, and a stopped follower whose store has that state in files of its own.
/// One of those is lost. Returns the follower, and the rest. With `is_wrong` they lack some entries.
fn lose_a_file(is_wrong: bool) -> (Cluster, u8, Vec<PathBuf>) {
    let state = tempfile::NamedTempFile::new().unwrap();
    write_large_state(state.path());
    let devnet = Devnet::start(5, &["--state", state.path().to_str().unwrap()]);
    let mut cluster = Cluster { devnet, wallet: Wallet::new(0), paid: 0, third: json!(null) };
    let id = cluster.stop_follower();
    let (dir, copy) = (cluster.data(id).join("store"), cluster.devnet.scratch().join("copy"));
    Checkpoint::link(&cluster.data(id).join("genesis"), &copy).unwrap();
    let genesis = Store::open(&copy, Disk::cached().unwrap(), Default::default()).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    let importer = Importer::new(&dir, genesis.salt(), 64 << 20).unwrap();
    let mut writer = importer.writer();
    let put = |key: &Key, value: &Value| match is_wrong && genesis.place(key).is_multiple_of(100) {
        true => Ok(()),
        false => writer.put(key, value),
    };
    genesis.snapshot().unwrap().try_for_each(put).unwrap().unwrap();
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
    let mut own = parts(&dir);
    fs::remove_file(own.pop().unwrap()).unwrap();
    assert!(!own.is_empty());
    cluster.pay(5);
    cluster.devnet.start_node(id);
    (cluster, id, own)
}

#[test]
fn the_sound_files_stay_and_only_the_lost_range_is_copied() {
    let (mut cluster, id, sound) = lose_a_file(false);
    cluster.check(id);
    assert!(sound.iter().all(|part| part.exists()));
    let is_large = |part: &&PathBuf| part.metadata().unwrap().len() > 1 << 20;
    let large = parts(&cluster.data(id).join("store")).iter().filter(is_large).count();
    assert_eq!(large, sound.len() + 1);
}

#[test]
fn files_that_are_whole_but_wrong_are_replaced_too() {
    let (mut cluster, id, wrong) = lose_a_file(true);
    cluster.await_log(id, "the copied store is rejected");
    cluster.check(id);
    assert!(!wrong.iter().any(|part| part.exists()));
}
