//! An order that restricts is confirmed only once the archives' heads have it. Until then a restore or a forced
//! start from an archive would undo it. So is a new node, which a forced start would not ask for its blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use forewarn_admin::{ArchivedOrder, BackupNotes, Declined, Report, Request, Role};
use forewarn_cluster::archives::{Archives, Keeping};
use forewarn_types::NodeId;

use crate::operate::{Cluster, retry};
use crate::process::say;

const PATIENCE: Duration = Duration::from_secs(20);

/// What each member has seen in the heads of its archives.
type Told = BTreeMap<NodeId, Option<ArchivedOrder>>;

impl Cluster {
    /// Returns once the archives have every order that operators have given, and name every member.
    pub(in crate::operate) fn await_archives(&self) -> Result<()> {
        self.await_heads(None, &mut Told::new()).context(
            "the last order holds, but an archive lacks it, so a restore or a forced start would undo it. See \
             `forewarn status`, mend the archive, and run `forewarn orders --await-archives`",
        )
    }

    /// The same for a new node. A forced start asks those that any head names, so an archive or a member that is
    /// away fails no repair, while another head has it.
    pub(in crate::operate) fn await_archives_of(&self, newcomer: NodeId) -> Result<()> {
        const ADVICE: &str =
            "See `forewarn status`, mend the archive, and run `forewarn orders --await-archives`";
        let mut told = Told::new();
        let Err(error) = self.await_heads(Some(newcomer), &mut told) else { return Ok(()) };
        if told.values().flatten().flat_map(|it| &it.nodes).any(|it| it.contains(&newcomer)) {
            say(format_args!("not every archive names node {newcomer} yet ({error:#}). {ADVICE}"));
            return Ok(());
        }
        Err(error.context(format!(
            "node {newcomer} is added, but no archive names it, so a forced start might give up what only it \
             holds. {ADVICE}"
        )))
    }

    fn await_heads(&self, newcomer: Option<NodeId>, told: &mut Told) -> Result<()> {
        let state = self.state()?;
        if state.archives().iter().next().is_none() {
            return Ok(());
        }
        let (mut found, all) =
            (self.roster.clone(), Vec::from_iter(self.leader()?.1.members.ids()));
        retry("waiting for the archives", PATIENCE, || {
            let survey = self.survey_all(&mut found);
            told.clear();
            let members = survey.reports().filter(|it| it.1.members.contains(it.0.id));
            // The others cannot learn of the order yet.
            let follows = |it: &Report| !it.leaderless && it.role != Role::Recovering;
            for (host, _) in members.filter(|it| follows(it.1) && Some(it.0.id) != newcomer) {
                let notes = self.ask::<BackupNotes>(host, &Request::BackupNotes)?;
                told.insert(host.id, notes.archived_order);
            }
            let is_absent = |it: &NodeId| newcomer.is_none() && !told.contains_key(it);
            let absent = Vec::from_iter(owners(state.archives()).filter(is_absent));
            let why = match lacking(told, state.last_decree(), &all) {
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
    }
}

/// The members that have a volume.
fn owners(archives: &Archives) -> impl Iterator<Item = NodeId> {
    archives.iter().flat_map(|it| &it.1.nodes).filter(|it| *it.1 == Keeping::Own).map(|it| *it.0)
}

/// Each volume needs its owner's word. For the shared archives, that of one node which names them all will do.
fn lacking(told: &Told, index: u64, members: &[NodeId]) -> Vec<NodeId> {
    let has_all = |it: &ArchivedOrder| {
        it.index >= index
            && it.nodes.iter().all(|named| members.iter().all(|id| named.contains(id)))
    };
    let most = told.values().flatten().map(|it| it.shared).max();
    let is_shared = told.values().flatten().any(|it| Some(it.shared) == most && has_all(it));
    let lacks = |it: &ArchivedOrder| if it.shared > 0 { !is_shared } else { !has_all(it) };
    told.iter().filter(|it| it.1.as_ref().is_some_and(lacks)).map(|it| *it.0).collect()
}

#[test]
fn one_node_speaks_for_the_shared_archives_and_each_for_its_volume() {
    let of = |all: &[(usize, u64)], members: &[NodeId]| {
        let order = |&(shared, index)| Some(ArchivedOrder { shared, index, nodes: vec![vec![0]] });
        lacking(&(0..).zip(all.iter().map(order).chain([None])).collect(), 7, members)
    };
    assert!(of(&[], &[0]).is_empty() && of(&[(2, 6), (2, 7), (0, 8)], &[0]).is_empty());
    assert_eq!(of(&[(2, 6), (1, 7)], &[0]), [0, 1]);
    assert_eq!(of(&[(0, 7), (0, 6), (1, 7)], &[0]), [1]);
    assert_eq!(of(&[(2, 7), (0, 8)], &[0, 1]), [0, 1]);
}
