//! Machines that compute wrong results: no node shows one, no block that was shown is withdrawn, and the
//! cluster goes on by itself.

use std::panic::catch_unwind;

use forewarn_types::Payload;

use super::storms::{assert_often, check_seeds};
use crate::checkers::{Checked, Promise};
use crate::checks::Fault;
use crate::disk::Image;
use crate::payments::WiringBug;
use crate::storm::{run, run_forced};
use crate::world::{Crash, Setup, World};

macro_rules! storms {
    ($($name:ident: $fault:ident, $one_in:literal;)+) => {$(
        #[test]
        fn $name() {
            let reports = check_seeds(|seed, trace| {
                let run = [run, run, run, run_forced][seed as usize % 4];
                run(seed, |it: &mut Setup| (it.trace, it.fault) = (trace, Some(Fault::$fault)))
            });
            assert_often(&reports, $one_in, "withdrew blocks", |it| it.withdrawals > 0);
        }
    )+};
}

storms! {
    no_storm_shows_a_stale_fill: StaleFill, 50;
    no_storm_shows_a_wrong_compiled_path: WrongPath, 50;
    no_storm_shows_a_wrong_store: WrongStore, 4;
    no_storm_shows_a_store_that_has_gone_wrong_under_its_sums: RottenStore, 4;
    no_storm_shows_a_flipped_bit: FlippedBit, 2;
    no_false_alarm_withdraws_a_block_that_was_shown: FalseAlarms, 2;
}

/// Node 0 leads, and makes a wrong block. The leader of the moment fails at that step after the first payment.
fn fail_at(
    step: u32,
    fail: fn(&mut World, forewarn_types::NodeId),
) -> Result<World, crate::checkers::Violation> {
    let mut world =
        World::new(Setup { members: 5, fault: Some(Fault::WrongStore), ..Setup::nine(7) });
    let load = world.setup.load;
    world.setup.load.burst_max = 0;
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000)?;
    let leader = world.leader().expect("it has settled");
    world.command(leader, |core, now_ms| core.transfer_leadership(now_ms, Some(Fault::MACHINE)))?;
    world.run_until(5_000, |world| world.leader() == Some(Fault::MACHINE))?.expect("it leads");
    world.setup.load = load;
    world.run_until(5_000, World::has_made_wrong_block)?.expect("it reads its wrong slot");
    let mut steps = 0..step;
    world.run_until(5_000, |_| steps.next().is_none())?;
    let leader = world.leader().unwrap_or(Fault::MACHINE);
    fail(&mut world, leader);
    world.run_for(1_000)?;
    world.heal();
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000)?;
    world.drain_payments(20_000).map(|()| world)
}

impl World {
    fn has_made_wrong_block(&self) -> bool {
        let last = self.nodes[usize::from(Fault::MACHINE)].disk.written.log.last();
        let Some(Payload::Block { bytes, .. }) = last.map(|it| &it.payload) else { return false };
        let block = forewarn_block::Block::decode(&forewarn_ledger::testing::SPEC, bytes).unwrap();
        let rot = crate::payments::WORKLOAD.rot();
        block.write(&rot.key).is_some_and(|write| write.old == rot.new)
    }
}

#[test]
fn the_leader_may_fail_at_every_step_of_a_withdrawal() -> Checked {
    let failures: [fn(&mut World, forewarn_types::NodeId); 5] = [
        |world, id| world.crash(id, Crash::Kill),
        |world, id| world.isolate(id),
        |world, id| world.pause(id, 700),
        |world, id| world.restore(id, Image::default()),
        |world, _| world.ids().for_each(|id| world.crash(id, Crash::PowerLoss)),
    ];
    for fail in failures {
        // By nobody, since it never committed; by a later leader; by its maker.
        let mut withdrawn_by = [0; 3];
        for step in 0..120 {
            let world = fail_at(step, fail).inspect_err(|_| println!("at step {step}"))?;
            let log = Vec::from_iter(world.history.entries());
            let at = log.iter().position(|it| matches!(it.payload, Payload::Withdraw { .. }));
            withdrawn_by[at.map_or(0, |at| {
                let block = log[..at].iter().rfind(|it| it.block_number().is_some()).unwrap();
                1 + usize::from(block.id.term == log[at].id.term)
            })] += 1;
        }
        println!("withdrawn by nobody, a successor, its maker: {withdrawn_by:?}");
        assert!(withdrawn_by[1] > 0 && withdrawn_by[2] > 0);
    }
    Ok(())
}

/// The seed that catches the bug must pass without it.
fn assert_caught(bug: WiringBug, fault: Fault, by: Promise) {
    let plant = |it: &mut Setup| (it.wiring_bug, it.fault) = (Some(bug), Some(fault));
    let broken = |seed| catch_unwind(|| run(seed, plant)).ok()?.err().map(|it| (seed, it));
    let caught = (0..500).filter_map(broken).find(|(_, it)| it.promise == by);
    let (seed, violation) = caught.expect("no seed caught the bug");
    println!("caught by seed {seed}: {violation}");
    run(seed, |it| it.fault = Some(fault))
        .unwrap_or_else(|it| panic!("seed {seed}, with no bug: {it}"));
}

#[test]
fn a_leader_that_passes_what_it_inherits_is_caught() {
    assert_caught(WiringBug::PassInherited, Fault::FlippedBit, Promise::Replayable);
}

#[test]
fn a_receipt_before_the_pass_is_caught() {
    assert_caught(WiringBug::TellHeld, Fault::FalseAlarms, Promise::SuccessIsCommitted);
}
