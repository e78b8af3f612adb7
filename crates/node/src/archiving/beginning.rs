//! Where this node could begin history anew, if all before its log is lost.

use forewarn_admin::{Declined, Encoded, Oldest};
use forewarn_cluster::archives::Beginning;
use forewarn_rejoin::Archived;
use forewarn_types::Position;
use forewarn_types::wire::Wire;

use super::Archiver;

/// A restore reads so many before its checkpoint, and the first may be made at once.
const BLOCKS_MIN: u64 = 256;

impl Archiver {
    /// See [`forewarn_admin::Request::Oldest`].
    pub fn oldest(&self) -> Result<Oldest, Declined> {
        let (ledger, log) = (&self.own.ledger, &self.own.log);
        let (index, base) = (ledger.index(), log.base().block);
        let present = ledger.cluster().archives().beginning().unwrap_or_default();
        if forewarn_recovery::holds(log.base(), present.after.block) {
            return Err(Declined::ForGood("it has all history, and the others copy it".into()));
        } else if self.saved().iter().any(|it| it.last_sealed_block() > 0) {
            return Err(Declined::ForGood("it reaches an archive that has old blocks".into()));
        }
        let for_now = |why: &dyn ToString| Declined::ForNow(why.to_string());
        // A period is made from the entry of the block before its first.
        let (mut period, mut block) = (index.periods(), index.frozen_block());
        while period > index.first_period() {
            let earlier = self.own.period(period - 1).map_err(|it| for_now(&it))?.blocks;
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
        if block <= base || block + BLOCKS_MIN >= ledger.head_number() {
            return Err(for_now(&"no period has begun in its log, or only in the newest blocks"));
        }
        let after =
            Position { index: log.index_of_block(block).map_err(|it| for_now(&it))?, block };
        Ok(Oldest {
            beginning: Encoded(Beginning { period, after }.to_bytes().into()),
            is_invented,
        })
    }
}
