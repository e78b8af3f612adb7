//! This node's part in `forewarn resume`, and so in a forced start.
//!
//! The operator's command first asks every node where its archives end, and its order then names the furthest.
//! Consensus lets no log lead that lacks that entry, and `forewarn-recovery` copies up to it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_admin::{Archived, Declined, Encoded};
use forewarn_archive::Objects;
use forewarn_cluster::Decrees;
use forewarn_cluster::archives::Archives;
use forewarn_config::Location;
use forewarn_log::LogReader;
use forewarn_recovery::{ARCHIVE_IDS, archive_id, is_archive};
use forewarn_rejoin::{History, PathList, Place, Places};
use forewarn_replication::{Force, Order, Replication};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Member, Moment, NodeId, Payload, certificate_stamp};

use crate::archiving::{left_places, left_unplaced, open_left};
use crate::{Node, open_place};

/// For one object. The operator's command waits longer.
const DEADLINE: Duration = Duration::from_secs(20);

/// Takes the operator's word that the cluster has no other `members`.
pub(crate) fn vouch(replication: &Replication, members: &[NodeId]) -> Result<(), Declined> {
    let known = replication.status().members;
    replication.vouch(members.to_vec());
    match members.iter().find(|id| !known.contains(**id)) {
        None => Ok(()),
        Some(id) => Err(Declined::ForNow(format!(
            "its log does not list node {id}, so it may be an old disk. Start node {id}, or leave \
             it out of --members if it never became a member"
        ))),
    }
}

impl Node {
    fn open(&self, location: &Location) -> io::Result<Arc<dyn Objects>> {
        let key_file = self.config.upkeep.archive_key_file.as_ref();
        open_place(location, key_file.map(|it| self.folder.dir().join(it)).as_deref(), DEADLINE)
    }

    fn these_places(&self, all: Vec<Place>) -> Places {
        Places { cluster: certificate_stamp(self.authority.as_bytes()), all }
    }

    pub(crate) fn places(&self) -> Places {
        let (upkeep, open) = (&self.config.upkeep, |it: &Location| self.open(it));
        let opened = match &self.site.volume {
            Some(it) => vec![it.prepare().and_then(|()| open(&it.dir.clone().into()))],
            None => upkeep.archive.iter().map(open).collect(),
        };
        let may_be_empty = self.site.volume.is_some();
        let named =
            (1..).zip(opened).map(|(number, opened)| Place { number, opened, may_be_empty });
        let numbers = (Archives::PER_NODE_MAX + 1..).map(|it| it.min(ARCHIVE_IDS.into()));
        let formers = numbers.zip(self.formers()).map(|(number, (location, may_be_empty))| Place {
            number,
            opened: location.and_then(|it| open_left(self, &it, DEADLINE)),
            may_be_empty,
        });
        self.these_places(named.chain(formers).collect())
    }

    /// The places that the node has left, and whether each is a volume. While a volume is away, the node's folder on
    /// it is missing. A shared archive's is then empty.
    pub(crate) fn formers(&self) -> Vec<(io::Result<Location>, bool)> {
        let is_former = |dir: &_| !self.site.volume.iter().any(|it| it.is_at(dir));
        let noted = PathList(self.folder.archive_folders_file()).read();
        let volumes = noted.map(|it| it.into_iter().filter(is_former).map(Into::into).collect());
        let each = |(all, is_volume): (io::Result<Vec<Location>>, _)| match all {
            Ok(all) => all.into_iter().map(|it| (Ok(it), is_volume)).collect(),
            Err(error) => vec![(Err(error), is_volume)],
        };
        let shared = left_places(self);
        [(volumes, true), (shared, false)].into_iter().flat_map(each).collect()
    }

    fn histories(&self, places: Places, lost: &[NodeId]) -> Result<Vec<History>, Declined> {
        let all = places.histories(lost, self.replica.get().map(|it| &it.log));
        let refusal = |number, failure| {
            Declined::ForGood(format!(
                "{failure}. It may hold later blocks than the members do. Repair it, \
                 or give up what only it holds with --lost-archive {number}"
            ))
        };
        all.into_iter().map(|(number, it)| it.map_err(|it| refusal(number, it))).collect()
    }

    /// Fails if the node has left an archive that it knows only by its id. That is numbered after the former ones.
    fn check_unplaced(&self, read: &[History], lost: &[NodeId]) -> Result<(), Declined> {
        let number = (Archives::PER_NODE_MAX + 1 + self.formers().len()).min(ARCHIVE_IDS.into());
        let is_read = |id| read.iter().any(|it| it.archive() == id);
        if lost.contains(&archive_id(number)) || left_unplaced(self).into_iter().all(is_read) {
            return Ok(());
        }
        Err(Declined::ForGood(format!(
            "node {} cannot find an archive that upkeep.archive named before the upgrade, or before the node \
             came. It may hold later blocks than the members do. Name it there again, or give up what only \
             it holds with --lost-archive {number}",
            self.config.id
        )))
    }

    /// The volumes of those `absent` members that are beside this node's, unless they are among the `lost`.
    fn attached(&self, absent: &[NodeId], lost: &[NodeId]) -> Vec<PathBuf> {
        let is_lost = [1, ARCHIVE_IDS.into()].iter().any(|it| lost.contains(&archive_id(*it)));
        let volume = self.site.volume.as_ref().filter(|_| !is_lost);
        absent
            .iter()
            .filter(|id| !is_archive(**id))
            .filter_map(|id| volume?.neighbour(*id))
            .collect()
    }

    /// Makes former volumes of those that are attached, and returns whether any is new. Wherever one ends, it may
    /// have the only copy of old blocks. So the node copies from it, and has an alarm until it holds all history.
    fn adopt_attached(&self, lost: &[NodeId]) -> Result<bool, Declined> {
        let (formers, attached) =
            (PathList(self.folder.archive_folders_file()), self.attached(lost, lost));
        if attached.is_empty() {
            return Ok(false);
        }
        let failed = |error| {
            Declined::ForNow(format!(
                "cannot note a lost member's volume: {error}. Repair that, or do without those volumes \
                 with --lost-archive {ARCHIVE_IDS}"
            ))
        };
        let noted = formers.read().map_err(failed)?;
        if attached.iter().all(|it| noted.contains(it)) {
            return Ok(false);
        }
        // The order is repeated until a leader serves. By then the volume may have been copied and forgotten.
        if self.replica.get().is_some_and(|it| it.replication.status().leader.is_some()) {
            return Err(Declined::ForNow("it has a leader".into()));
        }
        formers.write(&self.disk, &noted.into_iter().chain(attached).collect()).map_err(failed)?;
        Ok(true)
    }

    /// Whether an archive of this node's has that `end`.
    fn reaches(&self, end: Archived, lost: &[NodeId]) -> Result<bool, Declined> {
        let all = self.places().histories(lost, self.replica.get().map(|it| &it.log));
        if all.iter().flat_map(|it| &it.1).any(|it| end_of(it) == end) {
            return Ok(true);
        }
        let failure = all.into_iter().find_map(|it| it.1.err());
        failure.map_or(Ok(false), |it| Err(Declined::ForNow(it.to_string())))
    }

    pub(crate) fn archived(
        &self,
        lost: &[NodeId],
        absent: &[NodeId],
    ) -> Result<(Archived, Option<Encoded>), Declined> {
        self.check_callers()?;
        // Its promotion would otherwise fail only after it had stopped serving.
        if self.peers.is_replica()
            && !lost.contains(&archive_id(1))
            && let Ok(next) = self.folder.load_config()
            && let Some(root) = next.upkeep.own_archive().filter(|it| !it.is_dir())
        {
            return Err(Declined::ForGood(format!(
                "as a member, node {} needs its volume, so mount that at {}",
                self.config.id,
                root.display()
            )));
        }
        let mut all = self.histories(self.places(), lost)?;
        self.check_unplaced(&all, lost)?;
        let attached = self.attached(absent, lost).into_iter().map(|dir| Place {
            number: ARCHIVE_IDS.into(),
            opened: open_left(self, &dir.into(), DEADLINE),
            may_be_empty: true,
        });
        all.extend(self.histories(self.these_places(attached.collect()), lost)?);
        let decrees = Decrees::latest(all.iter().filter_map(History::decrees));
        let end = all.iter().map(end_of).max().unwrap_or_default();
        Ok((end, decrees.map(|it| Encoded(it.to_bytes().into()))))
    }

    /// Tells the last entry that each archive knows to have committed, as soon as that one has answered.
    /// Returns whether all have.
    pub(crate) fn tell_archived(&self, tell: impl Fn(LogId) + Sync) -> bool {
        let last = |it: &History| it.decrees().map_or(it.last, |orders| orders.last.max(it.last));
        let read = &|place| {
            let found = self.these_places(vec![place]).histories(&[], None);
            found.iter().all(|it| it.1.as_ref().map(|it| tell(last(it))).is_ok())
        };
        thread::scope(|scope| {
            let start = |place| thread::Builder::new().spawn_scoped(scope, move || read(place));
            let readers = Vec::from_iter(self.places().all.into_iter().map(start));
            readers
                .into_iter()
                .all(|it| it.is_ok_and(|it| it.join().expect("a read does not panic")))
        })
    }

    pub(crate) fn note_decrees(&self, Encoded(decrees): &Encoded) -> Result<(), Declined> {
        let decrees = Decrees::from_bytes(&decrees.clone().into());
        decrees.map(|it| self.owed.note(it)).map_err(|it| Declined::ForGood(it.to_string()))
    }

    pub(crate) fn force(
        &self,
        members: &[NodeId],
        lost: &[NodeId],
        running: &[NodeId],
        promoted: &[Member],
        end @ Archived { term, index, block }: Archived,
    ) -> Result<(), Declined> {
        if self.adopt_attached(lost)? {
            tracing::warn!("a lost member's volume is attached, and this node restarts to use it");
            self.damaged.send_replace(true);
        }
        // This run would vote, and serve, without that alarm.
        if *self.damaged.borrow() {
            return Err(Declined::ForNow("it is restarting".into()));
        }
        self.owed.expect_start();
        self.site.note_force(lost);
        let (archived, replica) = (LogId { term, index }, self.replica.get());
        let may_lack = index > 0 && replica.is_none_or(|it| !it.log.shape().covers(archived));
        // A start sees for itself whether its archives will do.
        let may_copy = may_lack && (replica.is_none() || self.reaches(end, lost)?);
        let force = Force { members: members.into(), lost: lost.into() };
        let order = Order {
            force,
            running: running.into(),
            archived,
            used_term: term.max(self.owed.term()),
            wall_ms: Moment::now().wall_ms,
            promoted: promoted.into(),
        };
        self.voting.with(|voter, now_ms| voter.force(now_ms, order.clone()));
        replica.inspect(|it| it.replication.force(order, self.site.recovery.has_unread()));
        if !may_copy || self.places().all.is_empty() {
            return Ok(());
        }
        self.site
            .recovery
            .note_archived(archived)
            .map_err(|it| Declined::ForNow(it.to_string()))?;
        if replica.is_some() && !self.damaged.send_replace(true) {
            tracing::warn!(
                block,
                "an archive reaches further than this node, which restarts to copy from it"
            );
        }
        Ok(())
    }
}

fn end_of(history: &History) -> Archived {
    Archived { term: history.last.term, index: history.last.index, block: history.last_block() }
}

/// The term that a forced start began with that entry, and the last block that it kept.
pub(crate) fn kept_by(
    forced: Option<LogId>,
    log: &LogReader,
) -> anyhow::Result<Option<(u64, u64)>> {
    let Some(forced) = forced else { return Ok(None) };
    for index in (log.base().index + 1..forced.index).rev() {
        if let [Entry { payload: Payload::Block { number, .. }, .. }, ..] =
            log.chain_entries(index, 1)?[..]
        {
            return Ok(Some((forced.term, number)));
        }
    }
    Ok((log.base().index < forced.index).then(|| (forced.term, log.base().block)))
}
