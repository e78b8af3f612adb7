//! Carries a node's links over to its new key, so that the end of the old one breaks none of them.
//!
//! ```text
//! a call for a renewal   the ids of the caller's connections with the other node, 32 bytes each; an empty answer
//! ```
//!
//! The call is made with the new key, which so vouches for them. Those that a thief opened with the old key
//! are not listed, and end with it. Were all to end, a leader's followers would take it for dead.

use std::path::Path;
use std::{io, thread};

use forewarn_types::NodeId;

use crate::{Connection, Keyring, Peers, Service};

/// Far more ids than two nodes have connections.
const IDS_BYTES_MAX: usize = 64 << 10;

impl Peers {
    /// Goes over to the key that the keyring last made, and saves that in `dir`.
    pub fn install(&self, certificate: String, dir: &Path) -> io::Result<()> {
        let vouch = |peer| {
            if let Err(error) = self.vouch(peer) {
                tracing::info!(peer, "its links will be made anew with the new key: {error}");
            }
        };
        self.keyring().install(certificate, dir, || {
            thread::scope(|scope| {
                for peer in self.keyring().connected() {
                    let _ = thread::Builder::new().spawn_scoped(scope, move || vouch(peer));
                }
            });
        })
    }

    fn vouch(&self, peer: NodeId) -> io::Result<()> {
        let ids = self.keyring().connections_with(peer);
        if ids.is_empty() {
            return Ok(());
        }
        let mut call = self.call_for(Service::Renewal, peer)?;
        call.send(&[ids.concat()])?;
        call.receive_within(0).map(drop)
    }
}

pub(crate) fn serve(keyring: &Keyring, call: &mut Connection) -> io::Result<()> {
    let ids = call.receive_within(IDS_BYTES_MAX)?;
    keyring.carry_over(ids.as_chunks().0, call)?;
    call.send(&[b""])
}
