//! Forced starts in which no log can be read as far as the additions, so that only their settings tell
//! the added nodes of each other.

use crate::checkers::{Checked, Violation};
use crate::world::{Crash, Setup, World};

/// Four founders that have been at work.
fn founders() -> Result<World, Violation> {
    let mut world = World::new(Setup { members: 4, spares: 3, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.run_for(500)?;
    Ok(world)
}

fn grow(world: &mut World) -> Checked {
    world.run_for(500)?;
    for id in 4..7 {
        world.command(0, |core, now_ms| core.add_member(now_ms, World::member(id)))?;
        world.run_for(500)?;
        assert!(world.history.members.contains(id));
    }
    Ok(())
}

fn force(world: &mut World) -> Checked {
    world.force_without(&[]);
    world.ids().for_each(|id| world.start(id));
    world.settle(10_000).map(drop)
}

#[test]
fn added_nodes_repair_each_other_beside_old_founders() -> Checked {
    let mut world = founders()?;
    let (old, index) = ([0, 1, 2, 3].map(|id| world.backup(id)), world.committed());
    grow(&mut world)?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    (0..).zip(old).for_each(|(id, image)| world.restore(id, image));
    (4..7).for_each(|id| world.damage(id, index + u64::from(id)));
    assert_eq!(world.damaged.len(), 3);
    force(&mut world)?;
    assert_eq!((world.repaired, world.history.members.0.len()), (3, 7));
    Ok(())
}

#[test]
fn added_nodes_hear_each_other_though_their_additions_are_given_up() -> Checked {
    let mut world = founders()?;
    let index = world.committed();
    grow(&mut world)?;
    world.ids().for_each(|id| world.damage(id, index));
    force(&mut world)?;
    assert_eq!(world.history.members.0.len(), 4);
    Ok(())
}
