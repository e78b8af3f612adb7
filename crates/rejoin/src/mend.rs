//! Making a log that was damaged near its end whole again, before the node takes any part in
//! consensus. [`Claim::route`] decides what to fetch.
//!
//! Every log may be damaged, each in another place. So a node serves its log, and what remains of
//! it, from the moment that it is open.
//!
//! An entry is given up only by force, and only when every member has answered that it has no sound
//! copy. So an attempt that meets any other failure proves nothing, and is made again.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use forewarn_block::Block;
use forewarn_consensus::{Claim, Joint, Piece, Route};
use forewarn_log::{LogReader, LogWriter, Remains};
use forewarn_types::alarm;
use forewarn_types::{Entry, LogId, Members, NodeId, Payload};
use metrics::counter;
use parking_lot::RwLock;

use crate::donor::{self, Donor, Reach};
use crate::protocol::Standing;
use crate::serve::sound_run;
use crate::{Order, Report, Site};

pub struct Mender<'a> {
    site: &'a Site,
    reader: &'a LogReader,
    remains: Arc<RwLock<Remains>>,
}

/// A peer, and what it could read when it was asked.
struct Source {
    donor: Donor,
    /// Its log comes first.
    pieces: Vec<Piece>,
    rosters: Vec<Members>,
    has_unread: bool,
}

impl<'a> Mender<'a> {
    pub fn new(site: &'a Site, reader: &'a LogReader, remains: Arc<RwLock<Remains>>) -> Self {
        // The configuration does not name those that joined later.
        if let Some((_, members)) = reader.shape().members.pop() {
            site.peers.set_members(members);
        }
        Self { site, reader, remains }
    }

    /// Succeeds once the log is as good as the disk shows that it was.
    pub fn mend(&self, writer: &mut LogWriter, store_index: u64) -> Result<()> {
        let claim = self.fresh_claim()?;
        self.site.note_unread(self.remains.read().has_unread());
        let is_met = || claim.is_met(&self.reader.shape());
        // A log that never reached the store is an old one, and may end in entries that never committed.
        let applied = if claim.best().index < store_index { 0 } else { store_index };
        if !is_met() {
            // This node's own records first, so that its peers need send only the rest. What
            // fails here is tried again with them.
            let before = self.reader.shape().last();
            let _ = self.follow(claim, writer, applied, &mut []);
            if !is_met() {
                let mut sources = self.sources();
                let followed = self.follow(claim, writer, applied, &mut sources);
                if !is_met() && self.refute(&mut sources)? {
                    return self.mend(writer, store_index);
                }
                followed?;
                if !is_met() {
                    // Files that cannot be joined to the claim are not given up with it.
                    let force = self.site.forced_by();
                    if force.is_some() {
                        let (end, pieces) =
                            (self.remains.read().unbroken_end(), self.pieces(&sources));
                        let route = Route::towards(end, &self.reader.shape(), &pieces);
                        self.take(route, writer, &mut sources)?;
                    }
                    ensure!(self.reader.shape().last() == before, "the log is being mended");
                    return self.give_up_if_forced(claim, &sources, force);
                }
            }
            counter!("forewarn_log_repairs_total").increment(1);
            tracing::warn!(entry = self.reader.end().index, "repaired the log");
        }
        if !self.remains.read().has_unread() {
            return Ok(self.remains.write().discard()?);
        }
        *self.site.unread.lock() = Some(self.remains.read().clone());
        Ok(())
    }

    /// Takes up first what has become readable.
    fn fresh_claim(&self) -> Result<Claim> {
        // Peers read them meanwhile.
        let mut remains = self.remains.read().clone();
        remains.read_again()?;
        let claim = remains.claim();
        *self.remains.write() = remains;
        Ok(claim)
    }

    /// Has the remains forget records that follow a lost header, where peers show them to be no more
    /// than bytes in a block, or never to have committed. Returns whether there were any.
    fn refute(&self, sources: &mut [Source]) -> Result<bool> {
        let mut remains = self.remains.read().clone();
        let mut has_refuted =
            running_end(sources).is_some_and(|end| remains.forget_doubts_past(end));
        for index in remains.gaps() {
            for Source { donor, .. } in &mut *sources {
                if !has_refuted && let Ok(entries) = donor.entries(index, false) {
                    has_refuted = remains.refute(&entries)?;
                }
            }
        }
        if has_refuted {
            // A false record may have hidden that the true end is unreadable.
            self.site.mark_emptied()?;
            *self.remains.write() = remains;
        }
        Ok(has_refuted)
    }

    /// None of `sources` has a sound copy of the entry that the log needs next.
    fn give_up_if_forced(
        &self,
        claim: Claim,
        sources: &[Source],
        force: Option<Order>,
    ) -> Result<()> {
        let end = self.reader.end();
        let absent = self.absent(sources, force.as_ref());
        // A fault that passes must not cost the entry, so only the operator may do without these.
        let own_id = self.site.peers.id();
        let mut unread = Vec::from_iter(self.remains.read().has_unread().then_some(own_id));
        unread.extend(sources.iter().filter(|it| it.has_unread).map(|it| it.donor.id));
        unread.sort_unstable();
        let names_them = |order: &Order| unread.iter().all(|id| order.names(*id));
        if force.as_ref().is_some_and(names_them) && absent.is_empty() {
            self.site.mark_emptied()?;
            let committed = claim.committed_within(&self.reader.shape(), &self.pieces(sources));
            let kept = self.remains.write().give_up(committed)?;
            self.site.note_unread(false);
            let (index, block, kept) = (end.index, end.block, kept.display());
            tracing::error!(
                "gave up the entries after {index}, and so the blocks after {block}; what remains \
                 is in {kept}"
            );
            return Ok(());
        }
        bail!(alarm!(
            NoSoundCopy,
            "the log reached entry {}, and no member that answers has a sound copy of entry {}. {}",
            claim.best().index,
            end.index + 1,
            crate::alarms::Advice { own_id, kept: end.block, absent, unread }
        ));
    }

    /// For a store that has applied more than the log holds, while the cluster is stopped. No peer
    /// can say that those entries are committed, but the best log of all holds them.
    pub fn reach_store(&self, writer: &mut LogWriter, applied: u64) -> Result<()> {
        let mut sources = self.sources();
        let absent = self.absent(&sources, self.site.forced_by().as_ref());
        ensure!(
            absent.is_empty(),
            alarm!(
                DataIncomplete,
                "the log lacks the store's entry {}, and the members {:?} do not answer",
                applied,
                absent
            )
        );
        let lasts = sources.iter().flat_map(|it| &it.pieces).map(Piece::last);
        let own = self.fresh_claim()?;
        let last = lasts.fold(self.reader.shape().last().max(own.last), LogId::max);
        let claim = Claim { last, ..own };
        // The store says nothing of a log that is older than itself.
        self.follow(claim, writer, 0, &mut sources)?;
        let end = self.reader.end().index;
        ensure!(
            end >= applied || last.index < applied,
            "no member that answers has a sound copy of entry {}",
            end + 1
        );
        let unread = match self.remains.read().has_unread() {
            true => ", unless in sectors that this node cannot read, and keeps trying",
            false => "",
        };
        ensure!(
            end >= applied,
            "entry {applied} is committed, but in no member's log{unread}. To give it up, stop this node, \
             move its data aside, and start it again"
        );
        Ok(())
    }

    /// The members that may hold more than `sources` do. The best log names them, since this node's
    /// may be old, or cut short.
    fn absent(&self, sources: &[Source], force: Option<&Order>) -> Vec<NodeId> {
        let (peers, shape) = (&self.site.peers, self.reader.shape());
        let theirs = sources.iter().map(|it| (it.log_end(), it.rosters.clone()));
        let best = theirs.chain([(shape.last(), shape.last_rosters())]).max_by_key(|it| it.0);
        let rosters = best.map(|it| it.1).unwrap_or_default();
        if let Some(members) = rosters.last() {
            peers.set_members(members.clone());
        }
        let members = peers.members();
        let logged: BTreeSet<_> = rosters.iter().chain([&members]).flat_map(Members::ids).collect();
        let needed = force.map_or_else(|| logged.clone(), |it| it.force.needs(logged.clone()));
        let answers = |id| id == peers.id() || sources.iter().any(|it| it.donor.id == id);
        needed.into_iter().filter(|&id| !answers(id)).collect()
    }

    fn sources(&self) -> Vec<Source> {
        donor::find_logs(self.site, Reach::All).into_iter().filter_map(Source::ask).collect()
    }

    /// Succeeds if the log has come as far as there are sound copies.
    fn follow(
        &self,
        claim: Claim,
        writer: &mut LogWriter,
        applied: u64,
        sources: &mut [Source],
    ) -> Result<()> {
        let mut pieces = self.pieces(sources);
        let joined = self.join(claim, &self.remains.read(), sources, &mut pieces);
        self.take(claim.route(&self.reader.shape(), applied, &pieces), writer, sources)?;
        if claim.is_met(&self.reader.shape()) { Ok(()) } else { joined }
    }

    fn pieces(&self, sources: &[Source]) -> Vec<Piece> {
        let theirs = sources.iter().flat_map(|it| &it.pieces).cloned();
        self.remains.read().pieces().into_iter().chain(theirs).collect()
    }

    /// Stops at the first entry of which no copy is sound.
    fn take(&self, route: Route, writer: &mut LogWriter, sources: &mut [Source]) -> Result<()> {
        let (remains, Route { kept, runs }) = (self.remains.read(), route);
        if kept < self.reader.end().index {
            self.reader.keep_if_forced_out(kept, runs.last().map_or(0, |run| run.term))?;
            writer.truncate_after(kept)?;
        }
        let mut report =
            Report::new("mending the log", "entries", runs.last().map_or(0, |run| run.last));
        for run in runs {
            while let index = self.reader.end().index + 1
                && index <= run.last
            {
                let mut entries = fetch(&remains, sources, LogId { term: run.term, index })?;
                entries.retain(|entry| run.holds(entry.id));
                if entries.is_empty() {
                    return Ok(());
                }
                writer.append(&entries).context("cannot write the mended log")?;
                report.show(index);
            }
        }
        Ok(())
    }

    /// Adds to `pieces` the joints that are true. Fails if a gap is left that one might close.
    fn join(
        &self,
        claim: Claim,
        remains: &Remains,
        sources: &mut [Source],
        pieces: &mut Vec<Piece>,
    ) -> Result<()> {
        'gaps: loop {
            let mut outcome = Ok(());
            for joint in claim.joints(&self.reader.shape(), pieces) {
                match is_true(joint, remains, sources) {
                    Ok(true) => {
                        pieces.push(joint.into());
                        continue 'gaps;
                    }
                    Ok(false) => {}
                    Err(error) => outcome = Err(error),
                }
            }
            return outcome;
        }
    }
}

impl Source {
    /// One that fails any question counts as absent.
    fn ask(mut donor: Donor) -> Option<Self> {
        // First, or sectors that healed in between would show in neither answer.
        let has_unread = donor.has_unread().ok()?;
        let (pieces, rosters) = (donor.pieces().ok()?, donor.rosters().ok()?);
        Some(Self { donor, pieces, rosters, has_unread })
    }

    fn log_end(&self) -> LogId {
        self.pieces.first().map(Piece::last).unwrap_or_default()
    }

    fn holds(&self, id: LogId) -> bool {
        self.pieces.iter().any(|piece| piece.holds(id))
    }

    fn run(&mut self, first: LogId) -> Result<Vec<Entry>> {
        let entries = self.donor.run(first)?;
        // A record that follows a lost header is vouched for only once the log has come up to it.
        if entries.is_empty() && self.log_end().index + 1 < first.index {
            bail!("node {} has not yet mended its log that far", self.donor.id);
        }
        Ok(entries)
    }
}

/// The best end of a log among the members that have recovered, if they are a majority. Each has all
/// that it ever helped to commit, so nothing better has committed.
fn running_end(sources: &[Source]) -> Option<LogId> {
    let running =
        || sources.iter().filter(|it| it.donor.description.standing < Standing::Recovering);
    let best = running().max_by_key(|it| it.log_end())?;
    let is_majority =
        |of: &Members| running().filter(|it| of.contains(it.donor.id)).count() >= of.majority();
    best.rosters.iter().all(is_majority).then(|| best.log_end())
}

/// Whether a sound copy of the joint's `last` is the entry that was damaged.
fn is_true(Joint { last, next }: Joint, remains: &Remains, sources: &mut [Source]) -> Result<bool> {
    let Some(entry) = fetch(remains, sources, last)?.into_iter().next() else { return Ok(false) };
    let traces = remains.traces(&entry, next)?.with_context(|| {
        format!("the member that holds entry {} has not yet mended its log that far", next.index)
    })?;
    match (traces.matches, &entry.payload, traces.next_block) {
        (Some(matches), ..) => Ok(matches),
        (None, Payload::Block { bytes, .. }, Some(next)) => Ok(Block::follows(&next, bytes)?),
        _ => {
            let holders = sources.iter().filter(|it| it.holds(last)).map(|it| it.donor.id);
            bail!(alarm!(
                DataIncomplete,
                "too little is left of entry {} to tell whether the members {:?} have a copy of it, \
                 or a rival. To give up what follows it, stop this node, and move its data aside",
                last.index,
                Vec::from_iter(holders)
            ))
        }
    }
}

/// The entry `first`, and some that follow it. None if every holder has found its copy unsound.
fn fetch(remains: &Remains, sources: &mut [Source], first: LogId) -> Result<Vec<Entry>> {
    let holders = sources.iter_mut().filter(|it| it.holds(first));
    let mut outcome = Ok(Vec::new());
    for answer in [sound_run(remains, first)].into_iter().chain(holders.map(|it| it.run(first))) {
        match answer {
            Ok(entries) if entries.first().is_some_and(|it| it.id == first) => return Ok(entries),
            Ok(_) => {}
            failure => outcome = failure,
        }
    }
    outcome.with_context(|| format!("entry {} cannot be read for now", first.index))
}
