//! Commands know which members could carry the cluster.

use std::os::unix::fs::PermissionsExt;
use std::process::Child;

use forewarn_admin::{Request, ask};
use forewarn_peers::{Authority, Operator};

use crate::harness::{executable, fails};
use crate::*;

/// Starts a node again on a copy of its folder, on a volume of 64 MiB that only it sees.
fn move_to_small_volume(devnet: &mut Devnet, id: u8) {
    devnet.end_node(id, Signal::TERM);
    let (script, volume) = (devnet.scratch().join("script"), devnet.scratch().join("volume"));
    let text = format!(
        "#!/bin/sh\nexec unshare --map-root-user --mount sh -ec \
         'mount -t tmpfs -o size=64m none \"$1\"; cp -r \"$2/.\" \"$1\"; exec \"$0\" node --dir \"$1\"' \
         {:?} {volume:?} \"$3\"\n",
        executable()
    );
    fs::create_dir_all(&volume).and_then(|()| fs::write(&script, text)).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let installed = devnet.scratch().join(format!("on-volume{id}"));
    succeeds(Command::new("install").args([&script, &installed]));
    devnet.start_node_as(id, &installed, &[]);
    devnet.wait_until_serving(id);
}

/// Leaves 1 MiB of that volume free, and returns the file that takes the rest.
fn fill(devnet: &Devnet, id: u8) -> PathBuf {
    let root = format!("/proc/{}/root", devnet.pid(id).as_raw_nonzero());
    let volume = PathBuf::from(format!("{root}{}/volume", devnet.scratch().display()));
    let free = rustix::fs::statvfs(&volume).map(|it| it.f_bavail * it.f_frsize).unwrap();
    fs::write(volume.join("filler"), vec![1; free as usize - (1 << 20)]).unwrap();
    volume.join("filler")
}

#[test]
fn no_node_is_taken_away_from_members_that_are_nearly_full() {
    let mut devnet = Devnet::start(5, &[]);
    [2, 3].into_iter().for_each(|id| move_to_small_volume(&mut devnet, id));
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let fillers = [2, 3].map(|id| fill(&devnet, id));
    // Their word of it has had time to arrive, however busy the machine.
    succeeds(&mut devnet.command(&["restart", "2"]));
    for command in ["restart", "remove-node"] {
        let error = fails(&mut devnet.command(&[command, "4"]));
        assert!(error.contains("[2, 3] have a nearly full disk"), "{error}");
    }
    fs::remove_file(&fillers[0]).unwrap();
    succeeds(&mut devnet.command(&["remove-node", "4"]));
}

/// Five nodes, of which 0 leads and 4 is down, with a `restart` of node 2 and the mark that holds it up.
fn cluster_in_a_restart() -> (Devnet, Child, PathBuf) {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    devnet.end_node(4, Signal::KILL);
    // Node 2 stays in the trial of this executable, and answers the leader, until the mark is removed.
    let (script, mark) = (devnet.scratch().join("script"), devnet.scratch().join("mark"));
    let installed = devnet.scratch().join("installed");
    succeeds(Command::new("install").args([&executable(), &installed]));
    devnet.end_node(2, Signal::TERM);
    devnet.start_node_as(2, &installed, &[]);
    devnet.wait_until_serving(2);
    let text = format!("#!/bin/sh\ntouch {mark:?}\nwhile [ -e {mark:?} ]; do sleep 0.1; done\n");
    fs::write(&script, text).unwrap();
    succeeds(Command::new("install").args([&script, &installed]));

    let restart = devnet.command(&["restart", "2", "--any-executable"]).spawn().unwrap();
    eventually("the trial has begun", || mark.exists().then_some(()));
    (devnet, restart, mark)
}

#[test]
fn a_new_leader_does_not_count_on_a_node_that_is_restarting() {
    let (devnet, mut restart, mark) = cluster_in_a_restart();
    succeeds(&mut devnet.command(&["move-leader", "--to", "1"]));
    let removal = devnet.command(&["remove-node", "0"]).output().unwrap();
    // On a slow machine the trial may have run out of time meanwhile.
    assert!(!removal.status.success() || restart.try_wait().unwrap().is_some());
    fs::remove_file(mark).unwrap();
    assert!(!restart.wait().unwrap().success());
    succeeds(&mut devnet.command(&["remove-node", "0"]));
}

#[test]
fn commands_that_run_at_once_do_not_count_on_each_others_nodes() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    devnet.end_node(4, Signal::KILL);
    // A command that is held up between the leader's word and the restart.
    let folder = forewarn_config::OperatorFolder::new(devnet.dir());
    let operator = Operator::new(&Authority::load(&folder.keys()).unwrap()).unwrap();
    let address = |id: usize| folder.load_roster().unwrap().nodes.remove(id).admin;
    let (able, _) = ask(&operator, 0, &address(0), &Request::Spare(3)).unwrap();

    succeeds(&mut devnet.command(&["move-leader", "--to", "1"]));
    let mut first = devnet.command(&["restart", "2", "--drain", "10m"]).spawn().unwrap();
    let problem = || devnet.client(2).health_problem();
    eventually("it sheds its clients", || problem().filter(|it| it == "about to restart"));
    first.kill().and_then(|()| first.wait()).unwrap();
    devnet.client(2).send_unrefused(&Wallet::new(0).pay(Address::ZERO, 1));

    for leader in ["1", "0"] {
        succeeds(&mut devnet.command(&["move-leader", "--to", leader]));
        let error = fails(&mut devnet.command(&["restart", "3"]));
        assert!(error.contains("another command is taking [2] away"), "{error}");
    }
    let late =
        Request::Restart { executable: None, able, working: None, drain: Default::default() };
    let error = ask::<()>(&operator, 3, &address(3), &late).err().unwrap().to_string();
    assert!(error.contains("another command is taking [2] away"), "{error}");

    devnet.end_node(2, Signal::KILL);
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    succeeds(&mut devnet.command(&["restart", "3"]));
}

#[test]
fn a_node_sheds_its_clients_before_it_is_removed_and_takes_them_back_if_it_is_not() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let mut removal = devnet.command(&["remove-node", "2", "--drain", "10m"]).spawn().unwrap();
    let client = devnet.client(2);
    eventually("it sheds them", || {
        client.health_problem().filter(|it| it == "about to be removed")
    });
    client.send_unrefused(&Wallet::new(0).pay(Address::ZERO, 1));
    removal.kill().and_then(|()| removal.wait()).unwrap();

    [3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    fails(&mut devnet.command(&["remove-node", "2"]));
    eventually("it takes them back", || client.health_problem().is_none().then_some(()));
}

#[test]
fn status_fails_for_a_member_that_was_started_while_cut_off() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    devnet.end_node(4, Signal::TERM);
    start_cut_off(&mut devnet, 4);
    let error = fails(&mut devnet.command(&["status"]));
    assert!(error.contains("4] are down, or cut off"), "{error}");
}

#[test]
fn status_fails_for_a_member_that_it_cannot_ask() {
    let devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let folder = forewarn_config::OperatorFolder::new(devnet.dir());
    let mut roster = folder.load_roster().unwrap();
    roster.nodes.pop();
    folder.save_roster(&roster).unwrap();
    assert!(fails(&mut devnet.command(&["status"])).contains("not in operator/cluster.toml"));
}
