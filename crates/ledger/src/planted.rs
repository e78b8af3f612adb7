//! A bug that `forewarn bench --faults` must catch: reads see a block that is not committed yet.

use std::sync::Arc;

use forewarn_block::Block;
use forewarn_types::{Key, Value, planted};
use parking_lot::Mutex;

static NEWEST_SEALED: Mutex<Option<Arc<Block>>> = Mutex::new(None);

pub fn note_sealed(block: &Arc<Block>) {
    if planted("uncommitted-read") {
        *NEWEST_SEALED.lock() = Some(block.clone());
    }
}

pub(crate) fn uncommitted_value(head: u64, key: &Key) -> Option<Value> {
    let block = NEWEST_SEALED.lock().clone().filter(|block| block.number() > head)?;
    Some(block.write(key)?.new.clone())
}
