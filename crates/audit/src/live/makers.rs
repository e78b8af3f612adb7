//! Whether this node made a block. It would execute its own block on the state that made it wrong, and
//! agree. So it passes none.
//!
//! A block with shares names its maker. For earlier ones there is `data/led`, which 0.4.0 wrote:
//!
//! ```text
//! magic "FWLEADER", version 1
//! list   the last terms that this node led, each a varint
//! 32     the BLAKE3 digest of all the above
//! ```

use std::path::Path;

use forewarn_block::Block;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use super::file::{self, Magic};
use crate::Result;

const FILE_NAME: &str = "led";
const MAGIC: Magic = *b"FWLEADER\x01";

#[derive(PartialEq)]
struct Term(u64);

impl Wire for Term {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.varint().map(Self)
    }
}

pub struct Makers {
    id: NodeId,
    led: Vec<Term>,
}

impl Makers {
    pub fn open(id: NodeId, data_dir: &Path) -> Self {
        let path = data_dir.join(FILE_NAME);
        let led = file::read(MAGIC, &path).unwrap_or_else(|error| {
            tracing::warn!("{}: {error}; this node may audit blocks that it made", path.display());
            None
        });
        Self { id, led: led.unwrap_or_default() }
    }

    /// `block` is committed.
    pub fn is_own(&self, ledger: &Ledger, block: &Block) -> Result<bool> {
        Ok(match &block.shares {
            Some(shares) => shares.maker == self.id,
            None => {
                !self.led.is_empty() && self.led.contains(&Term(ledger.term_of(block.number())?))
            }
        })
    }
}
