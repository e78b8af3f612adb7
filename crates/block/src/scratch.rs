//! Buffers for work in passing. The one used last is handed out first, so it is probably still in
//! the processor's cache, where a new one would be missed line by line, or even faulted in.

use std::ops::{Deref, DerefMut};
use std::sync::Mutex;

const SPARES_MAX: usize = 8;
/// A larger buffer is freed after use.
const SPARE_BYTES_MAX: usize = 4 << 20;

static SPARES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

pub(crate) struct Scratch(Vec<u8>);

impl Scratch {
    pub fn empty() -> Self {
        Self(SPARES.lock().ok().and_then(|mut spares| spares.pop()).unwrap_or_default())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if self.0.capacity() <= SPARE_BYTES_MAX
            && let Ok(mut spares) = SPARES.lock()
            && spares.len() < SPARES_MAX
        {
            self.0.clear();
            spares.push(std::mem::take(&mut self.0));
        }
    }
}

impl Deref for Scratch {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}
