//! How the independent parts of sealing are run.

/// Runs two jobs, and may give the first to another thread.
pub trait Hands {
    fn both<A: Send, B>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B,
    ) -> (A, B);
}

/// The calling thread does everything.
pub struct Alone;

impl Hands for Alone {
    fn both<A: Send, B>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B,
    ) -> (A, B) {
        (first(), second())
    }
}
