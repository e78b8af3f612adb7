//! Links between real sockets on loopback.

mod support;

use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_cluster::Holder;
use forewarn_peers::{
    Authority, Channel, Connection, Credentials, Incoming, Options, Peers, Profile, Rebuff,
    Service, Subject, Validity,
};
use forewarn_types::{Members, NodeId, Versions};
use support::members;

const PATIENCE: Duration = Duration::from_secs(20);
const CHANNEL: Channel = Channel::Gateway;

struct Node {
    peers: Peers,
    inbox: Receiver<Incoming>,
}

fn options(id: NodeId, members: &Members, authority: &Authority) -> Options {
    Options {
        id,
        listen: members.0[usize::from(id)].address.clone(),
        members: members.clone(),
        credentials: authority.issue(id).unwrap(),
        genesis: B256::ZERO,
    }
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "it never happened"),
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}

impl Node {
    fn start(options: Options) -> Self {
        let peers = Peers::start(options).unwrap();
        let (sender, inbox) = sync_channel(64);
        peers.on(CHANNEL, move |_, incoming| drop(sender.send(incoming)));
        Self { peers, inbox }
    }

    fn pair() -> (Self, Self, Options) {
        let (members, authority) = (members(2), Authority::generate().unwrap());
        let [a, b] = [0, 1].map(|id| Self::start(options(id, &members, &authority)));
        a.await_link(1);
        (a, b, options(1, &members, &authority))
    }

    fn await_link(&self, peer: NodeId) {
        eventually(|| self.peers.is_connected(peer, CHANNEL).then_some(()));
    }

    fn message(&self) -> Bytes {
        loop {
            if let Incoming::Message(bytes) = self.inbox.recv_timeout(PATIENCE).unwrap() {
                return bytes;
            }
        }
    }

    fn await_problem(&self, peer: NodeId, words: &str) {
        eventually(|| self.peers.problem(peer, CHANNEL).filter(|problem| problem.contains(words)));
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.peers.stop();
    }
}

#[test]
fn messages_of_any_size_arrive_whole_and_in_order() {
    let (a, b, _) = Node::pair();
    let message = |nth: usize| {
        let length = if nth == 500 { 5 << 20 } else { nth * nth % 20_000 };
        Bytes::from_iter((0..length).map(|at| (at ^ nth) as u8))
    };
    let messages: Vec<_> = (0..1000).map(message).collect();
    messages.iter().for_each(|message| assert!(a.peers.send(1, CHANNEL, message.clone())));
    messages.iter().for_each(|message| assert!(b.message() == message));
}

#[test]
fn a_gateway_message_over_the_limit_is_not_read_and_its_sender_must_wait() {
    let (a, b, _) = Node::pair();
    let began = Instant::now();
    assert!(a.peers.send(1, CHANNEL, vec![0; 9 << 20].into()));
    let first = eventually(|| {
        a.peers.send(1, CHANNEL, Bytes::from_static(b"next"));
        b.inbox.try_iter().find(|incoming| *incoming != Incoming::LinkReset)
    });
    assert!(first == Incoming::Message(Bytes::from_static(b"next")));
    assert!(began.elapsed() >= Duration::from_secs(1));
}

/// Small messages with pauses are written by their sender, until the kernel takes only part of one.
#[test]
fn a_sender_never_waits_for_a_reader_and_loses_nothing_to_a_full_socket() {
    let (members, authority) = (members(2), Authority::generate().unwrap());
    let a = Node::start(options(0, &members, &authority));
    let peers = Peers::start(options(1, &members, &authority)).unwrap();
    let (sender, inbox) = sync_channel(0);
    peers.on(CHANNEL, move |_, incoming| {
        if incoming != Incoming::LinkReset {
            drop(sender.send(incoming));
        }
    });
    let b = Node { peers, inbox };
    a.await_link(1);
    let message = |nth: usize| Bytes::from(vec![nth as u8; 6_000 + nth]);
    // A link that is not read for two seconds is dead, so a busy machine must do without the pauses.
    let hurry_at = Instant::now() + Duration::from_millis(700);
    for nth in 0..2000 {
        assert!(a.peers.send(1, CHANNEL, message(nth)));
        if Instant::now() < hurry_at {
            std::thread::sleep(Duration::from_micros(150));
        }
    }
    (0..2000).for_each(|nth| assert!(b.message() == message(nth)));
}

#[test]
fn a_restart_is_reported_and_the_link_comes_back() {
    let (a, b, again) = Node::pair();
    drop(b);
    eventually(|| (!a.peers.send(1, CHANNEL, "lost".into())).then_some(()));
    a.inbox.try_iter().for_each(drop);
    let b = Node::start(again);
    // As the gateway does: send again on each reset, and at no other time.
    while !{
        assert_eq!(a.inbox.recv_timeout(PATIENCE).unwrap(), Incoming::LinkReset);
        a.peers.send(1, CHANNEL, "again".into())
    } {}
    assert_eq!(b.inbox.recv_timeout(PATIENCE).unwrap(), Incoming::LinkReset);
    assert_eq!(b.message(), "again");
}

#[test]
fn a_peer_that_stops_reading_fills_a_bounded_queue_and_loses_its_link() {
    let (a, b, _) = Node::pair();
    let (sender, control) = sync_channel(64);
    a.peers.on(Channel::Control, |_, _| {});
    b.peers.on(Channel::Control, move |_, incoming| drop(sender.send(incoming)));
    let piece = Bytes::from(vec![0; 256 << 10]);
    let taken = (0..4000).filter(|_| a.peers.send(1, CHANNEL, piece.clone())).count();
    assert!(taken < 1000, "{taken} pieces were taken");

    eventually(|| a.peers.send(1, Channel::Control, "beat".into()).then_some(()));
    eventually(|| {
        control.try_iter().find(|incoming| *incoming == Incoming::Message("beat".into()))
    });
    a.inbox.try_iter().for_each(drop);
    eventually(|| {
        a.peers.send(1, CHANNEL, piece.clone());
        a.inbox.try_recv().ok()
    });
}

#[test]
fn a_node_of_another_cluster_is_refused_as_such() {
    let members = members(2);
    let nodes =
        [0, 1].map(|id| Node::start(options(id, &members, &Authority::generate().unwrap())));
    nodes[0].await_problem(1, "another cluster");
    nodes[1].await_problem(0, "another cluster");
}

#[test]
fn a_node_of_another_genesis_is_refused_as_such() {
    let (members, authority) = (members(2), Authority::generate().unwrap());
    let a = Node::start(options(0, &members, &authority));
    let b =
        Node::start(Options { genesis: B256::repeat_byte(7), ..options(1, &members, &authority) });
    a.await_problem(1, "another genesis");
    b.await_problem(0, "another genesis");
    assert_eq!(a.peers.call(1).err().map(|error| error.kind()), Some(ErrorKind::PermissionDenied));
}

#[test]
fn a_node_cannot_use_another_nodes_certificate_or_address() {
    let (members, authority) = (members(3), Authority::generate().unwrap());
    let borrowed = Options { id: 2, ..options(1, &members, &authority) };
    assert!(Peers::start(borrowed).err().unwrap().to_string().contains("not issued to node 2"));

    let listen = options(1, &members, &authority).listen;
    let _misplaced = Node::start(Options { listen, ..options(2, &members, &authority) });
    Node::start(options(0, &members, &authority)).await_problem(1, "another node answers");
}

#[test]
fn a_node_is_reached_at_the_address_that_it_gives() {
    let (all, authority) = (members(3), Authority::generate().unwrap());
    let unaware = Members(all.0[..1].to_vec());
    let mut outdated = Members(all.0[..2].to_vec());
    outdated.0[1].address = all.0[2].address.clone();
    for members in [unaware, outdated] {
        let a = Node::start(Options { members, ..options(0, &all, &authority) });
        let b = Node::start(options(1, &all, &authority));
        a.await_link(1);
        assert!(a.peers.send(1, CHANNEL, "found".into()));
        assert_eq!(b.message(), "found");
    }
}

#[test]
fn a_call_is_served_whatever_else_knocks() {
    let (a, b, options) = Node::pair();
    assert!(a.peers.call(1).is_err());
    b.peers.serve(|from, connection| {
        let request = connection.receive()?;
        connection.send(&[&[from as u8][..], &request])
    });
    let _silent = TcpStream::connect(&options.listen).unwrap();
    TcpStream::connect(&options.listen).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut call = a.peers.call(1).unwrap();
    call.send(&[b"echo"]).unwrap();
    assert_eq!(call.receive().unwrap(), [0][..]);
    assert_eq!(call.receive().unwrap(), "echo");
    assert!(call.receive().is_err());
}

#[test]
fn a_saved_authority_issues_keys_that_earlier_nodes_accept() {
    let (members, dir) = (members(2), tempfile::tempdir().unwrap());
    let authority = Authority::generate().unwrap();
    authority.save(dir.path()).unwrap();
    Authority::load(dir.path()).unwrap().issue(1).unwrap().save(dir.path()).unwrap();
    let credentials = Credentials::load(dir.path()).unwrap();
    let _b = Node::start(Options { credentials, ..options(1, &members, &authority) });
    Node::start(options(0, &members, &authority)).await_link(1);
}

#[test]
fn a_host_name_is_resolved() {
    let (mut members, authority) = (members(2), Authority::generate().unwrap());
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    members.0[1].address = format!("localhost:{port}");
    let _b = Node::start(options(1, &members, &authority));
    Node::start(options(0, &members, &authority)).await_link(1);
}

#[test]
fn nodes_link_only_while_their_versions_overlap() {
    let (members, authority) = (members(2), Authority::generate().unwrap());
    let a = Node::start(options(0, &members, &authority));
    let newest = Versions::SUPPORTED.newest;
    let from = |oldest| Profile { versions: Versions { oldest, newest: newest + 1 } };
    a.peers.set_profile(from(newest + 1));
    let b = Node::start(options(1, &members, &authority));
    a.await_problem(1, "no common cluster version");
    b.await_problem(0, &format!("node 0 at version {}", newest + 1));
    assert!(b.peers.keyring().rebuffed().is_some() && a.peers.keyring().rebuffed().is_none());

    a.peers.set_profile(from(newest));
    b.await_link(0);
    assert_eq!(b.peers.profile(0), Some(from(newest)));
}

#[test]
fn a_node_of_any_version_gets_news() {
    let (old, new, _) = Node::pair();
    let later = Versions::SUPPORTED.newest + 1;
    new.peers.set_profile(Profile { versions: Versions { oldest: later, newest: later } });
    for service in [Service::News, Service::Copies] {
        new.peers.serve_for(service, |_, call| call.send(&[b"news"]));
    }
    assert_eq!(old.peers.call_for(Service::News, 1).unwrap().receive().unwrap(), "news");
    assert!(old.peers.call(1).is_err());
}

#[test]
fn an_alert_from_a_listener_that_has_shown_no_certificate_is_no_rebuff() {
    let (members, authority) = (members(2), Authority::generate().unwrap());
    let stranger = TcpListener::bind(&members.0[1].address).unwrap();
    let peers = Peers::start(options(0, &members, &authority)).unwrap();
    let call = std::thread::spawn(move || {
        peers.call_at(Service::News, &members.0[1]).map(drop).unwrap_err()
    });
    let mut stream = stranger.accept().unwrap().0;
    // A fatal `certificate_revoked`.
    stream.write_all(&[21, 3, 3, 0, 2, 2, 44]).unwrap();
    let error = call.join().unwrap();
    assert!(error.to_string().contains("revoked") && Rebuff::of(&error).is_none(), "{error}");
}

#[test]
fn a_renewal_keeps_the_nodes_own_links_and_ends_those_of_a_copy_of_its_old_key() {
    let (members, authority) = (members(2), Authority::generate().unwrap());
    let own = options(1, &members, &authority);
    let (listen, credentials) = ("127.0.0.1:0".into(), own.credentials.clone());
    let copy =
        Peers::start(Options { listen, credentials, ..options(1, &members, &authority) }).unwrap();
    let [other, renewed] =
        [options(0, &members, &authority), own].map(|it| Peers::start(it).unwrap());
    let echo = |_, call: &mut Connection| loop {
        call.set_timeout(Duration::from_secs(600))?;
        let message = call.receive()?;
        call.send(&[message])?;
    };
    other.serve(echo);
    renewed.serve(echo);
    let works = |call: &mut Connection| call.send(&[b"?"]).and_then(|()| call.receive()).is_ok();
    let mut calls = [renewed.call(0), other.call(1), copy.call(0)].map(Result::unwrap);
    assert_eq!(calls.each_mut().map(works), [true; 3]);

    let subject = Subject::node(1, None, Validity { issued: 1 << 31, ends: 1 << 32 });
    let certificate = authority.certify(&subject, &renewed.keyring().make_key().unwrap()).unwrap();
    renewed.install(certificate, tempfile::tempdir().unwrap().path()).unwrap();
    let change = other.keyring().roots().trust.granting(Holder::Node(1), subject.grant());
    other.keyring().learn(&change).unwrap();
    assert_eq!(calls.each_mut().map(works), [true, true, false]);
    assert!(copy.call(0).is_err() && renewed.call(0).is_ok());
}
