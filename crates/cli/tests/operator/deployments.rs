//! First folders that reach their hosts by the usual tools, once and then again.

use std::io::Write as _;

use crate::*;

/// Each copies what `$1` holds into `$2`. `scp` writes files in place too, but does not first empty them.
const TOOLS: [&str; 6] = [
    r#"rsync -aHK --no-owner --no-group "$1/" "$2/""#,
    r#"rsync -a "$1/" "$2/""#,
    r#"rsync -r "$1/" "$2/""#,
    r#"cp -r "$1/." "$2""#,
    r#"cp -a "$1/." "$2""#,
    r#"tar -C "$1" -c . | tar -C "$2" -x"#,
];

/// A cluster with no node's folder in its place yet.
fn made() -> Devnet {
    let new = Devnet::unstarted();
    let (genesis, hosts) = (new.scratch().join("genesis.json"), (0..5).map(|id| new.host(id)));
    harness::write_genesis(&genesis);
    let mut init = new.command(&["init", "--for-testing", "--cache=64MiB", "--worker-threads=2"]);
    succeeds(init.args(["--hosts", &Vec::from_iter(hosts).join(","), "--genesis"]).arg(genesis));
    (0..5).for_each(|id| fs::rename(new.node_dir(id), first(&new, id)).unwrap());
    new
}

fn first(nodes: &Devnet, id: u8) -> PathBuf {
    nodes.scratch().join(format!("first{id}"))
}

fn deploy(nodes: &Devnet, tool: &str) {
    for id in 0..5 {
        fs::create_dir_all(nodes.node_dir(id)).unwrap();
        let mut shell = Command::new("sh");
        succeeds(shell.args(["-c", tool, "sh"]).args([first(nodes, id), nodes.node_dir(id)]));
    }
}

#[track_caller]
fn await_payments(nodes: &Devnet, count: u64) {
    let balance = |id| nodes.client(id).try_call("eth_getBalance", json!([PAYEE, "pending"]));
    for id in 0..5 {
        let balance = eventually("it serves", || balance(id).ok());
        assert_eq!(balance, json!(U256::from(count)), "node {id}");
    }
}

#[test]
fn every_usual_tool_deploys_a_cluster_and_loses_nothing_when_it_is_run_again() {
    for tool in TOOLS {
        println!("{tool}");
        let (mut nodes, mut wallet) = (made(), Wallet::new(0));
        deploy(&nodes, tool);
        (0..5).for_each(|id| nodes.start_node(id));
        await_payments(&nodes, 0);
        pay(&nodes, &mut wallet, 3);
        deploy(&nodes, tool);
        await_payments(&nodes, 3);
        (0..5).for_each(|id| nodes.end_node(id, Signal::KILL));
        deploy(&nodes, tool);
        (0..5).for_each(|id| nodes.start_node(id));
        await_payments(&nodes, 3);
        pay(&nodes, &mut wallet, 1);
        // A follower may give a receipt before its own log has the block.
        await_payments(&nodes, 4);
        nodes.end_node(0, Signal::TERM);
        let said = succeeds(&mut nodes.node_command(0, &["verify"]));
        assert!(said.contains("4 transactions"), "{said}");
    }
}

/// `cp` empties each file and then fills it, which for a large genesis takes minutes.
#[test]
fn a_slow_copy_in_place_over_every_node_stops_them_only_until_it_is_done() {
    for is_interrupted in [false, true] {
        let (mut nodes, mut wallet) = (made(), Wallet::new(0));
        deploy(&nodes, TOOLS[3]);
        (0..5).for_each(|id| nodes.start_node(id));
        await_payments(&nodes, 0);
        pay(&nodes, &mut wallet, 3);
        let is_part = |path: &Path| path.extension().is_some_and(|it| it == "entries");
        let part = |id| files(&nodes.node_dir(id).join("data/genesis"), is_part).remove(0);
        let parts = Vec::from_iter((0..5).map(part));
        let bytes = fs::read(&parts[0]).unwrap();
        (0..5).for_each(|id| nodes.signal(id, Signal::STOP));
        let emptied = Vec::from_iter(parts.iter().map(|it| fs::File::create(it).unwrap()));
        // One runs at a time, since a node that has yet to notice repairs the others from its store.
        for (id, part) in (0..5).zip(&parts) {
            let stored = nodes.node_dir(id).join("data/store").join(part.file_name().unwrap());
            nodes.signal(id, Signal::CONT);
            eventually("it notices", || (!part.exists() && !stored.exists()).then_some(()));
            nodes.signal(id, Signal::STOP);
        }
        (0..5).for_each(|id| nodes.signal(id, Signal::CONT));
        let waits = |id| alarm(&nodes, id).is_some_and(|it| it.contains("not whole yet"));
        eventually("every node waits", || (0..5).all(waits).then_some(()));

        // The right length is not enough.
        emptied.iter().for_each(|file| file.set_len(bytes.len() as u64).unwrap());
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(parts.iter().all(|it| !it.exists()), "an unsound file was taken back");
        match is_interrupted {
            true => deploy(&nodes, TOOLS[0]),
            false => emptied.iter().for_each(|mut file| file.write_all(&bytes).unwrap()),
        }
        await_payments(&nodes, 3);
        pay(&nodes, &mut wallet, 1);
    }
}

#[test]
fn a_node_that_was_emptied_on_a_read_only_volume_still_outlasts_a_second_copy() {
    let mut nodes = made();
    deploy(&nodes, TOOLS[0]);
    let faults = read_faults::ReadFaults::new(&mut nodes);
    (0..5).for_each(|id| nodes.start_node(id));
    await_payments(&nodes, 0);
    pay(&nodes, &mut Wallet::new(0), 3);
    nodes.end_node(0, Signal::TERM);
    fs::remove_dir_all(nodes.node_dir(0).join("data")).unwrap();
    faults.make_read_only(&nodes.node_dir(0));
    nodes.start_node(0);
    let said = || fs::read_to_string(nodes.node_dir(0).join("node.log")).unwrap();
    eventually("it waits", || said().contains("Read-only file system").then_some(()));
    faults.end();
    await_payments(&nodes, 3);
    deploy(&nodes, TOOLS[0]);
    NodeFolder::new(nodes.node_dir(0)).check_packing().unwrap();
    nodes.end_node(0, Signal::KILL);
    nodes.start_node(0);
    await_payments(&nodes, 3);
}
