//! Members that were all lost, or all put back, start no chain of their own beside any sign of the first.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::disaster::{
    PAYEE, assert_no_second_chain, assert_paid, await_dismissals, start_a_second_chain, superseded,
    superseded_but,
};
use crate::harness::{Devnet, Signal, Wallet, eventually, fails, succeeds};
use crate::old_folders::OldFolder;
use crate::{cluster, run};

/// Starts the nodes 0 to 4, which must wait with those `words`.
#[track_caller]
pub fn start_and_wait(devnet: &mut Devnet, words: &str) {
    (0..5).for_each(|id| devnet.start_node(id));
    let status = |id| devnet.client(id).try_call("forewarn_status", json!([])).ok();
    eventually(words, || {
        assert_no_second_chain(devnet);
        (0..5).filter_map(status).find(|it| it.to_string().contains(words))
    });
}

fn damage_list(devnet: &Devnet, id: u8) {
    let file = devnet.node_dir(id).join("replicas");
    let mut bytes = eventually("it has a list", || fs::read(&file).ok());
    bytes[20] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// The nodes 0 to 4 end up stopped, and as they were before the `work`. Nothing in their folders shows that.
fn undo(devnet: &mut Devnet, work: impl FnOnce(&mut Devnet)) {
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    let saved = |devnet: &Devnet, id| devnet.scratch().join(format!("saved{id}"));
    for id in 0..5 {
        succeeds(Command::new("cp").arg("-a").args([devnet.node_dir(id), saved(devnet, id)]));
        devnet.start_node(id);
    }
    devnet.ids().into_iter().for_each(|id| devnet.wait_until_serving(id));
    work(devnet);
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in 0..5 {
        fs::remove_dir_all(devnet.node_dir(id)).unwrap();
        fs::rename(saved(devnet, id), devnet.node_dir(id)).unwrap();
    }
}

#[test]
fn lost_members_whose_keys_are_revoked_wait() {
    let mut devnet = superseded();
    (0..5).for_each(|id| drop(run(&devnet, &format!("revoke --node {id}"))));
    start_and_wait(&mut devnet, "refuses this node's keys");
}

#[test]
fn a_second_chain_ends_once_a_promoted_replica_calls_its_keys_revoked() {
    let mut devnet = superseded();
    (0..5).for_each(|id| drop(run(&devnet, &format!("revoke --node {id}"))));
    start_a_second_chain(&mut devnet);
    eventually("it has no majority", || {
        (0..5).filter(|id| devnet.node_dir(*id).join("keys/removed").exists()).nth(2)
    });
}

#[test]
fn a_cold_start_needs_one_sound_list_and_one_replica_or_else_the_operators_word() {
    let mut devnet = cluster(5, 2, &[]);
    devnet.end_node(6, Signal::KILL);
    let stop = |devnet: &mut Devnet| {
        (0..5).for_each(|id| devnet.wait_until_serving(id));
        let list = |id| fs::read(devnet.node_dir(id).join("replicas")).ok();
        eventually("the lists are whole", || (0..5).all(|id| list(id) == list(5)).then_some(()));
        (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    };
    stop(&mut devnet);
    (0..4).for_each(|id| damage_list(&devnet, id));
    (0..5).for_each(|id| devnet.start_node(id));

    stop(&mut devnet);
    devnet.end_node(5, Signal::KILL);
    start_and_wait(&mut devnet, "none of the replicas [5, 6] answers");
    run(&devnet, "resume");

    stop(&mut devnet);
    (0..5).for_each(|id| damage_list(&devnet, id));
    start_and_wait(&mut devnet, "no member can read its list");
    run(&devnet, "resume");
}

#[test]
fn old_disks_wait_for_a_replica_that_is_ahead_until_it_is_promoted_or_named() {
    for (line, paid) in [("resume --promote 5", 1), ("resume --lost 5", 0)] {
        let mut devnet = cluster(5, 1, &[]);
        undo(&mut devnet, |it| drop(it.client(5).send(&Wallet::new(0).pay(PAYEE, 1))));
        start_and_wait(&mut devnet, line);
        run(&devnet, line);
        assert_paid(&devnet, &[0, 1, 2, 3, 4], paid);
    }
}

#[test]
fn old_disks_wait_for_a_replica_that_they_never_knew() {
    let mut devnet = cluster(5, 0, &[]);
    undo(&mut devnet, |devnet| {
        devnet.add_replica(5);
        devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    });
    start_and_wait(&mut devnet, "resume --promote 5");
}

#[test]
fn old_disks_wait_for_an_unknown_replica_whose_other_members_are_silent() {
    let mut devnet = cluster(5, 0, &[]);
    undo(&mut devnet, |devnet| {
        (5..9).for_each(|id| devnet.add_node(id));
        devnet.add_replica(9);
        devnet.client(9).send(&Wallet::new(0).pay(PAYEE, 1));
        (5..9).for_each(|id| devnet.signal(id, Signal::STOP));
    });
    start_and_wait(&mut devnet, "resume --promote 9");
}

#[test]
fn lost_members_wait_though_a_replica_that_was_lost_with_them_answers() {
    let mut devnet = superseded_but(&[9]);
    (5..9).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.start_node(9);
    eventually("it runs", || devnet.client(9).role());
    start_and_wait(&mut devnet, "none of the replicas [5, 6, 7, 8] answers");
    (5..9).for_each(|id| devnet.start_node(id));
    run(&devnet, "resume");
    await_dismissals(&devnet, || assert_no_second_chain(&devnet));
}

#[test]
fn a_replica_that_has_lost_all_that_it_knew_holds_up_a_start_only_if_it_has_a_members_keys() {
    let mut devnet = cluster(5, 1, &[]);
    let blank = |devnet: &mut Devnet| {
        devnet.end_node(5, Signal::KILL);
        fs::remove_dir_all(devnet.node_dir(5).join("data")).unwrap();
        fs::remove_file(devnet.node_dir(5).join("remembered")).unwrap();
        devnet.start_node(5);
        eventually("it runs", || devnet.client(5).role());
    };
    undo(&mut devnet, |_| {});
    blank(&mut devnet);
    (0..5).for_each(|id| devnet.start_node(id));
    assert_paid(&devnet, &[0, 1, 2, 3, 4, 5], 0);

    undo(&mut devnet, |devnet| drop(run(devnet, "promote-node 5")));
    blank(&mut devnet);
    start_and_wait(&mut devnet, "none of the replicas [5] answers");
    eventually("it has copied their logs", || {
        let status = devnet.client(5).try_call("forewarn_status", json!([])).ok()?;
        (!status.to_string().contains("not whole")).then_some(())
    });
    assert!(fails(&mut devnet.command(&["resume"])).contains("does not list node 5"));
    assert_no_second_chain(&devnet);
    run(&devnet, "resume --members 0,1,2,3,4");
}

#[test]
fn members_that_have_lost_their_lists_still_wait_for_silent_replicas() {
    // Whichever would lead has no list, so the second case needs their data.
    for (ids, files) in [(0..4, &["replicas"][..]), (0..5, &["replicas", "remembered"])] {
        let mut devnet = cluster(5, 1, &[]);
        let has_list = |id| devnet.node_dir(id).join("replicas").exists();
        eventually("all list it", || (0..5).all(has_list).then_some(()));
        devnet.end_node(4, Signal::KILL);
        devnet.client(0).send(&Wallet::new(0).pay(PAYEE, 1));
        (0..4).chain([5]).for_each(|id| devnet.end_node(id, Signal::KILL));
        for id in ids {
            files.iter().for_each(|it| fs::remove_file(devnet.node_dir(id).join(it)).unwrap());
        }
        start_and_wait(&mut devnet, "none of the replicas [5] answers");
        run(&devnet, "resume");
        assert_paid(&devnet, &[0, 4], 1);
    }
}

#[test]
fn a_member_that_missed_a_replicas_removal_holds_up_no_cold_start() {
    let mut devnet = cluster(5, 1, &[]);
    eventually("it lists it", || devnet.node_dir(4).join("replicas").exists().then_some(()));
    devnet.end_node(4, Signal::KILL);
    run(&devnet, "remove-node 5");
    (0..4).chain([5]).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
}

#[test]
fn a_word_that_names_a_promoted_member_does_not_start_old_disks() {
    let mut devnet = cluster(5, 1, &[]);
    eventually("all list it", || {
        (0..5).all(|id| devnet.node_dir(id).join("replicas").exists()).then_some(())
    });
    undo(&mut devnet, |devnet| drop(run(devnet, "promote-node 5")));
    devnet.end_node(5, Signal::KILL);
    start_and_wait(&mut devnet, "none of the replicas [5] answers");
    assert!(fails(&mut devnet.command(&["resume"])).contains("does not list node 5"));
}

#[test]
fn a_forced_start_waits_for_an_unknown_replica_that_refuses_the_members_keys() {
    let mut devnet = cluster(5, 0, &[]);
    let old = OldFolder::copy(&devnet);
    undo(&mut devnet, |devnet| {
        devnet.add_replica(5);
        run(devnet, "renew-keys");
        devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    });
    start_and_wait(&mut devnet, "refuses this node's keys");
    assert!(fails(&mut old.command("resume --lost 0")).contains("stop that node"));
    devnet.end_node(5, Signal::KILL);
    eventually("it is forced", || {
        old.command("resume --lost 0").output().ok().filter(|it| it.status.success())
    });
}

#[test]
fn a_replica_with_a_replaced_authority_holds_up_no_cold_start() {
    let mut devnet = cluster(5, 2, &[]);
    let (dir, saved) = (devnet.node_dir(6), devnet.scratch().join("saved"));
    devnet.end_node(6, Signal::KILL);
    succeeds(Command::new("cp").arg("-a").args([&dir, &saved]));
    devnet.start_node(6);
    devnet.wait_until_serving(6);
    run(&devnet, "replace-authority");
    [0, 1, 2, 3, 4, 6].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(saved, dir)).unwrap();
    devnet.start_node(6);
    eventually("it runs", || devnet.client(6).role());
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
}

fn old_founders_wait_for_new_keys_after(line: &str) {
    let mut devnet = cluster(5, 0, &[]);
    undo(&mut devnet, |devnet| {
        devnet.add_node(5);
        run(devnet, line);
        devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    });
    start_and_wait(&mut devnet, "give them new keys");
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in 0..5 {
        let new = devnet.scratch().join(format!("new{id}"));
        succeeds(devnet.command(&["renew-keys", &id.to_string()]).arg("--out").arg(&new));
        for name in ["renewed.key", "trust"] {
            fs::copy(new.join(name), devnet.node_dir(id).join("keys").join(name)).unwrap();
        }
    }
    start_and_wait(&mut devnet, "node 5 is no member by this log");
    eventually("it says how to go on", || {
        devnet.problems().find("name them in `forewarn resume --lost`")
    });
    run(&devnet, "resume --lost 0,1,2,3,4");
    assert_paid(&devnet, &[0, 1, 2, 3, 4, 5], 1);
}

#[test]
fn old_founders_wait_for_a_later_member_that_refuses_their_renewed_keys() {
    old_founders_wait_for_new_keys_after("renew-keys");
}

#[test]
fn old_founders_wait_for_a_later_member_that_has_another_authority() {
    old_founders_wait_for_new_keys_after("replace-authority");
}

#[test]
fn a_dismissed_member_gives_an_emptied_node_no_copy() {
    let mut devnet = superseded();
    (0..5).for_each(|id| devnet.start_node(id));
    await_dismissals(&devnet, || {});
    (5..10).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(9).join("data")).unwrap();
    let log = devnet.node_dir(9).join("node.log");
    fs::remove_file(&log).unwrap();
    devnet.start_node(9);
    eventually("it finds no donor", || {
        let said = fs::read_to_string(&log).unwrap();
        assert!(!said.contains("copying donor="), "it copies the chain that was given up");
        said.find("no peer answers")
    });
}
