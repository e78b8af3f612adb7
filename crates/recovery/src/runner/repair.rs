//! Rebuilding a log's end from the sound copies, here and on peers. [`Claim::route`] says which fit.

#[cfg(test)]
mod tests;

use forewarn_block::Block;
use forewarn_consensus::{Claim, Joint, Piece, Route};
use forewarn_log::LogWriter;
use forewarn_types::{Entry, LogId, Payload, Position, alarm};
use metrics::counter;

use crate::{
    Context, Failure, Finding, Host, LogView, Loss, Peer, PeerLog, Result, Shared, Source,
};

pub struct OpenLog {
    pub writer: LogWriter,
    /// Peers read it meanwhile, so its remains are never locked during a call or a slow read.
    pub own: Source,
    is_repaired: bool,
}

/// A peer, and what it could read when it was asked.
pub struct Holder<P> {
    pub peer: P,
    pub log: PeerLog,
    pieces: Vec<Piece>,
}

impl OpenLog {
    pub fn new(writer: LogWriter, own: Source) -> Self {
        Self { writer, own, is_repaired: false }
    }

    pub fn view(&self) -> LogView {
        let remains = self.own.remains.read();
        LogView {
            shape: self.own.log.shape(),
            base: self.own.log.base(),
            last_block: self.own.log.end().block,
            term: self.writer.term(),
            claim: remains.claim(),
            has_unread: remains.has_unread(),
        }
    }

    pub fn reread(&self, shared: &Shared) -> Result<()> {
        let mut remains = self.own.remains.read().clone();
        remains.read_again()?;
        // Once they are watched, only the watch may say that they hide nothing.
        let has_unread = remains.has_unread() || shared.unread.lock().is_some();
        *self.own.remains.write() = remains;
        shared.note_unread(has_unread);
        Ok(())
    }

    /// Succeeds if the log has come as far as there are sound copies.
    pub async fn repair<H: Host>(
        &mut self,
        host: &H,
        claim: Claim,
        applied: u64,
        holders: &mut [Holder<H::Peer>],
    ) -> Result<()> {
        self.is_repaired = true;
        let mut pieces = self.pieces(holders);
        let joined = self.join(claim, holders, &mut pieces).await;
        let (shape, base) = (self.own.log.shape(), self.own.log.base().index);
        let route = claim.route(&shape, applied.max(base), &pieces);
        // A peer's better log must have had its turn.
        let is_stuck = route.runs.is_empty() && !holders.is_empty();
        let way_back = is_stuck.then(|| claim.way_back(&shape, base, &pieces)).flatten();
        self.take(host, way_back.unwrap_or(route), holders).await?;
        if claim.is_met(&self.own.log.shape()) { Ok(()) } else { joined }
    }

    pub async fn repair_unbroken<H: Host>(
        &mut self,
        host: &H,
        holders: &mut [Holder<H::Peer>],
    ) -> Result<()> {
        let end = self.own.remains.read().unbroken_end();
        let route = Route::towards(end, &self.own.log.shape(), &self.pieces(holders));
        self.take(host, route, holders).await
    }

    pub async fn refute(
        &self,
        shared: &Shared,
        newest: Option<LogId>,
        holders: &mut [Holder<impl Peer>],
    ) -> Result<Finding> {
        let mut remains = self.own.remains.read().clone();
        let mut has_refuted = newest.is_some_and(|it| remains.forget_doubts_past(it));
        for index in remains.gaps() {
            for Holder { peer, .. } in &mut *holders {
                if !has_refuted && let Ok(entries) = peer.entries(index, false).await {
                    has_refuted = remains.refute(&entries)?;
                }
            }
        }
        if !has_refuted {
            return Ok(Finding::Nothing);
        }
        // A false record may have hidden that the true end is unreadable.
        shared.mark(Loss::FalseRecords)?;
        *self.own.remains.write() = remains;
        Ok(Finding::Refuted)
    }

    pub fn give_up<P>(&self, shared: &Shared, claim: Claim, holders: &[Holder<P>]) -> Result<()> {
        // Neither bug made the mark, which needs room of its own.
        let unmarked = ["vote-with-cut-log", "forced-start-gives-up-after-any-failure"];
        if !unmarked.into_iter().any(forewarn_types::planted) {
            shared.mark(Loss::GivenUp)?;
        }
        let committed = claim.committed_within(&self.own.log.shape(), &self.pieces(holders));
        let kept = self.own.remains.write().give_up(committed)?;
        shared.note_unread(false);
        let (Position { index, block }, kept) = (self.own.log.end(), kept.display());
        tracing::error!(
            "gave up the entries after {index}, and so the blocks after {block}; what remains is in {kept}"
        );
        Ok(())
    }

    pub fn drop_remains(&mut self, shared: &Shared) -> Result<()> {
        if std::mem::take(&mut self.is_repaired) {
            counter!("forewarn_log_repairs_total").increment(1);
            tracing::warn!(entry = self.own.log.end().index, "repaired the log");
        }
        let mut remains = self.own.remains.write();
        match remains.has_unread() {
            true => *shared.unread.lock() = Some(remains.clone()),
            false => remains.discard()?,
        }
        Ok(())
    }

    fn pieces<P>(&self, holders: &[Holder<P>]) -> Vec<Piece> {
        let theirs = holders.iter().flat_map(|it| &it.pieces).cloned();
        self.own.pieces().into_iter().chain(theirs).collect()
    }

    /// Stops at the first entry of which no copy is sound.
    async fn take<H: Host>(
        &mut self,
        host: &H,
        Route { kept, runs }: Route,
        holders: &mut [Holder<H::Peer>],
    ) -> Result<()> {
        let (term, total) = runs.last().map_or((0, 0), |run| (run.term, run.last));
        if kept < self.own.log.end().index {
            self.own.log.keep_if_forced_out(kept, term)?;
            self.writer.truncate_after(kept)?;
        }
        for run in runs {
            while let index = self.own.log.end().index + 1
                && index <= run.last
            {
                let mut entries = self.fetch(holders, LogId { term: run.term, index }).await?;
                entries.retain(|entry| run.holds(entry.id));
                if entries.is_empty() {
                    return Ok(());
                }
                self.writer.append(&entries).step("cannot write the repaired log")?;
                host.progress("repairing the log", index, total);
            }
        }
        Ok(())
    }

    /// Adds to `pieces` the joints that are true. Fails if a gap is left that one might close.
    async fn join(
        &self,
        claim: Claim,
        holders: &mut [Holder<impl Peer>],
        pieces: &mut Vec<Piece>,
    ) -> Result<()> {
        'gaps: loop {
            let mut outcome = Ok(());
            for joint in claim.joints(&self.own.log.shape(), pieces) {
                match self.is_true(joint, holders).await {
                    Ok(true) => {
                        pieces.push(joint.into());
                        continue 'gaps;
                    }
                    Ok(false) => {}
                    Err(failure) => outcome = Err(failure),
                }
            }
            return outcome;
        }
    }

    /// Whether a sound copy of the joint's `last` is the entry that was damaged.
    async fn is_true(
        &self,
        Joint { last, next }: Joint,
        holders: &mut [Holder<impl Peer>],
    ) -> Result<bool> {
        let Some(entry) = self.fetch(holders, last).await?.into_iter().next() else {
            return Ok(false);
        };
        let Some(traces) = self.own.remains.read().traces(&entry, next)? else {
            return Err(Failure::other(format_args!(
                "the member that holds entry {} has not yet repaired its log that far",
                next.index
            )));
        };
        match (traces.matches, &entry.payload, traces.next_block) {
            (Some(matches), ..) => Ok(matches),
            (None, Payload::Block { bytes, .. }, Some(next)) => Ok(Block::follows(&next, bytes)?),
            _ => Err(Failure::from(alarm!(
                DataIncomplete,
                "too little is left of entry {} to tell whether the members {:?} have a copy of it, \
                 or a rival. To give up all that only this node holds, before that entry too, stop it, and move its \
                 data aside",
                last.index,
                Vec::from_iter(holders.iter().filter(|it| it.holds(last)).map(|it| it.log.id))
            ))),
        }
    }

    /// The entry `first`, and some that follow it. None if every holder has found its copy unsound.
    async fn fetch(&self, holders: &mut [Holder<impl Peer>], first: LogId) -> Result<Vec<Entry>> {
        let mut holders = holders.iter_mut().filter(|it| it.holds(first));
        let (mut answer, mut outcome) = (self.own.run(first), Ok(Vec::new()));
        loop {
            match answer {
                Ok(entries) if entries.first().is_some_and(|it| it.id == first) => {
                    return Ok(entries);
                }
                Ok(_) => {}
                failure => outcome = failure,
            }
            let Some(holder) = holders.next() else {
                return outcome
                    .context(format_args!("entry {} cannot be read for now", first.index));
            };
            answer = holder.run(first).await;
        }
    }
}

impl<P: Peer> Holder<P> {
    pub async fn ask(mut peer: P) -> Result<Self> {
        // First, or sectors that healed in between would show in neither answer.
        let has_unread = peer.has_unread().await?;
        let (pieces, rosters) = (peer.pieces().await?, peer.rosters().await?);
        let log = PeerLog {
            id: peer.id(),
            standing: peer.description().standing,
            base: peer.description().base,
            last: pieces.first().map(Piece::last).unwrap_or_default(),
            best: pieces.iter().map(Piece::last).max().unwrap_or_default(),
            rosters,
            has_unread,
        };
        Ok(Self { peer, log, pieces })
    }

    fn holds(&self, id: LogId) -> bool {
        self.pieces.iter().any(|piece| piece.holds(id))
    }

    async fn run(&mut self, first: LogId) -> Result<Vec<Entry>> {
        let entries = self.peer.run(first).await?;
        // A record that follows a lost header is vouched for only once the log has come up to it.
        crate::ensure!(
            !entries.is_empty() || self.log.last.index + 1 >= first.index,
            "node {} has not yet repaired its log that far",
            self.log.id
        );
        Ok(entries)
    }
}
