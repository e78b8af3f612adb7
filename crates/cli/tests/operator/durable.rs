//! What a power cut could take. `strace` shows what was synced, and in which order.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, kill_process};

use crate::PAYEE;
use crate::harness::{Devnet, Signal, Wallet, succeeds};

/// `command`, noting in `trace` its calls that sync, rename or make a folder.
fn traced(command: &Command, trace: &Path) -> Command {
    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "-y", "--seccomp-bpf", "-e", "trace=/sync|rename|mkdir", "-o"]);
    strace.arg(trace).arg(command.get_program()).args(command.get_args()).stdin(Stdio::null());
    strace
}

/// Whether `calls` make the names in the folder `dir` durable.
fn syncs(calls: &str, dir: &Path) -> bool {
    let named = format!("<{}>", dir.canonicalize().unwrap().display());
    calls.lines().any(|call| call.contains("sync") && call.contains(&named))
}

#[test]
fn a_node_syncs_its_whole_folder_before_it_stores_anything() {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let trace = devnet.scratch().join("trace");
    let mut node = traced(&devnet.node_command(1, &["node"]), &trace);
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    let paid = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        devnet.wait_until_serving(1);
        devnet.client(1).send(&Wallet::new(0).pay(PAYEE, 1))
    }));
    kill_process(Pid::from_child(&node), Signal::KILL).unwrap();
    node.wait().and(Ok(paid.unwrap())).unwrap();

    let calls = fs::read_to_string(trace).unwrap();
    let first = calls.lines().find(|call| call.contains("sync")).unwrap();
    assert!(first.contains("syncfs(") && syncs(first, &devnet.node_dir(1)), "{calls}");
}

#[test]
fn a_replaced_file_is_synced_with_its_name_and_its_new_folders() {
    let devnet = Devnet::start(4, &[]);
    let (trace, top) = (devnet.scratch().join("trace"), devnet.scratch().join("backups"));
    let backup = top.join("daily");
    succeeds(&mut traced(devnet.command(&["backup"]).arg("--to").arg(&backup), &trace));

    let calls = fs::read_to_string(trace).unwrap();
    let (before, after) = calls.split_once("cluster.pem\")").expect(&calls);
    assert!(syncs(before, devnet.scratch()) && syncs(before, &top), "{calls}");
    assert!(syncs(after.lines().find(|call| call.contains("sync")).unwrap(), &backup), "{calls}");
}
