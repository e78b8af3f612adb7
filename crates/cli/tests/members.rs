//! An id belongs to one machine, and to none once it is removed. Strangers on the peer ports cost nothing.

mod harness;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};

use alloy_primitives::Address;
use forewarn_admin::{Declined, Request};
use forewarn_config::{NodeFolder, OperatorFolder};
use forewarn_peers::{Channel, Credentials, Incoming, Keyring, Options, Peers, serve_operators};
use forewarn_types::wire::put_varint;
use harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);

fn listed(cluster_dir: &Path) -> Vec<u16> {
    OperatorFolder::new(cluster_dir).load_roster().unwrap().members().ids().collect()
}

fn members(devnet: &Devnet) -> Vec<u64> {
    let status = devnet.client(devnet.leader()).call("forewarn_status", json!([]));
    status["nodes"].as_array().unwrap().iter().map(|node| node["id"].as_u64().unwrap()).collect()
}

/// What a second operator has: `operator/`, and a node's settings.
fn copy_operator(devnet: &Devnet) -> PathBuf {
    let copy = devnet.scratch().join("copy");
    fs::create_dir_all(copy.join("node0")).unwrap();
    succeeds(Command::new("cp").arg("-a").arg(devnet.dir().join("operator")).arg(&copy));
    fs::copy(devnet.node_dir(0).join("forewarn.toml"), copy.join("node0/forewarn.toml")).unwrap();
    copy
}

fn add_node(cluster_dir: &Path, host: &str) -> Command {
    let mut command = forewarn(["add-node", "--host", host, "--dir"]);
    command.arg(cluster_dir);
    command
}

/// Returns once the command has made its folder, and waits for the node.
fn begin(command: &mut Command) -> Child {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.contains("'s folder is"), "{line}");
    child
}

#[test]
fn replacements_that_run_at_once_are_both_kept() {
    let mut devnet = Devnet::start(5, &[]);
    [3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let [first, second] = [("3", 5), ("4", 6)].map(|(old, new)| {
        begin(&mut devnet.command(&["replace-node", old, "--host", &devnet.host(new)]))
    });
    for (id, mut command) in [(6, second), (5, first)] {
        devnet.start_node(id);
        assert!(command.wait().unwrap().success());
    }
    assert_eq!(listed(&devnet.dir()), [0, 1, 2, 5, 6]);
    let added = succeeds(add_node(&devnet.dir(), &devnet.host(7)).arg("--create-only"));
    assert!(added.contains("node 7's"), "{added}");
}

#[test]
fn a_replacement_on_its_predecessors_host_holds_up_no_other_change() {
    let mut devnet = Devnet::start(5, &[]);
    [3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let mut commands = [3, 4]
        .map(|id| devnet.command(&["replace-node", &id.to_string(), "--host", &devnet.host(id)]));
    for command in &commands {
        succeeds(forewarn(command.get_args()).arg("--create-only"));
    }
    (5..7).for_each(|id| devnet.start_node(id));
    commands.iter_mut().for_each(|command| drop(succeeds(command)));
    assert_eq!(listed(&devnet.dir()), [0, 1, 2, 5, 6]);
    succeeds(&mut devnet.command(&["status"]));
}

/// As 0.3.0 left it after giving up a newcomer, or a forced start that gave up a removal.
#[test]
fn a_member_that_the_roster_has_retired_is_listed_again_and_can_be_removed() {
    let devnet = Devnet::start(6, &[]);
    let folder = OperatorFolder::new(devnet.dir());
    let mut roster = folder.load_roster().unwrap();
    [4, 5].into_iter().for_each(|id| roster.retire(id));
    roster.silence(4);
    folder.save_roster(&roster).unwrap();
    succeeds(&mut devnet.command(&["remove-node", "5", "--destroyed"]));
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4]);
    assert_eq!(listed(&devnet.dir()), [0, 1, 2, 3, 4]);
    assert_eq!(folder.load_roster().unwrap().silenced, [5]);
}

#[test]
fn an_addition_ends_when_its_newcomer_is_removed() {
    let devnet = Devnet::start(5, &[]);
    let mut adding = begin(&mut add_node(&devnet.dir(), &devnet.host(5)));
    succeeds(&mut devnet.command(&["remove-node", "5"]));
    assert!(!eventually("the addition ends", || adding.try_wait().unwrap()).success());
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4]);
}

#[test]
fn a_restart_from_an_old_roster_leaves_no_member_out() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    devnet.add_node(5);
    let said = succeeds(forewarn(["restart", "--dir"]).arg(&copy));
    assert!((0..6).all(|id| said.contains(&format!("node {id} is serving again"))), "{said}");
}

#[test]
fn an_old_roster_finds_a_leader_that_it_does_not_list() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    devnet.add_node(5);
    devnet.wait_until_serving(5);
    succeeds(&mut devnet.command(&["move-leader", "--to", "5"]));
    let from_copy = |args: &[&str]| succeeds(forewarn(args).arg("--dir").arg(&copy));
    from_copy(&["backup", "--to", devnet.scratch().join("backup").to_str().unwrap()]);
    assert_eq!(from_copy(&["move-leader", "--to", "1"]).trim(), "node 1 leads");
}

#[test]
fn a_restart_passes_over_a_newcomer_that_has_not_joined() {
    let devnet = Devnet::start(5, &[]);
    succeeds(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
    let said = succeeds(&mut devnet.command(&["restart"]));
    assert!((0..5).all(|id| said.contains(&format!("node {id} is serving again"))), "{said}");
    assert!(said.contains("node 5 is not a member yet"), "{said}");
}

fn await_copy(devnet: &Devnet, id: u8) {
    eventually("it has copied the chain", || {
        let log = fs::read_to_string(devnet.node_dir(id).join("node.log")).ok()?;
        log.contains("ready for witnesses").then_some(())
    });
}

#[test]
fn a_newcomer_with_data_that_is_removed_while_it_is_down_is_told() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
    devnet.start_node(5);
    await_copy(&devnet, 5);
    devnet.end_node(5, Signal::TERM);
    succeeds(&mut devnet.command(&["remove-node", "5"]));
    // The command marks only the operator's copy of the folder.
    fs::remove_file(devnet.node_dir(5).join("keys/removed")).unwrap();
    devnet.start_node(5);
    let folder = NodeFolder::new(devnet.node_dir(5));
    eventually("it has been told", || folder.is_removed().unwrap().then_some(()));
}

#[test]
fn a_newcomer_that_knows_few_of_the_members_that_are_left_is_added() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let mut early = add_node(&devnet.dir(), &devnet.host(5));
    succeeds(forewarn(early.get_args()).arg("--create-only"));
    devnet.start_node(5);
    await_copy(&devnet, 5);
    let newcomer = devnet.client(5);
    let has_time = || Some(newcomer.try_metric("forewarn_clock_agreed")? == 1.0);
    eventually("it has the time", || has_time()?.then_some(()));
    devnet.add_node(6);
    succeeds(&mut devnet.command(&["remove-node", "4"]));
    [2, 3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    eventually("their last word of the time has run out", || (!has_time()?).then_some(()));
    succeeds(&mut early);
    assert_eq!(members(&devnet), [0, 1, 2, 3, 5, 6]);
}

#[test]
fn an_old_roster_follows_the_log() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    (5..7).for_each(|id| devnet.add_node(id));
    ["4", "6"].into_iter().for_each(|id| drop(succeeds(&mut devnet.command(&["remove-node", id]))));
    let added = succeeds(add_node(&copy, &devnet.host(7)).arg("--create-only"));
    assert!(added.contains("node 7's"), "{added}");
    assert_eq!(listed(&copy), [0, 1, 2, 3, 5, 7]);
    succeeds(forewarn(["status", "--dir"]).arg(&copy));
}

#[test]
fn of_two_folders_for_one_id_only_the_first_to_join_is_heard() {
    let mut devnet = Devnet::start(5, &[]);
    let (copy, host) = (copy_operator(&devnet), devnet.host(6));
    assert!(succeeds(add_node(&copy, &host).arg("--create-only")).contains("node 5's"));
    // The harness knows the second machine as 6. It has the chain before its rival joins.
    fs::rename(copy.join("node5"), devnet.node_dir(6)).unwrap();
    devnet.start_node(6);
    let copied = || devnet.node_dir(6).join("data/log").exists().then_some(());
    eventually("it copies the chain", copied);
    devnet.add_node(5);

    // With the member gone, nothing but the log stands in the other's way.
    devnet.end_node(5, Signal::KILL);
    let refusal = fails(&mut add_node(&copy, &host));
    assert!(refusal.contains("has given the id 5 to another machine"), "{refusal}");
    let log = devnet.node_dir(6).join("node.log");
    let is_refused = || fs::read_to_string(&log).unwrap().contains("two folders were made");
    eventually("the members refuse it", || is_refused().then_some(()));
    devnet.client(0).send(&Wallet::new(0).pay(PAYEE, 1));
    assert_eq!(devnet.client(6).role().unwrap(), "recovering");

    devnet.end_node(6, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(6)).unwrap();
    assert!(succeeds(add_node(&copy, &host).arg("--create-only")).contains("node 6's"));
    fs::rename(copy.join("node6"), devnet.node_dir(6)).unwrap();
    (5..7).for_each(|id| devnet.start_node(id));
    succeeds(&mut add_node(&copy, &host));
    (5..7).for_each(|id| devnet.wait_until_serving(id));
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn giving_up_a_newcomer_does_not_remove_the_member_that_got_its_id() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    assert!(succeeds(add_node(&copy, &devnet.host(6)).arg("--create-only")).contains("node 5's"));
    devnet.add_node(5);
    let refusal = fails(forewarn(["remove-node", "5", "--dir"]).arg(&copy));
    assert!(refusal.contains("has given the id 5 to another machine"), "{refusal}");
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4, 5]);
    succeeds(forewarn(["status", "--dir"]).arg(&copy));
}

#[test]
fn giving_up_a_newcomer_while_no_node_leads_does_not_remove_that_member() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    assert!(succeeds(add_node(&copy, &devnet.host(6)).arg("--create-only")).contains("node 5's"));
    devnet.add_node(5);
    (2..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in [0, 1, 5] {
        eventually("it has no leader", || devnet.client(id).health_problem());
    }
    let mut removal = forewarn(["remove-node", "5", "--dir"]);
    let output = devnet.scratch().join("removal.log");
    removal.arg(&copy).stderr(fs::File::create(&output).unwrap());
    let said = || fs::read_to_string(&output).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| fails(&mut removal));
        eventually("it has had its first look, and waits", || said().find(" s)"));
        (2..5).for_each(|id| devnet.start_node(id));
    });
    let refusal = said();
    assert!(refusal.contains("has given the id 5 to another machine"), "{refusal}");
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4, 5]);
}

/// A roster of 0.3.0 does not say whom a newcomer was made to replace.
#[test]
fn a_newcomer_that_has_not_joined_can_be_a_replacement() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
    devnet.start_node(5);
    succeeds(&mut devnet.command(&["replace-node", "3", "--host", &devnet.host(5)]));
    assert_eq!(listed(&devnet.dir()), [0, 1, 2, 4, 5]);
}

#[test]
fn a_member_does_not_pass_for_a_replacement() {
    let devnet = Devnet::start(5, &[]);
    let refusal = fails(&mut devnet.command(&["replace-node", "4", "--host", &devnet.host(1)]));
    assert!(refusal.contains("is the host of node 1"), "{refusal}");
    assert_eq!(members(&devnet), [0, 1, 2, 3, 4]);
}

/// Links made with a stopped node's folder.
fn links_of(folder: &NodeFolder) -> Peers {
    listening_links_of(folder).0
}

/// With the messages that come over them, and their senders.
fn listening_links_of(folder: &NodeFolder) -> (Peers, Receiver<(u16, Vec<u8>)>) {
    let config = folder.load_config().unwrap();
    let options = Options {
        id: config.id,
        listen: config.listen.peers,
        members: config.cluster.members,
        credentials: Credentials::load(&folder.keys()).unwrap(),
        genesis: config.cluster.genesis,
    };
    let (peers, (sender, heard)) = (Peers::start(options).unwrap(), channel());
    for channel in [Channel::Control, Channel::Gateway, Channel::Audit] {
        let sender = sender.clone();
        peers.on(channel, move |from, incoming| {
            if let Incoming::Message(bytes) = incoming {
                let _ = sender.send((from, bytes.into()));
            }
        });
    }
    (peers, heard)
}

/// A consensus message that is a term and `body`.
fn say(peers: &Peers, to: u8, term: u64, body: &[u8]) {
    let mut message = Vec::new();
    put_varint(&mut message, term);
    message.extend(body);
    eventually("it is sent", || {
        peers.send(to.into(), Channel::Control, message.clone().into()).then_some(())
    });
}

const POLL: [u8; 3] = [6, 0, 0];
const ANSWER: u8 = 7;
const OUTDATED: [u8; 1] = [10];
const DISMISSED: [u8; 1] = [13];

#[test]
fn a_removed_nodes_keys_get_nothing_and_change_nothing() {
    let mut devnet = Devnet::start(6, &[]);
    succeeds(&mut devnet.command(&["remove-node", "5"]));
    devnet.end_node(5, Signal::KILL);
    assert_node_5_is_shut_out(devnet);
}

#[test]
fn the_keys_of_a_node_that_is_removed_before_it_joins_get_nothing() {
    let devnet = Devnet::start(5, &[]);
    succeeds(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
    succeeds(&mut devnet.command(&["remove-node", "5"]));
    assert_node_5_is_shut_out(devnet);
}

fn assert_node_5_is_shut_out(mut devnet: Devnet) {
    let mut wallet = Wallet::new(0);
    let stolen = links_of(&NodeFolder::new(devnet.node_dir(5)));
    let assert_shut_out = |id: u8| {
        let is_told = |reason: String| reason.contains("node 5 has been removed").then_some(());
        eventually("calls are refused", || is_told(stolen.call(id.into()).err()?.to_string()));
        for channel in [Channel::Gateway, Channel::Audit] {
            eventually("links are refused", || is_told(stolen.problem(id.into(), channel)?));
        }
        say(&stolen, id, 1 << 30, &OUTDATED);
        say(&stolen, id, 0, &DISMISSED);
    };
    (0..5).for_each(assert_shut_out);
    devnet.client(1).send(&wallet.pay(PAYEE, 1));

    // So too at a member that has started again, and has no leader to learn from.
    devnet.stop();
    devnet.start_node(1);
    eventually("it has opened its log", || {
        devnet.problems().contains("[0, 2, 3, 4]").then_some(())
    });
    assert_shut_out(1);
    [0, 2, 3, 4].into_iter().for_each(|id| devnet.start_node(id));
    for id in 0..5 {
        devnet.wait_until_serving(id);
        devnet.client(id).send(&wallet.pay(PAYEE, 1));
        assert!(
            devnet.client(id).call("forewarn_status", json!([]))["term"].as_u64() < Some(1 << 30)
        );
        assert!(!NodeFolder::new(devnet.node_dir(id)).is_removed().unwrap());
    }
    stolen.stop();
}

/// It cannot know yet who has been removed.
#[test]
fn one_peers_word_does_not_end_a_member_that_has_missed_a_removal() {
    let mut devnet = Devnet::start(7, &[]);
    [1, 2].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    succeeds(&mut devnet.command(&["remove-node", "6"]));
    devnet.stop();
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    let (stolen, heard) = listening_links_of(&NodeFolder::new(devnet.node_dir(6)));
    for id in [1, 2] {
        devnet.start_node(id);
        // The answer to a poll that follows shows that the dismissal has been heard.
        eventually("it answers a poll", || {
            (0..2).for_each(|_| say(&stolen, id, 0, &DISMISSED));
            say(&stolen, id, 0, &POLL);
            let is_ended = NodeFolder::new(devnet.node_dir(id)).is_removed().unwrap();
            assert!(!is_ended, "node {id} has recorded its removal");
            heard.try_iter().find(|(from, message)| *from == u16::from(id) && message[1] == ANSWER)
        });
    }
    stolen.stop();
    [0, 3, 4, 5].into_iter().for_each(|id| devnet.start_node(id));
    (0..6).for_each(|id| devnet.wait_until_serving(id));
}

#[test]
fn no_folder_is_made_for_a_cluster_that_would_not_log_its_key() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    // What a node of 0.3.0 says.
    let (folder, admin) = (NodeFolder::new(devnet.node_dir(0)), devnet.ports.base() + 66);
    let keys = Credentials::load(&folder.keys()).unwrap();
    let old_node = |mut call| {
        let reply = |request: &Request| match request {
            Request::Status => Ok(json!({
                "role": "leader", "head": 0, "term": 1, "lag": 0, "alarm": null, "warning": null,
                "members": [], "version": "0.3.0", "started_ms": 0,
            })),
            _ => Err(Declined::ForGood("this node's version does not know that request".into())),
        };
        forewarn_admin::answer(&mut call, reply).map(drop)
    };
    serve_operators(
        TcpListener::bind(("127.0.0.1", admin)).unwrap(),
        Keyring::new(0, keys).unwrap(),
        old_node,
    )
    .unwrap();
    let refusal = fails(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
    assert!(refusal.contains("runs version 0.3.0"), "{refusal}");
    assert!(!devnet.node_dir(5).exists());
}

#[test]
fn one_message_cannot_use_up_the_terms() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.end_node(4, Signal::KILL);
    let member = links_of(&NodeFolder::new(devnet.node_dir(4)));
    // The second follows the first on one connection, and shows that it has been heard.
    say(&member, 1, 1 << 62, &OUTDATED);
    say(&member, 1, 1 << 20, &OUTDATED);
    let term = || devnet.client(1).call("forewarn_status", json!([]))["term"].as_u64();
    let term = eventually("the term rises", || term().filter(|&term| term >= 1 << 20));
    assert!(term < 1 << 21, "{term}");
    devnet.client(1).send(&wallet.pay(PAYEE, 1));
    member.stop();
}

#[test]
fn connections_without_a_certificate_get_no_thread() {
    let devnet = Devnet::start(5, &[]);
    let roster = OperatorFolder::new(devnet.dir()).load_roster().unwrap();
    let tasks = format!("/proc/{}/task", devnet.pid(1).as_raw_nonzero());
    let threads = || fs::read_dir(&tasks).unwrap().count();
    let before = threads();
    let ports = [&roster.nodes[1].peers, &roster.nodes[1].admin];
    let silent =
        ports.map(|port| Vec::from_iter((0..100).map(|_| TcpStream::connect(port).unwrap())));
    // Connections are accepted in order, so these answers show that all of those have been.
    let newcomer = links_of(&{
        succeeds(add_node(&devnet.dir(), &devnet.host(5)).arg("--create-only"));
        NodeFolder::new(devnet.node_dir(5))
    });
    eventually("the peer port answers", || newcomer.call(1).ok());
    assert!(threads() < before + 50, "{} threads, and {before} before", threads());
    drop(silent);
    newcomer.stop();
}

#[test]
fn a_roster_whose_newcomer_has_lost_its_id_finds_the_winner_leading() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    assert!(succeeds(add_node(&copy, &devnet.host(6)).arg("--create-only")).contains("node 5's"));
    devnet.add_node(5);
    devnet.wait_until_serving(5);
    succeeds(&mut devnet.command(&["move-leader", "--to", "5"]));
    let backup = devnet.scratch().join("backup");
    succeeds(forewarn(["backup", "--dir"]).arg(&copy).arg("--to").arg(backup));
    let refusal = fails(forewarn(["restart", "--dir"]).arg(&copy));
    assert!(refusal.contains("has given the id 5 to another machine"), "{refusal}");
}

/// With `paused` silent and `emptied` on a new disk, the others wait. Returns why `resume` refuses.
fn refusal_to_force(
    devnet: &mut Devnet,
    paused: &[u8],
    emptied: u8,
    force: &mut Command,
) -> String {
    let others = Vec::from_iter(devnet.ids().into_iter().filter(|id| !paused.contains(id)));
    others.iter().for_each(|&id| devnet.end_node(id, Signal::KILL));
    paused.iter().for_each(|&id| devnet.signal(id, Signal::STOP));
    fs::remove_dir_all(devnet.node_dir(emptied).join("data")).unwrap();
    others.iter().for_each(|&id| devnet.start_node(id));
    for id in others {
        eventually("it waits for the silent", || {
            let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
            status["alarm"].as_str()?.contains("do not answer").then_some(())
        });
    }
    fails(force)
}

#[test]
fn an_old_roster_does_not_take_members_that_it_cannot_ask_for_stopped() {
    let mut devnet = Devnet::start(5, &[]);
    let copy = copy_operator(&devnet);
    (5..7).for_each(|id| devnet.add_node(id));
    devnet.client(0).send(&Wallet::new(0).pay(PAYEE, 1));
    let mut force = forewarn(["resume", "--members", "0,1,2,3,4,5,6", "--lost", "4,5,6", "--dir"]);
    let refusal = refusal_to_force(&mut devnet, &[4, 5, 6], 3, force.arg(&copy));
    assert!(refusal.contains("the nodes [4, 5, 6] are silent"), "{refusal}");
}

#[test]
fn an_old_roster_does_not_count_removed_nodes_towards_a_majority() {
    let mut devnet = Devnet::start(7, &[]);
    let copy = copy_operator(&devnet);
    for id in 5..7 {
        succeeds(&mut devnet.command(&["remove-node", &id.to_string()]));
        devnet.end_node(id, Signal::KILL);
    }
    devnet.client(0).send(&Wallet::new(0).pay(PAYEE, 1));
    let mut force = forewarn(["resume", "--lost", "3,4,5,6", "--dir"]);
    let refusal = refusal_to_force(&mut devnet, &[3, 4], 2, force.arg(&copy));
    assert!(refusal.contains("the nodes [3, 4] are silent"), "{refusal}");
}

#[test]
fn a_node_that_comes_to_lead_while_it_is_being_removed_hands_over() {
    let devnet = Devnet::start(5, &[]);
    let id = devnet.follower();
    let name = id.to_string();
    let mut removing = devnet.command(&["remove-node", &name, "--drain", "5s"]).spawn().unwrap();
    let drains = |problem: &String| problem == "about to be removed";
    eventually("it drains", || devnet.client(id).health_problem().filter(drains));
    succeeds(&mut devnet.command(&["move-leader", "--to", &name]));
    assert!(removing.wait().unwrap().success());
    assert_ne!(devnet.leader(), id);
}
