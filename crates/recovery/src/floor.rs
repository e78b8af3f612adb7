//! How much of its log a node keeps. No I/O.
//!
//! A node holds all that no archive does, all that its own start needs, and a window of the newest. Its
//! log's base moves up to the *floor* that those leave, or down until it holds the first of them.

use forewarn_types::{Position, planted};

/// Whether a log that begins at `base` goes back far enough to open a store that is at `store`, which
/// reads its last block and the `blocks_before`.
pub fn supports(base: Position, store: Position, blocks_before: u64) -> bool {
    holds(base, store.block.saturating_sub(blocks_before))
}

/// Whether a log that begins at `base` goes back as far as that block.
pub fn holds(base: Position, block: u64) -> bool {
    base.index == 0 || base.block < block
}

/// Each block that is named here stays.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// The last that is safe in archives, or 0. The next period is made from the entry after it.
    pub safe_block: u64,
    /// The oldest store that may be opened with this log: the saved one, or one that a peer is copying.
    pub store: Position,
    /// See [`supports`].
    pub blocks_before: u64,
    /// The first that the checks or the index have yet to deal with.
    pub unfinished_block: u64,
    /// So many sealed segments stay whatever else holds. One does anyway, as its footer repeats the base's shape.
    pub window_segments: usize,
}

impl Needs {
    /// The last of a log's `starts` at which it may begin. `None` if nothing before the first may be dropped.
    pub fn floor(&self, starts: &[Position]) -> Option<Position> {
        let outside = starts.len().saturating_sub(self.window_segments.max(1)).max(1);
        let may_begin = |at: &&Position| {
            (holds(**at, self.safe_block) || planted("trimming-outruns-the-archive"))
                && holds(**at, self.unfinished_block)
                && (supports(**at, self.store, self.blocks_before)
                    || planted("trimming-outruns-the-store"))
        };
        starts.iter().take(outside).take_while(may_begin).last().copied().filter(|it| it.index > 0)
    }
}

/// Tells when a running node should see whether its peers have dropped the entries that it needs next.
#[derive(Clone, Debug, Default)]
pub struct Headway {
    committed: u64,
    /// The most that any leader has called committed.
    heard: u64,
    since_ms: u64,
}

impl Headway {
    /// Time for a leader to get the entries from another node.
    const PATIENCE_MS: u64 = 1_000;

    /// True now and then, while a node that has `committed` is behind what it has `heard` and gains nothing.
    /// If a peer's base is then past `committed`, the node must start again, and so copy what it lacks.
    pub fn is_stuck(&mut self, now_ms: u64, committed: u64, heard: u64) -> bool {
        let is_waiting = committed == self.committed && committed < self.heard;
        let is_stuck = is_waiting && now_ms >= self.since_ms + Self::PATIENCE_MS;
        if is_stuck || !is_waiting {
            self.since_ms = now_ms;
        }
        (self.committed, self.heard) = (committed, self.heard.max(heard));
        is_stuck && !planted("a-stranded-follower-waits")
    }
}

#[test]
fn each_need_holds_the_floor_down() {
    let at = |block| Position { index: 2 * block, block };
    let starts = [0, 10, 20, 30, 40, 50].map(at);
    let free = Needs {
        safe_block: 99,
        store: at(99),
        blocks_before: 5,
        unfinished_block: 99,
        window_segments: 0,
    };
    for (needs, floor) in [
        (free, Some(40)),
        (Needs { safe_block: 0, ..free }, None),
        (Needs { safe_block: 30, ..free }, Some(20)),
        (Needs { safe_block: 31, ..free }, Some(30)),
        (Needs { store: at(35), ..free }, Some(20)),
        (Needs { store: at(36), ..free }, Some(30)),
        (Needs { unfinished_block: 11, ..free }, Some(10)),
        (Needs { window_segments: 3, ..free }, Some(20)),
        (Needs { window_segments: 9, ..free }, None),
    ] {
        assert_eq!(needs.floor(&starts), floor.map(at), "{needs:?}");
    }
    assert_eq!(Needs { safe_block: 30, ..free }.floor(&starts[3..]), None);
    assert_eq!(Needs { window_segments: 9, ..free }.floor(&starts[3..]), Some(at(30)));
}
