//! Orders that outlast the blocks around them.

use std::time::Duration;

use alloy_primitives::hex;
use forewarn_admin::{Encoded, Request};
use forewarn_cluster::ClusterState;
use forewarn_types::wire::Wire;

use super::*;

fn state(devnet: &Devnet) -> ClusterState {
    let ask = |id| harness::admin::ask(devnet, id, &Request::ClusterState);
    let Encoded(state) = eventually("the leader answers", || NODES.into_iter().find_map(ask));
    ClusterState::from_bytes(&state.into()).unwrap()
}

#[track_caller]
fn assert_barred(new: &Devnet, mut wallet: Wallet) {
    let raw = json!([hex::encode_prefixed(wallet.pay(PAYEE, 1))]);
    let error = new.client(0).try_call("eth_sendRawTransactionSync", raw).unwrap_err();
    assert!(error.to_string().contains("not authorized"), "{error}");
}

impl Old {
    /// Admits a client, and the wallets 0 to 2.
    fn admit(&self) {
        run(&self.devnet, "add-client stolen --role pay");
        (0..3).for_each(|it| {
            drop(run(&self.devnet, &format!("allow send {}", Wallet::new(it).address)))
        });
        run(&self.devnet, "set-rules --senders listed");
    }

    fn restrict(&self) {
        (1..3).for_each(|it| {
            drop(run(&self.devnet, &format!("disallow send {}", Wallet::new(it).address)))
        });
        run(&self.devnet, "set-rules --deployers listed");
        run(&self.devnet, "remove-client stolen");
    }
}

#[track_caller]
fn assert_restricted(new: Devnet) {
    let new = started(new);
    (1..3).for_each(|it| assert_barred(&new, Wallet::new(it)));
    assert!(!run(&new, "clients").contains("stolen"));
    assert!(run(&new, "rules").contains("deployers listed"));
}

#[test]
fn restrictions_outlast_a_restore_from_an_archive_though_a_backup_lies_beside_it() {
    let mut old = Old::start();
    old.admit();
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.await_head();
    let own = old.archive.join(old.tag());
    succeeds(old.devnet.command(&["backup"]).arg("--to").arg(&old.archive));
    old.restrict();
    NODES.for_each(|id| old.devnet.end_node(id, Signal::KILL));
    assert_restricted(restored(&old.archive, ""));
    // The backup, and whatever the restored cluster has written.
    let others = files(&old.archive, Path::is_dir).into_iter().filter(|it| *it != own);
    others.for_each(|it| fs::remove_dir_all(it).unwrap());
    assert_restricted(restored(&old.archive, ""));
}

#[test]
fn restrictions_outlast_a_restore_to_an_earlier_block_with_or_without_damage_between() {
    let mut old = Old::start();
    old.admit();
    old.fill(3);
    old.restrict();
    let (place, back) = (old.back_up(), format!("--to-block {}", block_of(&old.receipts[1])));
    old.devnet.stop();
    assert_restricted(restored(&place, &back));
    flip(&object(&place, 1, "blocks"), |length| length / 2);
    assert_restricted(restored(&place, &back));
}

#[test]
fn an_order_is_not_confirmed_while_an_archive_lacks_it() {
    let mut old = Old::start();
    old.admit();
    old.grow_until("forewarn_archive_safe_periods", 1);
    old.await_head();
    let away = old.archive.with_extension("away");
    fs::rename(&old.archive, &away).unwrap();
    let said = fails(&mut old.devnet.command(&["remove-client", "stolen"]));
    assert!(said.contains("an archive lacks it"), "{said}");
    assert!(!run(&old.devnet, "clients").contains("stolen"));
    fs::rename(&away, &old.archive).unwrap();
    run(&old.devnet, "orders --await-archives");
    NODES.for_each(|id| old.devnet.end_node(id, Signal::KILL));
    assert!(!run(&started(restored(&old.archive, "")), "clients").contains("stolen"));
}

#[test]
fn an_order_is_not_confirmed_by_a_new_archive_that_has_no_head_yet() {
    let mut old = Old::start();
    old.admit();
    old.grow_until("forewarn_archive_safe_periods", 1);
    let new = old.archive.with_extension("new");
    fs::create_dir(&new).unwrap();
    let move_at = |old: &mut Old, rate| {
        old.devnet.stop();
        configure(&old.devnet, |it| (it.archive, it.copy_rate) = (vec![new.clone().into()], rate));
        old.devnet.open(&[]);
    };
    move_at(&mut old, ByteSize::kib(1));
    let said = fails(&mut old.devnet.command(&["remove-client", "stolen"]));
    assert!(
        said.contains("an archive lacks it") && harness::objects(&new, "head").is_empty(),
        "{said}"
    );
    move_at(&mut old, ByteSize::mib(64));
    let is_confirmed =
        || old.devnet.command(&["orders", "--await-archives"]).status().unwrap().success();
    eventually("it is confirmed", || is_confirmed().then_some(()));
    assert!(!harness::objects(&new, "head").is_empty());
}

#[test]
fn a_rule_that_was_set_while_block_time_was_ahead_holds_at_once_after_a_restore() {
    let (mut devnet, mut wallet) = (Devnet::start(NODES.end, &[]), Wallet::new(0));
    run(&devnet, &format!("allow send {}", wallet.address));
    let before = pay(&devnet, &mut wallet, 1);
    for ahead in [30 * 86_400, 0] {
        devnet.stop();
        NODES.for_each(|id| devnet.shift_clock(id, ahead));
        devnet = started(devnet);
        devnet.client(0).send_unrefused(&wallet.pay(PAYEE, 1));
    }
    run(&devnet, "set-rules --senders listed");
    succeeds(&mut backup(&devnet, &[]));
    devnet.stop();
    let new = started(restored(&backup_dir(&devnet), &format!("--to-block {before}")));
    assert_barred(&new, Wallet::new(1));
}

#[test]
fn an_order_is_not_confirmed_while_a_member_with_a_volume_is_down() {
    let mut old = Old::with(|it, _| it.archive_is_durable = false);
    old.admit();
    old.grow_until("forewarn_archive_safe_periods", 1);
    let absent = old.devnet.follower();
    old.devnet.end_node(absent, Signal::KILL);
    let said = fails(&mut old.devnet.command(&["remove-client", "stolen"]));
    assert!(said.contains(&format!("the nodes [{absent}] are down")), "{said}");
    old.devnet.start_node(absent);
    old.devnet.wait_until_serving(absent);
    run(&old.devnet, "orders --await-archives");
    old.archive = old.archive.join(format!("node-{absent}"));
    old.await_head();
    NODES.for_each(|id| old.devnet.end_node(id, Signal::KILL));
    assert!(!run(&started(restored(&old.archive, "")), "clients").contains("stolen"));
}

#[test]
fn a_restore_takes_later_orders_from_its_second_place() {
    let mut old = Old::start();
    old.admit();
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.await_head();
    let (place, second) = (old.back_up(), format!("--or-from {}", old.archive.display()));
    old.restrict();
    old.devnet.stop();
    assert_restricted(restored(&place, &second));

    let heads = files(&old.archive.join(old.tag()).join("heads"), Path::is_file);
    heads.iter().for_each(|it| flip(it, |_| 20));
    assert!(refusal(&place, &second).contains("may have later orders"));
    restored(&place, &format!("{second} --lose-later-orders"));
    heads.iter().for_each(|it| fs::remove_file(it).unwrap());
    assert!(refusal(&place, &second).contains("heads is missing"));
    fs::remove_dir_all(old.archive.join(old.tag())).unwrap();
    assert!(refusal(&place, &second).contains("holds no history of this cluster"));
}

#[test]
fn a_drop_of_write_sets_that_lies_past_damage_does_not_reach_the_new_clusters_blocks() {
    let mut old = Old::start();
    let place = old.back_up();
    old.grow_until("forewarn_archive_safe_periods", 5);
    old.back_up();
    run(&old.devnet, &format!("drop-write-sets --through {}", block_of(&old.receipts[30])));
    old.pay(1);
    old.back_up();
    old.devnet.stop();
    flip(&object(&place, 2, "blocks"), |length| length / 2);

    let new = restored(&place, &format!("--to-block {}", block_of(&old.receipts[1])));
    let archive = new.scratch().join("archive");
    fs::create_dir(&archive).unwrap();
    configure(&new, |it| {
        (it.archive, it.archive_is_durable) = (vec![archive.clone().into()], true)
    });
    assert!(state(&started(new)).archives().is_whole());
}

#[test]
fn a_node_is_not_confirmed_while_no_archive_names_it() {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 1);
    old.await_head();
    let (away, host) = (old.archive.with_extension("away"), old.devnet.host(5));
    let add = format!("add-node --host {host}");
    run(&old.devnet, &format!("{add} --create-only"));
    old.devnet.start_node(5);
    fs::rename(&old.archive, &away).unwrap();
    let said = fails(&mut old.devnet.command(&Vec::from_iter(add.split(' '))));
    assert!(said.contains("node 5 is added, but no archive names it"), "{said}");
    fs::rename(&away, &old.archive).unwrap();
    run(&old.devnet, &add);
    (0..6).for_each(|id| old.devnet.end_node(id, Signal::KILL));
    let objects = forewarn_archive::folder(&old.archive, Duration::from_secs(20)).unwrap();
    let saved = forewarn_archive::Saved::find(&objects).unwrap().pop().unwrap().unwrap();
    assert!(saved.notes().decrees.as_ref().unwrap().staying_members().contains(5));
}
