//! Has the other members try large packets, once a link for payments is jammed. An idle link shows nothing, and
//! no link of a node's own shows whether any other node is better off.
//!
//! ```text
//! a trial     zeros, and then an empty frame back
//! a request   the id of a third member as JSON, and then whether trials reached the caller and that one
//! ```
//!
//! Each has a connection of its own, so one that jams holds up nothing else.

use std::time::Duration;
use std::{io, thread};

use forewarn_peers::{Peers, Service};
use forewarn_types::NodeId;

/// More than a jumbo frame.
const TRIAL_BYTES: usize = 16 << 10;
/// Two trials have failed by then.
const PATIENCE: Duration = Duration::from_secs(10);

/// Where one member's large packets arrive.
#[derive(Clone, Copy)]
pub(super) struct Sounding {
    pub peer: NodeId,
    pub reaches_this: bool,
    pub reaches_another: bool,
}

pub(super) fn serve(peers: &Peers) {
    let own = peers.clone();
    peers.serve_for(Service::Sounding, move |from, call| {
        let frame = call.receive_within(TRIAL_BYTES)?;
        if frame.len() == TRIAL_BYTES {
            return call.send(&[b""]);
        }
        let tried = [from, serde_json::from_slice(&frame)?].map(|id| try_large(&own, id).is_ok());
        call.send(&[serde_json::to_vec(&tried)?])
    });
}

fn try_large(peers: &Peers, to: NodeId) -> io::Result<()> {
    let mut call = peers.call_for(Service::Sounding, to)?;
    call.send(&[[0; TRIAL_BYTES]])?;
    call.receive_within(0).map(drop)
}

/// Asks each of the `members` about this node and the next of them. Those that do not answer are left out.
pub(super) fn take(peers: &Peers, members: &[NodeId]) -> Vec<Sounding> {
    let ask = |(&peer, another): (&NodeId, &NodeId)| -> io::Result<_> {
        let mut call = peers.call_for(Service::Sounding, peer)?;
        call.set_timeout(PATIENCE)?;
        call.send(&[serde_json::to_vec(another)?])?;
        let [reaches_this, reaches_another] =
            serde_json::from_slice(&call.receive_within(TRIAL_BYTES)?)?;
        Ok(Sounding { peer, reaches_this, reaches_another })
    };
    let pairs = members.iter().zip(members.iter().cycle().skip(1)).filter(|it| it.0 != it.1);
    thread::scope(|scope| {
        let start = |pair| thread::Builder::new().spawn_scoped(scope, move || ask(pair)).ok();
        let asked = Vec::from_iter(pairs.filter_map(start));
        asked.into_iter().filter_map(|it| it.join().expect("a call does not panic").ok()).collect()
    })
}
