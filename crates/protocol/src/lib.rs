//! The messages between each node's gateway and the leader.
//!
//! The leader writes to every gateway at least ten times a second. A gateway then starts a
//! *round*, in which each side numbers its messages. If one goes missing the gateway starts another
//! round, which withdraws what the earlier one left with the leader. So a refusal always concerns
//! the only live copy.
//!
//! A transaction leaves its gateway at once, and its hint follows. Success needs no message: the
//! gateway finds the transaction in a committed block. Only for a duplicate does it write to another gateway.
//!
//! Beside the messages are the rules that both sides follow: [`cost`], [`room`] and [`tags`].

#![forbid(unsafe_code)]

pub mod cost;
mod cue;
mod hint;
mod messages;
pub mod planted;
pub mod room;
mod sparse;
mod stage;
pub mod tags;

pub use self::cue::{Cue, rehearsals_max};
pub use self::hint::{GAS_PER_KEY, HINT_KEYS_MAX, HINT_WITNESS_BYTES_MAX, Hint};
pub use self::messages::{
    ASK_INTERVAL, Downward, Forward, Hinting, ITEMS_MAX, Letter, Message, Recall, Reply, Round,
    Stranded, Upward, Wishes, Word,
};
pub use self::stage::Stage;
