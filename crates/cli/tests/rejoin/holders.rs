//! `accept-loss`, `replace-node` and cold and forced starts give up no holder of history unawares.

use std::process::Stdio;

use forewarn_admin::{Archived, Request};

use super::bases::{Chain, with_two_archives};
use super::own_volumes::with_own_volume;
use super::*;

impl Chain {
    #[track_caller]
    fn await_refusal(&self, line: &str, words: &str) {
        eventually(words, || {
            harness::fails(&mut self.devnet.command(&Vec::from_iter(line.split(' ')))).find(words)
        });
    }
}

#[test]
fn old_blocks_that_a_replica_holds_are_not_given_up_and_its_promotion_brings_them_back() {
    let mut chain = Chain::start(5, with_own_volume);
    chain.devnet.add_replica(5);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    chain.await_history(5);
    chain.await_calm();
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::TERM));
    for id in 0..5 {
        fs::remove_dir_all(chain.devnet.scratch().join(format!("own/node-{id}"))).unwrap();
        chain.devnet.start_node(id);
    }
    chain.await_refusal("accept-loss --through 999999", "`forewarn promote-node 5`");
    succeeds(&mut chain.devnet.command(&["promote-node", "5"]));
    chain.await_history(0);
}

#[test]
fn a_period_is_not_given_up_while_an_archive_that_held_it_is_away_or_unused() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let [one, other] = ["one", "other"].map(|it| chain.devnet.scratch().join(it));
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::TERM));
    fs::rename(&other, other.with_extension("away")).unwrap();
    let is_of_period = |it: &PathBuf| it.parent().unwrap().ends_with("periods/0000/002");
    harness::objects(&one, "blocks")
        .into_iter()
        .filter(is_of_period)
        .for_each(|it| fs::remove_file(it).unwrap());
    (0..5).for_each(|id| chain.devnet.start_node(id));
    eventually("it is missed", || {
        for receipt in chain.receipts[..200].iter().step_by(8) {
            let _ = chain
                .devnet
                .client(0)
                .try_call("eth_getBlockByNumber", json!([receipt["blockNumber"], false]));
        }
        chain.devnet.problems().find("in doubt from period 2")
    });
    chain.await_refusal("accept-loss --period 2", "cannot reach an archive");

    // An empty one takes its place.
    fs::create_dir(&other).unwrap();
    chain.await_refusal("accept-loss --period 2", "add --unused-are-lost");
    succeeds(&mut chain.devnet.command(&["accept-loss", "--period", "2", "--unused-are-lost"]));
}

#[test]
fn old_blocks_are_not_given_up_while_a_former_folder_is_away() {
    let mut chain = Chain::start(5, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::TERM));
    let [former, new] = ["own", "new"].map(|it| chain.devnet.scratch().join(it));
    fs::rename(&former, former.with_extension("away")).and_then(|()| fs::create_dir(&new)).unwrap();
    for id in 0..5 {
        configure(&chain.devnet, id, |it| it.archive = vec![new.clone().into()]);
        chain.devnet.start_node(id);
    }
    chain.await_refusal("accept-loss --through 999999", "add --unused-are-lost");
    let line = ["accept-loss", "--through", "999999", "--unused-are-lost"];
    eventually("it is accepted", || {
        // A period must begin in the logs.
        chain.grow(40, 32 << 10);
        chain.devnet.command(&line).output().ok().filter(|it| it.status.success())
    });
}

/// The new node is killed once in its slow copy, and the command must then say that it waits.
fn keeps_the_old_node_until_the_new_has_history(mut chain: Chain) {
    let replace = ["replace-node", "4", "--host", &chain.devnet.host(5)];
    succeeds(chain.devnet.command(&replace).arg("--create-only"));
    configure(&chain.devnet, 5, |upkeep| upkeep.copy_rate = ByteSize::kib(100));
    chain.devnet.start_node(5);
    let said = chain.devnet.scratch().join("said");
    let mut command = chain.devnet.command(&replace);
    let mut command =
        command.stdout(Stdio::null()).stderr(fs::File::create(&said).unwrap()).spawn().unwrap();
    let mut await_words = |words: &str| {
        let before = fs::read(&said).unwrap().len();
        eventually(words, || {
            assert!(command.try_wait().unwrap().is_none(), "the old node is gone");
            fs::read_to_string(&said).unwrap()[before..].find(words)
        })
    };
    await_words("is copying history");
    chain.devnet.end_node(5, Signal::KILL);
    await_words("it has yet to serve");
    chain.start_with(5, ByteSize::mib(200));
    assert!(eventually("it ends", || command.try_wait().unwrap()).success());
    assert_eq!(chain.base(5), Some(0));
}

#[test]
fn a_new_node_that_is_silent_does_not_pass_for_whole() {
    keeps_the_old_node_until_the_new_has_history(Chain::start(5, |_, _| {}));
}

#[test]
fn a_new_node_must_have_the_history_that_only_one_of_two_archives_holds() {
    keeps_the_old_node_until_the_new_has_history(Chain::start(5, |upkeep, scratch| {
        with_two_archives(upkeep, scratch);
        fs::remove_dir(scratch.join("other")).unwrap();
    }));
}

#[test]
fn a_member_whose_volume_is_away_is_not_removed_while_no_other_has_all_history() {
    let mut chain = Chain::start(5, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::TERM));
    let volumes = chain.devnet.scratch().join("own");
    fs::rename(&volumes, volumes.with_extension("away"))
        .and_then(|()| fs::create_dir(volumes))
        .unwrap();
    (0..5).for_each(|id| chain.devnet.start_node(id));
    (0..5).for_each(|id| chain.devnet.wait_until_serving(id));
    eventually("all lack some", || {
        chain.devnet.problems().matches("history-incomplete").nth(4).map(drop)
    });
    chain.await_refusal("remove-node 4 --drain 0s", "`forewarn remove-node 4 --lost`");
    succeeds(&mut chain.devnet.command(&["remove-node", "4", "--lost"]));
}

#[test]
fn a_node_that_lists_one_of_two_archives_says_why_it_cannot_trim() {
    let mut chain = Chain::start(4, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3]);
    chain.devnet.end_node(3, Signal::TERM);
    configure(&chain.devnet, 3, |it| {
        (it.archive, it.archive_is_shared) = (it.archive[..1].into(), true)
    });
    chain.devnet.start_node(3);
    chain.outgrow(&[0, 1, 2]);
    eventually("it says so", || chain.devnet.problems().find("one archive is not safe"));
}

#[test]
fn a_forced_start_waits_for_a_silent_replica_that_only_an_archive_knows() {
    let mut chain = Chain::start(5, with_two_archives);
    let old = chain.devnet.scratch().join("old-folder");
    fs::create_dir(&old).unwrap();
    let mut copy = std::process::Command::new("cp");
    succeeds(copy.arg("-a").arg(chain.devnet.dir().join("operator")).arg(&old));
    (3..5).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.devnet.add_replica(5);
    succeeds(&mut chain.devnet.command(&["orders", "--await-archives"]));
    chain.devnet.client(5).send(&chain.wallet.pay(PAYEE, 1));
    [5, 0, 1, 2].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(chain.data(2)).unwrap();
    let _ = fs::remove_file(chain.devnet.node_dir(2).join("replicas"));
    (2..5).for_each(|id| chain.devnet.start_node(id));
    let resume = |lost| {
        let mut command = harness::forewarn(["resume", "--lost", lost, "--dir"]);
        command.arg(&old).output().unwrap()
    };
    eventually("it names the replica", || {
        let output = resume("0,1");
        assert!(!output.status.success(), "the replica's payment is given up");
        String::from_utf8_lossy(&output.stderr).find("the replicas [5] show no log")
    });
    eventually("it can be named", || resume("0,1,5").status.success().then_some(()));
}

const LOST: [u8; 2] = [3, 4];

/// Five stopped nodes, of which the first three have lost their data. Returns a block that the archives hold.
fn emptied(archives: impl Fn(&mut Upkeep, &Path)) -> (Chain, u64) {
    let mut chain = Chain::start(5, archives);
    let archived = chain.head();
    chain.outgrow(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    (0..3).for_each(|id| fs::remove_dir_all(chain.data(id)).unwrap());
    (chain, archived)
}

#[test]
fn the_bare_mount_point_of_a_former_archive_is_not_taken_for_an_empty_one() {
    let (mut chain, archived) = emptied(with_two_archives);
    let folders = ["one", "other"].map(|it| chain.devnet.scratch().join(it));
    for it in &folders {
        fs::rename(it, it.with_extension("away")).and_then(|()| fs::create_dir(it)).unwrap();
    }
    for id in 0..3 {
        configure(&chain.devnet, id, |it| with_own_volume(it, chain.devnet.scratch()));
        chain.devnet.start_node(id);
    }
    let refusal = eventually("the archives are read", || {
        let refusal = harness::fails(&mut chain.resume(LOST));
        assert!(refusal.contains("No order was given"), "{refusal}");
        refusal.contains("--lost-archive 5").then_some(refusal)
    });
    assert!(refusal.contains("holds nothing of this cluster"), "{refusal}");
    folders.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
    assert!(chain.force(LOST, &[]) >= archived);
}

#[test]
fn members_that_were_put_back_and_name_no_archive_wait_for_a_former_one_that_is_ahead() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.put_all_back();
    for id in 0..5 {
        configure(&chain.devnet, id, |it| it.archive.clear());
        chain.devnet.start_node(id);
    }
    eventually("they wait", || {
        assert_eq!(chain.devnet.client(0).role()?, "recovering");
        chain.devnet.problems().find("an archive has entries that no member has")
    });
}

#[test]
fn an_order_that_is_repeated_after_the_start_adopts_no_volume_anew() {
    let (mut chain, archived) = emptied(with_own_volume);
    (0..3).for_each(|id| chain.devnet.start_node(id));
    assert!(chain.force(LOST, &[]) >= archived);
    (0..3).for_each(|id| chain.devnet.wait_until_serving(id));
    eventually("they may go", || {
        (!chain.devnet.problems().contains("archive-moving")).then_some(())
    });
    let id = chain.devnet.leader();
    let log = chain.devnet.node_dir(id).join("node.log");
    let restarts = || fs::read_to_string(&log).unwrap().matches("restarts to use it").count();
    let before = restarts();
    let order = Request::Force {
        members: (0..5).collect(),
        lost: vec![3, 4],
        running: Vec::new(),
        archived: Archived::default(),
        promoted: Vec::new(),
        decrees: None,
    };
    let _ = harness::admin::try_ask::<()>(&chain.devnet, id, &order);
    assert_eq!(restarts(), before);
}

#[test]
fn a_forced_start_reads_a_former_archive_with_the_key_that_it_had() {
    let with_key = |upkeep: &mut Upkeep, scratch: &Path, digit: &str| {
        fs::write(scratch.join(digit), digit.repeat(64)).unwrap();
        upkeep.archive_key_file = Some(scratch.join(digit));
    };
    let (mut chain, archived) = emptied(|upkeep, scratch| {
        with_two_archives(upkeep, scratch);
        with_key(upkeep, scratch, "1");
    });
    let old = chain.devnet.scratch().join("1");
    fs::rename(&old, old.with_extension("away")).unwrap();
    for id in 0..3 {
        configure(&chain.devnet, id, |it| {
            with_own_volume(it, chain.devnet.scratch());
            with_key(it, chain.devnet.scratch(), "2");
        });
        chain.devnet.start_node(id);
    }
    let refusal = eventually("the archives are read", || {
        Some(harness::fails(&mut chain.resume(LOST))).filter(|it| it.contains("--lost-archive 5"))
    });
    assert!(refusal.contains(&format!("the key file {}", old.display())), "{refusal}");
    fs::rename(old.with_extension("away"), old).unwrap();
    assert!(chain.force(LOST, &[]) >= archived);
    chain.await_history(0);
}

#[test]
fn a_replica_needs_a_former_archive_until_the_new_ones_have_its_history() {
    let mut chain = Chain::start(4, with_two_archives);
    chain.devnet.add_replica(4);
    chain.devnet.end_node(4, Signal::TERM);
    configure(&chain.devnet, 4, |it| {
        (it.segment, it.archive_after) = (ByteSize::kib(256), ByteSize::mib(1));
        with_two_archives(it, chain.devnet.scratch());
    });
    chain.devnet.start_node(4);
    chain.devnet.wait_until_serving(4);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let new = chain.devnet.scratch().join("new");
    let change = |chain: &mut Chain, id| {
        chain.devnet.end_node(id, Signal::TERM);
        configure(&chain.devnet, id, |it| with_two_archives(it, &new));
        chain.devnet.start_node(id);
        chain.devnet.wait_until_serving(id);
    };
    change(&mut chain, 4);
    assert!(chain.devnet.problems().contains("archive-moving"), "the replica has forgotten it");
    chain.await_history(4);
    (0..4).for_each(|id| change(&mut chain, id));
    chain.await_calm();
    for name in ["one", "other"] {
        fs::remove_dir_all(chain.devnet.scratch().join(name)).unwrap();
    }
    chain.await_history(4);
}
