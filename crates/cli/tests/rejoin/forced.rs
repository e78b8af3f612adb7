//! Cold and forced starts in which only an archive has some of the chain, or the only state.

use forewarn_admin::Request;
use forewarn_types::Register;

use super::bases::{Chain, with_two_archives};
use super::own_volumes::with_own_volume;
use super::*;

/// Five stopped nodes. Three went on until they had trimmed all that the first two have. Returns a block
/// that only those three and the archives hold.
pub fn left_behind(archives: fn(&mut Upkeep, &Path)) -> (Chain, [u8; 5], u64) {
    left_behind_after(archives, |_| {})
}

fn left_behind_after(
    archives: fn(&mut Upkeep, &Path),
    last: impl FnOnce(&mut Chain),
) -> (Chain, [u8; 5], u64) {
    let mut chain = Chain::start(5, archives);
    let ids @ [one, other, rest @ ..] = [1, 2, 3, 4, 5].map(|it| (chain.devnet.leader() + it) % 5);
    [one, other].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.outgrow(&rest);
    let archived = chain.head();
    chain.outgrow(&rest);
    last(&mut chain);
    rest.into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    (chain, ids, archived)
}

impl Chain {
    pub fn resume(&self, lost: [u8; 2]) -> std::process::Command {
        self.devnet.command(&["resume", "--lost", &format!("{},{}", lost[0], lost[1])])
    }

    /// Returns the last block that is kept.
    pub fn force(&mut self, lost: [u8; 2], flags: &[&str]) -> u64 {
        let done = || {
            let output = self.resume(lost).args(flags).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            eprintln!("{said}");
            assert!(!said.contains("are silent"), "a node that restarts to copy is taken for lost");
            output.status.success().then_some(output)
        };
        let said = String::from_utf8(eventually("the start is forced", done).stdout).unwrap();
        let kept = said.split_once("blocks up to ").and_then(|it| it.1.split_once(' ')).unwrap();
        let kept = kept.0.parse().unwrap();
        while self.head() > kept {
            self.receipts.pop();
        }
        kept
    }

    /// The same, while the volumes of the `lost` are out of reach.
    fn force_without_volumes(&mut self, lost: [u8; 2], flags: &[&str]) -> u64 {
        let paths = lost.map(|id| self.detach_volume(id));
        let kept = self.force(lost, flags);
        paths.into_iter().flatten().for_each(|(was, is)| fs::rename(is, was).unwrap());
        kept
    }

    /// Returns where it was and where it is, if the node has one.
    pub fn detach_volume(&self, id: u8) -> Option<(PathBuf, PathBuf)> {
        let [was, is] =
            ["own/node", "detached"].map(|it| self.devnet.scratch().join(format!("{it}-{id}")));
        fs::rename(&was, &is).is_ok().then_some((was, is))
    }

    /// The archives get new blocks. Then all five nodes are stopped, and go back to a snapshot from before those.
    pub fn put_all_back(&mut self) {
        (0..5).for_each(|id| self.devnet.end_node(id, Signal::KILL));
        let (dir, saved) = (self.devnet.dir(), self.devnet.scratch().join("saved"));
        succeeds(std::process::Command::new("cp").arg("-a").args([&dir, &saved]));
        (0..5).for_each(|id| self.devnet.start_node(id));
        (0..5).for_each(|id| self.devnet.wait_until_serving(id));
        self.outgrow(&[0, 1, 2, 3, 4]);
        (0..5).for_each(|id| self.devnet.end_node(id, Signal::KILL));
        fs::remove_dir_all(&dir).and_then(|()| fs::rename(saved, dir)).unwrap();
    }

    /// With new disks for the `lost`, all have the old receipts, and they archive and trim new blocks.
    fn goes_on(&mut self, lost: [u8; 2]) {
        for id in lost {
            fs::remove_dir_all(self.data(id)).unwrap();
            self.devnet.start_node(id);
        }
        (0..5).for_each(|id| self.devnet.wait_until_serving(id));
        self.wallet = Wallet::new(1);
        self.outgrow(&[0, 1, 2, 3, 4]);
        (0..5).for_each(|id| self.await_history(id));
        self.await_calm();
    }
}

#[test]
fn a_forced_start_of_members_that_were_long_away_keeps_what_the_archives_hold() {
    keeps_what_is_archived(with_two_archives);
}

#[test]
fn a_forced_start_keeps_what_the_volume_of_an_emptied_member_holds() {
    keeps_what_is_archived(with_own_volume);
}

fn keeps_what_is_archived(archives: fn(&mut Upkeep, &Path)) {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(archives);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    // To name members that run changes nothing.
    let kept = chain.force_without_volumes(lost, &["--lost", &format!("{one},{other},{emptied}")]);
    assert!(kept >= archived, "it kept {kept} blocks, and the archives had over {archived}");
    chain.goes_on(lost);
}

#[test]
fn a_forced_start_keeps_an_archive_that_has_thinned_the_end_of_a_members_log() {
    let mut chain = Chain::start(5, with_two_archives);
    let [away, one, other, lost @ ..] = [1, 2, 3, 4, 5].map(|it| (chain.devnet.leader() + it) % 5);
    let client = chain.devnet.client(one);
    chain.devnet.end_node(away, Signal::KILL);
    chain.outgrow(&[one, other]);
    let (through, ready) = (chain.head(), client.metric("forewarn_archive_ready_periods"));
    let mut drop = chain.devnet.command(&["drop-write-sets", "--through", &through.to_string()]);
    let thinned = r#"forewarn_archive_thinned_periods{archive="1"}"#;
    let mut is_ordered = false;
    // The last period or two hold only blocks from after it stopped.
    while client.try_metric(thinned) < Some(ready - 1.0) {
        assert!(chain.head() < 10_000, "the checkpoints never pass");
        chain.grow(64, 32 << 10);
        let ready = client.metric("forewarn_archive_ready_periods");
        let is_stored = || client.metric("forewarn_archive_safe_periods") >= ready;
        eventually("the archives keep up", || is_stored().then_some(()));
        is_ordered = is_ordered || drop.output().unwrap().status.success();
    }
    lost.into_iter().chain([one, other]).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    [one, other].into_iter().for_each(|id| fs::remove_dir_all(chain.data(id)).unwrap());
    [away, one, other].into_iter().for_each(|id| chain.devnet.start_node(id));
    assert!(chain.force(lost, &[]) > through);
    chain.await_history(away);
}

#[test]
fn a_forced_start_passes_an_old_entry_of_which_the_only_copy_is_damaged() {
    let mut chain = Chain::start(5, |_, _| {});
    let [holder, one, other, lost @ ..] =
        [0, 1, 2, 3, 4].map(|it| (chain.devnet.leader() + it) % 5);
    [one, other].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.grow(20, 32 << 10);
    let (damaged, data) = (chain.head(), chain.data(holder));
    chain.grow(20, 32 << 10);
    chain.grow(300, 0);
    chain.save_store(holder);
    lost.into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.devnet.end_node(holder, Signal::TERM);
    let log = Log::read_only(&data.join("log"), Disk::cached().unwrap()).unwrap();
    let file = log.segment_path(log.index_of_block(damaged).unwrap());
    flip(&file, 20_000);
    [holder, one, other].into_iter().for_each(|id| chain.devnet.start_node(id));
    let head = chain.head();
    assert!(chain.force(lost, &[]) >= head && file.exists());
    for id in [holder, one, other] {
        chain.devnet.wait_until_serving(id);
        chain.devnet.client(id).send(&chain.wallet.pay(PAYEE, 0));
        let balance = chain.devnet.client(id).balance(PAYEE, &json!("latest"));
        assert_eq!(balance, U256::from(chain.receipts.len()));
    }
    eventually("it is known", || chain.devnet.problems().find("history-incomplete"));
}

#[test]
fn a_forced_start_waits_for_an_archive_that_is_away_unless_that_is_named_too() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_two_archives);
    let archive = chain.devnet.scratch().join("other");
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    // As a mount point is, without its volume.
    fs::create_dir(&archive).unwrap();
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    let refusal = harness::fails(&mut chain.resume(lost));
    assert!(refusal.contains("--lost-archive 2"), "{refusal}");
    assert!(chain.force(lost, &["--lost-archive", "2"]) >= archived);
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.signal(id, Signal::STOP));
    fs::rename(&archive, archive.with_extension("bare")).unwrap();
    fs::rename(archive.with_extension("away"), &archive).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.signal(id, Signal::CONT));
    chain.goes_on(lost);
}

#[test]
fn a_forced_start_keeps_what_a_former_volume_holds_and_waits_while_that_is_away() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_own_volume);
    let [former, new, away] =
        [&format!("own/node-{emptied}"), "new", "away"].map(|it| chain.devnet.scratch().join(it));
    fs::create_dir(&new).unwrap();
    configure(&chain.devnet, emptied, |upkeep| upkeep.archive = vec![new.into()]);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    fs::rename(&former, &away).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    let refusal = harness::fails(&mut chain.resume(lost));
    assert!(refusal.contains("--lost-archive 5") && refusal.contains("own/node-"), "{refusal}");
    fs::rename(&away, &former).unwrap();
    assert!(chain.force_without_volumes(lost, &[]) >= archived);
    chain.goes_on(lost);
}

#[test]
fn the_only_current_log_gets_its_state_from_an_archive() {
    gets_its_state_from(with_two_archives);
}

#[test]
fn the_only_current_log_gets_its_state_from_its_own_volume() {
    gets_its_state_from(with_own_volume);
}

fn gets_its_state_from(archives: fn(&mut Upkeep, &Path)) {
    let (mut chain, [one, other, lost @ .., current], _) = left_behind(archives);
    fs::remove_dir_all(chain.data(current).join("store")).unwrap();
    [one, other, current].into_iter().for_each(|id| chain.devnet.start_node(id));
    let head = chain.head();
    assert!(chain.force_without_volumes(lost, &[]) >= head);
    chain.goes_on(lost);
}

#[test]
fn a_forced_start_keeps_what_the_volume_of_a_lost_member_holds() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_own_volume);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [emptied, lost[0]].into_iter().for_each(|id| _ = chain.detach_volume(id).unwrap());
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    let kept = chain.force(lost, &[]);
    assert!(kept >= archived, "it kept {kept} blocks, and the volume had over {archived}");
    chain.await_history(one);
    chain.goes_on(lost);
}

#[test]
fn a_member_that_starts_just_after_a_failed_command_has_its_volume_weighed() {
    let (mut chain, [one, other, late, lost @ ..], archived) = left_behind(with_own_volume);
    [late, lost[0]].into_iter().for_each(|id| fs::remove_dir_all(chain.data(id)).unwrap());
    lost.into_iter().for_each(|id| fs::remove_dir_all(chain.detach_volume(id).unwrap().1).unwrap());
    [one, other, lost[0]].into_iter().for_each(|id| chain.devnet.start_node(id));
    assert!(harness::fails(&mut chain.resume(lost)).contains("do not answer"));
    let log = fs::read_to_string(chain.devnet.node_dir(one).join("node.log")).unwrap();
    assert!(!log.contains("request=Force"), "an order stands that knows nothing of its volume");
    chain.devnet.start_node(late);
    let kept = chain.force(lost, &[]);
    assert!(kept >= archived, "it kept {kept} blocks, and the volume had over {archived}");
}

#[test]
fn a_volume_with_periods_and_no_head_is_not_taken_for_empty() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_own_volume);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    lost.into_iter().for_each(|id| _ = chain.detach_volume(id).unwrap());
    let homes = fs::read_dir(chain.devnet.scratch().join(format!("own/node-{emptied}"))).unwrap();
    let heads = homes.map(|it| it.unwrap().path().join("heads")).find(|it| it.exists()).unwrap();
    let away = chain.devnet.scratch().join("heads");
    fs::rename(&heads, &away).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    let refusal = harness::fails(&mut chain.resume(lost));
    assert!(refusal.contains("has periods, and no head"), "{refusal}");
    fs::rename(away, heads).unwrap();
    assert!(chain.force(lost, &[]) >= archived);
}

#[test]
fn an_attached_volume_gives_its_old_blocks_though_a_log_ends_later() {
    let (mut chain, [one, other, current, lost @ ..], _) = left_behind(with_own_volume);
    [current, lost[0]].into_iter().for_each(|id| _ = chain.detach_volume(id).unwrap());
    // Only the node with the newest log has the lost member's volume beside its own.
    let apart = chain.devnet.scratch().join("apart");
    fs::create_dir(&apart).unwrap();
    for id in [one, other] {
        configure(&chain.devnet, id, |upkeep| upkeep.archive = vec![apart.clone().into()]);
    }
    [one, other, current].into_iter().for_each(|id| chain.devnet.start_node(id));
    eventually("all wait", || chain.devnet.problems().matches("members-silent").nth(2).map(drop));
    let head = chain.head();
    assert!(chain.force(lost, &[]) >= head);
    eventually("it may go", || (!chain.devnet.problems().contains("archive-moving")).then_some(()));
    chain.detach_volume(lost[1]).unwrap();
    chain.await_history(current);
}

#[test]
fn members_that_were_all_put_back_wait_for_an_archive_that_is_ahead() {
    let mut chain = Chain::start(5, with_two_archives);
    let before = chain.head();
    chain.put_all_back();
    (0..5).for_each(|id| chain.devnet.start_node(id));
    eventually("they wait", || {
        assert_eq!(chain.devnet.client(0).role()?, "recovering");
        chain.devnet.problems().find("an archive has entries that no member has")
    });
    assert!(chain.force([0, 0], &[]) > before);
    chain.await_history(0);
}

#[test]
fn a_replica_that_was_removed_after_the_last_archived_block_gets_no_copy() {
    let (mut chain, [one, other, emptied, lost @ ..], _) =
        left_behind_after(with_two_archives, |chain| {
            let running = chain.devnet.ids();
            chain.devnet.add_replica(5);
            chain.devnet.end_node(5, Signal::KILL);
            fs::rename(chain.devnet.node_dir(5), chain.devnet.scratch().join("kept")).unwrap();
            chain.outgrow(&running);
            succeeds(&mut chain.devnet.command(&["remove-node", "5"]));
            succeeds(&mut chain.devnet.command(&["add-client", "newest", "--role", "read"]));
            await_head_with_client(chain, "newest");
        });
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    chain.force(lost, &[]);
    for id in [one, other, emptied] {
        let register = || harness::admin::ask::<Register>(&chain.devnet, id, &Request::Register);
        eventually("it knows of the removal", || register().filter(|it| it.removed.contains(&5)));
    }
    fs::rename(chain.devnet.scratch().join("kept"), chain.devnet.node_dir(5)).unwrap();
    let log = |id| chain.devnet.node_dir(id).join("node.log");
    let (own, members) = (log(5), [one, other, emptied].map(log));
    fs::remove_dir_all(chain.data(5)).and_then(|()| fs::remove_file(&own)).unwrap();
    chain.devnet.start_node(5);
    eventually("it is refused", || {
        assert!(!fs::read_to_string(&own).unwrap().contains("copying donor="), "it gets a copy");
        members
            .iter()
            .find_map(|it| fs::read_to_string(it).unwrap().find("node 5 has been removed"))
    });
}

fn await_head_with_client(chain: &Chain, name: &str) {
    let deadline = std::time::Duration::from_secs(20);
    let archive =
        forewarn_archive::folder(&chain.devnet.scratch().join("other"), deadline).unwrap();
    eventually("a head has the orders", || {
        let saved = forewarn_archive::Saved::find(&archive).ok()?.pop()?.ok()?;
        saved.notes().access.as_ref()?.1.clients.contains_key(name).then_some(())
    });
}

#[test]
fn a_forced_start_keeps_the_orders_that_came_after_the_last_archived_block() {
    let run = |chain: &Chain, args: &[&str]| succeeds(&mut chain.devnet.command(args));
    let mut clients = String::new();
    let (mut chain, [one, other, emptied, lost @ ..], _) =
        left_behind_after(with_two_archives, |chain| {
            run(chain, &["add-client", "leaked", "--role", "pay"]);
            let running = chain.devnet.ids().into_iter().filter(|id| chain.base(*id).is_some());
            chain.outgrow(&Vec::from_iter(running));
            run(chain, &["remove-client", "leaked"]);
            run(chain, &["set-rules", "--gas-limit", "987654321"]);
            run(chain, &["add-client", "newest", "--role", "read"]);
            clients = run(chain, &["clients", "--json"]);
            await_head_with_client(chain, "newest");
        });
    assert!(clients.contains("newest") && !clients.contains("leaked"), "{clients}");
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    chain.force(lost, &[]);
    assert_eq!(run(&chain, &["clients", "--json"]), clients);
    assert!(run(&chain, &["rules", "--json"]).contains("987654321"));

    // They are put back once, and never over a later order.
    run(&chain, &["add-client", "later", "--role", "read"]);
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    chain.force(lost, &[]);
    chain.goes_on(lost);
    assert!(run(&chain, &["clients"]).contains("later"));
    assert_eq!(run(&chain, &["orders"]).matches("put back").count(), 1);
}

#[test]
fn a_forced_start_that_would_lift_bars_needs_the_operators_word() {
    let (mut chain, [one, other, emptied, lost @ ..], _) =
        left_behind_after(with_two_archives, |chain| {
            let file = chain.devnet.scratch().join("barred");
            fs::write(&file, String::from_iter((1..=5000).map(|it| format!("0x{it:040x}\n"))))
                .unwrap();
            succeeds(&mut chain.devnet.command(&["set-rules", "--deployers", "listed"]));
            succeeds(chain.devnet.command(&["disallow", "deploy"]).arg("--file").arg(file));
        });
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    [one, other, emptied].into_iter().for_each(|id| chain.devnet.start_node(id));
    eventually("it is refused", || {
        harness::fails(&mut chain.resume(lost)).find("--lose-later-orders")
    });
    chain.force(lost, &["--lose-later-orders"]);
}

#[test]
fn a_forced_start_keeps_what_a_shared_archive_holds_that_is_being_left() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_two_archives);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    for id in [one, other, emptied] {
        configure(&chain.devnet, id, |it| with_own_volume(it, chain.devnet.scratch()));
        chain.devnet.start_node(id);
    }
    assert!(chain.force(lost, &[]) >= archived);
}
