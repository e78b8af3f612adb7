//! What a power cut could take. `strace` shows what was synced, and in which order.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use forewarn_config::{ByteSize, NodeFolder};
use rustix::process::{Pid, kill_process};

use crate::harness::{Devnet, Signal, Wallet, eventually, succeeds};
use crate::{PAYEE, files};

/// `command`, noting in `trace` its calls that sync, rename or make a folder.
fn traced(command: &Command, trace: &Path) -> Command {
    traced_by(&["trace=/sync|rename|mkdir"], command, trace)
}

fn traced_by(expressions: &[&str], command: &Command, trace: &Path) -> Command {
    let mut strace = Command::new("strace");
    strace.args(expressions.iter().flat_map(|it| ["-e", it]));
    strace.args(["-D", "-f", "-y", "--seccomp-bpf", "-o"]);
    strace.arg(trace).arg(command.get_program()).args(command.get_args()).stdin(Stdio::null());
    strace
}

/// Whether `calls` make the names in the folder `dir` durable.
fn syncs(calls: &str, dir: &Path) -> bool {
    let named = format!("<{}>", dir.canonicalize().unwrap().display());
    calls.lines().any(|call| call.contains("sync") && call.contains(&named))
}

/// The calls of node 1, which is stopped, from its start until it serves and `work` is done.
fn calls_during(devnet: &Devnet, work: impl FnOnce()) -> String {
    let trace = devnet.scratch().join("trace");
    let mut node = traced(&devnet.node_command(1, &["node"]), &trace);
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    let done = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        devnet.wait_until_serving(1);
        work()
    }));
    kill_process(Pid::from_child(&node), Signal::KILL).unwrap();
    node.wait().unwrap();
    done.unwrap();
    fs::read_to_string(trace).unwrap()
}

#[test]
fn a_node_syncs_its_whole_folder_before_it_stores_anything() {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let pay = || drop(devnet.client(1).send(&Wallet::new(0).pay(PAYEE, 1)));
    let calls = calls_during(&devnet, pay);
    let first = calls.lines().find(|call| call.contains("sync")).unwrap();
    assert!(first.contains("syncfs(") && syncs(first, &devnet.node_dir(1)), "{calls}");
}

#[test]
fn a_node_that_can_never_sync_its_folder_does_not_hold_up_a_cold_start() {
    let mut devnet = Devnet::start(5, &[]);
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    let (failing, trace) =
        (["trace=syncfs", "inject=syncfs:error=EIO"], devnet.scratch().join("trace"));
    let mut node = traced_by(&failing, &devnet.node_command(1, &["node"]), &trace);
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    [0, 2, 3, 4].into_iter().for_each(|id| devnet.start_node(id));
    let done = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        devnet.wait_until_serving(0);
        assert_eq!(devnet.client(1).role().unwrap(), "recovering");
    }));
    node.kill().and_then(|()| node.wait()).unwrap();
    done.unwrap();
}

/// The first such call of each run fails, and any other succeeds, as on Linux after a lost write.
#[test]
fn a_node_whose_first_sync_fails_reads_its_folder_again_from_the_disk() {
    assert_folder_is_read_again("syncfs");
}

/// Another program's `syncfs` has taken the volume's error, and only the file still has one.
#[test]
fn so_does_one_whose_settings_alone_show_a_lost_write() {
    assert_folder_is_read_again("fdatasync");
}

fn assert_folder_is_read_again(failing: &str) {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let (trace, node) = (devnet.scratch().join("trace"), devnet.node_command(1, &["node"]));
    let calls =
        [format!("trace={failing},fadvise64,execve"), format!("inject={failing}:error=EIO:when=1")];
    let calls = calls.each_ref().map(String::as_str);
    let (log, mut node) = (devnet.scratch().join("log"), traced_by(&calls, &node, &trace));
    let mut node = node.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    let run = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually("it starts again", || {
            assert!(!fs::read_to_string(&log).unwrap().contains("following"), "it went on");
            let calls = fs::read_to_string(&trace).ok()?;
            Some(calls.split_once("INJECTED")?.1.split_once("execve(")?.0.to_owned())
        })
    }));
    node.kill().and_then(|()| node.wait()).unwrap();
    let run = run.unwrap();
    for file in ["forewarn.toml", "keys/node.key", "genesis/chain", "store/manifest"] {
        let is_dropped = |call: &str| call.contains(file) && call.contains("POSIX_FADV_DONTNEED");
        assert!(run.lines().any(is_dropped), "{file} stayed in the page cache:\n{run}");
    }
}

#[test]
fn a_node_syncs_its_note_of_what_it_has_long_known() {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let (trace, dir) = (devnet.scratch().join("trace"), devnet.node_dir(1));
    calls_during(&devnet, || {
        eventually("it has synced a note, its name, and the next note", || {
            let calls = fs::read_to_string(&trace).ok()?;
            let between = calls.split_once("/settled>")?.1.split_once("/settled>")?.0;
            syncs(between, &dir).then_some(())
        })
    });
}

#[test]
fn a_replaced_file_is_synced_with_its_name_and_its_new_folders() {
    let devnet = Devnet::start(4, &[]);
    let (trace, top) = (devnet.scratch().join("trace"), devnet.scratch().join("backups"));
    let backup = top.join("daily");
    succeeds(&mut traced(devnet.command(&["backup"]).arg("--to").arg(&backup), &trace));

    let calls = fs::read_to_string(trace).unwrap();
    let (before, after) = calls.split_once(".spare\")").expect(&calls);
    assert!(syncs(before, devnet.scratch()) && syncs(before, &top), "{calls}");
    assert!(syncs(before, &backup) && syncs(before, &backup.join("backup")), "{calls}");
    assert!(
        syncs(
            after.lines().find(|call| call.contains("sync")).unwrap(),
            &backup.join("backup/heads")
        ),
        "{calls}"
    );
}

#[test]
fn a_period_is_durable_in_the_archive_with_its_folders_before_the_log_drops_it() {
    let mut devnet = Devnet::start(4, &["--cache", "256KiB"]);
    // The size of periods follows the leader's segments, and a traced leader may be too slow to stay.
    devnet.stop();
    for folder in (0..4).map(|id| NodeFolder::new(devnet.node_dir(id))) {
        let mut config = folder.load_config().unwrap();
        config.upkeep.segment = ByteSize::kib(4);
        folder.save_config(&config).unwrap();
    }
    devnet.open(&[]);
    devnet.end_node(1, Signal::TERM);
    let (folder, volume) = (NodeFolder::new(devnet.node_dir(1)), devnet.scratch().join("archive"));
    fs::create_dir(&volume).unwrap();
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![volume.clone().into()];
    config.upkeep.archive_after = ByteSize::kib(4);
    folder.save_config(&config).unwrap();
    let calls = calls_during(&devnet, || {
        let mut wallet = Wallet::new(0);
        succeeds(&mut devnet.command(&["move-leader", "--to", "1"]));
        let noise = Vec::from_iter((0..=255).flat_map(|it| alloy_primitives::keccak256([it])));
        while !folder.data().join("log/base").exists() {
            devnet.client(1).send_unrefused(&wallet.sign(PAYEE.into(), Default::default(), &noise));
            assert!(wallet.nonce < 5000, "nothing is trimmed");
        }
    });

    let (before, _) = calls.split_once("log/base").or(calls.split_once("\"base")).expect(&calls);
    let home = files(&volume.join("node-1"), Path::is_dir).remove(0);
    let period = home.join("periods/0000/000");
    let objects = files(&period, Path::is_file);
    assert!(objects.len() >= 3, "{objects:?}");
    for object in objects {
        let is_sync =
            |call: &str| call.contains("sync(") && call.contains(object.to_str().unwrap());
        let written = before.lines().find(|call| is_sync(call));
        let (_, later) = before.split_once(written.expect("it is not synced")).unwrap();
        assert!(syncs(later, &period), "the name of {} is not synced", object.display());
    }
    for dir in period.ancestors().take_while(|it| it.starts_with(&volume)) {
        assert!(syncs(before, dir), "{}", dir.display());
    }
}
