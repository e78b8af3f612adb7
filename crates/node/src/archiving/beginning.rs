//! Where this node could begin history anew, if all before its log is lost, or join it to what an archive has left.

use std::time::Duration;

use forewarn_admin::{Declined, Encoded, Oldest};
use forewarn_cluster::archives::{Beginning, Bridge};
use forewarn_types::Position;
use forewarn_types::alarm::Code;
use forewarn_types::wire::Wire;

use super::{Archiver, InReach, Own};

/// A restore reads so many before its checkpoint, and the first may be made at once.
const BLOCKS_MIN: u64 = 256;
const TOO_NEW: &str = "no period has begun in its log, or only in the newest blocks";

/// Between searches for what is left, while an archive is at fault.
const SEARCH_PAUSE: Duration = Duration::from_secs(3);

fn for_now(why: &dyn ToString) -> Declined {
    Declined::ForNow(why.to_string())
}

impl Archiver {
    pub fn bridge(&self, before: u64) -> Result<Option<Bridge>, Declined> {
        self.own.bridge(self, before)
    }

    pub fn oldest(&self) -> Result<Oldest, Declined> {
        self.own.oldest(self)
    }

    /// So that what is left can be read, and the alarm names what is not.
    pub(super) fn watch_remnant(&self) {
        let is_at_fault = (self.alarms.lock().iter())
            .any(|it| matches!(it.code(), Code::ArchiveDamaged | Code::ArchiveFailing));
        let (state, began) = (self.own.ledger.cluster(), std::time::Instant::now());
        if let Ok(bridge) = if is_at_fault { self.bridge(u64::MAX) } else { Ok(None) } {
            self.history.set_remnant(bridge.map(|it| it.from));
            let is_open = |it: &std::ops::Range<u64>| {
                !it.is_empty() && state.archives().bridge_over(it.start).is_none()
            };
            self.machine.lock().missing = bridge.map(|it| it.periods()).filter(is_open);
        }
        if is_at_fault {
            std::thread::sleep(SEARCH_PAUSE.max(10 * began.elapsed()));
        }
    }
}

impl Own {
    /// See [`forewarn_admin::Request::Remnant`].
    pub fn bridge(&self, reach: &dyn InReach, before: u64) -> Result<Option<Bridge>, Declined> {
        let (state, index) = (self.ledger.cluster(), self.ledger.index());
        let given_up = state.archives().beginning().unwrap_or_default().after.block;
        if forewarn_recovery::holds(self.log.base(), given_up) {
            return Ok(None);
        }
        let all = Vec::from_iter(reach.readable(&state).map(|it| it.for_jobs));
        if !forewarn_archive::lack_the_tip(state.archives(), &all).map_err(|it| for_now(&it))? {
            return Ok(None);
        }
        let (to, false) = self.first_whole_period()? else { return Ok(None) };
        let own = Vec::from_iter(reach.own_archives().into_iter().map(|it| it.for_jobs));
        let is_ours = |it: &forewarn_archive::Seal| {
            index.ends_period(it.period, &it.index_header).map_err(std::io::Error::other)
        };
        let from =
            forewarn_archive::remnant(state.archives(), &own, to.period.min(before), is_ours);
        Ok(from.map_err(|it| for_now(&it))?.map(|from| Bridge { from, to }))
    }

    /// See [`forewarn_admin::Request::Oldest`].
    pub fn oldest(&self, reach: &dyn InReach) -> Result<Oldest, Declined> {
        let (ledger, log) = (&self.ledger, &self.log);
        let present = ledger.cluster().archives().beginning().unwrap_or_default();
        if forewarn_recovery::holds(log.base(), present.after.block) {
            return Err(Declined::ForGood("it has all history, and the others copy it".into()));
        } else if reach.sound_periods().iter().any(|it| it.last_sealed_block() > 0) {
            return Err(Declined::ForGood("it reaches an archive that has old blocks".into()));
        }
        let (beginning, is_invented) = self.first_whole_period()?;
        if beginning.after.block + BLOCKS_MIN >= ledger.head_number() {
            return Err(for_now(&TOO_NEW));
        }
        Ok(Oldest { beginning: Encoded(beginning.to_bytes().into()), is_invented })
    }

    /// The first that its log has from its start, and whether its bounds are [invented](Oldest::is_invented).
    fn first_whole_period(&self) -> Result<(Beginning, bool), Declined> {
        let (ledger, log) = (&self.ledger, &self.log);
        let (index, base) = (ledger.index(), log.base().block);
        let present = ledger.cluster().archives().beginning().unwrap_or_default();
        // A period is made from the entry of the block before its first.
        let (mut period, mut block) = (index.periods(), index.frozen_block());
        while period > index.first_period() {
            let earlier = self.period(period - 1).map_err(|it| for_now(&it))?.blocks;
            block = *earlier.end();
            if earlier.start() - 1 <= base {
                break;
            }
            (period, block) = (period - 1, earlier.start() - 1);
        }
        let is_invented = block <= base && index.is_cut_off(base);
        if is_invented {
            (period, block) = (period.max(present.period) + 1, base + 1);
        }
        if block <= base || block > ledger.head_number() {
            return Err(for_now(&TOO_NEW));
        }
        let after =
            Position { index: log.index_of_block(block).map_err(|it| for_now(&it))?, block };
        Ok((Beginning { period, after }, is_invented))
    }
}
