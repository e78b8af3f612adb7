//! An order that restricts is confirmed only once the archives' heads have it. Until then a restore or a forced
//! start from an archive would undo it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use forewarn_admin::{ArchivedOrder, BackupNotes, Declined, Report, Request, Role};
use forewarn_cluster::archives::{Archives, Keeping};
use forewarn_types::NodeId;

use crate::operate::{Cluster, retry};

const PATIENCE: Duration = Duration::from_secs(20);

impl Cluster {
    /// Returns once the archives have every order that operators have given.
    pub(in crate::operate) fn await_archives(&self) -> Result<()> {
        let wait = || {
            let state = self.state()?;
            if state.archives().iter().next().is_none() {
                return Ok(());
            }
            let mut found = self.roster.clone();
            retry("waiting for the archives", PATIENCE, || {
                let (survey, mut told) = (self.survey_all(&mut found), BTreeMap::new());
                let members = survey.reports().filter(|it| it.1.members.contains(it.0.id));
                // The others cannot learn of the order yet.
                let follows = |it: &Report| !it.leaderless && it.role != Role::Recovering;
                for (host, _) in members.filter(|it| follows(it.1)) {
                    let notes = self.ask::<BackupNotes>(host, &Request::BackupNotes)?;
                    told.insert(host.id, notes.archived_order);
                }
                let absent =
                    Vec::from_iter(owners(state.archives()).filter(|it| !told.contains_key(it)));
                let why = match lacking(&told, state.last_decree()) {
                    _ if told.is_empty() => "no member answers".into(),
                    _ if !absent.is_empty() => format!(
                        "the nodes {absent:?} are down or cut off, and only they can write it to their \
                         volumes. Start them, or remove them"
                    ),
                    nodes if nodes.is_empty() => return Ok(()),
                    nodes => format!("the nodes {nodes:?} have not written it there"),
                };
                Err(Declined::ForNow(why).into())
            })
        };
        wait().context(
            "the last order holds, but an archive lacks it, so a restore or a forced start would undo it. See \
             `forewarn status`, mend the archive, and run `forewarn orders --await-archives`",
        )
    }
}

/// The members that have a volume.
fn owners(archives: &Archives) -> impl Iterator<Item = NodeId> {
    archives.iter().flat_map(|it| &it.1.nodes).filter(|it| *it.1 == Keeping::Own).map(|it| *it.0)
}

/// Each volume needs its owner's word. For the shared archives, that of one node which names them all will do.
fn lacking(told: &BTreeMap<NodeId, Option<ArchivedOrder>>, index: u64) -> Vec<NodeId> {
    let most = told.values().flatten().map(|it| it.shared).max();
    let is_shared = told.values().flatten().any(|it| Some(it.shared) == most && it.index >= index);
    let lacks = |it: ArchivedOrder| if it.shared > 0 { !is_shared } else { it.index < index };
    told.iter().filter(|it| it.1.is_some_and(lacks)).map(|it| *it.0).collect()
}

#[test]
fn one_node_speaks_for_the_shared_archives_and_each_for_its_volume() {
    let of = |all: &[(usize, u64)]| {
        let told = all.iter().map(|&(shared, index)| Some(ArchivedOrder { shared, index }));
        lacking(&(0..).zip(told.chain([None])).collect(), 7)
    };
    assert!(of(&[]).is_empty() && of(&[(2, 6), (2, 7), (0, 8)]).is_empty());
    assert_eq!(of(&[(2, 6), (1, 7)]), [0, 1]);
    assert_eq!(of(&[(0, 7), (0, 6), (1, 7)]), [1]);
}
