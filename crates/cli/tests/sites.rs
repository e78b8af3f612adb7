//! Sites on running clusters, as docs/sites.md says.

mod harness;

use std::fs;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U256};
use forewarn_admin::{Declined, Error, Request};
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);
const SAFE: &str = "payments would outlast the loss of any one site";

fn command(devnet: &Devnet, line: &str) -> std::process::Command {
    devnet.command(&Vec::from_iter(line.split(' ')))
}

#[track_caller]
fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut command(devnet, line))
}

/// What `status` prints, whether or not it fails.
fn status(devnet: &Devnet, flags: &str) -> String {
    let output = command(devnet, format!("status {flags}").trim()).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn status_json(devnet: &Devnet) -> Value {
    serde_json::from_str(&status(devnet, "--json")).unwrap()
}

#[track_caller]
fn await_status(devnet: &Devnet, words: &str) -> String {
    eventually(words, || Some(status(devnet, "")).filter(|it| it.contains(words)))
}

fn log_of(devnet: &Devnet, id: u8) -> String {
    fs::read_to_string(devnet.node_dir(id).join("node.log")).unwrap()
}

/// Runs `add-node` to its end, for the node that will get `id`.
fn add(devnet: &mut Devnet, id: u8, flags: &str) -> String {
    let add = format!("add-node --host {} {flags}", devnet.host(id));
    run(devnet, &format!("{add} --create-only"));
    devnet.start_node(id);
    run(devnet, &add)
}

#[test]
fn sites_are_named_while_the_cluster_runs_and_status_says_whose_loss_would_stop_it() {
    let mut devnet = Devnet::start(5, &[]);
    assert!(!run(&devnet, "status").contains("site"));
    let said = run(&devnet, "set-site 0,1,2 east");
    assert!(said.contains("the members [3, 4] have no site"), "{said}");
    run(&devnet, "set-site 3,4 west");
    assert!(run(&devnet, "set-site 1,4 --none").contains("the members [1, 4] have no site"));
    run(&devnet, "set-site 1 east");
    run(&devnet, "set-site 4 west");
    let said = await_status(&devnet, "losing site east would stop payments: 2 of the 5 members");
    assert!(said.contains(" west  127.") && !said.contains("losing site west"), "{said}");
    for (line, words) in [
        ("set-site 9 east", "has no node 9"),
        ("set-site 0 a/b", "a site's name is"),
        ("prefer-site north", "no member is in site north"),
    ] {
        assert!(fails(&mut command(&devnet, line)).contains(words), "{line}");
    }

    let orders = || run(&devnet, "orders").matches("in site north").count();
    assert_eq!([(); 2].map(|()| (run(&devnet, "set-site 2 north"), orders()).1), [1, 1]);
    await_status(&devnet, SAFE);
    devnet.stop();
    devnet.open(&[]);
    await_status(&devnet, SAFE);

    devnet.end_node(2, Signal::KILL);
    await_status(&devnet, "losing site west would stop payments");
    let sites = &status_json(&devnet)["sites"];
    let north = json!({
        "name": "north", "members": [2], "working": [], "replicas": [], "preferred": false, "critical": false,
    });
    assert_eq!((&sites[0]["critical"], &sites[1]), (&json!(true), &north));
    let critical = || devnet.client(devnet.leader()).metric("forewarn_sites_critical");
    eventually("the leader counts two", || (critical() == 2.0).then_some(()));
}

#[test]
fn a_restart_or_a_removal_that_would_make_a_site_critical_is_refused() {
    // Seven, in sites of which any may be lost together with one more node.
    let mut devnet = Devnet::start(7, &["--sites", "a,a,b,b,c,c,d"]);
    await_status(&devnet, SAFE);
    devnet.end_node(2, Signal::KILL);
    await_status(&devnet, "node 2 does not answer");
    let said = fails(&mut command(&devnet, "restart 0 --drain 0s"));
    assert!(
        said.contains("losing site c would then stop payments. Bring the members [2] back"),
        "{said}"
    );
    run(&devnet, "restart 0 --drain 0s --ignore-sites");
    devnet.start_node(2);
    run(&devnet, "restart 0 --drain 0s");

    run(&devnet, "remove-node 6");
    run(&devnet, "remove-node 5");
    let said = fails(&mut command(&devnet, "remove-node 4"));
    assert!(said.contains("losing site a would then stop payments. Add a member"), "{said}");
    let said = run(&devnet, "remove-node 4 --ignore-sites");
    assert!(said.contains("losing site b would stop payments"), "{said}");
    assert!(run(&devnet, "orders").contains("give the nodes [4] no site"));
}

#[test]
fn the_lead_returns_to_the_preferred_site_after_its_loss_and_no_payment_is_refused() {
    let mut devnet = Devnet::start(5, &["--sites", "a,a,b,b,c", "--prefer-site", "b"]);
    let (mut wallet, mut paid) = (Wallet::new(0), 0);
    let mut pay_until_home = |devnet: &Devnet| {
        eventually("the lead is in site b", || {
            devnet.client(4).send_unrefused(&wallet.pay(PAYEE, 1));
            paid += 1;
            [2, 3].contains(&devnet.leader()).then_some(())
        })
    };
    pay_until_home(&devnet);
    [2, 3].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    await_status(&devnet, "no member is working in the preferred site, b");
    [2, 3].into_iter().for_each(|id| devnet.start_node(id));
    pay_until_home(&devnet);
    await_status(&devnet, "the leader is in the preferred site, b");
    assert_eq!(devnet.client(4).balance(PAYEE, &json!("pending")), U256::from(paid));

    run(&devnet, "prefer-site --none");
    assert!(!run(&devnet, "move-leader --to 0").contains("preferred"));
    run(&devnet, "prefer-site c");
    await_status(&devnet, "the leader is in the preferred site, c");
    assert!(run(&devnet, "move-leader --to 0").contains("the lead will return"));
}

#[test]
fn newcomers_emptied_nodes_and_replicas_copy_from_their_own_site() {
    let mut devnet = Devnet::start(7, &["--sites", "a,a,a,a,a,a,b", "--prefer-site", "a"]);
    run(&devnet, "move-leader --to 0");
    devnet.client(1).send(&Wallet::new(0).pay(PAYEE, 1));
    let donors = |devnet: &Devnet, id| {
        let log = log_of(devnet, id);
        let donors =
            log.lines().filter_map(|it| it.split_once("copying donor=")?.1.split(' ').next());
        Vec::from_iter(donors.map(|it| it.parse::<u8>().unwrap()))
    };
    add(&mut devnet, 7, "--site b");
    assert_eq!(donors(&devnet, 7)[0], 6);
    devnet.end_node(7, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(7).join("data")).unwrap();
    fs::remove_file(devnet.node_dir(7).join("node.log")).unwrap();
    devnet.start_node(7);
    devnet.wait_until_serving(7);
    assert_eq!(donors(&devnet, 7)[0], 6);

    let await_source = |devnet: &Devnet, id: usize, wanted: &[u64]| {
        let source = || status_json(devnet)["nodes"][id]["status"]["source"].as_u64();
        eventually("the replica follows a near node", || source().filter(|it| wanted.contains(it)))
    };
    add(&mut devnet, 8, "--site b --replica");
    await_source(&devnet, 8, &[6, 7]);
    [6, 7].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    await_source(&devnet, 8, &[0, 1, 2, 3, 4, 5]);
    devnet.start_node(6);
    await_source(&devnet, 8, &[6]);
}

#[test]
fn a_node_with_no_leader_goes_on_answering_for_the_blocks_that_it_has() {
    let mut devnet = Devnet::start(5, &["--sites", "a,a,a,b,b"]);
    devnet.add_replica(5);
    let block = devnet.client(3).send(&Wallet::new(0).pay(PAYEE, 7))["blockNumber"].clone();
    (3..6).for_each(|id| assert_eq!(devnet.client(id).balance(PAYEE, &block), U256::from(7)));
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    let http =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let code = |id, path| http.get(format!("{}{path}", devnet.url(id))).call().unwrap().status();
    // Past the time after which a node calls itself recovering, and a balancer leaves it.
    for id in 3..6 {
        eventually("it fails the usual check", || (code(id, "/health?drain") == 503).then_some(()));
    }
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(1) {
        for id in 3..6 {
            assert_eq!(code(id, "/health?reads"), 200);
            let read = |block: &Value| -> Value {
                let call = json!({"jsonrpc": "2.0", "id": 1, "method": "eth_getBalance", "params": [PAYEE, block]});
                let post = http.post(devnet.url(id)).header("Forewarn-Stale", "refuse");
                post.send_json(call).unwrap().body_mut().read_json().unwrap()
            };
            assert_eq!(read(&block)["result"], "0x7");
            assert_eq!(read(&json!("latest"))["error"]["code"], -32002);
            assert_eq!(devnet.client(id).balance(PAYEE, &json!("latest")), U256::from(7));
        }
    }
    // Its disk may be old now.
    devnet.end_node(4, Signal::KILL);
    devnet.start_node(4);
    let reply = eventually("it answers", || {
        http.get(format!("{}/health?reads", devnet.url(4))).call().ok()
    });
    assert_eq!(reply.status(), 503);
}

#[test]
fn a_replacement_that_would_make_a_site_critical_is_refused() {
    let mut devnet = Devnet::start(5, &["--sites", "a,a,b,b,c"]);
    let replace = format!("replace-node 4 --drain 0s --host {}", devnet.host(5));
    let said = fails(&mut command(&devnet, &format!("{replace} --create-only --site a")));
    assert!(said.contains("losing site a would then stop payments"), "{said}");
    assert!(!devnet.node_dir(5).exists());
    run(&devnet, &format!("{replace} --create-only --site d"));
    devnet.start_node(5);
    assert!(run(&devnet, &replace).contains(SAFE));
}

/// As two commands that have both checked the sites before either has acted.
#[test]
fn the_later_of_two_restarts_or_removals_counts_the_earlier() {
    let devnet = Devnet::start(7, &["--sites", "a,a,b,b,c,c,d"]);
    run(&devnet, "move-leader --to 0");
    let all = Vec::from_iter(0..7);
    let ask = |id, request: &Request| {
        let answer = || Some(harness::admin::try_ask::<()>(&devnet, id, request));
        eventually("it is answered for good", || {
            answer().filter(|it| !matches!(it, Err(Error::Declined(Declined::ForNow(_)))))
        })
    };
    let remove =
        |id| ask(0, &Request::RemoveIfSitesHold { id, is_lost: false, working: all.clone() });
    let (able, working, drain) = (all.clone(), Some(all.clone()), Duration::from_secs(600));
    let restart = Request::Restart { executable: None, able, working, drain };
    ask(2, &restart).unwrap();
    for refused in [ask(4, &restart), remove(4)] {
        let said = refused.unwrap_err().to_string();
        assert!(said.contains("losing site a would then stop payments"), "{said}");
    }
}
