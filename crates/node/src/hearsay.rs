//! A node that may have missed a revocation asks its peers, before it obeys a named operator.
//!
//! ```text
//! a call about trust   nothing, and then the other node's `Trust`
//! ```
//!
//! What it hears is not kept, since any one peer's keys may be stolen. Silence refuses nobody: a forced start is
//! ordered at nodes that reach no other.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_cluster::Trust;
use forewarn_peers::{Peers, Service, Subject};
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

/// For the peers' answers. Well within the time for which an order to force a start lasts.
const PATIENCE: Duration = Duration::from_millis(700);
/// They are asked again no sooner.
const LIFE: Duration = Duration::from_secs(5);
const TRUST_BYTES_MAX: usize = 256 << 10;

/// What they last said, and when.
#[derive(Default)]
pub(crate) struct Hearsay(Mutex<Option<(Instant, Trust)>>);

pub(crate) fn serve(peers: &Peers) {
    let keyring = peers.keyring().clone();
    peers.serve_for(Service::Trust, move |_, call| call.send(&[keyring.roots().trust.to_bytes()]));
}

impl Hearsay {
    /// Whether any peer refuses that certificate.
    pub fn is_against(&self, who: &Subject, peers: &Peers) -> bool {
        let Some(holder) = &who.holder else { return false };
        let mut heard = self.0.lock();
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
