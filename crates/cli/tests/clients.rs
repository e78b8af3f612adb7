//! A closed cluster, from `init` to `restore`. `tests/clients/keys.test.mjs` has the libraries and the balancer.

mod harness;

use std::fs;
use std::process::Command;

use harness::{
    Client, Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds, write_genesis,
};
use serde_json::{Value, json};

const UNAUTHORIZED: i64 = 4100;

fn make(cluster: &mut Devnet, command: &[&str]) {
    let hosts = Vec::from_iter((0..5).map(|id| cluster.host(id))).join(",");
    let flags = ["--hosts", &hosts, "--cache=64MiB", "--worker-threads=2"];
    succeeds(cluster.command(command).args(flags).env_remove("FOREWARN_OPEN"));
    // Alone, it cannot catch up.
    cluster.start_node(0);
    assert_closed(cluster, 0);
    (1..5).for_each(|id| cluster.start_node(id));
    await_all(cluster);
}

fn await_all(cluster: &Devnet) {
    eventually("all serve", || {
        cluster.command(&["status"]).output().unwrap().status.success().then_some(())
    });
}

#[track_caller]
fn assert_closed(cluster: &Devnet, id: u8) {
    let refusal =
        || cluster.client(id).try_call("forewarn_status", json!([])).unwrap_err()["code"].as_i64();
    assert_eq!(eventually("the node answers", refusal), UNAUTHORIZED);
}

fn add(cluster: &Devnet, args: &[&str]) -> String {
    succeeds(cluster.command(&["add-client"]).args(args)).lines().last().unwrap().into()
}

fn client(cluster: &Devnet, id: u8, key: &str) -> Client {
    Client::new(format!("{}/{key}", cluster.url(id)))
}

#[test]
fn a_new_cluster_is_closed_from_its_first_answer_and_stays_so_on_an_empty_disk_and_when_restored() {
    let (mut cluster, mut restored) = (Devnet::unstarted(), Devnet::unstarted());
    let [genesis, backup] = ["genesis.json", "backup"].map(|name| cluster.scratch().join(name));
    write_genesis(&genesis);
    make(&mut cluster, &["init", "--genesis", genesis.to_str().unwrap()]);
    let (mut wallet, leaked) = (Wallet::new(0), add(&cluster, &["leaked", "--role", "read"]));
    let key = add(&cluster, &["bank", "--role", "pay,read,monitor", "--reads-per-second", "20"]);
    for id in 0..5 {
        assert_closed(&cluster, id);
        client(&cluster, id, &key).send(&wallet.pay(wallet.address, 1));
    }
    let mut export = forewarn(["export", "--rpc", &cluster.url(1)]);
    let error = fails(&mut export);
    assert!(
        error.contains("a client's key is needed") && !error.contains("another node"),
        "{error}"
    );
    succeeds(&mut cluster.command(&["change-client", "bank", "--reads-per-second", "8"]));
    assert_eq!(
        succeeds(export.args(["--to", "5"]).env("FOREWARN_CLIENT_KEY", &key)).lines().count(),
        6
    );
    succeeds(&mut cluster.command(&["remove-client", "leaked"]));
    succeeds(cluster.command(&["backup"]).arg("--to").arg(&backup));
    succeeds(&mut cluster.command(&["add-node", "--create-only", "--host", &cluster.host(5)]));

    cluster.stop();
    fs::remove_dir_all(cluster.node_dir(2).join("data")).unwrap();
    for id in [2, 5] {
        cluster.start_node(id);
        assert_closed(&cluster, id);
        assert_eq!(client(&cluster, id, &key).role().unwrap(), "recovering");
        cluster.end_node(id, Signal::TERM);
    }
    let search = Command::new("grep").args(["-rqF", &key[4..]]).arg(cluster.scratch()).status();
    assert_eq!(search.unwrap().code(), Some(1), "a file holds the key");

    // To a block from before the removal.
    make(
        &mut restored,
        &["restore", "--from", backup.to_str().unwrap(), "--to-block=4", "--lose-later-blocks"],
    );
    assert_eq!(client(&restored, 1, &key).call("eth_chainId", json!([])), "0x539");
    assert_eq!(
        client(&restored, 1, &leaked).try_call("eth_chainId", json!([])).unwrap_err()["code"],
        UNAUTHORIZED
    );
}

#[test]
fn an_open_cluster_can_be_closed_and_opened_and_mistakes_are_named() {
    let mut devnet = Devnet::start(5, &[]);
    let key = add(&devnet, &["bank", "--role", "pay", "--payments-per-second", "7"]);
    for (args, words) in [
        (&["add-client", "bank", "--role", "read"][..], "exists already"),
        (&["add-client", "a\"b", "--role", "read"], "a client's name is"),
        (&["add-client", "b"], "give --role"),
        (&["add-client", "b", "--role", "admin"], "pay, read and monitor"),
        (&["change-client", "bank", "--reads-per-second", "0"], "or unlimited"),
        (&["remove-client", "bnak"], "there is no client bnak"),
        (&["remove-client", &key], "looks like a key"),
        (&["set-access", "--origins", "shop.example"], "a scheme and a host"),
        (&["set-access", "--balancers", "haproxy"], "an IP address"),
    ] {
        let error = fails(&mut devnet.command(args));
        assert!(error.contains(words) && !error.contains(&key), "{error}");
    }
    let lists =
        ["--origins", "HTTPS://Shop.example:443/", "--balancers", "127.0.0.9, 127.0.1.7/24"];
    succeeds(devnet.command(&["set-access", "--closed"]).args(lists));
    devnet.stop();
    devnet.open(&[]);
    assert_closed(&devnet, 3);
    let listed = || {
        serde_json::from_str::<Value>(&succeeds(&mut devnet.command(&["clients", "--json"])))
            .unwrap()
    };
    let clients =
        json!([{"name": "bank", "roles": ["pay"], "paymentsPerSecond": 7, "readsPerSecond": null}]);
    let (origins, balancers) = (["https://shop.example"], ["127.0.0.9/32", "127.0.1.0/24"]);
    assert_eq!(
        listed(),
        json!({"open": false, "origins": origins, "balancers": balancers, "clients": clients})
    );
    succeeds(&mut devnet.command(&["set-access", "--open", "--balancers"]));
    assert_eq!(
        listed(),
        json!({"open": true, "origins": origins, "balancers": [], "clients": clients})
    );
    assert_eq!(devnet.client(3).call("eth_chainId", json!([])), "0x539");
}

#[test]
fn a_node_that_cannot_catch_up_learns_from_a_member_who_may_see_its_status() {
    let mut cluster = Devnet::start(5, &[]);
    let old = add(&cluster, &["old", "--role", "monitor"]);
    succeeds(&mut cluster.command(&["add-node", "--create-only", "--host", &cluster.host(5)]));
    succeeds(&mut cluster.command(&["set-access", "--closed"]));
    succeeds(&mut cluster.command(&["remove-client", "old"]));
    let new = add(&cluster, &["new", "--role", "monitor"]);
    // It is no member yet, so it never serves.
    cluster.start_node(5);
    let status = |client: Client| client.try_call("forewarn_status", json!([]));
    let is_refused = |client| status(client).is_err_and(|it| it["code"] == UNAUTHORIZED);
    eventually("it is closed", || is_refused(cluster.client(5)).then_some(()));
    // A recovering node calls no key unknown, since it may be new.
    assert_eq!(status(client(&cluster, 5, &old)).unwrap_err()["code"], -32002);
    assert_eq!(status(client(&cluster, 5, &new)).unwrap()["role"], "recovering");
}
