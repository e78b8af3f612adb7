use crate::*;

fn add(devnet: &Devnet, name: &str, flags: &str) -> PathBuf {
    run(devnet, &format!("add-operator {name} --out {name} --role {flags}"));
    beside(devnet, name)
}

#[test]
fn each_role_does_its_own_work_with_the_authoritys_key_offline() {
    let devnet = Devnet::start(5, &[]);
    let [alice, nightly, watcher] =
        [("alice", "admin"), ("nightly", "backup"), ("watcher", "read")]
            .map(|(name, role)| add(&devnet, name, role));
    shell(&devnet, "mv $CLUSTER/operator/authority.key safe");

    for line in ["status", "keys", "orders", "clients"] {
        succeeds(&mut from(&watcher, line));
    }
    assert!(fails(&mut from(&watcher, "backup --to stolen")).contains("the role backup"));
    succeeds(&mut from(&nightly, "backup --to backup"));
    for line in ["move-leader", "restart", "add-client bank --role monitor", "revoke alice"] {
        assert!(fails(&mut from(&nightly, line)).contains("the role admin"), "{line}");
    }
    for line in ["restart 1 --drain 0s", "add-client bank --role monitor", "revoke watcher"] {
        succeeds(&mut from(&alice, line));
    }
    for line in ["renew-keys", "add-operator bob --role admin --out bob"] {
        assert!(fails(&mut from(&alice, line)).contains("takes the authority's key"), "{line}");
    }
    await_logged(&devnet, 1, "operator=alice request=Restart");
    await_logged(&devnet, 1, "operator=watcher request=Status");
    assert!(succeeds(&mut from(&alice, "orders")).contains("alice     revoke watcher"));
    assert!(fails(&mut from(&alice, "revoke alcie")).contains("no operator is named"));
}

#[test]
fn a_certificate_that_is_revoked_or_replaced_never_comes_back() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let [alice, bob] = ["alice", "bob"].map(|name| add(&devnet, name, "admin"));
    run(&devnet, "backup --to before");
    devnet.end_node(2, Signal::TERM);
    pay_through_each(&devnet, &mut wallet);
    run_under_load(&devnet, &mut wallet, "revoke alice");
    run_under_load(&devnet, &mut wallet, "add-operator bob --role read --out bob2");
    let refusals = |dir: &Path, words| {
        let said = from(dir, "keys").output().unwrap().stdout;
        String::from_utf8_lossy(&said)
            .lines()
            .filter(|it| it.starts_with("node") && it.contains(words))
            .count()
    };
    devnet.start_node(2);
    eventually("node 2 has caught up", || (refusals(&bob, "revoked") == 5).then_some(()));
    assert_eq!(refusals(&alice, "revoked"), 5);
    assert!(fails(&mut from(&alice, "move-leader")).contains("replaced or revoked"));
    assert!(fails(&mut from(&alice, "status")).contains("the nodes refuse this operator"));
    succeeds(&mut from(&beside(&devnet, "bob2"), "orders"));

    // Alone and with no data, a node still knows.
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(3).join("data")).unwrap();
    devnet.start_node(3);
    eventually("node 3 refuses", || (refusals(&alice, "revoked") == 1).then_some(()));

    let mut new = Devnet::unstarted();
    let hosts = Vec::from_iter((0..5).map(|id| new.host(id))).join(",");
    let mut restore = new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
    succeeds(restore.arg("--from").arg(beside(&devnet, "before")));
    (0..5).for_each(|id| new.start_node(id));
    pay_through_each(&new, &mut Wallet::new(1));
    let roster = "operator/cluster.toml";
    fs::copy(new.dir().join(roster), alice.join(roster)).unwrap();
    assert_eq!(refusals(&alice, "another cluster"), 5);
    assert!(!run(&new, "keys").contains("alice"));
    run(&new, "renew-keys");
}

#[test]
fn an_operator_whose_certificate_has_expired_is_refused_until_it_is_renewed() {
    let devnet = Devnet::start(5, &[]);
    let brief = add(&devnet, "brief", "admin --lifetime 1s");
    eventually("it is refused", || {
        let said = from(&brief, "orders").output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("certificate of brief has expired").then_some(())
    });
    succeeds(&mut from(&add(&devnet, "brief", "admin"), "orders"));
}

#[test]
fn with_no_leader_a_revocation_holds_at_the_nodes_that_answer() {
    let mut devnet = Devnet::start(5, &[]);
    let alice = add(&devnet, "alice", "admin");
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    let is_leaderless = |id| devnet.client(id).metric("forewarn_has_leader") == 0.0;
    eventually("no node leads", || (3..5).all(is_leaderless).then_some(()));
    assert!(fails(&mut from(&devnet.dir(), "revoke alice")).contains("no node leads"));
    assert_eq!(succeeds(&mut from(&alice, "keys")).matches("replaced or revoked").count(), 2);
}

#[test]
fn no_operator_is_given_the_folder_that_has_the_authoritys_key() {
    let devnet = Devnet::start(4, &[]);
    let mut add = devnet.command(&["add-operator", "auditor", "--role", "read"]);
    assert!(fails(add.arg("--out").arg(devnet.dir())).contains("has the authority's key"));
    succeeds(&mut devnet.command(&["add-client", "bank", "--role", "pay"]));
}

/// Its standard error, if it fails.
fn error_of(dir: &Path, line: &str) -> Option<String> {
    let output = from(dir, line).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into())
}

fn row_of(dir: &Path, name: &str) -> String {
    succeeds(&mut from(dir, "keys")).lines().find(|it| it.starts_with(name)).unwrap().into()
}

#[test]
fn with_no_leader_an_operator_who_is_newer_than_the_folder_is_revoked() {
    let mut devnet = Devnet::start(5, &[]);
    let [alice, bob] = ["alice", "bob"].map(|name| add(&devnet, name, "admin"));
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    let is_leaderless = |id| devnet.client(id).metric("forewarn_has_leader") == 0.0;
    eventually("no node leads", || (3..5).all(is_leaderless).then_some(()));
    assert!(fails(&mut from(&alice, "revoke bob")).contains("no node leads"));
    assert_eq!(succeeds(&mut from(&bob, "keys")).matches("replaced or revoked").count(), 2);

    // The log lacks it, and the other three accept him.
    (0..3).for_each(|id| devnet.start_node(id));
    pay_through_each(&devnet, &mut Wallet::new(0));
    assert!(row_of(&alice, "bob").contains("may still work"));
    succeeds(&mut from(&alice, "revoke bob"));
    assert!(row_of(&alice, "bob").split_whitespace().eq(["bob", "admin", "revoked"]));
}

#[test]
fn with_no_leader_a_revocation_ends_a_certificate_that_a_fast_clock_dated_and_that_node_missed() {
    let mut devnet = Devnet::start(5, &[]);
    let [alice, _] = ["alice", "bob"].map(|name| add(&devnet, name, "admin"));
    devnet.end_node(2, Signal::TERM);
    let mut clock = forewarn_bench::FakeClock::new(beside(&devnet, "clock")).unwrap();
    clock.shift(280).unwrap();
    let mut renew = from(&devnet.dir(), "add-operator bob --role admin --out bob2");
    clock.govern(&mut renew);
    succeeds(&mut renew);
    [0, 1, 3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.start_node(2);
    eventually("it answers", || devnet.client(2).role());
    assert!(fails(&mut from(&alice, "revoke bob")).contains("no node leads"));
    let said = from(&beside(&devnet, "bob2"), "keys").output().unwrap().stdout;
    assert_eq!(String::from_utf8_lossy(&said).matches("replaced or revoked").count(), 1);

    // That revocation is in no log, and must not end his next certificate.
    [0, 1, 3, 4].into_iter().for_each(|id| devnet.start_node(id));
    pay_through_each(&devnet, &mut Wallet::new(0));
    run(&devnet, "add-operator bob --role admin --out bob3");
    assert!(!succeeds(&mut from(&beside(&devnet, "bob3"), "keys")).contains("replaced or revoked"));
}

#[test]
fn keys_does_not_list_a_revocation_that_reached_no_node() {
    let mut devnet = Devnet::start(5, &[]);
    let bob = add(&devnet, "bob", "admin");
    devnet.stop();
    fails(&mut from(&devnet.dir(), "revoke bob"));
    devnet.open(&[]);
    succeeds(&mut from(&bob, "orders"));
    assert!(row_of(&devnet.dir(), "bob").contains("expires 2"));
}

#[test]
fn an_expired_operator_stays_refused_by_a_minority_that_has_crashed_or_has_no_data() {
    let mut devnet = Devnet::start(5, &[]);
    let has_expired = |said: String| said.contains("of bob has expired");
    let bob = add(&devnet, "bob", "admin --lifetime 1s");
    eventually("bob is refused", || {
        error_of(&bob, "orders").is_some_and(has_expired).then_some(())
    });
    let now = || forewarn_types::Moment::now().wall_ms / 1000;
    let refused_at = now();
    eventually("that second has passed", || (now() > refused_at).then_some(()));
    pay_through_each(&devnet, &mut Wallet::new(0));

    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    (2..4).for_each(|id| devnet.start_node(id));
    eventually("node 3 refuses even its status", || {
        has_expired(row_of(&bob, "node 3")).then_some(())
    });
    let said = error_of(&bob, "backup --to copy --incomplete");
    assert!(said.clone().is_some_and(has_expired), "{said:?}");

    let dir = bob.join("operator");
    let roots = forewarn_peers::Roots::load(&dir).unwrap();
    let operator = forewarn_peers::Operator::load(&dir, &roots).unwrap();
    let roster = forewarn_config::OperatorFolder::new(&bob).load_roster().unwrap();
    let ask = |request| {
        forewarn_admin::ask::<serde_json::Value>(&operator, 2, &roster.nodes[2].admin, &request)
    };
    eventually("node 2 gives its status", || ask(forewarn_admin::Request::Status).ok());
    let said = ask(forewarn_admin::Request::MakeKey).err().map(|it| it.to_string());
    assert!(said.clone().is_some_and(has_expired), "{said:?}");
}

#[test]
fn of_certificates_that_are_issued_to_one_name_at_once_only_one_works() {
    let devnet = Devnet::start(5, &[]);
    let names = ["a", "b", "c", "d"];
    let adding = names.iter().zip(["1d", "1d", "2d", "3d"]).map(|(out, lifetime)| {
        let line = format!("add-operator bob --role read --lifetime {lifetime} --out {out}");
        from(&devnet.dir(), &line).stdout(std::process::Stdio::null()).spawn().unwrap()
    });
    assert!(Vec::from_iter(adding).iter_mut().all(|it| it.wait().unwrap().success()));
    let works = |out: &&str| error_of(&beside(&devnet, out), "orders").is_none();
    assert_eq!(names.into_iter().filter(works).count(), 1);
}

#[test]
fn a_revocation_by_a_fast_clock_does_not_lengthen_the_next_certificate() {
    let devnet = Devnet::start(5, &[]);
    add(&devnet, "bob", "admin");
    let mut clock = forewarn_bench::FakeClock::new(beside(&devnet, "clock")).unwrap();
    clock.shift(400 * 86_400).unwrap();
    let mut revoke = from(&devnet.dir(), "revoke bob");
    clock.govern(&mut revoke);
    succeeds(&mut revoke);
    let bob = add(&devnet, "bob", "admin --lifetime 1s");
    let is_refused = || error_of(&bob, "orders").filter(|it| it.contains("of bob has expired"));
    eventually("the new one expires", is_refused);
}

/// Node 2 was down while alice was revoked, and only the `others` run beside it. Returns its refusal of her.
fn refusal_by_a_node_that_missed_it(others: &[u8]) -> Option<String> {
    use forewarn_admin::Request;

    let mut devnet = Devnet::start(5, &[]);
    let alice = add(&devnet, "alice", "admin");
    devnet.end_node(2, Signal::TERM);
    run(&devnet, "revoke alice");
    [0, 1, 3, 4]
        .into_iter()
        .filter(|it| !others.contains(it))
        .for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.start_node(2);
    let dir = alice.join("operator");
    let operator =
        forewarn_peers::Operator::load(&dir, &forewarn_peers::Roots::load(&dir).unwrap());
    let hosts = forewarn_config::OperatorFolder::new(&alice).load_roster().unwrap().nodes;
    let ask = |request| {
        forewarn_admin::ask::<serde_json::Value>(
            operator.as_ref().unwrap(),
            2,
            &hosts[2].admin,
            &request,
        )
    };
    eventually("node 2 runs", || ask(Request::Status).ok());
    let refusal = || ask(Request::MakeKey).err().map(|it| it.to_string());
    // A busy peer may answer too late the first time.
    if others.is_empty() { refusal() } else { Some(eventually("node 2 refuses her", refusal)) }
}

#[test]
fn a_node_that_missed_a_revocation_learns_of_it_from_any_peer() {
    let refusal = refusal_by_a_node_that_missed_it(&[3]).unwrap();
    assert!(refusal.contains("replaced or revoked"), "{refusal}");
}

#[test]
#[should_panic(expected = "known bug X2")]
fn a_node_that_missed_a_revocation_and_reaches_nobody_refuses_that_operator() {
    assert!(refusal_by_a_node_that_missed_it(&[]).is_some(), "known bug X2: it obeys her");
}
