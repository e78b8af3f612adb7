//! What a copy keeps when its donor goes away.

use super::*;

#[test]
fn a_copied_checkpoint_outlasts_its_donor_and_a_restart() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.devnet.follower();
    cluster.wipe(id);
    configure(&cluster.devnet, id, |upkeep| upkeep.copy_rate = ByteSize::kib(8));
    cluster.devnet.start_node(id);
    let manifest = cluster.data(id).join("rejoin/store/manifest");
    eventually("the checkpoint is whole", || manifest.exists().then_some(()));
    let offers = |cluster: &Cluster| -> usize {
        (0..5).map(|id| cluster.log(id).matches("offering a checkpoint").count()).sum()
    };
    let before = offers(&cluster);
    let donor = (0..5).find(|it| cluster.log(id).contains(&format!("donor={it}"))).unwrap();
    cluster.devnet.end_node(donor, Signal::KILL);
    eventually("it has another donor", || {
        cluster.log(id).matches("copying donor=").nth(1).map(drop)
    });

    cluster.devnet.end_node(id, Signal::KILL);
    configure(&cluster.devnet, id, |upkeep| upkeep.copy_rate = ByteSize::mib(100));
    cluster.devnet.start_node(id);
    cluster.check(id);
    assert_eq!(offers(&cluster), before);
}

#[test]
fn an_earlier_releases_marks_still_keep_an_emptied_majority_from_starting() {
    let mut cluster = Cluster::start(|_, _| {});
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    let marks = [(0, "copied"), (1, "log/garbled"), (2, "copied")]
        .map(|(id, it)| cluster.data(id).join(it));
    marks.iter().for_each(|mark| fs::write(mark, "").unwrap());
    for _ in ["by the marks", "by the records"] {
        (0..5).for_each(|id| cluster.devnet.start_node(id));
        let waits = || cluster.devnet.problems().contains("[0, 1, 2] have lost their disks");
        eventually("the cluster waits", || waits().then_some(()));
        assert!(!marks.iter().any(|mark| mark.exists()));
        (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    }
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    succeeds(&mut cluster.devnet.command(&["resume", "--lost", "0,1,2"]));
    cluster.check(0);
}
