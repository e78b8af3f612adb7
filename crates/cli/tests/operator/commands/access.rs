//! Orders about clients hold as they were given.

use super::page::Page;
use super::*;

/// An order that repeats the roles which its command read undoes any change to them since.
#[test]
fn a_change_of_quota_orders_no_roles() {
    let devnet = Devnet::start(5, &[]);
    run(&devnet, "add-client bank --role monitor");
    run(&devnet, "change-client bank --reads-per-second 54321");
    let orders = run(&devnet, "orders");
    let change = orders.lines().find(|it| it.contains("54321")).expect(&orders);
    assert!(!change.contains("monitor"), "{change}");
    assert!(run(&devnet, "change-client bank --role pay").contains("has: pay, 54321 reads"));
    assert!(
        run(&devnet, "change-client bank --reads-per-second unlimited").ends_with("has: pay\n")
    );
}

#[test]
fn a_websocket_ends_when_its_origin_is_removed() {
    let (devnet, old) = (Devnet::start(5, &[]), "https://old.example");
    run(&devnet, &format!("set-access --origins {old},https://new.example"));
    let mut page = eventually("the page connects", || Page::open(&devnet, old).ok());
    assert!(page.is_served("eth_chainId", json!([])));
    let mut other = Page::open(&devnet, "https://new.example").unwrap();
    run(&devnet, "set-access --origins https://new.example");
    eventually("the node refuses that origin", || {
        Page::open(&devnet, old).err().filter(|status| status.contains("403"))
    });
    assert!(!page.is_served("eth_chainId", json!([])), "only the handshake checks the origin");
    assert!(other.is_served("eth_chainId", json!([])));
}

#[test]
fn remove_client_names_a_node_that_is_catching_up() {
    let mut devnet = Devnet::start(5, &[]);
    run(&devnet, "add-client bank --role monitor");
    let id = devnet.follower();
    devnet.end_node(id, Signal::TERM);
    start_cut_off(&mut devnet, id);
    let output = from(&devnet, CLUSTER, "remove-client bank").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(&format!("node {id} has not confirmed")), "{said}");
}
