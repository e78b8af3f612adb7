//! Histories too particular for a storm to draw often. Each loses nothing, and is shown to lose a
//! committed entry once the rule that it is about is taken away.

mod cold_starts;
mod forced;
mod members;
mod unused_disks;

use forewarn_consensus::{Bug, ChangeError, Force, Wait};
use forewarn_types::{Entry, LogId, NodeId, Payload};

use crate::checkers::{Checked, Promise, Violation};
use crate::disk::Image;
use crate::node::Node;
use crate::world::{Crash, Setup, World};

fn needs_its_rule(bug: Bug, members: NodeId, story: impl Fn(&mut World) -> Checked) {
    let tell = |bug| {
        let mut setup =
            Setup { members, spares: if members == 5 { 7 } else { 9 - members }, ..Setup::nine(0) };
        setup.consensus.bug = bug;
        let mut world = World::new(setup);
        world.ids().for_each(|id| world.start(id));
        world.settle(1_000)?;
        assert_eq!(world.leader(), Some(0));
        story(&mut world)?;
        world.heal();
        world.ids().for_each(|id| world.start(id));
        world.settle(5_000)
    };
    tell(None).unwrap();
    // A leader that lacks the lost history may also take one of its terms.
    let broken = tell(Some(bug)).unwrap_err();
    assert!(matches!(broken.promise, Promise::NeverLost | Promise::OneLeader), "{broken}");
}

fn add(world: &mut World, id: NodeId) -> Result<Result<(), ChangeError>, Violation> {
    let accepted = world.command(0, |core, now| core.add_member(now, World::member(id)))?;
    Ok(accepted.expect("the leader runs"))
}

fn add_to_a_bare_half(world: &mut World) -> Checked {
    let fourth = world.backup(3);
    relapse(world, &[0, 1, 2], 0, |world| {
        // Node 4 helps to admit the newcomer, and is cut off just before the change.
        (5..8).for_each(|id| world.isolate(id));
        assert_eq!(add(world, 8)?, Ok(()));
        let is_admitted = |world: &World| world.is_recovered(8);
        world.cut(8, 0);
        world.run_for(50)?;
        world.network.cuts.remove(&(8, 0));
        world.run_until(1_000, is_admitted)?.expect("it is admitted");
        world.isolate(4);
        Ok(())
    })?;
    if world.history.members.0.len() == 9 {
        world.restore(3, fourth);
    }
    (0..8).for_each(|id| world.start(id));
    world.run_for(5_000)
}

/// Runs `story`, cuts the power, and starts the nodes below `started`. `old` have the disks that
/// they had before the story.
fn relapse(
    world: &mut World,
    old: &[NodeId],
    started: NodeId,
    story: impl Fn(&mut World) -> Checked,
) -> Checked {
    let backups: Vec<_> = old.iter().map(|&id| world.backup(id)).collect();
    story(world)?;
    world.run_for(500)?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    old.iter().zip(backups).for_each(|(&id, image)| world.restore(id, image));
    world.heal();
    (0..started).for_each(|id| world.start(id));
    world.run_for(5_000)
}

fn grow(world: &mut World, ids: impl IntoIterator<Item = NodeId>) -> Checked {
    ids.into_iter().try_for_each(|id| {
        assert_eq!(add(world, id)?, Ok(()));
        world.run_for(200)
    })
}
