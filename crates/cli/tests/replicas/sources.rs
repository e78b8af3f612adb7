//! A replica serves its clients as a member would, whatever becomes of its source, or it fails `/health`.

use std::process::Stdio;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, thread};

use forewarn_peers::Service;
use forewarn_replica::{Message, Outcome, Payment};
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Entry, LogId, Payload};

use crate::harness::Signal;
use crate::tree::{join, mock};
use crate::*;

/// A drain outlasts its command.
fn drain(devnet: &Devnet, id: u8) {
    let mut remove = devnet.command(&["remove-node", &id.to_string(), "--drain", "10m"]);
    let mut remove = remove.stdout(Stdio::null()).spawn().unwrap();
    let problem = || devnet.client(id).health_problem();
    eventually("the member drains", || problem().filter(|it| it.contains("about to be removed")));
    remove.kill().and_then(|()| remove.wait()).unwrap();
}

/// A replica then has no other choice.
fn drain_every_member(devnet: &Devnet) {
    (0..5).for_each(|id| drain(devnet, id));
}

#[test]
fn a_member_that_is_being_removed_is_no_source() {
    let mut devnet = cluster(5, 1, &[]);
    devnet.end_node(5, Signal::TERM);
    drain_every_member(&devnet);
    let log = devnet.node_dir(5).join("node.log");
    fs::write(&log, "").unwrap();
    devnet.start_node(5);
    let is_declined = eventually("a member takes the replica, or declines", || {
        let log = fs::read_to_string(&log).unwrap();
        let is_declined = log.contains("about to be removed");
        (is_declined || log.contains("following the log")).then_some(is_declined)
    });
    assert!(is_declined, "a member that drains calls itself fit");
}

#[test]
fn a_replica_that_has_only_an_unfit_source_fails_its_health_check_too() {
    let devnet = cluster(5, 1, &[]);
    drain_every_member(&devnet);
    eventually("it fails", || devnet.client(5).health_problem());
}

#[test]
fn the_removal_of_its_source_fails_none_of_a_replicas_payments() {
    let devnet = cluster(5, 1, &[]);
    let first = source_of(&devnet, 5);
    drain(&devnet, first);
    eventually("it moves during a drain", || (source_of(&devnet, 5) != first).then_some(()));
    let removal = format!("remove-node {}", source_of(&devnet, 5));
    run_while_paying(&devnet, &mut Wallet::new(0), 5, &removal);
}

#[test]
fn a_replica_that_was_down_while_every_node_left_follows_their_successors() {
    let mut devnet = cluster(4, 1, &[]);
    devnet.end_node(4, Signal::TERM);
    for (old, new) in (0..4).zip(5..) {
        devnet.add_node(new);
        run(&devnet, &format!("remove-node {old} --drain 0s"));
        devnet.end_node(old, Signal::KILL);
    }
    devnet.start_node(4);
    devnet.wait_until_serving(4);
    devnet.client(4).send(&Wallet::new(0).pay(Address::ZERO, 1));
}

#[test]
fn one_senders_waiting_payments_leave_a_replica_room_for_anothers() {
    const WAITING: u64 = 66_000;
    let mut devnet = cluster(4, 1, &[]);
    devnet.end_node(4, Signal::KILL);
    let replica = mock(&devnet, 4);
    let [mut down, mut up] = eventually("it is taken", || join(&replica, devnet.follower()));
    // Each bank's first is lost on its way, so copies of its second wait.
    let early = [1, 2, 3, 4, 5]
        .map(Wallet::new)
        .map(|mut bank| [1, 2].map(|it| bank.pay(Address::ZERO, it)));
    let single = Wallet::new(0).pay(Address::ZERO, 1);
    let pay = |call| {
        let raw = if call < WAITING { early[call as usize % 5][1].clone() } else { single.clone() };
        let payment = Payment {
            call,
            raw,
            batch: None,
            earliest_us: i64::MAX >> 16,
            timeout_ms: 60_000,
            tag: None,
        };
        Message::Pay(payment).to_bytes()
    };
    let is_done = AtomicBool::new(false);
    let outcome = thread::scope(|scope| {
        scope.spawn(|| {
            let mut frames = Vec::from_iter((0..=WAITING).map(pay)).into_iter();
            while !is_done.load(Relaxed)
                && up.send(&Vec::from_iter(frames.by_ref().take(1_000))).is_ok()
            {
                if frames.len() == 0 {
                    thread::sleep(Duration::from_millis(10));
                    // A source ends a session that is silent for 2 s, and a replica never is.
                    let _ = up.send_keepalive();
                }
            }
        });
        let outcome = std::iter::from_fn(|| down.receive().ok()).find_map(|frame| {
            let mut reader = Reader::new(&frame);
            let mut messages = std::iter::from_fn(|| reader.read().ok());
            messages.find_map(|it| match it {
                Message::Paid(WAITING, outcome) => Some(outcome),
                _ => None,
            })
        });
        is_done.store(true, Relaxed);
        outcome
    });
    assert!(matches!(outcome, Some(Outcome::First(_) | Outcome::Repeat(_))), "{outcome:?}");
}

/// Replica 6 follows a mock with the keys of 5, which sends it only an entry of the `forged` term.
fn beside_a_stolen_source(forged: Option<u64>) -> (Devnet, forewarn_peers::Peers) {
    let mut devnet = cluster(5, 2, &[]);
    [5, 6].into_iter().for_each(|id| devnet.end_node(id, Signal::TERM));
    drain_every_member(&devnet);
    let status = devnet.client(0).call("forewarn_status", json!([]));
    let (source, term) = (mock(&devnet, 5), status["term"].as_u64().unwrap());
    let (feeding, fed) = std::sync::mpsc::channel();
    source.serve_for(Service::Uplink, |_, call| {
        loop {
            call.receive()?;
        }
    });
    source.serve_for(Service::Downlink, move |_, call| {
        let Ok(Message::Join(_, index)) = Message::from_bytes(&call.receive()?) else { panic!() };
        call.send(&[Message::Entries(LogId { term, index }, Vec::new()).to_bytes()])?;
        let _ = feeding.send(());
        if let Some(later) = forged {
            let entry =
                Entry { id: LogId { term: later, index: index + 1 }, payload: Payload::NoOp };
            call.send(&[Message::Entries(LogId { term, index }, vec![entry]).to_bytes()])?;
        }
        loop {
            thread::sleep(Duration::from_millis(100));
            call.send(&[b""])?;
        }
    });
    devnet.start_node(6);
    fed.recv_timeout(Duration::from_secs(90)).unwrap();
    (devnet, source)
}

#[test]
#[should_panic(expected = "known bug X3")]
fn a_replica_takes_no_entry_that_its_source_has_made_up() {
    let (devnet, _source) = beside_a_stolen_source(Some(999));
    let is_taken = eventually("it takes the entry, or leaves", || {
        let status = devnet.client(6).try_call("forewarn_status", json!([])).ok()?;
        let log = fs::read_to_string(devnet.node_dir(6).join("node.log")).unwrap();
        (status["term"] == 999 || log.contains("lost the source")).then(|| status["term"] == 999)
    });
    assert!(!is_taken, "known bug X3: a replica believes its source");
}

#[test]
fn a_replica_leaves_a_removed_source_that_keeps_its_removal_to_itself() {
    let (devnet, _source) = beside_a_stolen_source(None);
    assert_eq!(source_of(&devnet, 6), 5);
    run(&devnet, "remove-node 5 --drain 0s");
    let log = || fs::read_to_string(devnet.node_dir(6).join("node.log")).unwrap();
    eventually("it has left", || log().find("lost the source"));
    let status = devnet.command(&["status", "--json"]).output().unwrap().stdout;
    assert!(!String::from_utf8_lossy(&status).replace(' ', "").contains(r#""source":5"#));
}
