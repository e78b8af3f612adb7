//! What a client is told.

use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_types::Refusal;

#[derive(Clone, Debug)]
pub struct Submitted {
    pub hash: B256,
    /// The block and the index in it. Always present after [`crate::gateway::Wait::Receipt`].
    pub included: Option<(Arc<Block>, usize)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitError {
    Refused(Refusal),
    /// No verdict came in time. The transaction may still be applied.
    Unknown {
        hash: B256,
    },
    /// The node is recovering, halted or stopping, and did not take the transaction.
    Unavailable,
}
