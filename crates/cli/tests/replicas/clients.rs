//! What a client gets from a replica.

use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U256};
use serde_json::json;

use crate::harness::socket::{read_answer, write_call};
use crate::harness::{Client, Devnet, Signal, Wallet, eventually};
use crate::{cluster, run, source_of, try_send};

const PAYEE: Address = Address::repeat_byte(0x77);

#[test]
fn a_payment_through_any_node_is_shown_at_once_by_every_other() {
    let (devnet, mut wallet) = (cluster(4, 2, &[]), Wallet::new(0));
    for (paid, through) in (1..).zip(devnet.ids().into_iter().cycle().take(18)) {
        let receipt = devnet.client(through).send(&wallet.pay(PAYEE, 1));
        for reader in devnet.ids().into_iter().rev().map(|id| devnet.client(id)) {
            assert_eq!(reader.balance(PAYEE, &json!("latest")), U256::from(paid));
            assert_eq!(
                reader.call("eth_getTransactionReceipt", json!([receipt["transactionHash"]])),
                receipt
            );
        }
    }
    let refusals = [0, 4].map(|id| {
        [1, 200_000].map(|size| try_send(&devnet.client(id), &vec![2; size]).unwrap_err())
    });
    assert_eq!(refusals[0], refusals[1]);
    assert_eq!(devnet.client(4).role().unwrap(), "replica");
    eventually("the replica is healthy", || {
        devnet.client(4).health_problem().is_none().then_some(())
    });
    eventually("all is well", || devnet.problems().is_empty().then_some(()));
}

#[test]
fn a_replicas_reads_reach_the_leader_only_while_too_few_followers_answer() {
    let (mut devnet, mut wallet) = (cluster(5, 1, &[]), Wallet::new(0));
    let mut paid = 0;
    let mut is_read_by = |devnet: &Devnet, way: &str| {
        let source = devnet.client(source_of(devnet, 5));
        let counts = || {
            ["poll", "upstream"].map(|by| {
                (by, source.metric(&format!(r#"forewarn_replica_heads_total{{by="{by}"}}"#)))
            })
        };
        let before = counts();
        for _ in 0..20 {
            devnet.client(devnet.leader()).send(&wallet.pay(PAYEE, 1));
            paid += 1;
            assert_eq!(devnet.client(5).balance(PAYEE, &json!("pending")), U256::from(paid));
        }
        let mut pairs = counts().into_iter().zip(before);
        pairs.all(|((by, now), (_, before))| (now > before) == (by == way)).then_some(())
    };
    eventually("polls answer all", || is_read_by(&devnet, "poll"));
    let needed = [devnet.leader(), source_of(&devnet, 5)];
    let spare = Vec::from_iter((0..5).filter(|id| !needed.contains(id)).take(2));
    spare.iter().for_each(|id| devnet.end_node(*id, Signal::KILL));
    eventually("the leader answers all", || is_read_by(&devnet, "upstream"));
    spare.iter().for_each(|id| devnet.start_node(*id));
    eventually("polls answer all again", || is_read_by(&devnet, "poll"));
}

#[test]
fn of_equal_calls_one_succeeds_and_a_late_one_gets_its_answer() {
    let (devnet, mut wallet) = (cluster(4, 2, &[]), Wallet::new(0));
    let (raw, clients) = (wallet.pay(PAYEE, 1), [4, 4, 5, 5].map(|id| devnet.client(id)));
    let answers = thread::scope(|scope| {
        clients.each_ref().map(|it| scope.spawn(|| try_send(it, &raw))).map(|it| it.join().unwrap())
    });
    let [receipt] = Vec::from_iter(answers.iter().flatten())[..] else { panic!("{answers:?}") };
    assert!(answers.iter().filter_map(|it| it.as_ref().err()).all(|it| it["code"] == 4));
    for client in &clients {
        assert_eq!(eventually("the repeat is late", || try_send(client, &raw).ok()), *receipt);
    }
}

/// The replica's client has only just been able to see the first payment, however long the members have known it.
#[test]
fn a_repeat_is_dated_by_when_the_replica_learnt_of_the_commit() {
    let (devnet, mut wallet) = (cluster(4, 1, &[]), Wallet::new(0));
    let raw = wallet.pay(PAYEE, 1);
    devnet.signal(4, Signal::STOP);
    devnet.client(0).send(&raw);
    (0..4)
        .for_each(|id| _ = eventually("it is settled", || try_send(&devnet.client(id), &raw).ok()));
    let repeat = write_call(&devnet, 4, &raw);
    devnet.signal(4, Signal::CONT);
    let error = read_answer(repeat)["error"].take();
    assert!(error["message"].as_str().unwrap().contains("applied as"), "{error}");
}

/// The replica misses a commit for longer than the members count a repeat as early.
#[test]
fn a_payment_that_was_sent_once_succeeds_however_late_its_replica_hears_of_it() {
    let (devnet, mut wallet) = (cluster(4, 1, &[]), Wallet::new(0));
    let [first, second] = [1, 2].map(|wei| wallet.pay(PAYEE, wei));
    devnet.signal(4, Signal::STOP);
    let call = write_call(&devnet, 4, &second);
    // This stands for the copy of a session that has ended: it is applied, and nobody is told.
    let abandoned = json!([alloy_primitives::hex::encode_prefixed(&second), 1]);
    devnet.client(0).try_call("eth_sendRawTransactionSync", abandoned).unwrap_err();
    devnet.client(0).send(&first);
    let last = wallet.pay(PAYEE, 3);
    devnet.client(0).send(&last);
    (0..4).for_each(|id| {
        _ = eventually("it is settled", || try_send(&devnet.client(id), &last).ok())
    });
    devnet.signal(4, Signal::CONT);
    let answer = read_answer(call);
    assert!(answer.get("result").is_some(), "{answer}");
}

#[test]
fn a_payment_that_was_sent_once_succeeds_though_its_source_dies() {
    let (mut devnet, mut wallet) = (cluster(5, 1, &[]), Wallet::new(0));
    let (source, call) = eventually("it is applied while the replica is paused", || {
        let [first, second] = [1, 2].map(|wei| wallet.pay(PAYEE, wei));
        let (source, call) = (source_of(&devnet, 5), write_call(&devnet, 5, &second));
        thread::sleep(Duration::from_millis(200));
        [5, source].into_iter().for_each(|id| devnet.signal(id, Signal::STOP));
        let other = devnet.client((source + 1) % 5);
        other.send(&first);
        // The second follows the first at once, if the leader has it.
        thread::sleep(Duration::from_millis(200));
        let hash = json!([alloy_primitives::keccak256(&second)]);
        if other.try_call("eth_getTransactionReceipt", hash).is_ok_and(|it| !it.is_null()) {
            return Some((source, call));
        }
        [5, source].into_iter().for_each(|id| devnet.signal(id, Signal::CONT));
        other.send(&second);
        None
    });
    devnet.end_node(source, Signal::KILL);
    devnet.signal(5, Signal::CONT);
    let answer = read_answer(call);
    assert!(answer.get("result").is_some(), "{answer}");
}

#[test]
fn a_filter_is_polled_through_any_node() {
    let (devnet, mut wallet) = (cluster(4, 2, &[]), Wallet::new(0));
    for keeper in [0, 4] {
        let filter = devnet.client(keeper).call("eth_newPendingTransactionFilter", json!([]));
        for client in devnet.ids().into_iter().map(|id| devnet.client(id)) {
            let receipt = client.send(&wallet.pay(PAYEE, 1));
            assert_eq!(
                client.call("eth_getFilterChanges", json!([filter])),
                json!([receipt["transactionHash"]])
            );
        }
    }
}

#[test]
fn a_clients_key_and_quota_hold_across_members_and_replicas() {
    let devnet = cluster(4, 2, &[]);
    let added = run(&devnet, "add-client shop --role read --reads-per-second 20");
    run(&devnet, "set-access --closed");
    let keyed = |id| Client::new(format!("{}/{}", devnet.url(id), added.lines().last().unwrap()));
    let (clients, began) = ([0, 4, 5].map(keyed), Instant::now());
    let read = |client: &&Client| client.try_call("eth_gasPrice", json!([])).is_ok();
    let served =
        clients.iter().cycle().take_while(|_| began.elapsed().as_secs() < 6).filter(read).count();
    // Three nodes that each counted alone would serve over 360.
    assert!((20..240).contains(&served), "{served}");
    run(&devnet, "remove-client shop");
    assert!(!clients.iter().any(|it| read(&it)));
}

#[test]
fn a_payment_whose_source_hangs_or_dies_goes_through_another() {
    let (mut devnet, mut wallet) = (cluster(5, 1, &[]), Wallet::new(0));
    let hung = source_of(&devnet, 5);
    devnet.signal(hung, Signal::STOP);
    devnet.client(5).send(&wallet.pay(PAYEE, 1));
    devnet.end_node(source_of(&devnet, 5), Signal::KILL);
    devnet.client(5).send(&wallet.pay(PAYEE, 1));
    devnet.signal(hung, Signal::CONT);
    devnet.client(hung).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(5).balance(PAYEE, &json!("latest")), U256::from(3));
}

/// What waited for it in its socket is no news.
#[test]
fn a_replica_that_wakes_is_unhealthy_until_it_has_heard_something_new() {
    let devnet = cluster(4, 1, &[]);
    let is_healthy = || devnet.client(4).health_problem().is_none().then_some(());
    eventually("it is healthy", is_healthy);
    devnet.signal(4, Signal::STOP);
    // It is paused this much longer than its source.
    thread::sleep(Duration::from_millis(300));
    (0..4).for_each(|id| devnet.signal(id, Signal::STOP));
    thread::sleep(Duration::from_secs(3));
    devnet.signal(4, Signal::CONT);
    assert_eq!(is_healthy(), None);
    (0..4).for_each(|id| devnet.signal(id, Signal::CONT));
    eventually("it is healthy again", is_healthy);
}

#[test]
fn a_replica_whose_source_has_fallen_silent_turns_payments_away() {
    let (devnet, mut wallet) = (cluster(4, 1, &[]), Wallet::new(0));
    let raw = wallet.pay(PAYEE, 1);
    (0..4).for_each(|id| devnet.signal(id, Signal::STOP));
    thread::sleep(Duration::from_millis(1_500));
    let error = try_send(&devnet.client(4), &raw).unwrap_err();
    assert!(error["message"].as_str().unwrap().contains("did not take"), "{error}");
    (0..4).for_each(|id| devnet.signal(id, Signal::CONT));
    devnet.client(4).send(&raw);
}
