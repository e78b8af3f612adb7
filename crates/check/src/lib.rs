//! Checks a block in shares, each on the follower that already has its transactions' values.
//! Nothing here has a thread, clock, disk or socket.
//!
//! A block's [trail](forewarn_block::Trail) says which transactions wrote each key, and what each
//! left there. A checker runs one transaction under plain revm. For each key it takes what an earlier
//! transaction of the block is said to have left, or else **its own** value from before the block.
//! The outcome must be the block's, the writes must be exactly those that the trail gives that
//! transaction, and the block's old value of a key must be the checker's.
//!
//! **If every share passes, the block is right**, by induction. The first transaction reads only
//! the checker's own state, so its writes are true. If those of all earlier transactions are true and
//! complete, so are the next one's reads, and so its writes. Each key of the write set has a writer, so
//! its old and new values are true too. One share checks that the roots follow from all that.
//!
//! The same step carries the argument across blocks. So a check may begin before its block, or those
//! before it, are committed or applied: a [`Window`] lays their write sets over the applied state. A
//! block is proved only once every share of it, and of all before it, has passed. The [`Schedule`]
//! keeps that position, and the [`Tally`] puts it in the log.

#![forbid(unsafe_code)]

mod claims;
mod difference;
mod foresight;
mod paces;
mod places;
mod reads;
mod roots;
mod schedule;
mod stamps;
mod subject;
mod tally;
mod votes;
mod window;

pub use claims::{Claims, unfold_trail};
pub use difference::{Difference, Finding, check_old};
pub use reads::Reads;
pub use roots::{check_header, check_state_root};
pub use schedule::{Schedule, Timing};
pub use subject::{Groundwork, Subject, check_deadline};
pub use tally::{Ruling, Tally};
pub use votes::{Mark, Report, Task, Verdict, Vote};
pub use window::{Lineage, Window};
