//! Random storms, and proof that the checkers catch planted bugs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{env, thread};

use forewarn_consensus::Bug;
use forewarn_protocol::planted;
use forewarn_types::NodeId;

use crate::checkers::{Checked, Promise, Violation, require};
use crate::payments::{Load, WORKLOAD, WiringBug};
use crate::storm::{Report, run, run_forced, run_with_loss, run_with_snapshots};
use crate::world::{Crash, Setup, World};

#[test]
fn storms_break_no_promise() {
    let reports = check_seeds(|seed, trace| run(seed, |setup| setup.trace = trace));
    let sum = |field: fn(&Report) -> u64| reports.iter().map(field).sum::<u64>();
    let is_tried = sum(|report| report.run_ahead) * 200 > sum(|report| report.transactions);
    assert!(is_tried || reports.len() < 100, "too few were run by a preparer to show anything");
}

#[test]
fn late_batches_inside_the_leader_break_no_promise() {
    check_seeds(|seed, trace| {
        let delays = [0.5, 0.9, 0.98][seed as usize % 3];
        run(seed, |setup| (setup.trace, setup.load.delays) = (trace, delays))
    });
}

#[test]
fn forced_starts_lose_only_what_the_lost_members_held() {
    check_seeds(|seed, trace| run_forced(seed, |setup| setup.trace = trace));
}

#[test]
fn lost_nodes_that_return_with_entries_that_were_given_up_change_nothing() {
    let reports = check_seeds(|seed, trace| {
        run_with_loss(seed, |setup| (setup.trace, setup.remembers) = (trace, seed % 2 == 1))
    });
    assert_often(&reports, 5, "stopped a node", |it| it.given_up > 0 && it.alarms > 0);
    assert_often(&reports, 10, "had a node rejoin", |it| it.rejoined > 0);
    assert_often(&reports, 5, "gave transactions up", |it| it.transactions_given_up > 0);
}

#[test]
fn snapshots_stop_the_cluster_only_while_they_are_a_majority() {
    let reports = check_seeds(|seed, trace| run_with_snapshots(seed, |setup| setup.trace = trace));
    assert_often(&reports, 2, "waited for snapshots", |it| it.knew_snapshots);
}

#[test]
fn snapshots_that_no_node_has_evidence_against_are_caught() {
    let unnoticed = |seed| run_with_snapshots(seed, |setup| setup.remembers_peers = false).err();
    let violation = (0..10).find_map(unnoticed).expect("no seed lost an entry");
    assert!(matches!(violation.promise, Promise::NeverLost | Promise::OneLeader), "{violation}");
}

/// So that the storms have shown something.
pub fn assert_often(reports: &[Report], one_in: usize, what: &str, did: fn(&Report) -> bool) {
    let count = reports.iter().filter(|report| did(report)).count();
    println!("{count} {what}");
    assert!(count * one_in > reports.len() || reports.len() < 100, "only {count} {what}");
}

#[test]
fn stand_ins_for_disks_that_have_a_log_lose_nothing() {
    check_seeds(|seed, trace| {
        let run = [run, run_forced][seed as usize % 2];
        run(seed, |it: &mut Setup| {
            (it.trace, it.copies_stores, it.copy_ms_max) = (trace, true, 1_500)
        })
    });
}

#[test]
fn old_disks_that_show_themselves_as_copies_stop_no_cluster_that_may_go_on() {
    check_seeds(|seed, trace| {
        let run = [run, run_forced][seed as usize % 2];
        run(seed, |it: &mut Setup| (it.trace, it.remembers, it.shows_copies) = (trace, true, true))
    });
}

#[test]
fn notes_that_outlast_their_disks_stop_no_cluster_that_may_go_on() {
    check_seeds(|seed, trace| {
        let run = [run, run_forced][seed as usize % 2];
        run(seed, |setup: &mut Setup| (setup.trace, setup.remembers) = (trace, true))
    });
}

#[test]
fn a_forced_start_by_a_bare_majority_is_caught() {
    // About one plain storm in 1,300 shows it, and any change of the draws moves them. So the search begins at one.
    for (run, (first, end)) in
        [run_with_loss, run_forced].into_iter().zip([(0, 2_000), (2_359, 12_000)])
    {
        let loses = |seed| {
            run(seed, in_core(Bug::ForceOfMajority))
                .is_err_and(|it| it.promise == Promise::NeverLost)
        };
        // Few seeds show it, so each thread takes the next until one has.
        let (next, is_caught) = (AtomicU64::new(first), AtomicBool::new(false));
        let search = || {
            while let seed = next.fetch_add(1, Ordering::Relaxed)
                && seed < end
                && !is_caught.fetch_or(loses(seed), Ordering::Relaxed)
            {}
        };
        thread::scope(|scope| (0..crate::threads()).for_each(|_| drop(scope.spawn(search))));
        println!("{} seeds were tried", next.into_inner() - first);
        assert!(is_caught.into_inner(), "no seed caught the bug");
    }
}

#[test]
fn a_dismissal_before_its_commit_is_caught() {
    assert_caught(in_core(Bug::DismissBeforeCommit), Promise::TrueRemoval);
}

pub fn check_seeds(run: fn(u64, bool) -> Result<Report, Violation>) -> Vec<Report> {
    let seeds = env::var("SEEDS").unwrap_or("0..100".into());
    let parse = |(first, end): (&str, &str)| first.parse().ok().zip(end.parse::<u64>().ok());
    let (first, end) = seeds.split_once("..").and_then(parse).expect("SEEDS is FIRST..END");
    let (next, trace) = (AtomicU64::new(first), env::var_os("TRACE").is_some());
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let passed = seeds.take_while(|seed| *seed < end).filter_map(|seed| {
            match catch_unwind(|| run(seed, trace)) {
                Ok(Ok(report)) => return Some(report),
                Ok(Err(violation)) => println!("seed {seed}: {violation}"),
                Err(_) => println!("seed {seed}: panicked"),
            }
            None
        });
        passed.collect::<Vec<_>>()
    };
    let reports: Vec<Report> = thread::scope(|scope| {
        let workers: Vec<_> = (0..crate::threads()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("panics are caught")).collect()
    });
    let sum = |field: fn(&Report) -> u64| reports.iter().map(field).sum::<u64>();
    println!(
        "{} seeds passed: {} faults ({} old or empty disks, {} repaired logs), {} terms led, \
         {} changes of members, {} entries, {} transactions ({} run by a preparer), \
         {} refusals ({} for load), {} duplicates; \
         the slowest settled in {} ms, and {} stayed stopped for an entry with no sound copy",
        reports.len(),
        sum(|report| report.faults),
        sum(|report| report.old_disks),
        sum(|report| report.repaired_logs),
        sum(|report| report.terms_led),
        sum(|report| report.member_changes),
        sum(|report| report.committed),
        sum(|report| report.transactions),
        sum(|report| report.run_ahead),
        sum(|report| report.refusals),
        sum(|report| report.overloads),
        sum(|report| report.duplicates),
        reports.iter().map(|report| report.settle_ms).max().unwrap_or(0),
        sum(|report| report.stayed_stopped.into()),
    );
    assert_eq!(reports.len() as u64, end - first, "some seeds failed");
    reports
}

/// In another process too, where every hash map has another seed.
#[test]
fn a_seed_repeats_exactly() {
    let reports = || format!("{:?}", Vec::from_iter((0..8).map(|seed| run(seed, |_| {}))));
    let first = reports();
    if env::var_os("REPEATING").is_some() {
        return println!("{first}");
    }
    assert_eq!(first, reports());
    let mut again = Command::new(env::current_exe().unwrap());
    let output =
        again.args(["a_seed_repeats_exactly", "--nocapture"]).env("REPEATING", "").output();
    let printed = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(printed.contains(&first), "{first}\nbut another process gave\n{printed}");
}

/// A bug may also trip the product's own assertions, which proves nothing about the checkers. The seed that catches
/// it must pass without it.
pub fn assert_caught(plant: impl Fn(&mut Setup), by: Promise) {
    let broken = |seed| {
        let outcome = catch_unwind(AssertUnwindSafe(|| run(seed, &plant)));
        outcome.ok()?.err().filter(|it| it.promise == by).map(|it| (seed, it))
    };
    let (seed, violation) = (0..2_000).find_map(broken).expect("no seed caught the bug");
    println!("caught by seed {seed}: {violation}");
    let unplant = |setup: &mut Setup| {
        plant(setup);
        (setup.wiring_bug, setup.consensus.bug) = (None, None);
    };
    run(seed, unplant).unwrap_or_else(|it| panic!("seed {seed}, with no bug: {it}"));
}

/// The seed that catches the bug must pass without it.
fn assert_story_catches(
    story: impl Fn(u64, Option<WiringBug>) -> Checked,
    bug: Option<WiringBug>,
    by: Promise,
) {
    let broken = |seed| Some((seed, story(seed, bug).err()?));
    let (seed, violation) = (0..2_000).find_map(broken).expect("no seed caught the bug");
    println!("caught by seed {seed}: {violation}");
    assert_eq!(violation.promise, by);
    story(seed, None).unwrap();
}

/// Five nodes that have been at work for `ms`, and their leader.
fn five(
    seed: u64,
    load: Load,
    wiring_bug: Option<WiringBug>,
    ms: u64,
) -> Result<(World, NodeId), Violation> {
    let mut world = World::new(Setup { members: 5, load, wiring_bug, ..Setup::nine(seed) });
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000)?;
    world.run_for(ms)?;
    let leader = world.leader().expect("it has settled");
    Ok((world, leader))
}

fn in_core(bug: Bug) -> impl Fn(&mut Setup) {
    move |setup| setup.consensus.bug = Some(bug)
}

fn in_pipeline(bug: planted::Bug) -> impl Fn(&mut Setup) {
    in_wiring(WiringBug::Pipeline(bug))
}

fn in_wiring(bug: WiringBug) -> impl Fn(&mut Setup) {
    move |setup| setup.wiring_bug = Some(bug)
}

#[test]
fn a_commit_before_the_leaders_flush_is_caught() {
    assert_caught(in_core(Bug::CommitBeforeLeaderFlush), Promise::Durable);
}

#[test]
fn an_acknowledgement_before_the_flush_is_caught() {
    assert_caught(in_core(Bug::AckBeforeFlush), Promise::Durable);
}

#[test]
fn a_second_vote_in_one_term_is_caught() {
    assert_caught(in_core(Bug::VoteTwice), Promise::OneLeader);
}

#[test]
fn a_vote_from_an_emptied_node_is_caught() {
    assert_caught(in_core(Bug::RecoveringNodeVotes), Promise::NeverLost);
}

#[test]
fn counting_a_recovering_nodes_copy_is_caught() {
    assert_caught(in_core(Bug::RecoveringAckCounts), Promise::NeverLost);
}

#[test]
fn an_early_admission_is_caught() {
    assert_caught(in_core(Bug::AdmitBeforeBarrierCommits), Promise::NeverLost);
}

#[test]
fn a_cold_start_by_a_bare_majority_is_caught() {
    assert_caught(in_core(Bug::MusterOfMajority), Promise::NeverLost);
}

#[test]
fn a_cold_start_without_late_nodes_is_caught() {
    assert_caught(in_core(Bug::MusterWithoutLateNodes), Promise::NeverLost);
}

#[test]
fn a_cold_start_by_old_founders_is_caught() {
    assert_caught(in_core(Bug::MusterOfFounders), Promise::NeverLost);
}

#[test]
fn a_vote_with_a_log_cut_at_its_damage_is_caught() {
    assert_caught(in_core(Bug::VoteWithCutLog), Promise::NeverLost);
}

#[test]
fn an_old_head_from_a_deposed_leader_is_caught() {
    assert_caught(in_core(Bug::ConfirmWithoutReadIndex), Promise::CurrentHead);
}

#[test]
fn a_read_of_uncommitted_state_is_caught() {
    assert_caught(in_wiring(WiringBug::ReadUncommitted), Promise::ExactReads);
}

#[test]
fn an_answer_from_a_block_that_the_leader_lacks_is_caught() {
    assert_caught(in_core(Bug::DecideUnmatched), Promise::SuccessIsCommitted);
}

#[test]
fn a_refusal_from_uncommitted_state_is_caught() {
    assert_caught(in_pipeline(planted::Bug::RefuseAtOnce), Promise::TrueRefusals);
}

#[test]
fn a_refusal_while_an_earlier_leader_has_a_copy_is_caught() {
    assert_caught(in_pipeline(planted::Bug::ForgetCopies), Promise::RefusedIsNotApplied);
}

/// The new copy must be refused while the old one is still being prepared, and only the end of a wait
/// for a gap does that. So early nonces come, and rounds end, just as such waits run out. Then the gaps
/// are filled.
#[test]
fn a_copy_that_outlives_its_round_is_caught() {
    const NONCES: usize = 10;
    let story = |seed, wiring_bug| {
        let load = Load { burst_max: 0, tasks_max: 4, slowness: 0.3, halts: 0.0, ..Load::LIGHT };
        let (mut world, leader) = five(seed, load, wiring_bug, 200)?;
        let follower = (leader + 1) % 5;
        let send = |world: &mut World, via: NodeId, nonce: usize, kind: usize| {
            let process = world.nodes[usize::from(via)].process.as_mut().expect("it runs");
            for sender in &WORKLOAD.senders {
                let checked = sender.transactions[nonce][kind].clone();
                process.station.send(checked, (None, false), world.now_ms, &mut world.books);
            }
        };
        send(&mut world, leader, 1, 2);
        world.run_for(850)?;
        (2..NONCES).for_each(|nonce| send(&mut world, follower, nonce, 2));
        world.run_for(50)?;
        world.reset_link(follower, leader);
        world.run_until(2_000, |world| world.books.refusals > 0)?;
        world.run_for(30)?;
        (0..NONCES).for_each(|nonce| send(&mut world, leader, nonce, 1));
        world.run_for(1_000)
    };
    let bug = Some(WiringBug::Pipeline(planted::Bug::KeepWithdrawn));
    assert_story_catches(story, bug, Promise::RefusedIsNotApplied);
    (0..20).for_each(|seed| story(seed, None).unwrap());
}

#[test]
fn a_pack_older_than_the_executors_memory_is_caught() {
    assert_caught(in_pipeline(planted::Bug::TrustOldPacks), Promise::Replayable);
}

/// Storms seldom depose a leader that has no block in flight. Here a wallet spends its money, and is paid
/// under the next leader. Then it asks the old one to pay again.
#[test]
fn a_refusal_from_a_deposed_leader_is_caught() {
    let depose = |seed, wiring_bug| {
        let load = Load { burst_max: 0, halts: 0.0, ..Load::LIGHT };
        let mut setup = Setup { load, wiring_bug, ..Setup::nine(seed) };
        setup.consensus.quorum_ms = 3_000;
        let mut world = World::new(setup);
        world.ids().for_each(|id| world.start(id));
        world.settle(5_000)?;
        let pay = |world: &mut World, through: NodeId, sender: usize, nonce: usize| {
            let process = world.nodes[usize::from(through)].process.as_mut().expect("it runs");
            let payment = WORKLOAD.senders[sender].transactions[nonce][0].clone();
            process.station.send(payment, (None, false), world.now_ms, &mut world.books);
        };
        let leader = world.leader().expect("it has settled");
        (0..2).for_each(|nonce| pay(&mut world, leader, 0, nonce));
        world.run_for(1_000 + seed % 10 * 100)?;
        world.isolate(leader);
        pay(&mut world, (leader + 1) % 9, WORKLOAD.senders.len() - 1, 0);
        world.run_until(2_000, |world| world.books.transactions() == 3)?;
        pay(&mut world, leader, 0, 2);
        world.run_for(1_000)
    };
    assert_story_catches(depose, Some(WiringBug::RefuseUnconfirmed), Promise::TrueRefusals);
    (0..20).for_each(|seed| depose(seed, None).unwrap());
}

#[test]
fn a_hold_that_ends_while_its_sender_progresses_is_caught() {
    assert_caught(in_pipeline(planted::Bug::IgnoreProgress), Promise::GapsAreWaitedFor);
}

#[test]
fn a_success_for_another_gateways_copy_is_caught() {
    assert_caught(in_pipeline(planted::Bug::CreditAnyCopy), Promise::OneSuccess);
}

#[test]
fn a_credit_that_is_handed_over_after_it_was_spent_is_caught() {
    assert_caught(in_pipeline(planted::Bug::GiveSpentCredit), Promise::OneSuccess);
}

#[test]
fn a_duplicate_of_what_an_earlier_run_had_long_known_is_caught() {
    assert_caught(in_pipeline(planted::Bug::ForgetEarlierRuns), Promise::OneSuccess);
}

/// A follower's clients insist on more than the leader can prepare within a round. Returns the world,
/// the follower and the leader.
fn flood(seed: u64, wiring_bug: Option<WiringBug>) -> Result<(World, NodeId, NodeId), Violation> {
    // It admits them all.
    let capacity_assumed = 4_000_000;
    let load = Load { burst_max: 0, tasks_max: 4, halts: 0.0, capacity_assumed, ..Load::LIGHT };
    let (mut world, leader) = five(seed, load, wiring_bug, 200)?;
    let follower = (leader + 1) % 5;
    let station = &mut world.nodes[usize::from(follower)].process.as_mut().unwrap().station;
    station.insists = true;
    for nonce in 0..FLOOD_NONCES {
        for sender in &WORKLOAD.senders {
            let large = sender.transactions[nonce][2].clone();
            station.send(large, (None, false), world.now_ms, &mut world.books);
        }
    }
    Ok((world, follower, leader))
}

const FLOOD_NONCES: usize = 48;

#[test]
fn rounds_that_come_faster_than_the_queue_drains_bring_no_standstill() -> Checked {
    for seed in 0..5 {
        let (mut world, follower, leader) = flood(seed, None)?;
        for _ in 0..3 {
            let before = world.books.transactions();
            for _ in 0..4 {
                world.run_for(900)?;
                world.reset_link(follower, leader);
            }
            let has_moved = world.books.transactions() > before || world.is_drained();
            require(has_moved, Promise::Live, || "nothing was applied in four rounds".into())?;
        }
        world.drain_payments(20_000)?;
        assert_eq!(world.books.transactions(), FLOOD_NONCES * WORKLOAD.senders.len());
    }
    Ok(())
}

/// The standstill in `journal/forwarding.md`: a leader that warms withdrawn copies never gets to a live
/// one. These rounds come too fast for a pile to form between them, which would let live ones pass.
#[test]
fn a_queue_that_feeds_on_itself_is_caught() {
    let story = |seed, wiring_bug| {
        let (mut world, follower, leader) = flood(seed, wiring_bug)?;
        for _ in 0..8 {
            world.run_for(40)?;
            world.reset_link(follower, leader);
        }
        let goal = world.books.transactions() + 4 * WORKLOAD.senders.len();
        let took_ms = world.run_until(10_000, |world| world.books.transactions() >= goal)?;
        require(took_ms.is_some(), Promise::Live, || "hardly anything was applied".into())
    };
    let bug = Some(WiringBug::Pipeline(planted::Bug::QueueWithdrawn));
    assert_story_catches(story, bug, Promise::Live);
    (0..5).for_each(|seed| story(seed, None).unwrap());
}

/// In an overload a sender's highest nonce gives way to a lower one, even while the executor has it.
#[test]
fn a_refusal_of_a_job_that_the_executor_may_have_run_is_caught() {
    let story = |seed, wiring_bug| {
        let load = Load {
            burst_max: 12,
            capacity_assumed: 6_400,
            halts: 0.0,
            delays: 0.995,
            ..Load::LIGHT
        };
        five(seed, load, wiring_bug, 3_000).map(drop)
    };
    let bug = Some(WiringBug::Pipeline(planted::Bug::RefuseLent));
    assert_story_catches(story, bug, Promise::RefusedIsNotApplied);
    (0..5).for_each(|seed| story(seed, None).unwrap());
}

/// The preparers stop, in the midst of an overload. The jobs are then in every stage.
#[test]
fn a_call_that_is_never_answered_is_caught() {
    let story = |seed, wiring_bug| {
        let load = Load { burst_max: 12, capacity_assumed: 64_000, tasks_max: 4, ..Load::LIGHT };
        let (mut world, leader) = five(seed, load, wiring_bug, 500)?;
        let starve = |world: &mut World, tasks_max| {
            let term = world.process(leader).and_then(|it| it.leading.as_mut());
            term.expect("it leads").load_mut().tasks_max = tasks_max;
        };
        starve(&mut world, 0);
        world.setup.load.burst_max = 0;
        // A call's 10 s, by the pipeline's clock.
        world.run_for(2_000)?;
        let processes = world.nodes.iter().filter_map(|node| node.process.as_ref());
        let waiting: usize = processes.map(|it| it.station.waiting).sum();
        require(waiting == 0, Promise::CallsEnd, || format!("{waiting} calls have no answer"))?;
        starve(&mut world, 4);
        world.drain_payments(20_000)
    };
    let bug = Some(WiringBug::Pipeline(planted::Bug::WaitForEver));
    assert_story_catches(story, bug, Promise::CallsEnd);
    (0..20).for_each(|seed| story(seed, None).unwrap());
}

#[test]
fn a_payment_applied_twice_is_caught() {
    assert_caught(in_wiring(WiringBug::ForgetWritesEarly), Promise::AtMostOnce);
}

#[test]
fn a_witness_taken_on_trust_is_caught() {
    assert_caught(in_wiring(WiringBug::TrustWitness), Promise::Replayable);
}

#[test]
fn a_stale_fill_is_caught() {
    assert_caught(in_wiring(WiringBug::StaleFill), Promise::Replayable);
}

/// The storms only see that no two succeed.
#[test]
fn of_equal_calls_that_outlast_their_leaders_exactly_one_succeeds() -> Checked {
    for seed in 0..40 {
        let load = Load { burst_max: 0, halts: 0.0, ..Load::LIGHT };
        let mut world = World::new(Setup { load, ..Setup::nine(seed) });
        world.ids().for_each(|id| world.start(id));
        world.settle(5_000)?;
        world.run_for(200)?;
        let send = |world: &mut World, id: usize| {
            let station = &mut world.nodes[id].process.as_mut().unwrap().station;
            let payment = WORKLOAD.senders[0].transactions[0][0].clone();
            station.send(payment, (None, false), world.now_ms, &mut world.books);
        };
        [7, 8].into_iter().for_each(|id| send(&mut world, id));
        for _ in 0..=seed % 2 {
            world.run_for(seed)?;
            let leader = world.leader().filter(|id| *id < 7).expect("ids take turns");
            world.crash(leader, Crash::Kill);
            world.run_until(2_000, |world| world.leader().is_some())?.expect("another leads");
        }
        send(&mut world, 8);
        world.run_for(3_000)?;
        assert_eq!((world.books.successes(), world.books.duplicates), (1, 2), "seed {seed}");
    }
    Ok(())
}
