//! `verify` and `replay`.

use super::*;

#[test]
fn verify_fails_on_a_lost_head_and_on_a_damaged_or_lost_summary() {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_summarised_periods", 8);
    let periods = old.receipts.len() as u64 / 8;
    old.grow_until("forewarn_archive_safe_periods", periods + 3);
    let place = old.back_up();
    // It returns once the head is current.
    run(&old.devnet, "set-rules --deployers listed");
    old.devnet.stop();
    for place in [&place, &old.archive] {
        succeeds(&mut check("verify", place));
    }
    let shards = harness::objects(&old.archive, "shard");
    flip(&shards[0], |length| length - 1);
    assert!(fails(&mut check("verify", &old.archive)).contains(".shard is missing or damaged"));
    shards.iter().for_each(|it| fs::remove_file(it).unwrap());
    assert!(fails(&mut check("verify", &old.archive)).contains("a shard for period 0"));
    fs::remove_file(&harness::objects(&place, "head")[0]).unwrap();
    assert!(fails(&mut check("verify", &place)).contains(".head is missing or damaged"));
}

#[test]
fn a_check_from_a_block_that_is_not_there_fails() {
    let mut devnet = Devnet::start(4, &[]);
    let last = pay(&devnet, &mut Wallet::new(0), 3);
    succeeds(&mut backup(&devnet, &[]));
    devnet.stop();
    for place in [backup_dir(&devnet), devnet.node_dir(0)] {
        succeeds(&mut check(&format!("replay --from {last}"), &place));
        assert!(fails(&mut check("replay --from 9999", &place)).contains("block 9999 cannot be"));
    }
    fails(&mut check("verify --from 9999", &backup_dir(&devnet)));
}

#[test]
fn a_check_makes_nothing_in_an_encrypted_backups_folder() {
    let devnet = Devnet::start(4, &[]);
    let flag = format!("--key-file={}", write_key(devnet.scratch().join("key"), "ab").display());
    succeeds(&mut backup(&devnet, &[&flag]));
    let (place, long_ago) = (backup_dir(&devnet), std::time::UNIX_EPOCH);
    fs::File::open(&place).and_then(|it| it.set_modified(long_ago)).unwrap();
    succeeds(&mut check(&format!("verify {flag}"), &place));
    assert_eq!(place.metadata().and_then(|it| it.modified()).unwrap(), long_ago);
}

#[test]
fn a_check_goes_on_when_a_later_run_has_replaced_what_its_head_named() {
    let mut old = Old::start();
    let run = |old: &mut Old| {
        old.fill(1);
        old.back_up()
    };
    run(&mut old);
    let place = run(&mut old);
    let objects =
        forewarn_node::open_place(&place.clone().into(), None, std::time::Duration::from_secs(60));
    let found = forewarn_archive::Saved::find(&objects.unwrap()).unwrap().remove(0);
    let begun = forewarn_audit::Archived::new(found.unwrap()).unwrap();
    let checkpoints = harness::objects(&place, "checkpoint");
    while checkpoints.iter().all(|it| it.exists()) {
        run(&mut old);
    }
    let report = begun.check(1, false, old.devnet.scratch(), &Default::default()).unwrap();
    assert!(report.blocks > begun.saved.end().block);
}

#[test]
fn a_check_ends_though_each_recent_checkpoint_is_replaced_before_it_is_read() {
    use std::sync::{Arc, mpsc};

    use forewarn_archive::Saved;
    use forewarn_archive::testing::Watched;

    let mut old = Old::start();
    let run = |old: &mut Old| {
        old.fill(1);
        old.back_up()
    };
    let (place, room) = (run(&mut old), old.devnet.scratch().to_owned());
    let lasting = harness::objects(&place, "state");
    run(&mut old);
    let objects =
        forewarn_node::open_place(&place.clone().into(), None, std::time::Duration::from_secs(60));
    let (sender, asked) = mpsc::channel();
    let slow = Watched(objects.unwrap(), move |_, name: &str| {
        let (path, (done, is_done)) = (place.join(name), mpsc::channel::<()>());
        if name.ends_with(".state") && !lasting.contains(&path) {
            sender.send((path, done)).unwrap();
            is_done.recv().unwrap_err();
        }
    });
    let check = std::thread::spawn(move || {
        let found = Saved::find(&(Arc::new(slow) as _)).unwrap().remove(0).unwrap();
        forewarn_audit::Archived::new(found)?.check(1, false, &room, &Default::default())
    });
    let mut replaced = 0;
    for (path, _done) in asked {
        while path.exists() {
            run(&mut old);
        }
        replaced += 1;
    }
    let report = check.join().unwrap().unwrap();
    assert!(replaced >= 2 && report.transactions > 16, "{replaced}: {report}");
}
