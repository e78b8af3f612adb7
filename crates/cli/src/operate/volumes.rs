//! A member's own volume may have the only copy of an object that the others have lost unnoticed.

use std::time::Duration;

use anyhow::Result;
use forewarn_admin::{Declined, Error, Request};
use forewarn_types::NodeId;

use super::{Cluster, LEADER_PATIENCE, retry};

impl Cluster {
    /// Waits until one of the `others` has just seen every period in its volume. If none of them has such a volume,
    /// or can say, the leader's count of those that hold history decides.
    pub(super) fn see_a_volume_without(&self, id: NodeId, others: &[NodeId]) -> Result<()> {
        // A member that cannot answer yet must not hold up a cluster that has none.
        if self.state().is_ok_and(|it| it.archives().iter().all(|it| !it.1.is_volume)) {
            return Ok(());
        }
        let (request, doing) = (Request::SeeVolume(rand::random()), "checking the other volumes");
        let ask = |other: NodeId| match self.host(other).map(|it| self.ask(it, &request)) {
            Ok(Ok(left @ Some(_))) => Ok(left),
            Ok(Err(Error::Declined(Declined::ForNow(why)))) => Err(format!("node {other}: {why}")),
            _ => Ok(None),
        };
        let fewest_left = || {
            let mut fewest: Result<Option<u64>, String> = Ok(None);
            for answer in others.iter().map(|it| ask(*it)) {
                fewest = match (fewest, answer) {
                    (_, Ok(Some(0))) => return Ok(None),
                    (Ok(Some(one)), Ok(Some(other))) => Ok(Some(one.min(other))),
                    (kept @ Ok(Some(_)), _) | (kept, Ok(None)) => kept,
                    (_, answer) => answer,
                };
            }
            fewest.map_err(|why| {
                Declined::ForNow(format!(
                    "none is whole, and node {id}'s may have what they lack ({why}). To do without that, run \
                     `forewarn remove-node {id} --lost`"
                ))
                .into()
            })
        };
        retry(doing, Duration::MAX, || match retry(doing, LEADER_PATIENCE, fewest_left) {
            Ok(Some(left)) => Err(Declined::ForNow(format!("{left} periods to go")).into()),
            outcome => Ok(outcome.map(drop)),
        })?
    }
}
