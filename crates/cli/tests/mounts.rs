//! The folder beneath a volume that is not mounted is never taken for a new volume. A link to another file
//! system stands in for a mount.

mod harness;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use forewarn_config::NodeFolder;
use harness::{Devnet, Signal, eventually, executable, succeeds};

/// A cluster whose node 0 has had an archive on a volume, and is stopped. Returns the bare mount point.
fn unmounted(is_shared: bool) -> (Devnet, PathBuf) {
    let (mut devnet, volume) = (Devnet::start(5, &[]), tempfile::tempdir_in("/dev/shm").unwrap());
    let (point, folder) = (devnet.scratch().join("archive"), NodeFolder::new(devnet.node_dir(0)));
    symlink(volume.path(), &point).unwrap();
    devnet.end_node(0, Signal::TERM);
    let mut config = folder.load_config().unwrap();
    (config.upkeep.archive, config.upkeep.archive_is_durable) =
        (vec![point.clone().into()], is_shared);
    fs::write(folder.config_file(), config.to_string()).unwrap();
    devnet.start_node(0);
    eventually("it uses the volume", || point.read_dir().unwrap().next().map(drop));
    devnet.end_node(0, Signal::KILL);
    fs::remove_file(&point).and_then(|()| fs::create_dir(&point)).unwrap();
    fs::write(point.join("NOT_MOUNTED"), "").unwrap();
    (devnet, point)
}

/// As systemd starts a unit that has `dir` among its `ReadWritePaths`.
fn start_with_self_bind(devnet: &mut Devnet, dir: &Path) {
    let [script, installed] = ["script", "unit"].map(|it| devnet.scratch().join(it));
    let text = format!(
        "#!/bin/sh\nexec unshare --map-root-user --mount sh -ec \
         'mount --rbind \"$0\" \"$0\"; exec \"$@\"' {dir:?} {:?} \"$@\"\n",
        executable()
    );
    fs::write(&script, text).unwrap();
    succeeds(Command::new("install").args([&script, &installed]));
    devnet.start_node_as(0, &installed, &[]);
}

fn await_refusal(devnet: &Devnet, point: &Path) {
    eventually("it warns", || {
        assert_eq!(point.read_dir().unwrap().count(), 1, "the mount point is written");
        devnet.problems().find("is not mounted")
    });
}

#[test]
fn a_shared_archive_is_not_begun_on_its_bare_mount_point() {
    let (mut devnet, point) = unmounted(true);
    devnet.start_node(0);
    await_refusal(&devnet, &point);
}

#[test]
fn a_folder_that_is_bound_to_itself_is_no_volume() {
    let (mut devnet, point) = unmounted(false);
    start_with_self_bind(&mut devnet, &point);
    await_refusal(&devnet, &point);

    // 0.5.0 noted such a folder as a mount point too. One that is in use must go on working.
    fs::create_dir(point.join("node-0")).unwrap();
    eventually("it is used", || point.join("node-0").read_dir().unwrap().next().map(drop));
}

#[test]
fn an_archive_is_not_begun_in_a_folder_beneath_its_bare_mount_point() {
    let (mut devnet, volume) = (Devnet::start(5, &[]), tempfile::tempdir_in("/dev/shm").unwrap());
    let (point, folder) = (devnet.scratch().join("volume"), NodeFolder::new(devnet.node_dir(0)));
    let archive = point.join("archive");
    symlink(volume.path(), &point).and_then(|()| fs::create_dir(&archive)).unwrap();
    devnet.end_node(0, Signal::TERM);
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![archive.clone().into()];
    fs::write(folder.config_file(), config.to_string()).unwrap();
    devnet.start_node(0);
    eventually("it uses the volume", || archive.read_dir().unwrap().next().map(drop));
    devnet.end_node(0, Signal::KILL);
    fs::remove_file(&point).and_then(|()| fs::create_dir_all(&archive)).unwrap();
    fs::write(archive.join("NOT_MOUNTED"), "").unwrap();
    devnet.start_node(0);
    await_refusal(&devnet, &archive);
}
