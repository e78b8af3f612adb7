//! What the test build `next-version` adds to a node. It is also an example of how to add a version.
//!
//! | Kind | Change | Held back by |
//! |---|---|---|
//! | A peer message | The clock's begin with the kind 2, and the sender's last block | [`wrap`] |
//! | A setting | `label` | Nothing: see `config/src/added.rs` |
//! | A command, and the saved state | Each node records its label | `Command::since` |
//! | An archive's object | A seal has version 2, and its period's first block | `ClusterState::version_at` |

use bytes::Bytes;
use forewarn_cluster::Command;
use forewarn_ledger::Ledger;
use forewarn_types::Versions;
use forewarn_types::wire::{Reader, put_varint};

use crate::Node;
use crate::orders::Orders;

const WITH_HEAD: u8 = 2;

pub(crate) fn follow(Node { config, .. }: &Node, orders: &Orders) {
    let (id, Some(label)) = (config.id, config.label) else { return };
    orders
        .pursue(move |state| (state.label(id) != Some(label)).then_some(Command::SetLabel(label)));
}

pub(crate) fn wrap(ledger: &Ledger, message: Bytes) -> Bytes {
    if ledger.cluster().version() < Versions::NEXT {
        return message;
    }
    let mut out = vec![WITH_HEAD];
    put_varint(&mut out, ledger.head_number());
    out.extend(message);
    out.into()
}

/// Takes either form at any version, since the sender may be the first to have applied the raise, or the last.
pub(crate) fn unwrap(message: Bytes) -> Bytes {
    let mut reader = Reader::new(&message);
    let (Ok(WITH_HEAD), Ok(head)) = (reader.byte(), reader.varint()) else { return message };
    metrics::gauge!("forewarn_peer_head").set(head as f64);
    message.slice_ref(reader.rest())
}
