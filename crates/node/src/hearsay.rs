//! A node that may have missed a revocation asks its peers, before it obeys a named operator. One that has yet to
//! serve also asks who may see its status and metrics, since its copy may take hours.
//!
//! ```text
//! a call about trust   nothing, and then the other node's `Trust`, and then its `Access` if it is sure of that
//! ```
//!
//! What it hears of operators is not kept, since any one peer's keys may be stolen. Silence refuses nobody: a forced start is
//! ordered at nodes that reach no other.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_cluster::{Access, Trust};
use forewarn_peers::{Channel, Peers, Service, Subject};
use forewarn_rpc::Backend;
use forewarn_types::tagged;
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::Node;

/// For the peers' answers. Well within the time for which an order to force a start lasts.
const PATIENCE: Duration = Duration::from_millis(700);
/// They are asked again no sooner.
const LIFE: Duration = Duration::from_secs(5);
const TRUST_BYTES_MAX: usize = 256 << 10;
const ACCESS_MAGIC: &[u8; 8] = b"FWHEARD\x01";
const ACCESS_BYTES_MAX: usize = 1 << 20;
/// One peer is asked in each.
const ACCESS_PERIOD: Duration = Duration::from_millis(500);

/// What they last said.
#[derive(Default)]
pub(crate) struct Hearsay {
    trust: Mutex<Option<(Instant, Trust)>>,
    access: Mutex<Option<Arc<Access>>>,
}

pub(crate) fn start(node: &Arc<Node>) -> io::Result<()> {
    let (teller, asker) = (node.clone(), node.clone());
    node.peers.serve_for(Service::Trust, move |_, call| {
        call.send(&[teller.peers.keyring().roots().trust.to_bytes()])?;
        match teller.serving().filter(|_| teller.status().problem(false).is_none()) {
            Some(it) => call.send(&[tagged::seal(ACCESS_MAGIC, it.ledger.cluster().access())]),
            None => Ok(()),
        }
    });
    thread::Builder::new().name("hearsay".into()).spawn(move || follow_access(&asker)).map(drop)
}

/// Until the node serves.
fn follow_access(node: &Node) {
    let Node { peers, hearsay, .. } = node;
    let ask = |id| {
        let mut call = peers.call_for(Service::Trust, id).ok()?;
        call.receive_within(TRUST_BYTES_MAX)
            .ok()
            .filter(|_| call.peer().is_ok_and(|it| !it.is_replica))?;
        tagged::unseal::<Access>(ACCESS_MAGIC, &call.receive_within(ACCESS_BYTES_MAX).ok()?).ok()
    };
    for turn in usize::from(rand::random::<u16>()).. {
        thread::sleep(ACCESS_PERIOD);
        if node.serving().is_some() || node.is_removed() {
            break;
        }
        let mut known = peers.known();
        known.retain(|id| peers.is_replica() || peers.is_connected(*id, Channel::Control));
        let heard = known.iter().cycle().nth(turn % known.len().max(1)).and_then(|id| ask(*id));
        if let Some(heard) = heard.filter(|it| hearsay.access().as_deref() != Some(it)) {
            *hearsay.access.lock() = Some(heard.into());
        }
    }
}

impl Hearsay {
    pub fn access(&self) -> Option<Arc<Access>> {
        self.access.lock().clone()
    }

    /// Whether any peer refuses that certificate.
    pub fn is_against(&self, who: &Subject, peers: &Peers) -> bool {
        let Some(holder) = &who.holder else { return false };
        let mut heard = self.trust.lock();
        heard.take_if(|(at, _)| at.elapsed() > LIFE);
        let (_, trust) = heard.get_or_insert_with(|| (Instant::now(), ask(peers)));
        trust.has_revoked(holder, who.validity.issued)
    }
}

fn ask(peers: &Peers) -> Trust {
    let ((teller, told), until) = (mpsc::channel(), Instant::now() + PATIENCE);
    for id in peers.known() {
        let (peers, teller) = (peers.clone(), teller.clone());
        let ask = move || {
            let answer = peers.call_for(Service::Trust, id).ok()?.receive_within(TRUST_BYTES_MAX);
            teller.send(Trust::from_bytes(&answer.ok()?).ok()?).ok()
        };
        let _ = thread::Builder::new().name("hearsay".into()).spawn(ask);
    }
    drop(teller);
    let mut all = peers.keyring().roots().trust;
    while let Ok(trust) = told.recv_timeout(until - Instant::now()) {
        all.merge(&trust);
    }
    all
}
