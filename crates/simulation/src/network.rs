//! Delays, losses and cuts between nodes.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::NodeId;
use rand::RngExt;
use rand::rngs::SmallRng;

/// How badly the network, the disks and the scheduler behave, short of a fault.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub delay_ms_max: u64,
    pub flush_ms_max: u64,
    /// The chance that a message is lost, and the chance that it comes twice.
    pub loss: f64,
    /// The chance that a message is held for up to two seconds, while others pass it.
    pub straggle: f64,
}

impl Weather {
    pub const CALM: Self = Self { delay_ms_max: 1, flush_ms_max: 2, loss: 0.0, straggle: 0.0 };
}

#[derive(Default)]
pub struct Network {
    /// Messages from the first node to the second vanish.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// When each connection last delivers, to keep its messages in order.
    busy_until_ms: BTreeMap<(NodeId, NodeId, bool), u64>,
}

impl Network {
    /// When copies of a message sent now will arrive.
    pub fn arrivals(
        &mut self,
        connection @ (from, to, _): (NodeId, NodeId, bool),
        now_ms: u64,
        weather: &Weather,
        rng: &mut SmallRng,
    ) -> [Option<u64>; 2] {
        if self.cuts.contains(&(from, to)) || rng.random_bool(weather.loss) {
            return [None; 2];
        }
        let first = if rng.random_bool(weather.straggle) {
            now_ms + rng.random_range(1..2_000)
        } else {
            let busy_until_ms = self.busy_until_ms.entry(connection).or_default();
            *busy_until_ms =
                (now_ms + rng.random_range(0..=weather.delay_ms_max)).max(*busy_until_ms);
            *busy_until_ms
        };
        [Some(first), rng.random_bool(weather.loss).then(|| first + rng.random_range(0..500))]
    }
}
