//! The one execution function, [`Machine::execute`], and ways to do its work ahead of time.
//!
//! Execution is a pure function of a transaction, a block's environment and the values that it
//! reads through a [`StateView`]. It changes nothing: it returns the writes, and the caller decides
//! what becomes of them. The leader, its scouts, the followers, the audit and replay all run this
//! code, so they can differ only in what they let it read.

mod allowlist;
mod code_room;
pub mod differences;
mod digests;
mod environment;
mod gauge;
mod machine;
mod modexp;
mod planted;
mod preimages;
mod program;
mod refusal;
mod rehearsal;
mod repeats;
mod sandbox;
mod steering;
mod stretch;
mod supervision;
mod system;
mod view;
mod writes;

pub use digests::{Digests, Inputs};
pub use machine::{Checks, Executed, Failure, Machine};
pub use preimages::Preimages;
pub use program::{
    Conclusion, Entry, Exit, Mismatch, ProgramId, Programs, Run, Runner, Stage, TOGETHER, Tape,
    Totals, Turn,
};
pub use refusal::{check_funds, precheck, precheck_for_any_rules};
pub use rehearsal::{Rehearsal, Rehearser};
pub use sandbox::{
    CallError, Frames, OpcodeOptions, PrestateOptions, RulesAt, Sandbox, Simulated,
    SimulationOptions, Tracer, check_request,
};
pub use view::{MemoryState, StateView, Unavailable};
