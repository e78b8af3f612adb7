//! Forced starts by an operator who goes by [`Census::check`], as `forewarn resume` does, and whose folder
//! knows of no replica. A spare with a copy of a committed log stands for one.

use forewarn_admin::holders::{Census, Objection, Stake};
use forewarn_admin::{Archived, LastEntry, Report};
use forewarn_types::{LogId, Members, NodeId};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::checkers::Checked;
use crate::payments::WiringBug;
use crate::world::{Crash, Setup, World};

const REPLICAS: [NodeId; 3] = [5, 6, 7];

fn end(world: &World, id: NodeId) -> LogId {
    world.backup(id).shape().last()
}

fn report(world: &World, id: NodeId) -> Report {
    let LogId { term, index } = end(world, id);
    Report {
        last_entry: Some(LastEntry { term, index, emptied: false }),
        members: world.status(id).map(|it| it.members).unwrap_or_default(),
        known_replicas: Members(REPLICAS.map(World::member).into()),
        ..Report::default()
    }
}

#[test]
fn an_operator_who_follows_each_objection_gets_a_start_that_keeps_what_the_unnamed_hold() -> Checked
{
    let mut promotions = 0;
    for seed in 0..100 {
        let mut world = World::new(Setup { members: 5, spares: 3, ..Setup::nine(seed) });
        (0..5).for_each(|id| world.start(id));
        let mut stopped = [3, 4, 5, 6, 7];
        stopped.shuffle(&mut world.rng);
        for id in stopped {
            world.settle(5_000)?;
            world.run_for(100)?;
            if REPLICAS.contains(&id) {
                let mut image = world.backup(world.leader().expect("it has a majority"));
                image.log.truncate(world.committed() as usize);
                world.restore(id, image);
            } else {
                world.crash(id, Crash::PowerLoss);
            }
        }
        (0..3).for_each(|id| world.crash(id, Crash::PowerLoss));
        world.restore(2, Default::default());
        let mut answering = Vec::from_iter((2..8).filter(|_| world.rng.random()));
        let mut named = vec![0, 1];
        loop {
            let census = Census {
                members: (0..5).chain(world.promoted.clone()).collect(),
                reports: answering.iter().map(|&id| (id, report(&world, id))).collect(),
                ..Census::default()
            };
            let archived = census.voters().into_iter().map(|id| (id, Archived::default()));
            match census.check(Stake::End(&archived.collect()), &named) {
                Ok(()) => break,
                Err(Objection::ReplicaAhead(id)) => world.promoted.push(id),
                Err(Objection::SilentReplicas(ids)) if world.rng.random() => named.push(ids[0]),
                Err(Objection::SilentReplicas(ids) | Objection::SilentMembers(ids)) => {
                    answering.extend(ids)
                }
                Err(other) => panic!("seed {seed}: {other}"),
            }
        }
        let held =
            REPLICAS.iter().filter(|id| !named.contains(id)).map(|id| end(&world, *id)).max();
        world.force_without(&named);
        (2..5).chain(world.promoted.clone()).for_each(|id| world.start(id));
        let terms = world.history.terms_led();
        world.run_until(20_000, |it| it.history.terms_led() > terms)?.expect("it is forced");
        world.run_for(1_000)?;
        assert!(held.is_none_or(|id| world.history.entries().any(|it| it.id == id)), "seed {seed}");
        promotions += world.promoted.len();
    }
    assert!(promotions > 20);
    Ok(())
}

/// Nobody has asked for its archives, which may hold the most.
#[test]
fn a_member_that_the_operator_does_not_reach_holds_up_a_forced_start() -> Checked {
    for wiring_bug in [None, Some(WiringBug::Recovery("vote-without-the-order"))] {
        let mut world = World::new(Setup { members: 5, wiring_bug, ..Setup::nine(0) });
        world.ids().for_each(|id| world.start(id));
        world.settle(1_000)?;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.restore(2, Default::default());
        world.force_without(&[0]);
        world.untold = vec![2];
        (1..5).for_each(|id| world.start(id));
        world.run_for(20_000)?;
        assert_eq!(world.leader().is_some(), wiring_bug.is_some());
        world.untold.clear();
        world.settle(30_000)?;
    }
    Ok(())
}
