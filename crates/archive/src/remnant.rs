//! What is left in archives that have all lost the newest seal. See [`Bridge`].

use std::io;

use forewarn_cluster::archives::{Archives, Bridge, SealId};

use crate::{Archive, Error, Result, Seal};

/// Whether each of `archives` shows that it lacks the newest seal that the log names.
pub fn lack_the_tip(state: &Archives, archives: &[Archive]) -> Result<bool> {
    let Some(tip) = state.iter().filter_map(|it| it.1.tip).max_by_key(|it| it.period) else {
        return Ok(false);
    };
    let mut outcome = Ok(!archives.is_empty());
    for archive in archives {
        match archive.seal(tip) {
            Ok(_) => return Ok(false),
            Err(Error::Damaged(_)) => {}
            Err(unknown) => outcome = Err(unknown),
        }
    }
    outcome
}

/// The last seal that `archives` have, of a period that is not long `before`. The log does not name it, so the
/// node must find that it `is_ours`.
pub fn remnant(
    state: &Archives,
    archives: &[Archive],
    before: u64,
    is_ours: impl Fn(&Seal) -> io::Result<bool>,
) -> Result<Option<SealId>> {
    let oldest = state.beginning().unwrap_or_default().period;
    for period in (oldest.max(before.saturating_sub(Bridge::PERIODS_MAX))..before).rev() {
        for archive in archives {
            for name in archive.seals(period)? {
                let seal = match archive.seal(SealId { period, last_block: 0, digest: name.digest })
                {
                    Err(Error::Damaged(_)) => continue,
                    read => read?,
                };
                if seal.period == period && is_ours(&seal)? {
                    return Ok(Some(seal.id()));
                }
            }
        }
    }
    Ok(None)
}

impl Seal {
    /// For a period that `bridge` spans. Nothing says where those periods ended, so the first has all their blocks.
    pub(crate) fn lost(bridge: Bridge, period: u64) -> Self {
        Self::empty(period, bridge.to.after)
    }
}
