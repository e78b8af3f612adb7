//! A path's slice: the part of it that can differ between a worker and the executor.
//!
//! A word *moves* if it comes from the block's time or number, or from a key that the path writes.
//! Any other is *still*, and a worker's kit brings those that the slice uses. Two things keep them right:
//!
//! - Every other key is *watched*. If one has changed, the run leaves its slice.
//! - A moving word that goes into a key or a digest is *pinned*: it must be the worker's, and all that
//!   follows from it is then still.
//!
//! Where either fails often, the path is [cut](cut) again, more loosely ([`cuts`]). The key's value
//! then moves too, or the slice has the digests and *picks* the keys that follow from the word.
//!
//! A slice is plain data, and names nothing in its path. One that passes [`Slice::check`] can be run with any
//! kit that fits, on any values, in bounded time and without a panic.

mod check;
mod cut;
mod cuts;

use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::U256;

pub use self::cut::Cut;
pub use self::cuts::{Cause, Cuts};
use super::path::{Digesting, Ending, Guard, Needs, Operation, Register, Target};
use super::set::Set;

/// Its registers are the constants, the inputs, what reads and digests give, and then one for each
/// operation. Reads keep their path's numbers. It is aligned so that it shares no cache line with
/// the count of its kits.
#[derive(Clone, Debug, Default)]
#[repr(align(128))]
pub struct Slice {
    pub constants: Vec<U256>,
    /// A kit has so many words, and the first `inputs` go into registers.
    pub kit_words: usize,
    pub inputs: usize,
    /// The register of the first operation.
    pub first_result: usize,
    /// The reads whose values must be the worker's.
    pub watched: Vec<u16>,
    /// Those whose keys are the worker's, and whose values move.
    pub live: Vec<Load>,
    pub stages: Vec<Stage>,
    pub operations: Vec<Operation>,
    pub pins: Vec<Pin>,
    pub guards: Vec<Guard>,
    pub digests: Vec<Digesting>,
    pub picks: Vec<Pick>,
    /// Each read's [`first`](super::path::Read::first), and whether any is another read.
    pub firsts: Vec<u16>,
    pub shares_keys: bool,
    pub needs: Arc<[Set]>,
    /// Its logs are made later, so they number words in their own way: the constants, all of the
    /// kit's, and then those of the `logged` registers.
    pub ending: Ending,
    pub logged: Vec<Register>,
    /// What its digests may take, in plain operations.
    pub spare_work: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub read: u16,
    pub target: Target,
    pub is_written: bool,
}

/// A read whose key is computed at the turn.
#[derive(Clone, Copy, Debug)]
pub struct Pick {
    pub load: Load,
    pub address: Register,
    pub slot: Option<Register>,
    pub needs: Needs,
    pub picks_keys: bool,
}

/// Holds if the word that was computed equals the kit's.
#[derive(Clone, Copy, Debug)]
pub struct Pin {
    pub words: [Register; 2],
    /// What its [`Cause`] calls it.
    pub source: Register,
}

/// Its parts of the slice's lists, in the order in which they are done.
#[derive(Clone, Debug, Default)]
pub struct Stage {
    pub operations: Range<usize>,
    pub pins: Range<usize>,
    pub guards: Range<usize>,
    pub digests: Range<usize>,
    pub picks: Range<usize>,
}
