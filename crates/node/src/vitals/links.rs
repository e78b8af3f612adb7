//! Decides whether payments cannot pass between this node and the others, though small messages do,
//! as on a path with a wrong MTU. It does no I/O and reads no clock.
//!
//! The link for payments is judged against the clock's, which a node opens later and which carries little.
//! So a member that is starting, down, paused or cut off counts neither way.

use std::collections::BTreeMap;
use std::time::Duration;

use forewarn_types::NodeId;

use super::soundings::Sounding;

/// A link that has been up for this long holds. One that jams is reset after 2 s, and may open again at once.
const HOLDS: Duration = Duration::from_secs(5);
/// It takes at least three resets, or a link that stays down.
const JAMMED_MS: u64 = 15_000;
/// From one finding to the next, so that a fault which comes with the office brings few handovers.
const REST_MS: u64 = 10 * 60_000;

/// For how long each of the links with one member has been up.
pub(super) struct Ages {
    pub peer: NodeId,
    pub clock: Duration,
    pub gateway: Duration,
}

#[derive(Default)]
pub(super) struct Links {
    /// Since when the clock's link has held, and the other has not.
    failing: BTreeMap<NodeId, u64>,
    /// Those for which that has lasted.
    pub jammed: Vec<NodeId>,
    /// Those whose links for the clock hold.
    pub heard: Vec<NodeId>,
    /// The latest, while any link is jammed.
    pub soundings: Vec<Sounding>,
    /// Nothing is concluded until the first have come.
    pub awaits_soundings: bool,
    /// Whether it should not lead.
    pub is_unfit: bool,
    rest_until_ms: u64,
}

impl Links {
    pub fn step(&mut self, now_ms: u64, links: &[Ages]) {
        let heard = Vec::from_iter(links.iter().filter(|it| it.clock >= HOLDS));
        let since = |it: &&Ages| (it.peer, self.failing.get(&it.peer).copied().unwrap_or(now_ms));
        self.failing = heard.iter().filter(|it| it.gateway < HOLDS).map(since).collect();
        let jammed = self.failing.iter().filter(|(_, since_ms)| now_ms >= *since_ms + JAMMED_MS);
        self.jammed = jammed.map(|(peer, _)| *peer).collect();
        self.heard = heard.iter().map(|it| it.peer).collect();
        if self.jammed.is_empty() {
            self.soundings.clear();
        }
        let is_shut_out = |id: &&NodeId| {
            let fails = |it: &Sounding| it.peer == **id && it.reaches_another && !it.reaches_this;
            self.jammed.contains(id) || self.soundings.iter().any(fails)
        };
        let shut_out = self.heard.iter().filter(is_shut_out).count();
        let is_everywhere =
            !self.soundings.is_empty() && !self.soundings.iter().any(|it| it.reaches_another);
        // One link alone does not show at which end the fault is.
        if shut_out < 2 || 2 * shut_out <= heard.len() || is_everywhere {
            self.is_unfit = false;
        } else if !self.awaits_soundings && now_ms >= self.rest_until_ms {
            (self.is_unfit, self.rest_until_ms) = (true, now_ms + REST_MS);
        }
    }
}
