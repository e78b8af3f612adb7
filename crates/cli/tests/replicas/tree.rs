//! Replicas as sources, and a mock replica that sends what no real one would.

use alloy_primitives::{Address, U256};
use forewarn_audit::Difference;
use forewarn_config::NodeFolder;
use forewarn_peers::{Connection, Credentials, Options, Peers, Service};
use forewarn_replica::Message;
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Entry, LogId, Members, Payload};
use serde_json::json;

use crate::harness::{Devnet, Signal, Wallet, eventually};
use crate::{cluster, source_of};

const PAYEE: Address = Address::repeat_byte(0x77);

/// Two followers feed eight.
#[test]
fn a_replica_that_no_follower_has_room_for_pays_and_reads_through_another() {
    let (mut devnet, mut wallet) = (cluster(4, 0, &["--worker-threads", "1"]), Wallet::new(0));
    let absent = devnet.follower();
    devnet.end_node(absent, Signal::KILL);
    (4..13).for_each(|id| devnet.add_replica(id));
    // It need not be the last: one that is added in the middle of its search may get to a replica first.
    let (id, source) = eventually("one follows another", || {
        let sources = Vec::from_iter((4..13).map(|id| (id, source_of(&devnet, id))));
        let fed = |follower| sources.iter().filter(|it| it.1 == follower).count();
        sources.iter().rfind(|it| it.1 >= 4).copied().filter(|_| (0..4).all(|it| fed(it) <= 4))
    });
    devnet.client(id).send(&wallet.pay(PAYEE, 1));
    devnet.client(devnet.leader()).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(id).balance(PAYEE, &json!("pending")), U256::from(2));
    devnet.signal(source, Signal::STOP);
    devnet.client(id).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(id).balance(PAYEE, &json!("pending")), U256::from(3));
    devnet.signal(source, Signal::CONT);
}

/// With the keys of replica `id`, which must be stopped.
pub fn mock(devnet: &Devnet, id: u8) -> Peers {
    let folder = NodeFolder::new(devnet.node_dir(id));
    let (config, credentials) = (folder.load_config().unwrap(), Credentials::load(&folder.keys()));
    Peers::start(Options {
        id: id.into(),
        listen: config.listen.peers,
        members: config.cluster.members,
        credentials: credentials.unwrap(),
        genesis: config.cluster.genesis,
    })
    .unwrap()
}

/// The calls down and up, from the start of the log.
pub fn join(replica: &Peers, source: u8) -> Option<[Connection; 2]> {
    let join = [Message::Join(7, 1).to_bytes()];
    let mut down = replica.call_for(Service::Downlink, source.into()).ok()?;
    down.send(&join).ok()?;
    let Ok(Message::Entries(..)) = Message::from_bytes(&down.receive().ok()?) else { return None };
    let mut up = replica.call_for(Service::Uplink, source.into()).ok()?;
    up.send(&join).ok()?;
    Some([down, up])
}

/// Whether the source has gone on to a later question, or has ended the session.
fn survives(replica: &Peers, source: u8, message: &Message) -> bool {
    let [mut down, mut up] = eventually("it is taken", || join(replica, source));
    let frame = [message.to_bytes(), Message::AskHead(1).to_bytes()].concat();
    while up.send(&[&frame]).is_ok() {
        let Ok(frame) = down.receive() else { break };
        let mut reader = Reader::new(&frame);
        while reader.remaining() > 0 {
            if let Message::Head(..) = reader.read().unwrap() {
                return true;
            }
        }
    }
    false
}

#[test]
fn a_replica_cannot_halt_the_members_change_them_or_hold_them_up() {
    let (mut devnet, mut wallet) = (cluster(4, 1, &[]), Wallet::new(0));
    devnet.client(4).send(&wallet.pay(PAYEE, 1));
    devnet.end_node(4, Signal::KILL);
    let (replica, source) = (mock(&devnet, 4), devnet.follower());

    let mut halt = forewarn_audit::Message::Halt(Default::default());
    if let forewarn_audit::Message::Halt(it) = &mut halt {
        it.confirm(Difference { block: 1, what: "made up".into() });
    }
    assert!(survives(&replica, source, &Message::Audit(halt.to_bytes())));
    let id = LogId { term: 99, index: 2 };
    let dismissal = vec![Entry { id, payload: Payload::Members(Members::default()) }];
    assert!(!survives(&replica, source, &Message::Entries(LogId { term: 0, index: 1 }, dismissal)));
    assert!(replica.call_for(Service::Orders, source.into()).is_err());
    assert!(join(&replica, devnet.leader()).is_none());

    // It keeps its session alive, and reads nothing.
    let [_down, mut up] = eventually("it is taken", || join(&replica, source));
    for id in (0..4).cycle().take(40) {
        let _ = up.send(&[Message::AskHead(id.into()).to_bytes()]);
        devnet.client(id).send(&wallet.pay(PAYEE, 1));
    }
    replica.stop();
    devnet.start_node(4);
    devnet.wait_until_serving(4);
    assert_eq!(devnet.client(4).balance(PAYEE, &json!("pending")), U256::from(41));
    eventually("all is well", || devnet.problems().is_empty().then_some(()));
}
