//! Both ends of a witnessed hint: a follower makes a witness of the bucket that it reads, and the
//! leader takes a value from it if its own [`Sums`](crate::sums::Sums) agree. Both work in batches,
//! so that their hashes fill the processor's lanes.

mod check;
mod kept;
mod make;
mod tokens;

pub(crate) use self::check::{Hearing, Verdict};
pub(crate) use self::kept::Kept;
pub(crate) use self::make::{Drafts, bare};
pub(crate) use self::tokens::{Tokens, mark};
