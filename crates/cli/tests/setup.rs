//! Making a cluster's folders. No node runs here.

mod harness;

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use forewarn_config::{ByteSize, NodeFolder};
use forewarn_types::{HintFault, Warming};
use harness::{Devnet, Signal, eventually, fails, succeeds};
use rustix::process::{Pid, kill_process};

const CREATE: [&str; 4] = ["devnet", "--create-only", "--nodes", "4"];
const LINE: &str = r#"{"address": "0x00000000000000000000000000000000000000aa", "balance": "5"}"#;

#[test]
fn a_bad_line_is_named_and_leaves_nothing() {
    let devnet = Devnet::unstarted();
    let state = devnet.scratch().join("state.jsonl");
    fs::write(&state, format!("{LINE}\n{}\n", LINE.replace('5', "five"))).unwrap();
    let error = fails(devnet.command(&CREATE).arg("--state").arg(&state));
    assert!(error.contains("state.jsonl, line 2: balance"), "{error}");
    assert!(!devnet.dir().exists());
}

#[test]
fn an_empty_state_makes_no_chain() {
    let devnet = Devnet::unstarted();
    let error = fails(devnet.command(&CREATE).args(["--state", "-"]).stdin(Stdio::null()));
    assert!(error.contains("--state is empty"), "{error}");
    let blank = devnet.scratch().join("blank");
    for text in ["\n", "\u{feff} \r\n"] {
        std::fs::write(&blank, text).unwrap();
        let error = fails(devnet.command(&CREATE).arg("--state").arg(&blank));
        assert!(error.contains("--state is empty"), "{error}");
    }
    assert!(!devnet.dir().exists());
}

#[test]
fn an_interrupted_import_leaves_nothing() {
    let devnet = Devnet::unstarted();
    let mut child =
        devnet.command(&CREATE).args(["--state", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    writeln!(stdin, "{LINE}").unwrap();
    eventually("the import starts", || {
        devnet.dir().join(".creating/genesis").exists().then_some(())
    });
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(!devnet.dir().exists());
}

#[test]
fn nodes_and_later_chains_share_the_imported_files() {
    let (first, second) = (Devnet::unstarted(), Devnet::unstarted());
    succeeds(&mut first.command(&CREATE));
    succeeds(second.command(&CREATE).arg("--genesis-from").arg(first.dir()));
    let files = fs::read_dir(second.node_dir(3).join("data/genesis")).unwrap();
    let links = files.map(|file| file.unwrap().metadata().unwrap().nlink()).max();
    // Each of eight nodes has it in data/genesis and in data/store.
    assert_eq!(links, Some(16));
    let key = |devnet: &Devnet| fs::read(devnet.node_dir(0).join("keys/authority.pem")).unwrap();
    assert_ne!(key(&first), key(&second));
    let sums = |devnet: &Devnet, id| fs::read(devnet.node_dir(id).join("data/sums")).unwrap();
    assert!(sums(&first, 0) != sums(&second, 0) && sums(&second, 0) != sums(&second, 3));
}

#[test]
fn reopening_keeps_settings_takes_new_ones_and_drops_faults() {
    let devnet = Devnet::unstarted();
    let config = |id| NodeFolder::new(devnet.node_dir(id)).load_config().unwrap();
    succeeds(devnet.command(&CREATE).args([
        "--cache",
        "48MiB",
        "--hint-fault",
        "flood",
        "--hint-fault-nodes",
        "1,2",
    ]));
    let flood = Some(HintFault::Flood);
    assert_eq!([0, 1, 2, 3].map(|id| config(id).faults.hint), [None, flood, flood, None]);

    succeeds(&mut devnet.command(&["devnet", "--create-only", "--warming", "self"]));
    let config = config(1);
    assert_eq!(
        (config.cache, config.warming, config.faults.hint),
        (ByteSize::mib(48), Warming::Own, None)
    );

    assert!(fails(&mut devnet.command(&["devnet", "--nodes", "5"])).contains("has 4 nodes"));
    let other = devnet.scratch().join("genesis.json");
    fs::write(&other, r#"{"config": {"chainId": 5}}"#).unwrap();
    assert!(fails(devnet.command(&CREATE).arg("--genesis").arg(other)).contains("another genesis"));
}

#[test]
fn a_taken_port_is_named_before_anything_is_made() {
    let devnet = Devnet::unstarted();
    let taken = std::net::TcpListener::bind(("127.0.0.1", devnet.ports.base() + 35)).unwrap();
    let error =
        fails(&mut devnet.command(&["devnet", "--base-port", &devnet.ports.base().to_string()]));
    assert!(error.contains(&taken.local_addr().unwrap().to_string()), "{error}");
    assert!(!devnet.dir().exists());
}

#[test]
fn no_production_chain_starts_from_the_built_in_genesis() {
    let (built_in, own, new) = (Devnet::unstarted(), Devnet::unstarted(), Devnet::unstarted());
    let init = || new.command(&["init", "--hosts", "a,b,c,d"]);
    let (state, genesis) = (own.scratch().join("state"), own.scratch().join("genesis"));
    fs::write(&state, LINE).unwrap();
    succeeds(&mut built_in.command(&CREATE));
    assert!(fails(&mut init()).contains("keys are public"));
    assert!(fails(init().arg("--state").arg(&state)).contains("keys are public"));
    assert!(fails(init().arg("--genesis-from").arg(built_in.dir())).contains("keys are public"));
    assert!(!new.dir().exists());

    harness::write_genesis(&genesis);
    succeeds(own.command(&CREATE).arg("--genesis").arg(genesis));
    succeeds(init().arg("--genesis-from").arg(own.dir()));
    fs::remove_dir_all(new.dir()).unwrap();
    succeeds(init().arg("--for-testing"));
}

#[test]
fn a_chain_reopens_although_its_genesis_file_would_now_be_refused() {
    let devnet = Devnet::unstarted();
    let genesis = devnet.scratch().join("genesis.json");
    for extra in ["", r#", "osakaTime": 99999999999"#] {
        fs::write(&genesis, format!(r#"{{"config": {{"chainId": 5{extra}}}}}"#)).unwrap();
        succeeds(devnet.command(&CREATE).arg("--genesis").arg(&genesis));
    }
}

#[test]
fn no_chain_starts_from_a_genesis_state_that_was_dropped() {
    let (old, new) = (Devnet::unstarted(), Devnet::unstarted());
    succeeds(&mut old.command(&CREATE));
    forewarn_store::Checkpoint::hollow(&old.node_dir(0).join("data/genesis")).unwrap();
    let mut create = new.command(&CREATE);
    create.args(["--witness-share", "0", "--genesis-from"]);
    let error = fails(create.arg(old.node_dir(0)));
    assert!(error.contains("has dropped the genesis state"), "{error}");
    succeeds(new.command(&CREATE).arg("--genesis-from").arg(old.node_dir(1)));
}
