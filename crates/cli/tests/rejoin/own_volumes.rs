//! Logs with bases, on nodes whose history goes to a volume of their own.

use super::bases::{Chain, with_two_archives};
use super::*;

pub fn with_own_volume(upkeep: &mut Upkeep, scratch: &Path) {
    fs::create_dir_all(scratch.join("own")).unwrap();
    upkeep.archive = vec![scratch.join("own").into()];
}

#[test]
fn every_node_is_replaced_with_its_volume_and_no_history_is_lost() {
    let mut chain = Chain::start(4, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3]);
    let new = chain.replace_every_node();
    for id in new {
        assert!(chain.base(id) > Some(0));
        chain.await_history(id);
    }
    chain.await_calm();
}

#[test]
fn own_volumes_give_way_to_shared_archives_while_the_nodes_are_killed() {
    let mut chain = Chain::start(5, with_own_volume);
    (0..5).for_each(|id| {
        configure(&chain.devnet, id, |it| with_two_archives(it, chain.devnet.scratch()))
    });
    for trimmed in [0, 100, 200] {
        (0..5).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
        (0..5).for_each(|id| chain.devnet.start_node(id));
        eventually("it goes on", || chain.base(0).filter(|it| *it > trimmed));
    }
    chain.outgrow(&[0, 1, 2, 3, 4]);
    chain.await_calm();
    fs::remove_dir_all(chain.devnet.scratch().join("own")).unwrap();
    chain.devnet.stop();
    chain.devnet.open(&[]);
    (0..5).for_each(|id| chain.await_history(id));
    chain.await_calm();
}

#[test]
fn a_cluster_that_is_restored_from_one_volume_fills_its_own_and_then_does_without_that() {
    let mut chain = Chain::start(4, with_own_volume);
    let archived = chain.receipts.len();
    chain.outgrow(&[0, 1, 2, 3]);
    let mut old = std::mem::replace(&mut chain.devnet, Devnet::unstarted());
    let volume = old.scratch().join("own/node-1");
    eventually("it can be replayed", || {
        let replay = harness::forewarn(["replay", "--dir"]).arg(&volume).output();
        replay.unwrap().status.success().then_some(())
    });
    old.stop();

    let hosts = Vec::from_iter((0..5).map(|id| chain.devnet.host(id))).join(",");
    let mut restore = chain.devnet.command(&["restore", "--hosts", &hosts, "--cache", "64MiB"]);
    succeeds(restore.args(["--worker-threads", "2", "--lose-later-blocks", "--from"]).arg(&volume));
    // That volume stays with its host, and the others are new.
    for id in 0..5 {
        configure(&chain.devnet, id, |upkeep| {
            assert_eq!(upkeep.own_archive(), Some(&old.scratch().join("own")));
            if id != 1 {
                with_own_volume(upkeep, chain.devnet.scratch());
            }
        });
        chain.devnet.start_node(id);
    }
    (0..5).for_each(|id| chain.devnet.wait_until_serving(id));
    chain.await_calm();
    chain.devnet.end_node(1, Signal::KILL);
    fs::remove_dir_all(volume).unwrap();
    chain.receipts.truncate(archived);
    [0, 2, 3, 4].into_iter().for_each(|id| chain.await_history(id));
}

#[test]
fn a_replica_keeps_the_history_that_is_otherwise_only_in_the_members_volumes() {
    let mut chain = Chain::start(4, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3]);
    chain.devnet.add_replica(4);
    let upkeep = NodeFolder::new(chain.devnet.node_dir(4)).load_config().unwrap().upkeep;
    assert!(upkeep.own_archive().is_some());
    chain.await_calm();

    (0..4).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.await_history(4);
    (0..4).for_each(|id| chain.devnet.start_node(id));
    succeeds(&mut chain.devnet.command(&["resume"]));
    succeeds(&mut chain.devnet.command(&["promote-node", "4"]));
    chain.outgrow(&[4]);
    chain.await_history(4);
}

#[test]
fn a_flipped_bit_of_the_index_does_not_reach_a_volume() {
    let mut chain = Chain::start(4, |upkeep, _| upkeep.scrub_rate = ByteSize::b(0));
    let has_pieces = || chain.devnet.client(2).metric("forewarn_index_periods") >= 17.0;
    eventually("the index is frozen", || has_pieces().then_some(()));
    chain.devnet.stop();
    let folder = fs::read_dir(chain.data(2).join("index/periods")).unwrap().next().unwrap();
    let pieces = files(&folder.unwrap().path(), |it| it == "piece");
    flip(&pieces[0], fs::metadata(&pieces[0]).unwrap().len() - 4000);
    (0..4).for_each(|id| {
        configure(&chain.devnet, id, |it| with_own_volume(it, chain.devnet.scratch()))
    });
    chain.devnet.open(&[]);
    let names = |id: u8| {
        let safe = || chain.devnet.client(id).try_metric("forewarn_archive_safe_periods");
        eventually("it is archived", || safe().filter(|it| *it >= 2.0));
        let objects = archive::objects(&chain.devnet.scratch().join(format!("own/node-{id}")));
        Vec::from_iter(objects.keys().map(|it| it.file_name().unwrap().to_owned()))
    };
    assert_eq!(names(2), names(1));
}

#[test]
fn a_replica_that_was_away_copies_only_what_it_missed() {
    let mut chain = Chain::start(4, with_own_volume);
    chain.devnet.add_replica(4);
    eventually("it has everything", || chain.base(4).filter(|it| *it == 0));
    chain.devnet.end_node(4, Signal::KILL);
    let (first, kept) = (segments(&chain.data(4)).remove(0), chain.devnet.scratch().join("kept"));
    fs::hard_link(&first, &kept).unwrap();
    chain.grow(300, 32 << 10);
    chain.outgrow(&[0, 1, 2, 3]);
    chain.devnet.start_node(4);
    chain.devnet.wait_until_serving(4);
    chain.await_history(4);
    eventually("it has everything", || chain.base(4).filter(|it| *it == 0));
    assert_eq!(fs::metadata(first).unwrap().ino(), fs::metadata(kept).unwrap().ino());
}

#[test]
fn a_replica_keeps_the_blocks_that_have_lost_their_write_sets() {
    let mut chain = Chain::start(4, with_own_volume);
    succeeds(&mut chain.devnet.command(&["drop-write-sets", "--through", "150"]));
    let thinned = r#"forewarn_archive_thinned_periods{archive="1"}"#;
    while (0..4).any(|id| chain.devnet.client(id).try_metric(thinned) < Some(3.0)) {
        assert!(chain.head() < 8000, "the checkpoints never pass");
        chain.grow(64, 32 << 10);
        // A volume that lags keeps its old checkpoint, and so thins nothing.
        for client in (0..4).map(|id| chain.devnet.client(id)) {
            let ready = client.metric("forewarn_archive_ready_periods");
            let is_stored = || client.metric("forewarn_archive_safe_periods") >= ready;
            eventually("the volume keeps up", || is_stored().then_some(()));
        }
    }
    chain.devnet.add_replica(4);
    chain.await_calm();
    chain.await_history(4);
    (0..4).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.await_history(4);

    // Every volume is then filled from it.
    fs::remove_dir_all(chain.devnet.scratch().join("own")).unwrap();
    fs::create_dir(chain.devnet.scratch().join("own")).unwrap();
    (0..4).for_each(|id| chain.devnet.start_node(id));
    succeeds(&mut chain.devnet.command(&["resume"]));
    succeeds(&mut chain.devnet.command(&["promote-node", "4"]));
    chain.await_calm();
    (0..5).for_each(|id| chain.await_history(id));
}

/// The leader takes no replica's call, and is the first that this one asks.
#[test]
fn a_replica_keeps_the_blocks_around_a_period_whose_loss_was_accepted() {
    let mut chain = Chain::start(4, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3]);
    (0..4).for_each(|id| chain.devnet.end_node(id, Signal::TERM));
    let mut lost = harness::objects(&chain.devnet.scratch().join("own"), "blocks");
    lost.retain(|it| it.parent().unwrap().ends_with("periods/0000/002"));
    lost.into_iter().for_each(|it| fs::remove_file(it).unwrap());
    (0..4).for_each(|id| chain.devnet.start_node(id));
    succeeds(&mut chain.devnet.command(&["resume"]));
    let is_read = |id, receipt: &serde_json::Value| {
        let block = json!([receipt["blockNumber"], false]);
        chain.devnet.client(id).try_call("eth_getBlockByNumber", block).is_ok()
    };
    eventually("the loss is accepted", || {
        for (id, receipt) in (0..4).cycle().zip(&chain.receipts[..200]) {
            is_read(id, receipt);
        }
        let accepted = chain.devnet.command(&["accept-loss", "--period", "2"]).output().unwrap();
        accepted.status.success().then_some(())
    });
    // A period has some thirty of these blocks.
    chain.receipts.drain(50..110);
    succeeds(&mut chain.devnet.command(&["move-leader", "--to", "0"]));
    chain.devnet.add_replica(4);
    chain.await_calm();
    (0..4).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.await_history(4);
}

#[test]
fn a_node_that_loses_its_base_while_it_copies_history_says_what_it_lacks() {
    let mut chain = Chain::start(4, |_, _| {});
    let id = chain.devnet.follower();
    chain.empty(id, ByteSize::kib(100));
    let saved = |it: &Chain| forewarn_store::Checkpoint::read(&it.data(id).join("store"));
    let wanted = chain.head() + 400;
    while !saved(&chain).is_ok_and(|it| it.position.block > wanted) {
        chain.grow(50, 8 << 10);
    }
    chain.devnet.end_node(id, Signal::TERM);
    fs::remove_file(Log::base_file(&chain.data(id).join("log"))).unwrap();
    chain.start_with(id, ByteSize::kib(100));
    assert!(chain.devnet.problems().contains("history-incomplete"));
}

#[test]
fn one_bucket_is_no_volume_and_a_node_says_why_it_cannot_trim() {
    let mut chain = Chain::start(4, |_, _| {});
    let id = chain.devnet.follower();
    chain.devnet.end_node(id, Signal::TERM);
    // It never answers, which does not matter here.
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    chain.devnet.env.extend([
        ("AWS_ENDPOINT_URL", &*format!("http://{}", server.local_addr().unwrap()).leak()),
        ("AWS_ACCESS_KEY_ID", "test-key"),
        ("AWS_SECRET_ACCESS_KEY", "test-secret"),
    ]);
    let bucket = forewarn_config::Location::Bucket { name: "test".into(), prefix: "ledger".into() };
    configure(&chain.devnet, id, |it| it.archive = vec![bucket]);
    chain.devnet.start_node(id);
    eventually("it says so", || chain.devnet.problems().find("upkeep.archive_is_durable"));
}

#[test]
fn a_node_is_not_removed_while_only_its_volume_has_an_object() {
    let mut cluster = archive::start();
    let before = archive::objects(&archive::archive(&cluster, 4));
    let lost = before
        .keys()
        .find(|it| it.parent().unwrap().ends_with("001") && it.extension().unwrap() == "blocks");
    let lost = lost.unwrap().strip_prefix(archive::archive(&cluster, 4)).unwrap();
    cluster.devnet.end_node(4, Signal::TERM);
    let copies = [0, 1, 2, 3].map(|id| archive::archive(&cluster, id).join(lost));
    copies.iter().for_each(|it| fs::remove_file(it).unwrap());
    let remove = |it: &Cluster| it.devnet.command(&["remove-node", "4"]);
    let refusal = harness::fails(&mut remove(&cluster));
    assert!(refusal.contains("remove-node 4 --lost"), "{refusal}");

    cluster.devnet.start_node(4);
    eventually("it is removed", || {
        remove(&cluster).output().unwrap().status.success().then_some(())
    });
    assert!(copies.iter().any(|it| it.exists()));
}
