//! A node that is away for a moment, as while it starts or restarts, is waited for.

use super::*;

/// Node 4 takes connections and says nothing, until the command has shown that it waits.
fn succeeds_once_it_answers(cluster: &Cluster, mut command: Command, doing: &str) {
    let file = cluster.nodes.scratch().join("said");
    let said = || fs::read_to_string(&file).unwrap();
    command.stdout(Stdio::null()).stderr(fs::File::create(&file).unwrap());
    let mut command = command.spawn().unwrap();
    eventually("it waits or ends", || said().find(doing));
    cluster.nodes.signal(4, Signal::CONT);
    assert!(command.wait().unwrap().success(), "{}", said());
    assert!(!said().contains("--lost-are-stopped"), "{}", said());
}

#[test]
fn a_named_member_that_is_slow_to_answer_is_not_called_silent() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.nodes.signal(4, Signal::STOP);
    cluster.kill(0..4);
    cluster.run(0..4);
    (0..4).for_each(|id| cluster.await_alarm(id, "the members [4] do not answer"));
    let resume = cluster.nodes.command(&["resume", "--lost", "4"]);
    succeeds_once_it_answers(&cluster, resume, "resuming: ");
    cluster.check();
}

#[test]
fn a_backup_waits_for_the_node_that_it_names() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.nodes.signal(4, Signal::STOP);
    let mut backup = cluster.nodes.command(&["backup", "--node", "4"]);
    backup.arg("--to").arg(cluster.nodes.scratch().join("backup"));
    succeeds_once_it_answers(&cluster, backup, "choosing a node to copy from: ");
}
