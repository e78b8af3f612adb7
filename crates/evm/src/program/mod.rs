//! Programs: what a kind of call does, without the EVM.
//!
//! One run of revm is shadowed symbolically (`trace`) and becomes a `path`: a graph of pure
//! functions of the transaction, the block and the state before it, with the guards under which
//! the EVM goes that way, and the writes, logs and gas that result. A path whose guards all hold
//! gives exactly revm's result. The paths of one kind of call to one code form a tree, a program,
//! which says where to go on when a guard fails. The tree is only a way to search: no result
//! depends on it.
//!
//! A worker takes a [`Run`] as far as committed values allow, a level of keys at a time
//! ([`Runner::advance`]). The executor runs only the path's `slice`, the part that can have changed
//! since ([`Runner::take_turn`]). If that does not hold, it searches the tree as a worker does, on
//! the true values. Whatever no path covers is left to revm.
//!
//! `docs/programs.md` says what is covered, and `journal/programs.md` argues that it is exact.

mod budget;
mod call;
pub(crate) mod digest;
mod gas;
mod habits;
mod id;
mod lesson;
mod library;
mod path;
#[cfg(feature = "planted-bugs")]
mod planted;
mod run;
mod runner;
mod set;
mod shelf;
mod slice;
mod trace;
pub(crate) mod word;

pub use id::ProgramId;
pub use library::{Mismatch, Programs, Totals};
pub use run::{Conclusion, Entry, Exit, Run, Stage, Tape, Turn};
pub use runner::{Runner, TOGETHER};

/// What bounds the cost of programs. A transaction past a limit is left to revm.
mod limits {
    /// A call's data.
    pub const DATA_BYTES_MAX: usize = 32 << 10;
    /// Addresses and keys in an access list, which is searched for each cold access.
    pub const LISTED_MAX: usize = 256;
    /// The work of one trace, in instructions. Copying a word, or a look-up, counts as one.
    pub const TRACE_STEPS_MAX: usize = 120_000;
    /// The memory of one call frame.
    pub const MEMORY_BYTES_MAX: usize = 63 << 10;
    pub const DEPTH_MAX: usize = 24;
    /// The work of looking for where one branch joins again, and for all of a trace's.
    pub const JOIN_STEPS_MAX: usize = 12_000;
    pub const WALKED_MAX: usize = 200_000;
    /// Branches within the arms of branches.
    pub const JOIN_DEPTH_MAX: usize = 6;
    /// The ways of branches that a program remembers.
    pub const WAYS_MAX: usize = 8 << 10;
    /// A path's reads. Each new key is compared with all the others.
    pub const READS_MAX: usize = 512;
    /// A path's registers, guards, events and logs together.
    pub const OPERATIONS_MAX: usize = 48 << 10;
    /// The operands of all of a path's nodes, which bound the time that compiling takes.
    pub const OPERANDS_MAX: usize = 256 << 10;
    /// The keys that one run may collect, on all the paths that it tries.
    pub const RUN_KEYS_MAX: usize = 2 * READS_MAX;
    /// The work of one pass, over all the paths that it tries, in operations. It comes to about 0.4 ms
    /// or a dozen signatures, and bounds the executor's time for a transaction.
    pub const WORK_MAX: usize = 40_000;
    /// What each byte of a call's data adds to that and to a trace's steps, since a long call is many short ones.
    pub const WORK_PER_BYTE: usize = 16;

    pub fn work_max(data_bytes: u32) -> usize {
        WORK_MAX + WORK_PER_BYTE * data_bytes as usize
    }

    /// The library. When it is full, a new path replaces those that are least used.
    pub const PATHS_MAX: usize = 2048;
    pub const LIBRARY_BYTES_MAX: usize = 128 << 20;
    /// The paths for one selector and length of data.
    pub const FAMILY_PATHS_MAX: usize = 1024;
    /// One path, with the code that it ran.
    pub const PATH_BYTES_MAX: usize = 1 << 20;
    /// Programs that may disagree with revm before the library gives up on all of them.
    pub const RETIRED_MAX: usize = 64;

    const _: () = assert!(READS_MAX <= super::set::Set::SIZE);
    // A path counts all of these in sixteen bits.
    const _: () = assert!(DATA_BYTES_MAX >> 16 == 0 && MEMORY_BYTES_MAX >> 16 == 0);
    const _: () = assert!(OPERATIONS_MAX >> 16 == 0);
}
