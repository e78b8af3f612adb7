//! A node that dies while its own volume fills.

use super::bases::Chain;
use super::own_volumes::with_own_volume;
use super::*;

#[test]
fn a_volume_is_whole_though_its_node_was_killed_again_and_again_while_it_filled() {
    let mut chain = Chain::start(4, with_own_volume);
    chain.outgrow(&[0, 1, 2, 3]);
    let id = chain.devnet.follower();
    let volume = chain.devnet.scratch().join(format!("own/node-{id}"));
    // They lie in groups, under the cluster's tag.
    let folders =
        |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let periods = || {
        folders(volume.clone()).flat_map(|it| folders(it.join("periods"))).flat_map(folders).count()
    };
    let (all, slowly) = (periods(), ByteSize::kib(500));
    chain.devnet.end_node(id, Signal::KILL);
    [&volume, &chain.data(id)].into_iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    chain.start_with(id, slowly);
    for _ in 0..3 {
        let before = periods();
        eventually("it has begun another period", || (periods() > before).then_some(()));
        chain.devnet.end_node(id, Signal::KILL);
        assert!(periods() < all, "it was full before the kill");
        chain.start_with(id, slowly);
    }
    chain.devnet.end_node(id, Signal::KILL);
    chain.start_with(id, ByteSize::mib(200));
    chain.await_history(id);
    chain.await_calm();
    eventually("the volume can be replayed from the genesis", || {
        let replay = harness::forewarn(["replay", "--dir"]).arg(&volume).output();
        replay.unwrap().status.success().then_some(())
    });
    chain.devnet.end_node(id, Signal::TERM);
    succeeds(&mut chain.devnet.node_command(id, &["verify"]));
}
