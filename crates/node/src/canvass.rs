//! A member asks its replicas and its archives whether the cluster has gone on without it.
//!
//! A forced start can put replicas in the places of *all* the members, and all can go back to snapshots. They would
//! then hear of it from nobody, and start a second chain. Only a node that shows a member's certificate can dismiss
//! one. Any other sign is a [`Doubt`], which holds up a cold start until the operator has settled it.
//!
//! ```text
//! a call for news   nothing, and then `News` as JSON
//! ```

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_admin::Declined;
use forewarn_peers::{Channel, Connection, Rebuff, Service};
use forewarn_replication::{Doubt, Force};
use forewarn_types::{LogId, Member, Members, Moment, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::replica::Replica;
use crate::replica_list::union;

/// A cold start waits at most this long for the first answers.
pub(crate) const PATIENCE_MS: u64 = 5_000;
const PERIOD: Duration = Duration::from_secs(1);
/// Between looks at who has called. It is a small part of the time for which a cold start listens.
const LOOK: Duration = Duration::from_millis(25);
/// A replica with no source has called by then, even one that was added after this disk was copied.
const LISTEN: Duration = Duration::from_secs(1);
/// A dialler that still runs has tried again by then.
const REBUFF_LASTS: Duration = Duration::from_secs(10);
const NEWS_BYTES_MAX: usize = 256 << 10;
/// Of the members that replicas name, so many are asked in a round, in no fixed order.
const NAMED_MAX: usize = 4 * Members::VOTERS_MAX;

#[derive(Default, Serialize, Deserialize)]
struct News {
    #[serde(skip)]
    teller: NodeId,
    /// The term and index of an entry that has committed.
    committed: (u64, u64),
    members: Members,
    /// The node has caught up, and has seen the caller's removal from the members commit.
    has_removed: bool,
    /// Those in its file, if that is sound.
    #[serde(default)]
    replicas: Option<Members>,
    /// It has lost all that it knew, so its log may be a copy of the caller's.
    #[serde(default)]
    is_blank: bool,
}

/// What has been found since the node last had a leader. A later silence takes none of it back.
#[derive(Default)]
struct Findings {
    /// What each node that was asked has seen commit, or `None` if it turned this node away.
    answers: BTreeMap<NodeId, Option<LogId>>,
    /// Those that are still replicas by their certificates, or would know what came of their promotion.
    witnesses: BTreeSet<NodeId>,
    /// Each other member's list of replicas, if that is sound. This node's may be lost, or old.
    lists: BTreeMap<NodeId, Option<Members>>,
    /// A member has shown that a start was forced without this node.
    is_superseded: bool,
}

impl News {
    fn receive(call: &mut Connection) -> io::Result<Self> {
        Ok(serde_json::from_slice(&call.receive_within(NEWS_BYTES_MAX)?)?)
    }
}

impl Findings {
    /// With this node's `own` list. `None` if none is sound.
    fn listed(&self, own: Option<Members>) -> Option<Members> {
        let all = own.into_iter().chain(self.lists.values().flatten().cloned());
        all.reduce(|all, it| union([all, it]))
    }

    /// The `listed` replicas may be older than the log, by which some are no longer `is_replica`.
    fn doubts(&self, listed: Option<Members>, is_replica: impl Fn(&NodeId) -> bool) -> Vec<Doubt> {
        let each = self.answers.iter();
        let shown = each.map(|(id, it)| it.map_or(Doubt::Refused, |it| Doubt::Replica(*id, it)));
        let unheard = match listed {
            None => Some(Doubt::ReplicasUnknown),
            Some(it) => self.silence(it.ids().filter(is_replica).collect()),
        };
        shown.chain(unheard).collect()
    }

    /// Those that answer may have been lost with the members. But a few that are down must not stop the start, so
    /// it waits only if the rest are most of the `replicas`, or are enough to be a cluster.
    fn silence(&self, mut replicas: Vec<NodeId>) -> Option<Doubt> {
        let spared = (replicas.len() / 2).min(Members::VOTERS_MIN - 1);
        replicas.retain(|id| !self.witnesses.contains(id));
        (replicas.len() > spared).then_some(Doubt::ReplicasSilent(replicas))
    }
}

/// From the process's start, since the new members may be starting too.
pub(crate) fn serve(node: &Arc<Node>) -> io::Result<()> {
    let teller = node.clone();
    node.peers.serve_for(Service::News, move |from, call| {
        call.send(&[serde_json::to_vec(&teller.news_for(from))?])
    });
    if node.peers.is_replica() { call_members(node.clone()) } else { Ok(()) }
}

/// A replica with no source makes itself known to members whose disks are older than it is. Its search would
/// do that too, but waits for each silent node in turn.
fn call_members(node: Arc<Node>) -> io::Result<()> {
    let mut calls = BTreeMap::<NodeId, JoinHandle<()>>::new();
    let run = move || {
        while !node.is_removed() {
            calls.retain(|_, it| !it.is_finished());
            let (known, replicas) = (node.peers.known(), node.listed_replicas());
            let is_due = |id: &NodeId| !replicas.contains(*id) && !calls.contains_key(id);
            let is_fed = node.tree.uplink.get().is_some_and(|it| it.hears_source());
            let due = known.into_iter().filter(|id| !is_fed && is_due(id));
            for id in Vec::from_iter(due) {
                let peers = node.peers.clone();
                let call = move || drop(peers.call_for(Service::News, id));
                calls.extend(thread::Builder::new().spawn(call).map(|it| (id, it)));
            }
            thread::sleep(if is_fed { LISTEN / 10 } else { LISTEN / 2 });
        }
    };
    thread::Builder::new().name("canvass".into()).spawn(run).map(drop)
}

/// With no leader it asks every replica. A follower asks them in turn, in case none could be reached then.
pub(crate) fn start(node: Arc<Node>) -> io::Result<()> {
    let archived = read_archives(node.clone())?;
    let run = move || {
        let Replica { replication, log, caught_up, .. } = &**node.replica.wait();
        // In a first start too, since the same folders may have been deployed before.
        let listens_until = Instant::now() + LISTEN;
        let (own, mut had_leader, mut found) = (node.peers.id(), false, Findings::default());
        replication.set_doubts(vec![Doubt::ReplicasUnknown]);
        let first_list = node.first_list();
        let is_current = || caught_up.load(Relaxed) && node.replica_list.saved().is_some();
        let listed = |found: &Findings| match is_current() {
            true => node.replica_list.saved(),
            false => found.listed(first_list.clone()),
        };
        let known =
            |found: &Findings| union([node.known_replicas()].into_iter().chain(listed(found)));
        let unasked = |found: &Findings| {
            let mut members = replication.status().members.0;
            members.retain(|it| it.id != own && !found.lists.contains_key(&it.id) && !is_current());
            members
        };
        let tell_doubts = |found: &Findings| {
            let mut doubts = Vec::from_iter(node.is_rebuffed().then_some(Doubt::Refused));
            doubts.extend(archived.lock().map(Doubt::Archive));
            let shape = log.shape();
            let is_barred =
                |id| shape.bars.iter().any(|it| it.1 == id && it.0 > shape.founding().index);
            let listed = listed(found).filter(|_| unasked(found).is_empty());
            doubts.extend(found.doubts(listed, |id| !shape.has_listed(*id) && !is_barred(*id)));
            replication.set_doubts(doubts);
        };
        for turn in (usize::from(rand::random::<u16>())..).take_while(|_| !node.is_removed()) {
            let (leader, replicas) = (replication.status().leader, known(&found));
            match leader {
                None if !had_leader => {
                    tell_doubts(&found);
                    node.canvass(&replicas.0, &mut found);
                }
                Some(leader) if leader != own && !replicas.0.is_empty() => {
                    node.canvass(&replicas.0[turn % replicas.0.len()..][..1], &mut found)
                }
                _ => {}
            }
            had_leader = leader.is_some();
            if had_leader {
                found = Findings::default();
            }
            node.peers.withhold_copies(found.is_superseded || node.is_removed());
            let next = Instant::now() + PERIOD;
            while Instant::now() < next && known(&found) == replicas {
                let has_heard_all = archived.lock().is_some() && Instant::now() >= listens_until;
                if !had_leader {
                    node.borrow_lists(unasked(&found), &mut found);
                }
                tell_doubts(&found);
                if has_heard_all {
                    replication.end_canvass();
                }
                thread::sleep(if had_leader { PERIOD } else { LOOK });
            }
        }
        node.peers.withhold_copies(true);
    };
    thread::Builder::new().name("canvass".into()).spawn(run).map(drop)
}

/// Gives the last entry that they know of, once each has been tried. Those that fail are tried until the node serves.
fn read_archives(node: Arc<Node>) -> io::Result<Arc<Mutex<Option<LogId>>>> {
    if node.config.upkeep.archive.is_empty() && node.formers().is_empty() {
        return Ok(Arc::new(Some(LogId::default()).into()));
    }
    let archived = Arc::new(Mutex::new(None));
    let found = archived.clone();
    let read = move || {
        loop {
            let note = |last| {
                let mut found = found.lock();
                *found = Option::max(*found, Some(last));
            };
            let have_all_answered = node.tell_archived(note);
            note(LogId::default());
            if have_all_answered || node.serving().is_some() || node.is_removed() {
                return;
            }
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("canvass".into()).spawn(read).map(|_| archived)
}

impl Node {
    fn is_rebuffed(&self) -> bool {
        self.peers.keyring().rebuffed().is_some_and(|at| at.elapsed() < REBUFF_LASTS)
    }

    /// Before a forced start: fails while there may be a holder that this node's report cannot name.
    pub(crate) fn check_callers(&self) -> Result<(), Declined> {
        let up = Duration::from_millis(Moment::now().wall_ms.abs_diff(self.started_ms));
        let why = match () {
            _ if self.is_rebuffed() => {
                "is refused by a node of this cluster, which may hold later blocks. Give the members new \
                 keys and its executable, or stop that node to give up what only it holds"
            }
            _ if up < 2 * LISTEN => "has just started, and listens for replicas",
            _ => return Ok(()),
        };
        Err(Declined::ForNow(format!("node {} {why}", self.config.id)))
    }

    fn news_for(&self, caller: NodeId) -> News {
        let remembered = self.remembered.past.remembered;
        let replicas = self.replica_list.saved().filter(|_| !self.peers.is_replica());
        let Some(replica) = self.replica.get() else {
            let committed = (remembered.term, remembered.index);
            return News { committed, replicas, ..News::default() };
        };
        let LogId { term, index } = replica.replication.last_committed().max(remembered);
        News {
            teller: self.peers.id(),
            committed: (term, index),
            members: replica.replication.status().members,
            has_removed: self.serving().is_some()
                && self.peers.is_removed(caller)
                && replica.log.shape().has_listed(caller),
            replicas,
            is_blank: remembered.index == 0 && self.site.recovery.is_emptied(),
        }
    }

    /// Asks the `replicas`, and then any other members that they follow.
    fn canvass(&self, replicas: &[Member], found: &mut Findings) {
        let listed = self.listed_replicas();
        let heard = self.gather(replicas, found);
        let mut named = Vec::from_iter(heard.iter().map(|it| &it.members));
        named.retain(|it| !it.contains(self.peers.id()));
        let mut named = Vec::from_iter(HashSet::<_>::from_iter(named.iter().flat_map(|it| &it.0)));
        named.retain(|it| !replicas.contains(it) || !listed.contains(it.id));
        named.truncate(NAMED_MAX);
        // This node's own log chose the listed replicas. Any other node may be a removed node's keys.
        let are_two_agreed = || {
            let heard = self.gather(named, found).into_iter().filter(|it| it.has_removed);
            HashSet::<_>::from_iter(heard.map(|it| it.teller)).len() >= 2
        };
        if heard.iter().any(|it| it.has_removed && listed.contains(it.teller)) || are_two_agreed() {
            self.take_dismissal();
        }
    }

    /// Notes what the `nodes` show, and returns the news of those that answer.
    fn gather<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Member>,
        found: &mut Findings,
    ) -> Vec<News> {
        let (replication, mut heard) = (&self.replica.wait().replication, Vec::new());
        for (node, answer) in self.ask_each(nodes) {
            match answer {
                Ok((news @ News { committed: (term, index), .. }, is_member)) => {
                    let (committed, last) = (LogId { term, index }, replication.status().last);
                    found.answers.insert(node.id, Some(committed));
                    let is_witness = !is_member || term > 0 && !news.is_blank;
                    found.witnesses.extend(is_witness.then_some(node.id));
                    if is_member {
                        replication.hear_of(node.id, committed);
                        found.is_superseded |= Force::came_between(last.term, term);
                    }
                    let has_removed = news.has_removed && is_member && committed > last;
                    heard.push(News { teller: node.id, has_removed, ..news });
                }
                Err(error) if Rebuff::of(&error).is_some() => {
                    if found.answers.insert(node.id, None).is_none()
                        && replication.status().leader.is_none()
                    {
                        tracing::warn!("node {} turns this node away: {error}", node.id);
                    }
                    // Its own leader would refuse these keys too, if that were of the same chain. The first call
                    // may have crossed a renewal.
                    let is_proven = |it: &io::Error| Rebuff::of(it).is_some_and(Rebuff::is_proven);
                    let has_removed = is_proven(&error)
                        && self.ask(node).is_err_and(|it| is_proven(&it))
                        && replication.status().leader.is_some();
                    heard.push(News { teller: node.id, has_removed, ..News::default() });
                }
                Err(_) => {}
            }
        }
        heard
    }

    /// A cold start needs a link with each of the `members` anyway, so no other is waited for.
    fn borrow_lists(&self, mut members: Vec<Member>, found: &mut Findings) {
        members.retain(|it| self.peers.is_connected(it.id, Channel::Control));
        let ask = |it: &Member| {
            let mut call = self.peers.call_for(Service::News, it.id).ok()?;
            Some((it.id, News::receive(&mut call).ok()?.replicas))
        };
        found.lists.extend(members.iter().filter_map(ask));
    }

    /// At once, since any may be silent.
    fn ask_each<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Member>,
    ) -> Vec<(&'a Member, io::Result<(News, bool)>)> {
        let heard = &Mutex::new(Vec::new());
        // The lost may be that second chain, and have removed this node in their turn.
        let is_heeded = |it: &&Member| it.id != self.peers.id() && !self.peers.is_removed(it.id);
        thread::scope(|scope| {
            for node in nodes.into_iter().filter(is_heeded) {
                let ask = move || {
                    let answer = self.ask(node);
                    heard.lock().push((node, answer));
                };
                if thread::Builder::new().spawn_scoped(scope, ask).is_err() {
                    ask();
                }
            }
        });
        std::mem::take(&mut heard.lock())
    }

    /// With whether it has shown a member's certificate.
    fn ask(&self, node: &Member) -> io::Result<(News, bool)> {
        let mut call = self.peers.call_at(Service::News, node)?;
        Ok((News::receive(&mut call)?, !call.peer()?.is_replica))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The replicas for which a start waits, if its log has the members below `members`.
    fn awaited(listed: &[NodeId], members: NodeId, witnesses: &[NodeId]) -> Vec<NodeId> {
        let listed = Members(listed.iter().map(|id| Member::new(*id, String::new())).collect());
        let found =
            Findings { witnesses: witnesses.iter().copied().collect(), ..Findings::default() };
        match &found.doubts(Some(listed), |id| *id >= members)[..] {
            [Doubt::ReplicasSilent(ids)] => ids.clone(),
            others => others.iter().map(|it| panic!("{it:?}")).collect(),
        }
    }

    #[test]
    fn a_replica_that_the_log_has_as_a_member_is_neither_awaited_nor_a_witness() {
        assert!(awaited(&[5], 6, &[]).is_empty());
        assert_eq!(awaited(&[5, 6], 6, &[5]), [6]);
    }

    #[test]
    fn a_start_waits_while_most_replicas_are_silent_or_enough_for_a_cluster() {
        assert!(awaited(&[], 5, &[]).is_empty() && awaited(&[5, 6], 5, &[5]).is_empty());
        assert_eq!(awaited(&[5, 6, 7], 5, &[5]), [6, 7]);
        let many = Vec::from_iter(5..25);
        assert!(awaited(&many, 5, &many[3..]).is_empty());
        assert_eq!(awaited(&many, 5, &many[4..]), [5, 6, 7, 8]);
    }
}
