//! Runs of `backup`, and what a backup that a run has vouched for must go on giving.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::backup::{Line, Replies, Run, Scrub, give};
use forewarn_archive::{Error, Saved};
use forewarn_audit::{Archived, Progress};
use forewarn_cluster::archives::Gaps;
use forewarn_types::tagged::Raw;
use rand::RngExt;
use rand::rngs::StdRng;

use super::cluster::Cluster;
use super::restores::verify;
use super::store::Store;
use crate::archiving::giving::Giver;

pub const HOME: &str = "backup";

/// What a history gave. It must give as much until its store is harmed.
#[derive(Debug)]
pub struct Promise {
    end: u64,
    oldest_state: u64,
    gaps: Gaps,
}

impl Promise {
    /// Of the longest history in `home`.
    pub fn of(store: &Store, home: &str) -> anyhow::Result<Self> {
        let saved = Saved::find_in(&store.objects(), [home])?.into_iter().next();
        let saved = saved.ok_or_else(|| anyhow::anyhow!("it has no head"))??;
        let (end, oldest) = (saved.end().block, saved.checkpoints().first().map(|it| it.block));
        let gaps = verify(saved)?.gaps;
        Ok(Self { end, oldest_state: oldest.expect("it has passed"), gaps })
    }

    pub fn is_kept_by(&self, now: &Self) -> bool {
        let thin = |it: &Self| it.gaps.thinned.map(|it| it.period);
        now.end >= self.end
            && now.oldest_state <= self.oldest_state
            && thin(now) <= thin(self)
            && now.gaps.lost.iter().all(|it| self.gaps.lost.contains(it))
    }
}

impl Cluster {
    /// As the command does, with a second attempt in doubt. True if it vouches for the backup.
    pub fn back_up(
        &mut self,
        store: &Arc<Store>,
        scrub_bytes: u64,
        rng: &mut StdRng,
    ) -> anyhow::Result<bool> {
        let is_unsound = |error: &anyhow::Error| {
            let own = error.downcast_ref();
            error.is::<forewarn_audit::Error>()
                || matches!(own, Some(Error::Damaged(_) | Error::Differs(_) | Error::Format(_)))
        };
        let is_vouched = match self.attempt(store, scrub_bytes, false, rng) {
            Err(error) if is_unsound(&error) => self.attempt(store, scrub_bytes, true, rng),
            outcome => outcome,
        }?;
        store.removals.lock().insert(HOME.into(), self.model.removed.clone());
        Ok(is_vouched)
    }

    fn attempt(
        &mut self,
        store: &Store,
        scrub_bytes: u64,
        doubts: bool,
        rng: &mut StdRng,
    ) -> anyhow::Result<bool> {
        let (tag, head, now_ms) = (self.tag.clone(), self.model.head(), self.upkeep.wall_ms);
        let (fresh, is_busy) = (Raw(rng.random()), rng.random_ratio(1, 3));
        let donor = RefCell::new((self, rng));
        let call = |question: Bytes| {
            let (cluster, rng) = &mut *donor.borrow_mut();
            // It may trim or thin what the backup has yet to ask for.
            if is_busy && rng.random_ratio(1, 6) {
                cluster.grow(rng.random_range(1..40), rng);
                cluster.run_for(rng.random_range(0..10_000));
            }
            let (archives, log_pins) = (&*cluster.upkeep.sight, &Default::default());
            let giver = Giver { own: &cluster.own, archives, log_pins, data: cluster.data() };
            let (sender, gifts) = std::sync::mpsc::channel();
            give(&giver, &question, |it| sender.send(it).map_err(std::io::Error::other))?;
            Ok(Box::new(move || gifts.recv().map_err(std::io::Error::other)) as Replies)
        };
        let run = Run {
            objects: &store.objects(),
            cluster: &tag,
            fresh,
            follows: None,
            donor: Line(&call),
            is_leaderless: false,
            scrub: Scrub::untimed(scrub_bytes),
            now_ms,
            doubts,
        };
        let mut update = run.begin(None)?;
        let checked = update.copy().map_err(anyhow::Error::from).and_then(|()| {
            let ((block, checkpoints), saved) = (update.unchecked(), update.saved().clone());
            anyhow::ensure!(saved.end().block >= head, "it gave too few blocks");
            Ok(Archived::new(saved)?.check_new(block, &checkpoints, &Progress::default())?)
        });
        if let Err(error) = checked {
            return Err(update.abandon().map_or_else(Into::into, |()| error));
        }
        let (_, findings) = update.keep(donor.borrow().0.notes(), true)?;
        Ok(findings.damage.is_none() && findings.spoilt.is_none())
    }
}
