//! History with a stretch missing, as when the only archive is put back from a snapshot that ends before the logs.
//!
//! The newest seal is lost, and names seals that nobody can make again. So the archives go back to the last seal that
//! is left, and get an empty one for each lost period. The chain of seals goes on from those.

use super::{Archives, Beginning, Checkpoints, Holding, SealId};
use crate::Outcome;

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Bridge {
    /// The last period that is left.
    #[n(0)]
    pub from: SealId,
    /// The first that the nodes' logs have.
    #[n(1)]
    pub to: Beginning,
}

forewarn_types::tagged_wire!(Bridge);

impl Bridge {
    /// The most that one may span.
    pub const PERIODS_MAX: u64 = super::losses::LOST_MAX as u64;

    /// Those that are lost.
    pub fn periods(&self) -> std::ops::Range<u64> {
        self.from.period.saturating_add(1)..self.to.period
    }
}

impl Archives {
    /// What changes whenever periods get other seals than they had.
    pub fn chain_of_seals(&self) -> (Option<Beginning>, Option<Bridge>) {
        (self.beginning, self.bridge)
    }

    /// The latest, if it spans `period`. An archive copies the seals of any earlier one from another.
    pub fn bridge_over(&self, period: u64) -> Option<Bridge> {
        self.bridge.filter(|it| it.periods().contains(&period))
    }

    pub(crate) fn build(&mut self, bridge: Bridge) -> Outcome {
        let (periods, from) = (bridge.periods(), bridge.from);
        let stored = self.holdings.values().map(Holding::periods).max().unwrap_or(0);
        if self.bridge == Some(bridge) {
            return Ok(());
        } else if periods.is_empty()
            || periods.end > stored
            || from.period < self.beginning.unwrap_or_default().period
            || from.last_block >= bridge.to.after.block
        {
            return Err(format!("no archive has lost periods from {} on", periods.start));
        } else if self.lost.len() as u64 + (periods.end - periods.start) > Bridge::PERIODS_MAX {
            return Err(format!(
                "the loss of at most {} periods can be accepted",
                Bridge::PERIODS_MAX
            ));
        }
        self.bridge = Some(bridge);
        self.give_up((0, periods.clone().collect()));
        for holding in self.holdings.values_mut().filter(|it| it.periods() > periods.start) {
            (holding.tip, holding.checkpoints) = (Some(from), Checkpoints::default());
            (holding.offers, holding.suspects, holding.scrub_next) = Default::default();
            holding.summaries.give_up_from(periods.start);
            let thin = holding.thinning.periods.min(periods.start);
            holding.thinning = super::Thinning { periods: thin, ..Default::default() };
            holding.lanes.iter_mut().for_each(|it| it.step += 1);
        }
        Ok(())
    }
}

#[test]
#[should_panic(expected = "known bug H26-long-gap")]
fn an_archive_that_has_gone_back_by_over_a_thousand_periods_goes_on() {
    let seal = |period| SealId { period, last_block: period + 1, digest: [0; 32] };
    // Up to ten years', at 20,000 payments a second.
    for lost in [1024, 1025, 3_000_000] {
        let holding = Holding { tip: Some(seal(lost + 9)), ..Holding::default() };
        let mut all =
            Archives { holdings: [(Default::default(), holding)].into(), ..Archives::default() };
        let after = forewarn_types::Position { index: lost + 1, block: lost + 1 };
        let built = all.build(Bridge { from: seal(0), to: Beginning { period: lost + 1, after } });
        assert!(built.is_ok() || lost > Bridge::PERIODS_MAX, "{built:?}");
        assert_eq!(built, Ok(()), "known bug H26-long-gap");
        assert!(all.iter().all(|it| it.1.tip == Some(seal(0))));
        assert_eq!(
            [0, 1, lost, lost + 1].map(|it| all.bridge_over(it).is_some()),
            [false, true, true, false]
        );
        // Every save of the store, and every head, carries what is lost.
        assert!(minicbor::to_vec(&all).unwrap().len() < 16 << 10);
    }
}
