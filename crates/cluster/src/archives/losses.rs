//! What an operator has given up of history: the write sets of old blocks, periods that no archive can repair, or
//! all that came before the nodes' logs.
//!
//! An archive *thins* a period by storing its objects again without write sets and postings of keys. The full
//! ones are deleted once a second node has made the same, and has read them back.

use forewarn_types::{NodeId, Position, tagged_wire};

use super::{Archives, Finding, Holding, Reporter, SealId, Task};
use crate::{Nodes, Outcome};

pub(super) const LOST_MAX: usize = 1024;

/// Where history begins, once an operator has given up all before. The default is the genesis.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub struct Beginning {
    /// The first.
    #[n(0)]
    pub period: u64,
    /// The last block that is lost, and its entry.
    #[n(1)]
    pub after: Position,
}

tagged_wire!(Beginning);

/// How far an archive may be thinned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Limit {
    /// The last block of the operator's order.
    #[n(0)]
    pub ordered: u64,
    /// That of the oldest checkpoint of any archive. A restore applies the write sets after it.
    #[n(1)]
    pub checkpoint: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Thinning {
    /// How many are thin. The next job deletes the full objects of the last.
    #[n(0)]
    pub periods: u64,
    /// The node that has made the next.
    #[n(1)]
    pub offer: Option<NodeId>,
    /// The next is past this limit.
    #[n(2)]
    pub stopped_at: Option<Limit>,
}

impl Archives {
    /// The last period that any archive has thinned. No node serves the state from before its end.
    pub fn thinned(&self) -> Option<SealId> {
        self.thinned
    }

    pub fn thinning_limit(&self) -> Option<Limit> {
        let used = self.holdings.values().filter(|it| it.tip.is_some() && !it.nodes.is_empty());
        let checkpoint = used.map(|it| it.checkpoints.kept().map(|it| it.block).min()).min()??;
        (self.thin_through > 0).then_some(Limit { ordered: self.thin_through, checkpoint })
    }

    /// The periods whose loss an operator has accepted, ascending.
    pub fn lost(&self) -> &[u64] {
        &self.lost
    }

    /// Whether the chain can still be replayed from its genesis.
    pub fn is_whole(&self) -> bool {
        self.thin_through == 0
            && self.thinned.is_none()
            && self.lost.is_empty()
            && self.beginning.is_none()
    }

    pub fn beginning(&self) -> Option<Beginning> {
        self.beginning
    }

    /// Forgets every archive that is out of reach. The others have no period, and start from there.
    pub(crate) fn begin_at(&mut self, beginning: Beginning) -> Outcome {
        if self.beginning == Some(beginning) {
            return Ok(());
        } else if self.holdings.values().any(|it| it.tip.is_some() && !it.nodes.is_empty()) {
            return Err("a node reaches an archive that holds the first periods".into());
        } else if beginning.period <= self.beginning.unwrap_or_default().period {
            return Err(format!("there is nothing to give up before period {}", beginning.period));
        } else if beginning.period > beginning.after.block.min(u32::MAX.into()) {
            return Err(format!("period {} cannot begin there", beginning.period));
        }
        self.beginning = Some(beginning);
        // The periods' numbers may be used again.
        (self.lost, self.thinned, self.ancestors, self.bridge) = Default::default();
        self.holdings.retain(|_, it| !it.nodes.is_empty());
        for holding in self.holdings.values_mut() {
            let Holding { nodes, mut lanes, is_volume, .. } = std::mem::take(holding);
            lanes.iter_mut().for_each(|it| it.step += 1);
            *holding = Holding { nodes, lanes, is_volume, ..Holding::new(self.beginning) };
        }
        Ok(())
    }

    pub(crate) fn given_up(&self) -> (u64, Vec<u64>) {
        (self.thin_through, self.lost.clone())
    }

    /// The state may go back, but what the archives have lost stays lost. A period that none is known to have
    /// stored is still in the nodes' logs, or is yet to be made, from other blocks.
    pub(crate) fn give_up(&mut self, (thin_through, mut lost): (u64, Vec<u64>)) {
        let stored = self.holdings.values().map(Holding::periods).max().unwrap_or(0);
        lost.retain(|it| *it < stored);
        self.drop_write_sets(thin_through);
        self.holdings.values_mut().for_each(|it| it.suspects.retain(|it, _| !lost.contains(it)));
        self.lost.extend(lost);
        self.lost.sort_unstable();
        self.lost.dedup();
    }

    pub(crate) fn drop_write_sets(&mut self, through: u64) {
        if through > self.thin_through {
            self.thin_through = through;
            self.overtake_thinning();
        }
    }

    /// For a new limit. A job under way would report that it had reached that one.
    pub(crate) fn overtake_thinning(&mut self) {
        self.holdings.values_mut().for_each(|it| it.lanes[Task::Thin.lane()].step += 1);
    }

    pub(crate) fn accept_loss(&mut self, period: u64, nodes: &Nodes) -> Outcome {
        let Err(place) = self.lost.binary_search(&period) else { return Ok(()) };
        let holds = |it: &&Holding| it.counts(nodes) && it.has(period);
        let holders = Vec::from_iter(self.holdings.values().filter(holds));
        if holders.is_empty() {
            return Err(format!("no archive has stored period {period}"));
        } else if holders.iter().any(|it| it.suspects.get(&period) != Some(&None)) {
            return Err(format!("an archive holds period {period}, and no damage is known there"));
        } else if holders.iter().any(|it| it.checkpoints.periods <= period + 1) {
            return Err(format!("an archive has no checkpoint from after period {period} yet"));
        } else if self.lost.len() == LOST_MAX {
            return Err(format!("the loss of {LOST_MAX} periods has been accepted"));
        }
        self.lost.insert(place, period);
        self.holdings.values_mut().for_each(|it| _ = it.suspects.remove(&period));
        Ok(())
    }
}

impl Thinning {
    /// Returns the period, if it is now thin.
    pub(super) fn note(
        &mut self,
        by: Reporter,
        finding: Finding,
        limit: Option<Limit>,
    ) -> Option<SealId> {
        match finding {
            Finding::Whole(seal) if self.offer.is_some_and(|it| by.may_confirm(it)) => {
                *self = Self { periods: self.periods + 1, ..Self::default() };
                return Some(seal);
            }
            Finding::Whole(_) | Finding::Written(_) => self.offer = Some(by.id),
            Finding::Sound => self.stopped_at = limit,
            _ => {}
        }
        None
    }
}
