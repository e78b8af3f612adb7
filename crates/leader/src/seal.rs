//! All that sealing is told of a block. The executor gives a [`Cut`] to [`crate::ExecutorHost::seal`], and knows
//! nothing of roots, shares or formats.

use forewarn_block::{Body, Changes, Hands, Shares, Unsealed};
use forewarn_types::{BlockEnv, NodeId};

/// A block's contents, in their final order.
pub struct Cut {
    pub env: BlockEnv,
    pub timestamp_ms: u64,
    pub transactions: Vec<Unsealed>,
    pub gateways: Vec<u64>,
    /// The node that forwarded each, or that rehearsed it.
    pub origins: Vec<NodeId>,
    pub changes: Changes,
}

impl Cut {
    /// All of sealing that needs no parent. See [`Shares::deal`] for `maker` and `followers`.
    pub fn into_body(self, maker: NodeId, followers: &[NodeId], hands: &impl Hands) -> Body {
        let Self { env, timestamp_ms, transactions, gateways, origins, changes } = self;
        #[cfg(feature = "planted-bugs")]
        let transactions = flip_bit(transactions);
        let shares = Shares::deal(env.number, maker, origins, followers);
        Body::shared(env, timestamp_ms, transactions, gateways, shares, changes, hands)
    }
}

/// With `flipped-bit`, spoils the gas of every 300th transaction that this process seals. With
/// `wrong-call`, that of every one to the address of twenty bytes 0x77.
#[cfg(feature = "planted-bugs")]
fn flip_bit(mut all: Vec<Unsealed>) -> Vec<Unsealed> {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static SEALED: AtomicU64 = AtomicU64::new(1);
    if forewarn_types::planted("flipped-bit") {
        let hit = all.iter_mut().filter(|_| SEALED.fetch_add(1, Relaxed).is_multiple_of(300));
        hit.for_each(|it| it.outcome.gas_used ^= 1);
    }
    if forewarn_types::planted("wrong-call") {
        let hit = all.iter_mut().filter(|it| it.raw.windows(20).any(|it| it == [0x77; 20]));
        hit.for_each(|it| it.outcome.gas_used ^= 1);
    }
    all
}
