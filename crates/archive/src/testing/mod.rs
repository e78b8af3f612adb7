//! Stand-ins for tests and fuzzing.

mod chain;
mod memory;
mod server;

pub use chain::Chain;
pub use memory::{Memory, Shelf};
pub use server::S3Server;

use crate::{Checkpoint, Seal, checkpoint, part};

/// Gives `input` to each decoder.
pub fn decode(input: &[u8]) {
    if let Ok(seal) = minicbor::decode::<Seal>(input) {
        assert_eq!(Seal::decode(&seal.encode()).ok().as_ref(), Some(&seal));
        seal.names().for_each(|name| _ = name.to_string());
    }
    let _ = (Seal::decode(input), minicbor::decode::<Checkpoint>(input));
    let _ = checkpoint::entries(&[b"FWSTATE\x01", input].concat(), |_, _| ());
    for table in [input, &[b"FWPART\0\x01", input].concat()] {
        let rows = part::blocks(table).unwrap_or_default();
        assert!(rows.is_sorted_by(|one, next| one.range.end <= next.range.start));
    }
}
