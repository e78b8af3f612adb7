//! One attempt to bring a backup up to date, from one node.

use std::cell::{Cell, RefCell};
use std::io;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anyhow::{Result, bail, ensure};
use forewarn_admin::{BackupNotes, Request};
use forewarn_archive::backup::{Findings, Line, Replies, Run, SCRUB_DAYS, Scrub, Update};
use forewarn_archive::{Error, Notes};
use forewarn_audit::Archived;
use forewarn_cluster::Decrees;
use forewarn_config::Host;
use forewarn_rejoin::Pace;
use forewarn_types::alarm::Code;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, certificate_stamp};
use indicatif::HumanBytes;

use super::{Backup, Cluster, Share};
use crate::check;
use crate::process::say;
use crate::progress::ProgressLine;

/// For a donor to save its store, and then make one object at its lowest priority.
const DONOR_TIMEOUT: Duration = Duration::from_secs(60);

/// What a run has left.
pub(super) struct Kept {
    /// The backup's last block.
    pub end: u64,
    gaps_through: u64,
    pub findings: Findings,
}

impl Kept {
    /// Says what stands between the backup and a plain restore.
    pub fn describe(&self) {
        if let gaps_through @ 1.. = self.gaps_through {
            say(format_args!(
                "some blocks up to {gaps_through} are lost or lack their write sets, so restore it with --as-archive"
            ));
        }
        if self.findings.has_unread_objects && !self.findings.is_behind {
            say(format_args!(
                "this run read only a share of the older objects: each is read within about {SCRUB_DAYS} days, \
                 or at once with --scrub"
            ));
        }
    }

    /// Fails if the backup cannot be restored, or has been unread for so long that it may be damaged.
    pub fn vouch(&self) -> Result<()> {
        let (Findings { damage, spoilt, overdue_days, awaits_block, .. }, end) =
            (&self.findings, self.end);
        let old = spoilt
            .as_ref()
            .map(|it| format!("an object in {it} is missing, damaged or unreadable"));
        if let Some(damage) = damage.as_ref().map(Error::to_string).or(old) {
            bail!(
                "{damage}, and the cluster cannot give it again. The backup now reaches block {end}, but not all \
                 its earlier blocks can be restored. Put the object back from a copy, or keep this backup and \
                 choose a new folder"
            );
        } else if let Some(block) = awaits_block {
            bail!(
                "the backup now reaches block {end}, but cannot be restored yet, since the cluster has lost blocks \
                 shortly before that. Run it again once the chain has reached block {block}"
            );
        } else if let Some(days) = overdue_days {
            bail!(
                "the backup now reaches block {end}, but the reading of its older objects has been behind for \
                 {days} days, so they may be damaged. Further runs catch up, as does one with --scrub"
            );
        }
        Ok(())
    }
}

impl Backup<'_> {
    /// The backup then reaches the leader's `head`.
    pub(super) fn attempt(
        &mut self,
        donor: &Host,
        head: Option<(u64, B256)>,
        doubts: bool,
    ) -> Result<Kept> {
        let cluster = &self.cluster;
        // It may have been raised since a run that follows the chain was started.
        cluster.version()?;
        let (pace, shown) =
            (RefCell::new(Pace::new(self.args.rate.as_u64())), RefCell::new(ProgressLine::new()));
        let copied = Cell::new(0);
        let count = |bytes: usize| {
            copied.set(copied.get() + bytes as u64);
            shown.borrow_mut().show(&format!("copying: {}", HumanBytes(copied.get())));
            pace.borrow_mut().pay(bytes as u64);
        };
        let call = |question| {
            let (_, mut call) =
                cluster.call::<()>(donor, &Request::Backup).map_err(io::Error::other)?;
            call.set_timeout(DONOR_TIMEOUT).and_then(|()| call.send(&[question]))?;
            let count = &count;
            Ok(Box::new(move || call.receive().inspect(|it| count(it.len()))) as Replies)
        };
        let line = Line(&call);
        if let Some((number, hash)) = head {
            ensure!(
                line.hash(number)? == Some(hash.0),
                "it and the leader differ at block {number}"
            );
        }
        let mut wrong_block = cluster.ask_notes(donor)?.wrong_block;
        if let Some(earlier) = &self.earlier {
            for &(number, hash) in &earlier.tips {
                ensure!(line.hash(number)? == Some(hash.0), Error::GoneBack(number));
            }
            wrong_block = earlier.note_halt(wrong_block)?;
        }
        let (began, Share(bytes, time)) = (Instant::now(), self.share);
        let run = Run {
            objects: &self.objects,
            cluster: &certificate_stamp(cluster.roots.cluster().as_bytes()),
            fresh: Raw(rand::random()),
            follows: self.id,
            donor: line,
            is_leaderless: head.is_none(),
            scrub: Scrub { bytes, time, clock: &|| began.elapsed() },
            now_ms: Moment::now().wall_ms,
            doubts,
        };
        let mut update = run.begin(wrong_block)?;
        if update.is_new() && self.earlier.is_none() && !doubts {
            say(format_args!("{} holds no backup yet, so a new one begins", self.args.to));
        }
        let fetched = update.copy();
        drop(shown.replace(ProgressLine::new()));
        let (notes, is_checked) =
            match fetched.map_err(Into::into).and_then(|()| self.judge(&update, donor, head)) {
                Ok(judged) => judged,
                Err(error) => return Err(update.abandon().map_or_else(Into::into, |()| error)),
            };
        let gaps_through = update.gaps_through();
        let (saved, findings) = update.keep(notes, is_checked)?;
        let end = saved.end().block;
        self.id = Some(saved.archive().id());
        let is_sound = is_checked && findings.damage.is_none() && findings.spoilt.is_none();
        let is_replaced = |it: &mut super::earlier::Outdated| {
            is_sound && !it.stays && it.tips.iter().all(|it| it.0 <= end)
        };
        self.earlier.take_if(is_replaced).map_or(Ok(()), |it| it.delete())?;
        Ok(Kept { end, gaps_through, findings })
    }

    /// Checks what is new, unless it may not. Returns the notes to keep, and whether it did.
    fn judge(
        &self,
        update: &Update,
        donor: &Host,
        head: Option<(u64, B256)>,
    ) -> Result<(Notes, bool)> {
        let (cluster, saved, (block, checkpoints)) =
            (&self.cluster, update.saved(), update.unchecked());
        let short = format!("it gave only the blocks up to {}", saved.end().block);
        ensure!(head.is_none_or(|it| it.0 <= saved.end().block), Error::Donor(short));
        ensure!(
            self.earlier.is_none() || update.gaps_through() == 0,
            "the cluster has lost old blocks, or dropped their write sets, so the earlier release's backup in {} \
             may be their only copy. It is unchanged: keep it, and choose a new folder",
            self.args.to
        );
        // Only a leader's word shows that a halt is over.
        let old_halt = saved.notes().wrong_block.filter(|_| head.is_none());
        // A halted cluster's newest state may not match its root. `restore` checks what it takes.
        let checks =
            !self.args.no_verify && cluster.ask_notes(donor)?.wrong_block.or(old_halt).is_none();
        let check =
            |progress: &_| Archived::new(saved.clone())?.check_new(block, &checkpoints, progress);
        let checked = checks.then(|| check::run(check));
        // A block may be found wrong long after it was made, so this is asked as late as can be.
        let BackupNotes { settings, retirements, wrong_block, decrees, .. } =
            cluster.ask_notes(donor)?;
        let decrees = decrees.map(|it| Decrees::from_bytes(&it.0.into())).transpose()?;
        let wrong_block = wrong_block.or(old_halt);
        match (wrong_block, checked.transpose()) {
            (Some(wrong), _) => {
                say(format_args!("block {wrong} is wrong, so restore it with --to-block"))
            }
            (None, report) => report?.into_iter().filter(|_| self.is_first).for_each(say),
        }
        let (version, at_ms) = (self.raise_version()?, Moment::now().wall_ms);
        Ok((
            Notes {
                settings,
                retirements,
                wrong_block,
                version,
                at_ms,
                decrees,
                ..Notes::default()
            },
            checks && wrong_block.is_none(),
        ))
    }
}

impl Cluster {
    /// The donor's notes, with a halt that any node knows of.
    fn ask_notes(&self, donor: &Host) -> Result<BackupNotes> {
        let notes = self.ask::<BackupNotes>(donor, &Request::BackupNotes);
        let mut notes = notes.map_err(|why| Error::Donor(why.to_string()))?;
        let survey = self.survey();
        // One that is cut off may not know that its halt is over.
        let alarmed = survey
            .reports()
            .filter(|(_, it)| it.alarms.get(Code::Halted).is_some() && !it.leaderless);
        let known = alarmed.filter_map(|(host, _)| self.wrong_block(host));
        notes.wrong_block = known.chain(notes.wrong_block).min();
        Ok(notes)
    }

    pub(super) fn wrong_block(&self, host: &Host) -> Option<u64> {
        self.ask::<BackupNotes>(host, &Request::BackupNotes).ok()?.wrong_block
    }
}
