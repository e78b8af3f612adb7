//! The order in which waiting operations reach the device.

use std::collections::VecDeque;

/// Served in this order, except that the last two each keep one turn in sixteen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// The log's writes and fsyncs, which every receipt waits for.
    Log,
    /// A read that execution is known to need.
    Needed,
    /// A read that a hint or a scout suggests.
    Guess,
    /// A client's read.
    Query,
    /// Flushes, compaction and scans.
    Background,
    /// The audit's reads. They come in tens of thousands, and a flush must not queue behind them.
    Audit,
}

impl Priority {
    pub const ALL: [Self; 6] =
        [Self::Log, Self::Needed, Self::Guess, Self::Query, Self::Background, Self::Audit];

    pub fn name(self) -> &'static str {
        ["log", "needed", "guess", "query", "background", "audit"][self as usize]
    }
}

/// A flush that never got a turn would in the end stall every write, so priority is not strict.
const TURNS_PER_ROUND: u32 = 16;

#[derive(Debug)]
pub(crate) struct Queues<T> {
    queues: [VecDeque<T>; Priority::ALL.len()],
    turn: u32,
}

impl<T> Queues<T> {
    pub fn new() -> Self {
        Self { queues: Default::default(), turn: 0 }
    }

    pub fn push(&mut self, priority: Priority, item: T) {
        self.queues[priority as usize].push_back(item);
    }

    /// Returns a partly served item to the head of its queue.
    pub fn put_back(&mut self, priority: Priority, item: T) {
        self.queues[priority as usize].push_front(item);
    }

    pub fn pop(&mut self) -> Option<(Priority, T)> {
        let favoured = match self.turn {
            0 => Priority::Query,
            1 if self.queues[Priority::Background as usize].is_empty() => Priority::Audit,
            1 => Priority::Background,
            _ => Priority::Needed,
        };
        let popped = [Priority::Log, favoured]
            .into_iter()
            .chain(Priority::ALL)
            .find_map(|priority| Some((priority, self.queues[priority as usize].pop_front()?)))?;
        self.turn = (self.turn + 1) % TURNS_PER_ROUND;
        Some(popped)
    }
}
