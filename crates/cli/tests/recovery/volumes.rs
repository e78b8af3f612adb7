//! Volumes that are mounted late, or go away. So that no test needs root, a mount is an atomic exchange of
//! two names, and a volume of its own is a link to shared memory.

use forewarn_config::ByteSize;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;

use super::*;

const NOT_MOUNTED: &str = "is not mounted";

fn move_and_link(dir: &Path, volume: &Path) {
    succeeds(Command::new("mv").args([dir, volume]));
    std::os::unix::fs::symlink(volume, dir).unwrap();
}

impl Cluster {
    /// Has the name of what is not at its place in the node's folder: the volume, or the folder below it.
    fn hidden(&self, id: u8) -> PathBuf {
        self.nodes.scratch().join(format!("hidden{id}"))
    }

    fn toggle_mount(&self, ids: impl IntoIterator<Item = u8>, part: &str) {
        for id in ids {
            fs::create_dir_all(self.hidden(id)).unwrap();
            let dir = self.nodes.node_dir(id).join(part);
            renameat_with(CWD, dir, CWD, self.hidden(id), RenameFlags::EXCHANGE).unwrap();
        }
    }

    /// Five running nodes, each with its `part` on a volume of its own.
    fn on_volumes(part: &str) -> (TempDir, Self) {
        let (volumes, mut cluster) = (TempDir::new_in("/dev/shm").unwrap(), Self::create(5));
        for id in 0..5 {
            let dir = cluster.nodes.node_dir(id).join(part);
            move_and_link(&dir, &volumes.path().join(id.to_string()));
        }
        cluster.run(0..5);
        cluster.check();
        (volumes, cluster)
    }

    /// Only nodes 2 to 4 get the last blocks.
    fn stop_in_turn(&mut self) {
        for id in 0..2 {
            self.kill([id]);
            self.pay(2);
        }
        self.kill(2..5);
    }
}

fn all_wait_for(part: &str) {
    let (_volumes, mut cluster) = Cluster::on_volumes(part);
    cluster.stop_in_turn();
    cluster.toggle_mount(1..5, part);
    for _ in 0..2 {
        cluster.kill(cluster.nodes.ids());
        cluster.run(0..5);
        (1..5).for_each(|id| cluster.await_alarm(id, NOT_MOUNTED));
        cluster.await_alarm(0, "the members [1, 2, 3, 4] do not answer");
    }
    cluster.toggle_mount(1..5, part);
    cluster.check();
    (1..5).for_each(|id| assert_eq!(fs::read_dir(cluster.hidden(id)).unwrap().count(), 0));
}

#[test]
fn a_data_volume_that_is_not_mounted_is_waited_for() {
    all_wait_for("data");
}

#[test]
fn a_log_volume_that_is_not_mounted_is_waited_for_and_needs_no_forced_start() {
    all_wait_for("data/log");
}

#[test]
fn a_node_whose_volume_goes_waits_until_it_is_told_to_do_without() {
    let (_volumes, mut cluster) = Cluster::on_volumes("data");
    cluster.pay(2);
    cluster.toggle_mount([1], "data");
    cluster.await_alarm(1, NOT_MOUNTED);
    assert!(cluster.nodes.problems().contains("data-mount"));
    fs::remove_file(cluster.nodes.node_dir(1).join("data-mount")).unwrap();
    cluster.check();
}

#[test]
fn the_gauges_of_room_are_of_the_fuller_volume() {
    // Both ways round, so that the log is once on the fuller.
    for part in ["data/log", "data"] {
        let (volumes, mut cluster) = Cluster::on_volumes(part);
        if part == "data" {
            cluster.kill([0]);
            move_and_link(&cluster.data(0).join("log"), &cluster.hidden(0));
            cluster.run([0]);
            cluster.check();
        }
        let room = |dir: &Path| rustix::fs::statvfs(dir).unwrap();
        let both = [room(volumes.path()), room(cluster.nodes.scratch())];
        let fuller = both.iter().min_by_key(|it| it.f_bavail * 100_000 / it.f_blocks).unwrap();
        let size = cluster.nodes.client(0).metric("forewarn_disk_size_bytes");
        assert_eq!(size as u64, fuller.f_blocks * fuller.f_frsize);
    }
}

/// As at the first start after an upgrade, when no node has noted that it has a volume.
#[test]
fn volumes_that_come_unannounced_are_not_overwritten_with_a_shorter_log() {
    let mut cluster = Cluster::create(5);
    for id in 0..5 {
        let folder = NodeFolder::new(cluster.nodes.node_dir(id));
        let mut config = folder.load_config().unwrap();
        config.upkeep.segment = ByteSize::kib(4);
        folder.save_config(&config).unwrap();
    }
    cluster.run(0..5);
    cluster.check();
    cluster.pay(60);
    cluster.stop_in_turn();
    (0..5).for_each(|id| cluster.flush_store(id));
    cluster.toggle_mount(1..5, "data");
    cluster.run(1..5);
    (1..5).for_each(|id| cluster.await_alarm(id, "not whole yet"));
    // So that the donor is there before any of them can have noticed.
    (1..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.toggle_mount(1..5, "data");
    cluster.run([0]);
    cluster.await_alarm(0, "do not answer");
    (1..5).for_each(|id| cluster.nodes.signal(id, Signal::CONT));
    cluster.check();
}

#[test]
fn a_start_without_an_unannounced_log_volume_leaves_no_mark_on_that_log() {
    let mut cluster = Cluster::start(5);
    cluster.stop_in_turn();
    cluster.toggle_mount(1..5, "data/log");
    cluster.run(1..5);
    for id in 1..5 {
        let record = Log::record_file(&cluster.data(id).join("log"));
        eventually("it has recorded that it has no log", || record.exists().then_some(()));
    }
    cluster.kill(1..5);
    cluster.toggle_mount(1..5, "data/log");
    cluster.run(0..5);
    cluster.check();
}
