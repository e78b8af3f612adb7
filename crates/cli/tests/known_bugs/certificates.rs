//! Certificates that work after their end.

use crate::*;

fn add_admin(devnet: &Devnet, name: &str) {
    run(devnet, &format!("add-operator {name} --role admin --out {name}"));
}

#[test]
#[should_panic(expected = "known bug X13")]
fn a_replicas_old_key_ends_once_it_runs_with_a_written_one() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.add_replica(5);
    devnet.end_node(5, Signal::TERM);
    run(&devnet, "renew-keys 5 --lifetime 90d --out new");
    shell(&devnet, "cp -a cluster/node5 old; cp new/renewed.key cluster/node5/keys/");
    devnet.start_node(5);
    devnet.wait_until_serving(5);
    eventually("it shows its new key", || run(&devnet, "keys").contains("expires 2").then_some(()));
    let hash = devnet.client(5).send(&wallet.pay(Address::ZERO, 1))["transactionHash"].take();

    devnet.end_node(5, Signal::TERM);
    shell(&devnet, "rm -r cluster/node5 old/data old/node.log; mv old cluster/node5");
    devnet.start_node(5);
    let is_refused = eventually("the old key is refused, or copies the chain", || {
        let receipt = devnet.client(5).try_call("eth_getTransactionReceipt", json!([hash]));
        if receipt.is_ok_and(|it| it.is_object()) {
            return Some(false);
        }
        let log = fs::read_to_string(devnet.node_dir(5).join("node.log")).unwrap();
        log.contains("replaced or revoked").then_some(true)
    });
    assert!(is_refused, "known bug X13: the old key copied a later block");
}

#[test]
#[should_panic(expected = "known bug X13")]
fn with_no_leader_an_operator_who_is_newer_than_the_folder_is_revoked() {
    let mut devnet = Devnet::start(5, &[]);
    add_admin(&devnet, "alice");
    add_admin(&devnet, "bob");
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    let is_leaderless = |id| devnet.client(id).metric("forewarn_has_leader") == 0.0;
    eventually("no node leads", || (3..5).all(is_leaderless).then_some(()));
    let said = fails(&mut from(&devnet, "alice", "revoke bob"));
    assert!(!said.contains("no operator is named bob"), "known bug X13: {said}");
}

#[test]
#[should_panic(expected = "known bug X13")]
fn keys_does_not_list_a_revocation_that_reached_no_node() {
    let mut devnet = Devnet::start(5, &[]);
    add_admin(&devnet, "bob");
    devnet.stop();
    fails(&mut from(&devnet, CLUSTER, "revoke bob"));
    devnet.open(&[]);
    let listed = run(&devnet, "keys");
    let row = listed.lines().find(|it| it.starts_with("bob")).unwrap();
    let is_listed_as_revoked = row.split_whitespace().eq(["bob", "admin", "revoked"]);
    let works =
        eventually("the nodes judge bob", || match error_of(&mut from(&devnet, "bob", "orders")) {
            Some(said) => said.contains("replaced or revoked").then_some(false),
            None => Some(true),
        });
    assert!(!(is_listed_as_revoked && works), "known bug X13: the nodes accept {row}");
}

#[test]
#[should_panic(expected = "known bug X13")]
fn an_expired_operator_stays_refused_by_a_minority_that_has_crashed() {
    let mut devnet = Devnet::start(5, &[]);
    let has_expired = |said: String| said.contains("of bob has expired");
    run(&devnet, "add-operator bob --role admin --lifetime 1s --out bob");
    eventually("bob is refused", || {
        error_of(&mut from(&devnet, "bob", "orders")).is_some_and(has_expired).then_some(())
    });
    let now = || forewarn_types::Moment::now().wall_ms / 1000;
    let refused_at = now();
    eventually("that second has passed", || (now() > refused_at).then_some(()));
    let receipt = devnet.client(3).send(&Wallet::new(0).pay(Address::ZERO, 1));
    for id in 3..5 {
        eventually("the node has a block from after the expiry", || {
            let hash = json!([receipt["transactionHash"]]);
            let found = devnet.client(id).try_call("eth_getTransactionReceipt", hash);
            found.ok().filter(Value::is_object)
        });
    }

    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    (3..5).for_each(|id| devnet.start_node(id));
    let is_refused = eventually("the two judge bob", || {
        match error_of(&mut from(&devnet, "bob", "backup --to copy --incomplete")) {
            Some(said) => has_expired(said).then_some(true),
            None => Some(false),
        }
    });
    assert!(is_refused, "known bug X13: an expired certificate copied the chain");
}

#[test]
#[should_panic(expected = "known bug X13")]
fn a_new_authority_has_no_key_that_a_refused_run_left_behind() {
    let mut devnet = Devnet::start(5, &[]);
    let operator = devnet.dir().join("operator");
    devnet.end_node(4, Signal::TERM);
    let said = fails(&mut from(&devnet, CLUSTER, "replace-authority"));
    assert!(said.contains("would be locked out"), "{said}");
    let left = fs::read(operator.join("next-authority.key")).ok();
    devnet.start_node(4);
    devnet.wait_until_serving(4);
    run(&devnet, "replace-authority");
    let is_reused = left == Some(fs::read(operator.join("authority.key")).unwrap());
    assert!(!is_reused, "known bug X13: an earlier copy of the folder has the new key");
}
