//! Emptied nodes of a cluster whose members are no longer those in their settings.

use super::*;

fn start(nodes: u8) -> Cluster {
    Cluster {
        devnet: Devnet::start(nodes, &[]),
        wallet: Wallet::new(0),
        paid: 0,
        third: json!(null),
    }
}

#[test]
fn emptied_founders_copy_from_the_members_that_dial_them() {
    let mut cluster = start(4);
    (4..9).for_each(|id| cluster.devnet.add_node(id));
    cluster.pay(5);
    (0..4).for_each(|id| cluster.wipe(id));
    (0..4).for_each(|id| cluster.devnet.start_node(id));
    (0..4).for_each(|id| cluster.devnet.wait_until_serving(id));
    cluster.check(0);
}

#[test]
fn a_power_cut_during_a_replacement_is_survived_after_every_founder_but_one_has_gone() {
    let mut cluster = start(5);
    for id in 5..9 {
        cluster.devnet.add_node(id);
        succeeds(&mut cluster.devnet.command(&["remove-node", &(id - 4).to_string()]));
        cluster.devnet.end_node(id - 4, Signal::TERM);
        cluster.pay(2);
    }
    // The newcomer has become a member, and its predecessor is not yet removed.
    let replace = ["replace-node", "5", "--host", &cluster.devnet.host(9)];
    succeeds(cluster.devnet.command(&replace).arg("--create-only"));
    cluster.devnet.start_node(9);
    succeeds(&mut cluster.devnet.command(&["add-node", "--host", &cluster.devnet.host(9)]));
    let ids = cluster.devnet.ids();
    ids.iter().for_each(|&id| cluster.devnet.signal(id, Signal::STOP));
    ids.iter().for_each(|&id| cluster.devnet.end_node(id, Signal::KILL));
    [0, 9].into_iter().for_each(|id| fs::remove_dir_all(cluster.data(id)).unwrap());
    ids.iter().for_each(|&id| cluster.devnet.start_node(id));
    ids.iter().for_each(|&id| cluster.devnet.wait_until_serving(id));
    succeeds(&mut cluster.devnet.command(&replace));
    cluster.check(0);
}
