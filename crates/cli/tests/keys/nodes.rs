use crate::*;

#[test]
fn keys_are_renewed_under_load_and_outlast_a_cold_start() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.add_node(5);
    pay_through_each(&devnet, &mut wallet);
    assert_eq!(run(&devnet, "keys").matches("never expires").count(), 7);
    for _ in 0..2 {
        run_under_load(&devnet, &mut wallet, "renew-keys --lifetime 90d");
    }
    let listed = run(&devnet, "keys");
    assert_eq!(listed.matches("expires 2").count(), 6, "{listed}");
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut wallet);
    assert_eq!(run(&devnet, "keys"), listed);

    assert!(fails(&mut from(&devnet.dir(), "revoke --node 5")).contains("has not been removed"));
    run(&devnet, "remove-node 5");
    run(&devnet, "revoke --node 5");
    devnet.end_node(5, Signal::KILL);
    fs::write(devnet.node_dir(5).join("node.log"), "").unwrap();
    shell(&devnet, "rm -r $CLUSTER/node5/keys/removed $CLUSTER/node5/data");
    devnet.start_node(5);
    await_logged(&devnet, 5, "has been replaced or revoked");
}

#[test]
fn a_machine_from_before_its_renewal_is_refused_until_it_is_given_new_keys() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.end_node(2, Signal::TERM);
    shell(&devnet, "cp -a $CLUSTER/node2 snapshot");
    // It is down for the others' renewal, and comes back by itself.
    assert!(fails(&mut from(&devnet.dir(), "renew-keys")).contains("nodes [2] are not done"));
    devnet.start_node(2);
    pay_through_each(&devnet, &mut wallet);
    run(&devnet, "renew-keys 2");

    devnet.end_node(2, Signal::KILL);
    shell(&devnet, "rm -r $CLUSTER/node2; mv snapshot $CLUSTER/node2");
    devnet.start_node(2);
    await_logged(&devnet, 2, "the certificate shown to it has been replaced or revoked");
    assert!(devnet.problems().contains("its certificate has been replaced or revoked"));
    assert_eq!(devnet.client(2).role().unwrap(), "recovering");
    assert!(fails(&mut from(&devnet.dir(), "renew-keys 2")).contains("--out DIR"));

    run(&devnet, "renew-keys 2 --out new");
    shell(&devnet, "cp new/renewed.key new/trust $CLUSTER/node2/keys/");
    devnet.end_node(2, Signal::TERM);
    devnet.start_node(2);
    pay_through_each(&devnet, &mut wallet);
}

#[test]
fn expired_certificates_raise_an_alarm_and_lock_no_member_out() {
    let mut devnet = Devnet::start(5, &[]);
    run(&devnet, "renew-keys --lifetime 1s");
    let expired = |devnet: &Devnet| devnet.problems().contains("certificate has expired");
    eventually("the alarm comes", || expired(&devnet).then_some(()));
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut Wallet::new(0));
    let alarm =
        r#"forewarn_alarm_start_time_seconds{code="certificate-expiring",effect="warning"}"#;
    assert!(devnet.client(0).metric(alarm) > 0.0);
    run(&devnet, "renew-keys");
    assert!(!expired(&devnet));
}

#[test]
fn restart_takes_keys_from_openssl_only_if_the_members_will() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.add_node(5);
    shell(&devnet, "cp -r $CLUSTER/node1/keys first");
    for id in [1, 5] {
        let script = format!(
            "cd $CLUSTER/node{id}/keys; echo subjectAltName=DNS:node-{id}.forewarn > names
             openssl req -new -newkey rsa:2048 -nodes -keyout node.key -subj /CN=node |
             openssl x509 -req -days 90 -extfile names -out node.pem -CA authority.pem \
                 -CAkey $CLUSTER/operator/authority.key"
        );
        shell(&devnet, &script);
    }
    assert!(fails(&mut from(&devnet.dir(), "restart 5")).contains(".member.forewarn"));
    run(&devnet, "restart 1 --drain 0s");
    let has_noted = || devnet.node_dir(1).join("trust").exists().then_some(());
    eventually("its old key has ended", has_noted);
    shell(&devnet, "cp first/* $CLUSTER/node1/keys/");
    assert!(fails(&mut from(&devnet.dir(), "restart 1")).contains("replaced or revoked"));
    pay_through_each(&devnet, &mut Wallet::new(0));
}

#[test]
fn a_replicas_old_key_ends_once_it_runs_with_a_written_one() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.add_replica(5);
    devnet.end_node(5, Signal::TERM);
    run(&devnet, "renew-keys 5 --lifetime 90d --out new");
    shell(&devnet, "cp -a $CLUSTER/node5 old; cp new/renewed.key $CLUSTER/node5/keys/");
    devnet.start_node(5);
    devnet.wait_until_serving(5);
    let is_noted = || run(&devnet, "orders").contains("new certificate of node 5").then_some(());
    eventually("the log has its new key", is_noted);
    let listed = run(&devnet, "keys");
    assert!(listed.contains("expires 2") && !listed.contains("earlier key"), "{listed}");
    let hash = devnet.client(5).send(&wallet.pay(Address::ZERO, 1))["transactionHash"].take();

    devnet.end_node(5, Signal::TERM);
    let has_noted = |id| devnet.node_dir(id).join("trust").exists();
    eventually("every member has that", || (0..5).all(has_noted).then_some(()));
    shell(&devnet, "rm -r $CLUSTER/node5 old/data old/node.log; mv old $CLUSTER/node5");
    devnet.start_node(5);
    await_logged(&devnet, 5, "replaced or revoked");
    let receipt = devnet.client(5).try_call("eth_getTransactionReceipt", serde_json::json!([hash]));
    assert!(receipt.is_err(), "{receipt:?}");
}

#[test]
fn a_first_renewal_writes_both_files_that_are_to_be_copied() {
    let mut devnet = Devnet::start(5, &[]);
    run(&devnet, "renew-keys 2 --out new");
    shell(&devnet, "cp new/renewed.key new/trust $CLUSTER/node2/keys/");
    devnet.end_node(2, Signal::TERM);
    devnet.start_node(2);
    pay_through_each(&devnet, &mut Wallet::new(0));
}

#[test]
fn a_removal_holds_at_every_node_that_the_command_does_not_name() {
    let mut devnet = Devnet::start(6, &[]);
    let folder = forewarn_config::NodeFolder::new(devnet.node_dir(5));
    let config = folder.load_config().unwrap();
    let stolen = forewarn_peers::Peers::start(forewarn_peers::Options {
        id: 5,
        listen: "127.0.0.1:0".into(),
        members: config.cluster.members,
        credentials: forewarn_peers::Credentials::load(&folder.keys()).unwrap(),
        genesis: config.cluster.genesis,
    })
    .unwrap();
    devnet.end_node(4, Signal::TERM);
    let output = from(&devnet.dir(), "remove-node 5 --drain 0s").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    let is_named = |id: u16| said.contains(&format!("node {id} has not confirmed"));
    for id in (0..4).filter(|id| !is_named(*id)) {
        let refusal = stolen.call(id).err().map(|it| it.to_string());
        assert!(refusal.is_some_and(|it| it.contains("node 5 has been removed")), "node {id}");
    }
    assert!(is_named(4) && !(0..4).all(is_named), "{said}");
}

#[test]
fn a_replica_that_cannot_save_a_key_is_promoted_with_a_written_one() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.add_replica(5);
    shell(&devnet, "mkdir $CLUSTER/node5/keys/renewed.key.new");
    (2..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    let resume = "resume --lost 2,3,4 --lost-are-stopped --promote 5,6";
    run(&devnet, &format!("add-node --replica --create-only --host {}", devnet.host(6)));
    devnet.start_node(6);
    let said = eventually("it names the way on", || {
        Some(fails(&mut from(&devnet.dir(), resume))).filter(|it| it.contains("renewed.key"))
    });
    assert!(said.contains("promoted5"), "{said}");
    shell(&devnet, "cd $CLUSTER; cp promoted5/renewed.key promoted5/trust node5/keys/");
    devnet.end_node(5, Signal::TERM);
    devnet.start_node(5);
    run(&devnet, resume);
    pay_through_each(&devnet, &mut Wallet::new(0));
    assert_ne!(devnet.client(5).role().unwrap(), "replica");
}
