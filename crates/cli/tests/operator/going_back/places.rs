//! Which history a restore reads, and which archives it gives the new nodes.

use super::*;

#[test]
fn a_history_is_restored_by_its_name_whatever_key_its_neighbour_has() {
    let mut old = Old::start();
    old.pay(1);
    old.await_head();
    let other = Old::with(|it, dir| it.archive_key_file = Some(write_key(dir.join("key"), "ab")));
    eventually("it has a head", || harness::objects(&other.archive, "spare").pop());
    let (tag, Old { mut devnet, archive, .. }) = (old.tag(), other);
    devnet.stop();
    old.devnet.stop();
    copy_over(&archive, &old.archive);

    restored(&old.archive, &format!("--history {tag}"));
    let said = refusal(&old.archive, "");
    assert!(said.contains("Name one with --history") && said.contains("is encrypted"), "{said}");
}

#[test]
fn a_drill_is_not_taken_for_a_ledger_whose_heads_are_unseen() {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.await_head();
    old.devnet.stop();
    let (tag, mut drill) = (old.tag(), started(restored(&old.archive, "")));
    let heads = old.archive.join(&tag).join("heads");
    let is_the_drills = |it: &PathBuf| !it.starts_with(&heads);
    eventually("the drill has a head", || {
        harness::objects(&old.archive, "spare").into_iter().find(is_the_drills)
    });
    drill.stop();
    fs::remove_dir_all(&heads).unwrap();
    let said = refusal(&old.archive, "");
    assert!(said.contains("Name one with --history") && said.contains(&tag), "{said}");

    let new = restored(&old.archive, &format!("--history {tag}/salvage --lose-later-orders"));
    old.assert_kept(&started(new), 0);
}

#[test]
fn new_nodes_get_no_archive_of_the_old_cluster_but_the_source_and_keep_its_key() {
    let key = |dir: &Path| write_key(dir.join("key"), "ab");
    let mut old = Old::with(|it, dir| it.archive_key_file = Some(key(dir)));
    old.pay(1);
    let (place, own_key) =
        (backup_dir(&old.devnet), write_key(old.devnet.scratch().join("own"), "cd"));
    let flag = format!("--key-file={}", own_key.display());
    succeeds(&mut backup(&old.devnet, &[&flag]));

    let given = |flags: &str| {
        let it = upkeep(&restored(&place, &format!("{flag} {flags}")));
        assert!(!it.archive_is_durable);
        (it.archive, it.archive_is_shared, it.archive_key_file)
    };
    assert_eq!(given("--as-archive"), (vec![place.clone().into()], true, Some(own_key)));
    assert_eq!(given(""), (vec![], false, Some(key(old.devnet.scratch()))));
}

#[test]
fn a_cluster_that_is_restored_from_a_copy_of_its_archive_has_its_old_blocks() {
    let mut old = Old::start();
    old.fill(2);
    old.pay(600);
    old.grow_until("forewarn_archive_checkpoint_block", 600);
    old.grow_until("forewarn_log_base_block", 20);
    old.devnet.stop();
    let copy = old.archive.with_file_name("copy");
    fs::rename(&old.archive, &copy).unwrap();
    let new = restored(&copy, "");
    configure(&new, |it| it.archive = vec![copy.clone().into()]);
    old.assert_kept(&started(new), 0);
}

#[test]
fn a_restored_cluster_lacks_just_the_write_sets_that_its_source_lacks() {
    let mut old = Old::start();
    old.fill(20);
    old.pay(600);
    old.grow_until("forewarn_archive_safe_periods", 20);
    let (whole, before) = (old.back_up(), block_of(old.receipts.last().unwrap()));
    old.grow_until("forewarn_archive_checkpoint_block", before);
    run(&old.devnet, &format!("drop-write-sets --through {}", block_of(&old.receipts[20])));
    old.grow_until("forewarn_archive_thinned_periods", 2);
    old.back_up();
    let thin = old.devnet.scratch().join("thin");
    succeeds(old.devnet.command(&["backup"]).arg("--to").arg(&thin));
    old.devnet.stop();

    let early = json!([PAYEE, old.receipts[2]["blockNumber"]]);
    let new = started(restored(&whole, ""));
    let balance = || new.client(0).try_call("eth_getBalance", early.clone());
    let answer = eventually("it has its index", || {
        Some(balance()).filter(|it| !format!("{it:?}").contains("index"))
    });
    assert_eq!(answer, Ok(json!("0x3")));
    drop(new);

    let new = started(restored(&thin, "--as-archive"));
    let error = new.client(0).try_call("eth_getBalance", early).unwrap_err().to_string();
    assert!(error.contains("historical state before block"), "{error}");
    succeeds(&mut backup(&new, &[]));

    // Blocks before the first checkpoint are read too.
    assert!(succeeds(&mut check("verify", &old.archive)).contains("write sets up to block"));
    fs::remove_file(object(&old.archive, 5, "blocks")).unwrap();
    assert!(fails(&mut check("verify", &old.archive)).contains("periods/0000/005"));
}

#[test]
fn a_restored_cluster_keeps_the_write_sets_that_its_ancestor_drops_before_it_starts() {
    let mut old = Old::start();
    old.fill(20);
    old.pay(600);
    old.grow_until("forewarn_archive_safe_periods", 20);
    let before = block_of(old.receipts.last().unwrap());
    old.grow_until("forewarn_archive_checkpoint_block", before);
    old.await_head();
    let new = restored(&old.archive, "");
    run(&old.devnet, &format!("drop-write-sets --through {}", block_of(&old.receipts[20])));
    old.grow_until("forewarn_archive_thinned_periods", 2);
    old.devnet.stop();
    object(&old.archive, 0, "blocks");

    let (new, early) = (started(new), json!([PAYEE, old.receipts[2]["blockNumber"]]));
    let balance = || new.client(0).try_call("eth_getBalance", early.clone()).ok();
    assert_eq!(eventually("it gives an old balance", balance), json!("0x3"));
}

/// It would be the operator's, and the nodes may run as another user.
#[test]
fn a_restore_makes_no_folder_in_the_archive() {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.await_head();
    old.devnet.stop();
    let home = old.archive.join(old.tag());
    let folders = || [&old.archive, &home].map(|it| files(it, Path::is_dir));
    let before = folders();
    restored(&old.archive, "");
    assert_eq!(folders(), before);
}

fn notes_of_heirs(old: &Old, archive: &Path) -> usize {
    let is_note = |it: &Path| it.file_name().unwrap().to_str().unwrap().starts_with("restored-");
    files(&archive.join(old.tag()), Path::is_file).iter().filter(|it| is_note(it)).count()
}

#[test]
fn a_restore_leaves_its_note_in_every_archive_or_fails() {
    let mut old = Old::with(|it, scratch| {
        fs::create_dir_all(scratch.join("second")).unwrap();
        it.archive.push(scratch.join("second").into());
    });
    old.grow_until("forewarn_archive_periods", 2);
    old.await_head();
    old.devnet.stop();
    let second = old.devnet.scratch().join("second");
    let mut new = Devnet::unstarted();
    let faults = read_faults::ReadFaults::new(&mut new);
    faults.make_read_only(&old.archive);
    let restore = |flags| {
        let mut command = restoring(&new, &old.archive, flags);
        command.envs(new.env.iter().copied());
        command
    };
    let said = fails(&mut restore(""));
    assert!(said.contains("add --read-only") && !new.node_dir(0).exists(), "{said}");
    succeeds(&mut restore("--read-only"));
    assert_eq!([&old.archive, &second].map(|it| notes_of_heirs(&old, it)), [0, 0]);

    restored(&old.archive, "");
    assert_eq!([&old.archive, &second].map(|it| notes_of_heirs(&old, it)), [1, 1]);
}

#[test]
fn a_restore_from_a_volume_leaves_its_note_there() {
    let mut old = Old::with(|it, _| it.archive_is_durable = false);
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.archive = old.archive.join("node-0");
    old.await_head();
    old.devnet.stop();
    restored(&old.archive, "");
    assert_eq!(notes_of_heirs(&old, &old.archive), 1);
}
