//! Logs with bases, on nodes whose old segments move to a volume of their own.

use super::bases::{Chain, with_two_archives};
use super::*;

fn with_own_volume(upkeep: &mut Upkeep, scratch: &Path) {
    fs::create_dir_all(scratch.join("own")).unwrap();
    upkeep.archive = vec![scratch.join("own").into()];
}

#[test]
fn an_emptied_node_serves_at_once_and_history_goes_to_its_volume_in_place_of_the_old_files() {
    let mut chain = Chain::start(5, with_own_volume);
    let id = chain.devnet.follower();
    let volume = chain.devnet.scratch().join(format!("own/node-{id}"));
    let oldest =
        eventually("it has archived", || files(&volume, |it| it == "log").first().cloned());
    chain.empty(id, ByteSize::kib(200));
    let links = |chain: &Chain| segments(&chain.data(id)).into_iter().filter(|it| it.is_symlink());
    eventually("history comes", || links(&chain).nth(2));
    assert!(chain.base(id) > Some(0) && oldest.exists());

    chain.devnet.end_node(id, Signal::KILL);
    chain.start_with(id, ByteSize::mib(200));
    eventually("it has all history", || {
        let own = segments(&chain.data(id)).into_iter().filter(|it| !it.is_symlink());
        assert!(own.count() <= 6);
        chain.base(id).filter(|it| *it == 0)
    });
    chain.await_history(id);
    chain.await_calm();
    // One may straddle the oldest segment, and go only when the next is moved.
    assert!(files(&volume, |it| it == "log").len() <= links(&chain).count() + 3);
    chain.devnet.end_node(id, Signal::TERM);
    succeeds(&mut chain.devnet.node_command(id, &["verify"]));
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
