use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::*;

/// The old authority's key, in a folder that trusts the nodes' new certificates.
fn assert_old_key_is_refused(devnet: &Devnet) {
    shell(devnet, "cp $CLUSTER/operator/trust old/operator/");
    let said = fails(&mut from(&beside(devnet, "old"), "orders"));
    assert!(said.contains("one that has been replaced"), "{said}");
    let said = fails(&mut from(&beside(devnet, "old"), "backup --to refused"));
    assert!(said.contains("been replaced") && !said.contains("--incomplete"), "{said}");
}

#[test]
fn the_authority_is_replaced_under_load_and_the_cluster_stays_itself() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay_through_each(&devnet, &mut wallet);
    run(&devnet, "backup --to backup");
    shell(&devnet, "mkdir old; cp -r $CLUSTER/operator old; cp -r $CLUSTER/node1/keys first");
    run_under_load(&devnet, &mut wallet, "replace-authority");
    assert_old_key_is_refused(&devnet);
    run(&devnet, "backup --to backup");
    devnet.add_node(5);
    // A deployment puts back node 1's first keys, and node 5 loses its own.
    shell(&devnet, "cp first/* $CLUSTER/node1/keys/; rm $CLUSTER/node5/keys/*.*");
    run(&devnet, "renew-keys 5 --out new");
    shell(&devnet, "cp new/* $CLUSTER/node5/keys/");
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut wallet);
}

#[test]
fn an_operators_own_authority_is_taken_only_if_it_can_sign() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay_through_each(&devnet, &mut wallet);
    shell(
        &devnet,
        r"mkdir old; cp -r $CLUSTER/operator old
        new='openssl req -x509 -newkey rsa:2048 -nodes -days 900'
        $new -keyout root.key -out root.pem -subj /CN=Root
        $new -keyout ca.key -out ca.pem -subj /O=Bank/CN=Ledger -CA root.pem -CAkey root.key
        $new -keyout leaf.key -out leaf.pem -subj /CN=Leaf -addext basicConstraints=CA:FALSE
        openssl pkey -in ca.key -aes128 -passout pass:test -out locked.key
        openssl pkey -in ca.key -traditional -out older.key
        (printf '\357\273\277'; cat ca.pem root.pem) | sed 's/$/\r/' > chain.pem",
    );
    for (certificate, key, why) in [
        ("ca.pem", "root.key", "the key is not the certificate's"),
        ("leaf.pem", "leaf.key", "not an authority's"),
        ("ca.pem", "locked.key", "passphrase"),
        ("ca.key", "ca.pem", "the certificate is unusable"),
    ] {
        let line = format!("replace-authority --certificate {certificate} --key {key}");
        let said = fails(&mut from(&devnet.dir(), &line));
        assert!(said.contains(why), "{said}");
    }
    run_under_load(
        &devnet,
        &mut wallet,
        "replace-authority --certificate chain.pem --key older.key",
    );
    assert_old_key_is_refused(&devnet);
    shell(
        &devnet,
        "openssl verify -no_check_time -CAfile root.pem -untrusted ca.pem $CLUSTER/node0/keys/renewed.key",
    );
    let listed = run(&devnet, "keys");
    run(&devnet, "replace-authority --certificate ca.pem --key ca.key");
    assert_eq!(run(&devnet, "keys"), listed);
    pay_through_each(&devnet, &mut wallet);
}

#[test]
fn a_replacement_outlasts_a_cold_start_in_its_middle_and_leaves_no_node_behind() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    shell(&devnet, "mkdir old; cp -r $CLUSTER/operator old");
    devnet.end_node(4, Signal::TERM);
    let said = fails(&mut from(&devnet.dir(), "replace-authority"));
    assert!(said.contains("node 4 would be locked out"), "{said}");
    devnet.start_node(4);
    pay_through_each(&devnet, &mut wallet);

    // Node 4 cannot save a key, so the command is halfway however late it is killed.
    shell(&devnet, "mkdir $CLUSTER/node4/keys/renewed.key.new");
    let mut command =
        from(&devnet.dir(), "replace-authority").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stdout.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().starts_with("node 1 has a new key")));
    command.kill().and_then(|()| command.wait()).unwrap();
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut wallet);
    assert!(run(&devnet, "keys").contains("outgoing authority"));

    shell(&devnet, "rmdir $CLUSTER/node4/keys/renewed.key.new");
    run_under_load(&devnet, &mut wallet, "replace-authority");
    assert!(!run(&devnet, "keys").contains("outgoing authority"));
    assert_old_key_is_refused(&devnet);
}

/// Such a key, if it came just before the last step, would end with its authority.
#[test]
fn no_node_takes_a_key_from_an_outgoing_authority() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let other = beside(&devnet, "other");
    let assert_cannot_renew = |dir: &Path| {
        let said = fails(&mut from(dir, "renew-keys 0"));
        assert!(said.contains("is being replaced"), "{said}");
    };
    // Node 4 cannot save a key, so each replacement stops halfway.
    shell(
        &devnet,
        "mkdir other $CLUSTER/node4/keys/renewed.key.new; cp -r $CLUSTER/operator other",
    );
    fails(&mut from(&devnet.dir(), "replace-authority"));
    shell(&devnet, "cp $CLUSTER/operator/trust other/operator/");
    assert_cannot_renew(&other);

    fails(&mut from(&other, "replace-authority"));
    shell(&devnet, "cp other/operator/trust $CLUSTER/operator/");
    assert_cannot_renew(&devnet.dir());

    shell(&devnet, "rmdir $CLUSTER/node4/keys/renewed.key.new");
    run_under_load(&devnet, &mut wallet, "replace-authority");
    assert!(!run(&devnet, "keys").contains("outgoing authority"));
    pay_through_each(&devnet, &mut wallet);
}

#[test]
fn what_an_authority_issued_for_an_earlier_cluster_is_refused() {
    let mut earlier = Devnet::start(5, &[]);
    shell(
        &earlier,
        "openssl req -x509 -newkey ed25519 -nodes -keyout ca.key -out ca.pem -subj /CN=Ours",
    );
    let adopt = |devnet: &Devnet, [certificate, key]: &[PathBuf; 2]| {
        let mut command = from(&devnet.dir(), "replace-authority");
        succeeds(command.arg("--certificate").arg(certificate).arg("--key").arg(key));
    };
    let (files, alice) =
        (["ca.pem", "ca.key"].map(|it| beside(&earlier, it)), beside(&earlier, "alice"));
    adopt(&earlier, &files);
    run(&earlier, "add-operator alice --role admin --out alice");
    earlier.stop();
    let roots = forewarn_peers::Roots::load(&earlier.dir().join("operator")).unwrap();
    let issued = roots.trust.holders.values().map(|it| it.issued).max().unwrap();
    let now = || forewarn_types::Moment::now().wall_ms / 1000;
    eventually("its second has passed", || (now() > issued).then_some(()));

    let later = Devnet::start(5, &[]);
    adopt(&later, &files);
    fs::copy(alice.join("operator/operator.key"), later.dir().join("operator/operator.key"))
        .unwrap();
    assert!(fails(&mut from(&later.dir(), "orders")).contains("replaced or revoked"));
}

#[test]
fn a_new_authority_has_no_key_that_a_refused_run_left_behind() {
    let mut devnet = Devnet::start(5, &[]);
    let operator = devnet.dir().join("operator");
    devnet.end_node(4, Signal::TERM);
    let said = fails(&mut from(&devnet.dir(), "replace-authority"));
    assert!(said.contains("would be locked out"), "{said}");
    let left = fs::read(operator.join("next-authority.key")).ok();
    devnet.start_node(4);
    devnet.wait_until_serving(4);
    assert!(!run(&devnet, "replace-authority").contains("an earlier run"));
    assert!(left != Some(fs::read(operator.join("authority.key")).unwrap()));
}
