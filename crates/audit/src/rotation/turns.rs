//! Keeps this node's [`Rota`] in step with the chain, its peers and `data/audited`.
//!
//! ```text
//! magic "FWAUDITS", version 2
//! varint, 32   the number and hash of the head when it was saved
//! coverage     up to that block
//! 32           the BLAKE3 digest of all the above
//! ```

use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::alarm;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{LogId, NodeId, Position};
use metrics::gauge;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use super::coverage::Coverage;
use super::file::{self, Magic};
use super::makers::Makers;
use super::rota::{Job, Rota, follower_for};
use super::{Alarm, Cluster, Message};

const FILE_NAME: &str = "audited";
const MAGIC: Magic = *b"FWAUDITS\x02";
/// If every node crashes at once, this much is audited again.
const SAVE_TICKS: u64 = 10;

/// What the applier, the examiners and the [`Clerk`] share.
pub(super) struct Turns {
    id: NodeId,
    share: f64,
    cluster: Arc<dyn Cluster>,
    alarm: watch::Receiver<Option<Alarm>>,
    /// Never held during I/O, and never by the applier, which must not wait for an examiner.
    pub rota: Mutex<Rota>,
    pub makers: Makers,
    absent: RwLock<Vec<NodeId>>,
    warning: RwLock<Option<alarm::Alarm>>,
}

impl Turns {
    pub fn new(
        id: NodeId,
        share: f64,
        cluster: Arc<dyn Cluster>,
        alarm: watch::Receiver<Option<Alarm>>,
        makers: Makers,
    ) -> Self {
        let (rota, absent, warning) = Default::default();
        Self { id, share, cluster, alarm, rota, makers, absent, warning }
    }

    /// The followers, if this node is one of them and audits.
    pub fn colleagues(&self) -> Option<Vec<NodeId>> {
        let followers = self.is_on().then(|| self.cluster.followers())?;
        followers.contains(&self.id).then_some(followers)
    }

    /// Even in a halt, which a follower may raise before the leader has applied the block.
    pub fn checks_own_blocks(&self) -> bool {
        self.share > 0.0 && self.cluster.leader() == Some(self.id)
    }

    fn is_on(&self) -> bool {
        self.share > 0.0 && self.alarm.borrow().is_none()
    }

    pub fn is_ours(&self, block: u64, followers: &[NodeId]) -> bool {
        follower_for(block, followers, &self.absent.read()) == Some(self.id)
    }

    /// By its hash, so that no rhythm in the traffic can fall between audits.
    pub fn is_drawn(&self, block: &Block) -> bool {
        let draw = u32::from_be_bytes(*block.hash.first_chunk().expect("a hash has 32 bytes"));
        f64::from(draw) < self.share * 2f64.powi(32) || block.correction().is_some()
    }

    /// A node that has become the leader still executes what it deferred.
    pub fn next(&self, head: u64) -> Option<Job> {
        let followers = self.is_on().then(|| self.cluster.followers())?;
        self.rota.lock().next(head, |block| {
            let absent =
                Vec::from_iter(self.absent.read().iter().copied().chain(self.makers.of(block)));
            follower_for(block, &followers, &absent) == Some(self.id)
        })
    }

    pub fn warning(&self) -> Option<alarm::Alarm> {
        self.warning.read().clone()
    }
}

struct Saved {
    head: u64,
    hash: B256,
    coverage: Coverage,
}

impl Wire for Saved {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.head);
        out.extend_from_slice(self.hash.as_slice());
        self.coverage.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { head: reader.varint()?, hash: reader.array()?.into(), coverage: reader.read()? })
    }
}

/// Does the rota's I/O.
pub(super) struct Clerk {
    pub turns: Arc<Turns>,
    ledger: Ledger,
    path: PathBuf,
    disk: Disk,
    /// What the file held, until the chain is long enough to show that it speaks of these blocks.
    unproven: Option<Saved>,
    saved: Option<Coverage>,
    ticks: u64,
}

impl Clerk {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger, turns: Arc<Turns>) -> Self {
        let path = data_dir.join(FILE_NAME);
        let unproven = file::read(MAGIC, &path).unwrap_or_else(|error| {
            tracing::warn!("{}: {error}; peers will say how far the audit is", path.display());
            None
        });
        let mut clerk = Self { turns, ledger, path, disk, unproven, saved: None, ticks: 0 };
        clerk.prove();
        clerk.report(None, false, 0);
        clerk
    }

    fn prove(&mut self) {
        let Some(Saved { head, hash, coverage }) = &self.unproven else { return };
        let Ok(Some(block)) = self.ledger.block(*head) else { return };
        if block.hash == *hash {
            self.turns.rota.lock().merge(coverage.clone());
        }
        self.unproven = None;
    }

    /// A node that a forced start left out may have checked other blocks of the same numbers. Two logs
    /// are the same up to an entry whose term is that of the other's end.
    pub fn hear(&self, peer: NodeId, head: u64, applied: LogId, coverage: Option<&Coverage>) {
        let own = self.ledger.position();
        let is_ours = self.ledger.entry_id(own.index.min(applied.index)).term == applied.term;
        let coverage = coverage.filter(|_| is_ours).and_then(|it| it.up_to(own.block.min(head)));
        let mut rota = self.turns.rota.lock();
        rota.hear(peer, head);
        coverage.into_iter().for_each(|coverage| rota.merge(coverage));
    }

    pub fn tick(&mut self, members: &[NodeId]) {
        self.prove();
        let (turns, Position { index, block: head }) = (&*self.turns, self.ledger.position());
        let peers: Vec<_> = members.iter().copied().filter(|id| *id != turns.id).collect();
        let (absent, is_behind, coverage) = {
            let mut rota = turns.rota.lock();
            (rota.tick(head, &peers), rota.is_behind(), rota.coverage().cloned())
        };
        *turns.absent.write() = absent;
        let checked = coverage.as_ref().map(Coverage::checked);
        self.report(checked, is_behind && turns.is_on(), head);
        if turns.is_on() {
            let (applied, coverage) = (self.ledger.entry_id(index), coverage.map(Box::new));
            let message = Message::Audited { head, applied, coverage }.to_bytes();
            peers.iter().for_each(|&to| turns.cluster.send(to, message.clone()));
        }
        let made = turns.makers.tick(checked.unwrap_or(0));
        if !made.is_empty() {
            let message = Message::Made(made).to_bytes();
            peers.iter().for_each(|&to| turns.cluster.send(to, message.clone()));
        }
        turns.makers.save();
        self.ticks += 1;
        if self.ticks.is_multiple_of(SAVE_TICKS) {
            self.save();
        }
    }

    fn report(&self, checked: Option<u64>, is_behind: bool, head: u64) {
        gauge!("forewarn_audit_checked_block").set(checked.unwrap_or(0) as f64);
        let warning = checked.filter(|_| is_behind).map(|checked| {
            alarm!(
                AuditBehind,
                "the audit is over a minute behind: it has checked up to block {} of {}",
                checked,
                head
            )
        });
        let earlier = std::mem::replace(&mut *self.turns.warning.write(), warning.clone());
        match (earlier, warning) {
            (None, Some(warning)) => tracing::warn!("{warning}"),
            (Some(_), None) => tracing::info!("the audit is no longer behind"),
            _ => {}
        }
    }

    /// If the disk fails, the next call tries again.
    pub fn save(&mut self) {
        self.prove();
        // The file may be all that knows of earlier turns that are left.
        if self.unproven.is_some() {
            return;
        }
        let head = self.ledger.head();
        let coverage = self.turns.rota.lock().coverage().and_then(|it| it.up_to(head.number()));
        let Some(coverage) = coverage.filter(|it| Some(it) != self.saved.as_ref()) else { return };
        let saved = Saved { head: head.number(), hash: head.hash, coverage };
        match self.disk.replace(&self.path, &file::encode(MAGIC, &saved)) {
            Ok(()) => self.saved = Some(saved.coverage),
            Err(error) => tracing::warn!("could not save how far the audit is: {error}"),
        }
    }
}
