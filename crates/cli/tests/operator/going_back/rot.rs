//! A backup with damage that the cluster cannot mend.

use std::process::Stdio;

use super::*;

fn gauge(old: &Old, name: &str) -> f64 {
    old.devnet.client(0).metric(&format!("forewarn_archive_{name}"))
}

#[test]
fn a_damaged_backup_fails_each_run_and_still_follows_the_chain() {
    let mut old = Old::start();
    old.fill(20);
    old.pay(600);
    old.grow_until("forewarn_archive_safe_periods", 20);
    let (place, before) = (old.back_up(), block_of(old.receipts.last().unwrap()));
    old.grow_until("forewarn_archive_checkpoint_block", before);
    run(&old.devnet, &format!("drop-write-sets --through {}", block_of(&old.receipts[20])));
    // An archive that lags keeps an old checkpoint, and so drops no write sets.
    while gauge(&old, r#"thinned_periods{archive="1"}"#) < 2.0 {
        assert!(old.receipts.len() < 3000, "the checkpoints never pass");
        old.fill(2);
        let ready = gauge(&old, "ready_periods");
        eventually("it keeps up", || (gauge(&old, "safe_periods") >= ready).then_some(()));
    }
    old.back_up();
    let rotten = object(&place, 0, "blocks");
    flip(&rotten, |length| length / 2);
    for _ in 0..2 {
        assert!(fails(&mut backup(&old.devnet, &[])).contains("cannot give it again"));
    }

    old.pay(3);
    let (last, log) = (block_of(old.receipts.last().unwrap()), old.devnet.scratch().join("said"));
    let mut follower = backup(&old.devnet, &["--follow"]);
    follower.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
    let mut follower = follower.spawn().unwrap();
    let reports = || fs::read_to_string(&log).unwrap().matches("cannot give it again").count();
    let followed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually("it says so again", || (reports() > 1).then_some(()))
    }));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    followed.unwrap();
    let said = fs::read_to_string(&log).unwrap();
    let first_report = said.split_once("reaches block ").and_then(|it| it.1.split_once(','));
    // An idle block may have followed.
    assert!(first_report.expect(&said).0.parse::<u64>().unwrap() >= last, "{said}");
    assert!(old.devnet.client(0).metric("forewarn_backup_block") < last as f64);

    flip(&rotten, |length| length / 2);
    old.back_up();
}
