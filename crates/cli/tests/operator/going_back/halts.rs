//! A halt that only an archive still knows of.

use super::*;

#[test]
fn a_forced_start_from_an_archive_brings_back_its_halt() {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 2);
    let wrong = block_of(&old.receipts[3]);
    let Old { devnet, archive, .. } = &mut old;
    devnet.stop();
    for id in NODES {
        fs::write(devnet.node_dir(id).join(format!("data/halted-{wrong}")), "").unwrap();
        devnet.start_node(id);
    }
    let objects = forewarn_archive::folder(archive, std::time::Duration::from_secs(20)).unwrap();
    eventually("a head has the halt", || {
        forewarn_archive::Saved::find(&objects).ok()?.pop()?.ok()?.notes().wrong_block
    });
    NODES.for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in NODES {
        fs::remove_dir_all(devnet.node_dir(id).join("data")).unwrap();
        devnet.start_node(id);
    }
    let resume = || devnet.command(&["resume", "--lost", "0"]).status().unwrap();
    eventually("the start is forced", || resume().success().then_some(()));
    for id in NODES {
        devnet.wait_until_serving(id);
        assert!(alarm(devnet, id).unwrap_or_default().contains("commits are halted"), "node {id}");
    }
    run(devnet, "clear-halt");
    devnet.client(0).send(&Wallet::new(1).pay(PAYEE, 1));
}

/// The members that are left have all that the archive has, and went down before the halt. The `wrong` block is
/// chosen from the receipts.
fn halts_members_that_missed_it(wrong: fn(&[Value]) -> &Value) {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 2);
    old.pay(3);
    let (wrong, head) = (block_of(wrong(&old.receipts)), block_of(old.receipts.last().unwrap()));
    let Old { devnet, archive, .. } = &mut old;
    for id in NODES {
        let ask = json!([PAYEE, format!("{head:#x}")]);
        eventually("it has all", || devnet.client(id).try_call("eth_getBalance", ask.clone()).ok());
    }
    devnet.stop();
    let note = |devnet: &Devnet, id| devnet.node_dir(id).join(format!("data/halted-{wrong}"));
    for id in NODES {
        fs::write(note(devnet, id), "").unwrap();
        devnet.start_node(id);
    }
    let objects = forewarn_archive::folder(archive, std::time::Duration::from_secs(20)).unwrap();
    eventually("a head has the halt", || {
        forewarn_archive::Saved::find(&objects).ok()?.pop()?.ok()?.notes().wrong_entry
    });
    NODES.for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in 0..3 {
        fs::remove_file(note(devnet, id)).unwrap();
        devnet.start_node(id);
    }
    let resume = || devnet.command(&["resume", "--lost", "3,4"]).status().unwrap();
    eventually("the start is forced", || resume().success().then_some(()));
    for id in 0..3 {
        devnet.wait_until_serving(id);
        assert!(alarm(devnet, id).unwrap_or_default().contains("commits are halted"), "node {id}");
    }
    run(devnet, "clear-halt --emptied 3,4");
    devnet.client(0).send(&Wallet::new(1).pay(PAYEE, 1));
}

#[test]
fn an_archives_halt_comes_back_though_the_logs_reach_its_end() {
    halts_members_that_missed_it(|receipts| &receipts[3]);
}

#[test]
fn so_does_its_halt_for_a_block_that_only_the_logs_have() {
    halts_members_that_missed_it(|receipts| receipts.last().unwrap());
}

/// All are down. The head has a halt for the block that is returned, and nodes 0 to 2 have neither.
fn halted_past_the_logs() -> (Old, u64) {
    let mut old = Old::start();
    old.grow_until("forewarn_archive_safe_periods", 2);
    let wrong = block_of(old.receipts.last().unwrap()) + 3;
    let Old { devnet, archive, .. } = &mut old;
    devnet.stop();
    let note = |devnet: &Devnet, id| devnet.node_dir(id).join(format!("data/halted-{wrong}"));
    for id in NODES {
        fs::write(note(devnet, id), "").unwrap();
        devnet.start_node(id);
    }
    let objects = forewarn_archive::folder(archive, std::time::Duration::from_secs(20)).unwrap();
    eventually("a head has the halt", || {
        forewarn_archive::Saved::find(&objects).ok()?.pop()?.ok()?.notes().wrong_block
    });
    NODES.for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..3).for_each(|id| fs::remove_file(note(devnet, id)).unwrap());
    (old, wrong)
}

/// An order that is repeated late meets the same heads and logs as the second start does here.
#[test]
fn a_halt_for_a_block_that_was_given_up_spares_the_new_block_of_that_number() {
    let (mut old, wrong) = halted_past_the_logs();
    let Old { devnet, archive, .. } = &mut old;
    let halted = devnet.scratch().join("halted");
    succeeds(Command::new("cp").arg("-a").arg(&*archive).arg(&halted));
    let force = |devnet: &mut Devnet| {
        (0..3).for_each(|id| devnet.start_node(id));
        let resume = || devnet.command(&["resume", "--lost", "3,4"]).status().unwrap();
        eventually("the start is forced", || resume().success().then_some(()));
        for id in 0..3 {
            devnet.wait_until_serving(id);
            assert!(!alarm(devnet, id).unwrap_or_default().contains("halted"), "node {id}");
        }
    };
    force(devnet);
    let mut wallet = Wallet::new(1);
    while block_of(&devnet.client(0).send_unrefused(&wallet.pay(PAYEE, 1))) < wrong {}
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    // The new chain may have replaced the head by now.
    fs::remove_dir_all(&*archive).unwrap();
    fs::rename(halted, archive).unwrap();
    force(devnet);
    devnet.client(0).send_unrefused(&wallet.pay(PAYEE, 1));
}

/// The block that a halt names may only have shown the fault of an earlier one, which the start keeps.
#[test]
#[should_panic(expected = "the halt is dropped in silence")]
fn a_forced_start_that_ends_before_an_archives_halt_tells_of_it() {
    let (mut old, _) = halted_past_the_logs();
    (0..3).for_each(|id| old.devnet.start_node(id));
    let resume = || old.devnet.command(&["resume", "--lost", "3,4"]).output().unwrap();
    let said =
        eventually("the start is forced", || Some(resume()).filter(|it| it.status.success()));
    let said = String::from_utf8(said.stdout).unwrap();
    assert!(said.contains("halt"), "the halt is dropped in silence: {said}");
}
