//! What the cache's threads share. In this crate's unit tests these are shuttle's, which explores
//! the orders in which threads can reach them.

#[cfg(not(test))]
pub(crate) use std::sync::atomic::AtomicU64;

#[cfg(not(test))]
pub(crate) use parking_lot::Mutex;

#[cfg(test)]
pub(crate) use shuttle::sync::atomic::AtomicU64;

#[cfg(test)]
pub(crate) struct Mutex<T>(shuttle::sync::Mutex<T>);

#[cfg(test)]
impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(shuttle::sync::Mutex::new(value))
    }

    /// Only prefetching tries, which changes nothing and would multiply the orders to explore.
    pub fn try_lock(&self) -> Option<shuttle::sync::MutexGuard<'_, T>> {
        None
    }

    pub fn lock(&self) -> shuttle::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}
