//! A wrong block that has yet to pass is withdrawn.

use std::time::Duration;

use bytes::Bytes;
use forewarn_audit::Arrival;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet, contract};
use forewarn_types::{Key, Payload, Value, Write};

use crate::replicas::{NODES, Replicas, SOUND, await_that};
use crate::support::{MISTAKES, seal};

#[test]
fn the_share_of_a_follower_that_is_down_is_checked_by_another() {
    let (pass, withdraw) = (Payload::Pass { through: 2 }, Payload::Withdraw { kept: 1 });
    for (mistake, ruling) in
        [(MISTAKES[0].1, &withdraw), (MISTAKES[6].1, &withdraw), (SOUND, &pass)]
    {
        let mut replicas = Replicas::new();
        replicas.commit(SOUND);
        replicas.stop(3);
        let entry = replicas.seal(mistake);
        assert_eq!(replicas.rule_on(&entry), *ruling);
    }
}

#[test]
fn each_mistake_in_a_block_that_has_yet_to_pass_has_it_withdrawn_and_halts_nobody() {
    for (_, mistake) in MISTAKES {
        let mut replicas = Replicas::new();
        (0..4).for_each(|_| replicas.commit(SOUND));
        let entry = replicas.seal(mistake);
        assert_eq!(replicas.rule_on(&entry), Payload::Withdraw { kept: 4 });
        assert!((0..NODES).all(|id| replicas.alarm(id).is_none()));
    }
}

#[test]
fn a_wrong_block_that_may_have_been_shown_is_withdrawn_only_on_an_operators_word() {
    let mut replicas = Replicas::new();
    let entry = replicas.seal(MISTAKES[0].1);
    replicas.inherit(&entry, true);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "may have shown it"));
    assert!(replicas.rulings.1.is_empty());
    replicas.auditors[0].read().as_ref().unwrap().clear_halt();
    let ruling = replicas.rulings.1.recv_timeout(Duration::from_secs(30));
    assert_eq!(ruling, Ok(Payload::Withdraw { kept: 0 }));
}

#[test]
fn a_wrong_block_that_never_commits_raises_no_alarm() {
    let mut replicas = Replicas::new();
    let mut lost = TestChain::default();
    let entry = seal(&mut lost, 0, [Wallet::new(0).register(1, 1)], MISTAKES[0].1);
    lost.commit_entries(&[entry]);
    replicas.auditors[2].read().as_ref().unwrap().take(
        &lost.ledger.head(),
        Arrival::Appended(std::time::Instant::now()),
        |_| Vec::new(),
    );
    (0..9).for_each(|_| replicas.commit(SOUND));
    replicas.await_verdicts();
    // A difference would be raised, and a second opinion given.
    std::thread::sleep(Duration::from_millis(300));
    assert!((0..NODES).all(|id| replicas.alarm(id).is_none()));
}

/// A forced start has given the number of node 3's block to another, which no follower has had time for.
#[test]
fn a_lost_nodes_audit_of_its_own_history_counts_for_no_block_of_ours() {
    let (mistake, others) = (MISTAKES[0].1, [0, 1, 2, 4]);
    let mut replicas = Replicas::new();
    let [first, second] = [1, 2].map(|value| replicas.wallet.register(1, value));
    let seal =
        |chain: &mut TestChain, call: &Bytes, mistake| seal(chain, 0, [call.clone()], mistake);
    let [common, _] = [0, 3].map(|id| seal(&mut replicas.chains[id], &first, SOUND));
    replicas.commit_entry(common);
    others.into_iter().for_each(|id| replicas.stop(id));
    let lost = seal(&mut replicas.chains[3], &second, SOUND);
    let mut kept = seal(&mut replicas.chains[0], &second, mistake);
    kept.id.term += 1;
    let Payload::Block { bytes, .. } = &lost.payload else { panic!() };
    let block = replicas.chains[3].ledger.decode(2, bytes).unwrap();
    replicas.auditors[3].read().as_ref().unwrap().take(&block, Arrival::Passed, |_| Vec::new());
    replicas.chains[3].commit_entries(&[lost]);
    others.into_iter().for_each(|id| replicas.start(id));
    assert_eq!(replicas.rule_on(&kept), Payload::Withdraw { kept: 1 });
}

#[test]
fn a_new_leader_passes_no_wrong_block_deep_among_those_that_it_inherits() {
    let (mut replicas, mut maker) = (Replicas::new(), TestChain::default());
    let held = Vec::from_iter((1..=70).map(|number| {
        let mistake = if number == 67 { MISTAKES[6].1 } else { SOUND };
        let entry = seal(&mut maker, 0, [replicas.wallet.register(1, number)], mistake);
        maker.commit_entries(&[entry]);
        maker.ledger.head()
    }));
    // With the leader away, every vote is lost.
    replicas.stop(0);
    for id in (0..NODES).rev() {
        if id == 0 {
            replicas.start(0);
        }
        let auditor = replicas.auditors[usize::from(id)].read();
        held.iter().for_each(|it| auditor.as_ref().unwrap().take(it, Arrival::Held, |_| vec![]));
    }
    let held = held.into_iter().map(Some).collect();
    replicas.auditors[0].read().as_ref().unwrap().take_office(1, held, false);
    loop {
        match replicas.rulings.1.recv_timeout(Duration::from_secs(30)).unwrap() {
            Payload::Pass { through: ..67 } => {}
            Payload::Withdraw { kept: ..67 } => break,
            ruling => panic!("{ruling:?}"),
        }
    }
}

#[test]
fn two_followers_with_the_same_wrong_value_have_no_right_block_withdrawn() {
    // On a busy machine the share may go to a sound follower first, which passes it.
    for _ in 0..50 {
        let mut replicas = Replicas::new();
        // Block 1 is the share of node 2, which asks node 3.
        for chain in &replicas.chains[2..=3] {
            let ledger = &chain.ledger;
            let account = ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
            let [_, (_, stop)] = contract(REGISTER, &[0]);
            let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
            ledger.state().apply(ledger.position(), &[rot]).unwrap();
            // As on every node that checks blocks.
            ledger.confirm_reads(|| {});
        }
        let entry = replicas.seal(SOUND);
        assert_eq!(replicas.rule_on(&entry), Payload::Pass { through: 1 });
    }
}

#[test]
fn two_followers_without_sums_that_misread_one_key_have_no_right_block_withdrawn() {
    let mut replicas = Replicas::new();
    // So that no sound follower passes it first.
    [1, 4].into_iter().for_each(|id| replicas.stop(id));
    let wrong = [2, 3].map(|id| replicas.chains[id].ledger.clone());
    for ledger in &wrong {
        // The call only reads this account. With no code it succeeds all the same.
        let rot = Write { key: Key::Account(REGISTER), old: Value::Absent, new: Value::Absent };
        ledger.store().apply(ledger.position(), &[rot]).unwrap();
        ledger.confirm_reads(|| {});
    }
    let entry = replicas.seal(SOUND);
    replicas.inherit(&entry, false);
    await_that("both have checked it", || {
        wrong.iter().all(|it| it.is_unsound()) || !replicas.rulings.1.is_empty()
    });
    assert_eq!(replicas.rulings.1.try_recv().ok(), None);
}

#[test]
fn two_followers_whose_logs_cannot_decide_a_misread_key_have_no_right_block_withdrawn() {
    for is_genesis_dropped in [false, true] {
        let mut replicas = Replicas::with(TestChain::WITH_SUMS);
        [1, 4].into_iter().for_each(|id| replicas.stop(id));
        let rot = [Write { key: Key::Account(REGISTER), old: Value::Absent, new: Value::Absent }];
        for chain in &replicas.chains[2..=3] {
            let dir = chain.data_dir().join("genesis");
            if is_genesis_dropped {
                forewarn_store::Checkpoint::hollow(&dir).unwrap();
            } else {
                let disk = forewarn_disk::Disk::cached().unwrap();
                let genesis = forewarn_store::Store::open(&dir, disk, Default::default()).unwrap();
                genesis.apply(genesis.position(), &rot).unwrap();
                genesis.flush().unwrap();
            }
            chain.ledger.store().apply(chain.ledger.position(), &rot).unwrap();
            chain.ledger.confirm_reads(|| {});
        }
        let entry = replicas.seal(SOUND);
        replicas.inherit(&entry, false);
        await_that("both have scanned their stores", || {
            let have_scanned = replicas.chains[2..=3].iter().all(|it| it.ledger.is_unsound());
            have_scanned || !replicas.rulings.1.is_empty()
        });
        assert_eq!(replicas.rulings.1.try_recv().ok(), None);
    }
}
