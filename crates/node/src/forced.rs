//! This node's part in `forewarn resume`, and so in a forced start.
//!
//! The operator's command first asks every node where its archives end, and its order then names the furthest.
//! Consensus lets no log lead that lacks that entry, and `forewarn-recovery` copies up to it.

use std::time::Duration;

use forewarn_admin::{Archived, Declined};
use forewarn_cluster::archives::Archives;
use forewarn_config::Location;
use forewarn_log::LogReader;
use forewarn_recovery::ARCHIVE_IDS;
use forewarn_rejoin::{History, PathList, Place, Places};
use forewarn_replication::{Force, Order, Replication};
use forewarn_types::{Entry, LogId, Member, NodeId, Payload, certificate_stamp};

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
    pub(crate) fn places(&self) -> Places {
        let upkeep = &self.config.upkeep;
        let key_file = upkeep.archive_key_file.as_ref().map(|it| self.folder.dir().join(it));
        let open = |it: &Location| open_place(it, key_file.as_deref(), DEADLINE);
        let opened = match &self.site.volume {
            Some(it) => vec![it.prepare().and_then(|()| open(&it.dir.clone().into()))],
            None => upkeep.archive.iter().map(open).collect(),
        };
        let may_be_empty = self.site.volume.is_some();
        let named =
            (1..).zip(opened).map(|(number, opened)| Place { number, opened, may_be_empty });
        let formers = match PathList(self.folder.archive_folders_file()).read() {
            Ok(noted) => {
                let is_former = |dir: &_| !self.site.volume.iter().any(|it| it.is_at(dir));
                noted.into_iter().filter(is_former).map(|dir| open(&dir.into())).collect()
            }
            Err(error) => vec![Err(error)],
        };
        let numbers = (Archives::PER_NODE_MAX + 1..).map(|it| it.min(ARCHIVE_IDS.into()));
        // The node's folder is missing, and not empty, while its volume is away.
        let formers = numbers.zip(formers).map(|(number, opened)| Place {
            number,
            opened,
            may_be_empty: true,
        });
        let cluster = certificate_stamp(self.authority.as_bytes());
        Places { cluster, all: named.chain(formers).collect() }
    }

    pub(crate) fn archived(&self, lost: &[NodeId]) -> Result<Vec<Archived>, Declined> {
        let end = |it: History| Archived {
            term: it.last.term,
            index: it.last.index,
            block: it.last_block(),
        };
        let all = self.places().histories(lost, self.replica.get().map(|it| &it.log));
        let refusal = |number, failure| {
            Declined::ForGood(format!(
                "{failure}. It may hold later blocks than the members do, so no order was given. Repair it, \
                 or give up what only it holds with --lost-archive {number}"
            ))
        };
        all.into_iter().map(|(number, it)| it.map(end).map_err(|it| refusal(number, it))).collect()
    }

    pub(crate) fn force(
        &self,
        members: &[NodeId],
        lost: &[NodeId],
        running: &[NodeId],
        promoted: &[Member],
        end @ Archived { term, index, block }: Archived,
    ) -> Result<(), Declined> {
        let (archived, replica) = (LogId { term, index }, self.replica.get());
        let may_lack = index > 0 && replica.is_none_or(|it| !it.log.shape().covers(archived));
        // A start sees for itself whether its archives will do.
        let may_copy = may_lack && (replica.is_none() || self.archived(lost)?.contains(&end));
        let force = Force { members: members.into(), lost: lost.into() };
        let order = Order { force, running: running.into(), archived, promoted: promoted.into() };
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

/// The term that the latest forced start began, and the last block that it kept.
pub(crate) fn last_forced(log: &LogReader) -> anyhow::Result<Option<(u64, u64)>> {
    let Some(forced) = log.shape().last_forced() else { return Ok(None) };
    for index in (log.base().index + 1..forced.index).rev() {
        if let [Entry { payload: Payload::Block { number, .. }, .. }, ..] =
            log.chain_entries(index, 1)?[..]
        {
            return Ok(Some((forced.term, number)));
        }
    }
    Ok((log.base().index < forced.index).then(|| (forced.term, log.base().block)))
}
