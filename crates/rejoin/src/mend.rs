//! Making a log that was damaged near its end whole again, before the node takes any part in
//! consensus. [`Claim::route`] decides what to fetch.
//!
//! Every log may be damaged, each in another place. So a node serves its log, and what remains of
//! it, from the moment that it is open.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use forewarn_consensus::{Claim, Force, Piece, Route};
use forewarn_log::{LogReader, LogWriter, Remains};
use forewarn_types::{Entry, LogId, NodeId};
use metrics::counter;
use parking_lot::RwLock;

use crate::donor::{self, Donor};
use crate::protocol::CHUNK_BYTES;
use crate::{Report, Site};

pub struct Mender<'a> {
    pub site: &'a Site,
    pub reader: &'a LogReader,
    pub remains: Arc<RwLock<Remains>>,
}

impl Mender<'_> {
    /// Succeeds once the log is as good as the disk shows that it was.
    pub fn mend(&self, writer: &mut LogWriter, applied: u64) -> Result<()> {
        let claim = self.remains.read().claim();
        let is_met = || claim.is_met(&self.reader.shape());
        if !is_met() {
            // This node's own records first, so that its peers need send only the rest. One
            // that turns out to be of no use is asked of them too.
            let before = self.reader.end();
            let (mut followed, mut sources) =
                (self.follow(claim, writer, applied, &mut []), vec![]);
            if !is_met() {
                sources = self.sources();
                followed = self.follow(claim, writer, applied, &mut sources);
            }
            let (end, force) = (self.reader.end(), self.site.forced_by());
            let absent = self.absent(&sources, force.as_ref());
            if is_met() {
                counter!("forewarn_log_repairs_total").increment(1);
                tracing::warn!(entry = end.index, "repaired the log");
            } else if force.is_some() && absent.is_empty() && end == before {
                let kept = self.remains.write().give_up()?;
                let (end, kept) = (end.index, kept.display());
                tracing::error!("gave up the entries after {end}; what remains is in {kept}");
            } else {
                followed?;
                let advice = match absent.is_empty() {
                    true => format!(
                        "To give it up, run `forewarn resume --lost {}`",
                        self.site.peers.id()
                    ),
                    false => format!(
                        "Start the members {absent:?}, or name those that are gone for good in \
                         `forewarn resume --lost`"
                    ),
                };
                bail!(
                    "the log reached entry {}, and no member that answers has a sound copy of \
                     entry {}. {advice}",
                    claim.best().index,
                    end.index + 1
                );
            }
        }
        Ok(self.remains.write().discard()?)
    }

    /// For a store that has applied more than the log holds, while the cluster is stopped. No peer
    /// can say that those entries are committed, but the best log of all holds them.
    pub fn reach_store(&self, writer: &mut LogWriter, applied: u64) -> Result<()> {
        let mut sources = self.sources();
        let absent = self.absent(&sources, self.site.forced_by().as_ref());
        if absent.is_empty() {
            let last = sources.iter().flat_map(|(_, pieces)| pieces).map(Piece::last).max();
            let claim = Claim { last: last.unwrap_or_default(), ..self.remains.read().claim() };
            self.follow(claim, writer, applied, &mut sources)?;
        }
        match self.reader.end().index {
            end if end >= applied => Ok(()),
            _ if absent.is_empty() => bail!(
                "entry {applied} is committed, but in no member's log. To give it up, stop this \
                 node, move its data aside, and start it again"
            ),
            _ => bail!("the log lacks entry {applied}, and the members {absent:?} do not answer"),
        }
    }

    /// The members that may hold more than `sources` do.
    fn absent(&self, sources: &[(Donor, Vec<Piece>)], force: Option<&Force>) -> Vec<NodeId> {
        let (members, own) = (self.site.peers.members(), self.site.peers.id());
        let needed = force.map_or_else(|| members.ids().collect(), |it| it.needs(members.ids()));
        let answers = |id| id == own || sources.iter().any(|(donor, _)| donor.id == id);
        needed.into_iter().filter(|&id| !answers(id)).collect()
    }

    fn sources(&self) -> Vec<(Donor, Vec<Piece>)> {
        // The configuration does not name those that joined later.
        if let Some((_, members)) = self.reader.shape().members.pop() {
            self.site.peers.set_members(members);
        }
        let ask = |mut donor: Donor| donor.pieces().ok().map(|pieces| (donor, pieces));
        donor::find_logs(self.site).into_iter().filter_map(ask).collect()
    }

    fn follow(
        &self,
        claim: Claim,
        writer: &mut LogWriter,
        applied: u64,
        sources: &mut [(Donor, Vec<Piece>)],
    ) -> Result<()> {
        let remains = self.remains.read();
        let mut pieces = remains.pieces();
        pieces.extend(sources.iter().flat_map(|(_, pieces)| pieces).cloned());
        let Route { kept, runs } = claim.route(&self.reader.shape(), applied, &pieces);
        if kept < self.reader.end().index {
            writer.truncate_after(kept)?;
        }
        let mut report = Report::new("mending the log", "entries", claim.best().index);
        for run in runs {
            while let index = self.reader.end().index + 1
                && index <= run.last
            {
                let first = LogId { term: run.term, index };
                let holders = sources.iter_mut().filter(|it| it.1.iter().any(|it| it.holds(first)));
                let mut entries: Vec<Entry> = [remains.entries(first, CHUNK_BYTES).ok()]
                    .into_iter()
                    .chain(holders.map(|(donor, _)| donor.run(first).ok()))
                    .flatten()
                    .find(|entries| entries.first().is_some_and(|entry| entry.id == first))
                    .with_context(|| format!("no member can read its copy of entry {index}"))?;
                entries.retain(|entry| run.holds(entry.id));
                writer.append(&entries)?;
                report.show(index);
            }
        }
        Ok(())
    }
}
