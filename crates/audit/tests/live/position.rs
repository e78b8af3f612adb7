//! How far the audit has come, across restarts and an upgrade.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_block::Block;

use crate::replicas::{NODES, Replicas, SOUND, await_that};
use crate::support::MISTAKES;

#[test]
fn whole_blocks_that_every_follower_missed_are_checked_after_a_restart() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    (0..NODES).for_each(|id| replicas.stop(id));
    (2..=70).for_each(|block| replicas.commit_whole(if block == 67 { mistake } else { SOUND }));
    (0..NODES).for_each(|id| replicas.start(id));
    (0..NODES).for_each(|id| replicas.await_halt(id, 67, words));
}

/// Later saves come every ten seconds.
#[test]
fn where_the_audit_began_is_saved_at_once() {
    let mut replicas = Replicas::new();
    replicas.stop_and_forget();
    replicas.commit(MISTAKES[0].1);
    let began = std::time::SystemTime::now();
    (0..NODES).for_each(|id| replicas.start(id));
    let path = replicas.chains[1].data_dir().join("checked");
    await_that("it is saved", || path.exists());
    assert!(path.metadata().unwrap().modified().unwrap() < began + Duration::from_millis(8_900));
    assert_eq!((replicas.checked(1), replicas.alarm(1)), (Some(1), None));
}

#[test]
fn nodes_that_have_lost_their_record_do_not_replace_an_earlier_beginning() {
    let (words, mistake) = MISTAKES[0];
    let mut replicas = Replicas::new();
    (0..NODES).for_each(|id| replicas.stop(id));
    [mistake, SOUND].into_iter().for_each(|mistake| replicas.commit_whole(mistake));
    for id in [0, 1] {
        std::fs::remove_file(replicas.chains[id].data_dir().join("checked")).unwrap();
    }
    (0..NODES).for_each(|id| replicas.start(id));
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, words));
}

/// What 0.4.0 saved when its audit had begun at the genesis, and left only this block.
fn record_of_turns(head: &Block, left: u8) -> Vec<u8> {
    let number = head.number() as u8;
    let stripes = (0..64).map(|stripe| if stripe == left { 0 } else { number });
    let mut file = [b"FWAUDITS\x02", &[number][..], head.hash.as_slice(), &[0, 0]].concat();
    file.extend(stripes);
    file.extend(*blake3::hash(&file).as_bytes());
    file
}

#[test]
fn an_upgrade_checks_the_blocks_from_the_first_that_the_old_audit_had_left() {
    for (words, mistake) in [MISTAKES[0], MISTAKES[6], ("", SOUND)] {
        let mut replicas = Replicas::new();
        replicas.stop_and_forget();
        // Block 2 would be found too, if it were checked again.
        [SOUND, MISTAKES[1].1, mistake, SOUND].into_iter().for_each(|it| replicas.commit_whole(it));
        let old = replicas.chains[0].data_dir().join("audited");
        std::fs::write(&old, record_of_turns(&replicas.chains[0].ledger.head(), 3)).unwrap();
        (0..NODES).for_each(|id| replicas.start(id));
        if words.is_empty() {
            await_that("all are checked", || (0..NODES).all(|id| replicas.checked(id) == Some(4)));
            await_that("the old record is gone", || !old.exists());
        } else {
            (0..NODES).for_each(|id| replicas.await_halt(id, 3, words));
        }
    }
}

#[test]
fn a_block_that_is_left_raises_the_alarm_until_it_is_checked() {
    let mut replicas = Replicas::new();
    replicas.commit_whole(SOUND);
    await_that("the first is checked", || replicas.checked(0) == Some(1));
    (1..NODES).for_each(|id| replicas.stop(id));
    let left_at = Instant::now();
    replicas.commit_whole(SOUND);
    let is_behind = || {
        let mut alarms = replicas.auditors[0].read().as_ref().unwrap().conditions();
        alarms.any(|it| it.to_string().contains("behind: it has checked up to block 1 of 2"))
    };
    while !is_behind() {
        assert!(left_at.elapsed() < Duration::from_secs(600), "no alarm");
        thread::sleep(Duration::from_millis(100));
    }
    assert!(left_at.elapsed() > Duration::from_secs(55));
    (1..NODES).for_each(|id| replicas.start(id));
    await_that("the alarm ends", || {
        replicas.auditors[0].read().as_ref().unwrap().conditions().next().is_none()
    });
    assert_eq!(replicas.checked(0), Some(2));
}
