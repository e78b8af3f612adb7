//! Keeps a follower's cache like the leader's, for the day it leads.
//!
//! What a block wrote counts as used here. Those values are still in the store's write buffer, so
//! it costs no disk read. The *heir*, which stands first when the leader goes, takes every block.
//! The others take a sample, which finds the same hot keys more slowly.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_state::{State, Use, Want};
use forewarn_types::{Niceness, Witnesses, Write};

const SAMPLE_EVERY: u64 = 16;
/// Blocks that come while this many wait are skipped.
const QUEUED_MAX: usize = 8;
const POLL_EVERY: Duration = Duration::from_millis(1);

/// Its thread ends when it is dropped.
pub(crate) struct Standby {
    blocks: SyncSender<Arc<Block>>,
}

impl Standby {
    pub fn start(state: State) -> io::Result<Self> {
        let (sender, blocks) = sync_channel::<Arc<Block>>(QUEUED_MAX);
        thread::Builder::new().name("standby".into()).spawn(move || {
            Niceness::Upkeep.set();
            let (mut reader, witnesses) = (state.reader(), Witnesses::NONE);
            let (priority, usage) = (Priority::Query, Use::Real);
            let want = |it: &Write| Want {
                key: it.key,
                token: 0,
                priority,
                usage,
                witnesses,
                testify: None,
            };
            for block in blocks {
                reader.read(&Vec::from_iter(block.writes.iter().map(want)), drop);
                // Only keys that were flushed in the meantime are read.
                while reader.in_flight() > 0 {
                    thread::sleep(POLL_EVERY);
                    reader.poll(drop);
                }
            }
        })?;
        Ok(Self { blocks: sender })
    }

    /// Takes a block that this node has just applied as a follower.
    pub fn follow(&self, block: Arc<Block>, is_heir: bool) {
        if is_heir || block.number().is_multiple_of(SAMPLE_EVERY) {
            let _ = self.blocks.try_send(block);
        }
    }
}
