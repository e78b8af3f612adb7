//! A member asks its replicas whether the cluster has gone on without it.
//!
//! A forced start can put replicas in the places of *all* the members. Those would then hear of it from nobody,
//! and start a second chain. Only a node that shows a member's certificate is believed, so a replica can do no
//! more than say where its members are, and delay a cold start by [`PATIENCE_MS`].
//!
//! ```text
//! a call for news   nothing, and then `News` as JSON
//! ```

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_peers::Service;
use forewarn_types::{LogId, Member, Members, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::replica::Replica;

/// A cold start waits at most this long for the first answers.
pub(crate) const PATIENCE_MS: u64 = 5_000;
const PERIOD: Duration = Duration::from_secs(1);
const NEWS_BYTES_MAX: usize = 64 << 10;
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
}

/// From the process's start, since the new members may be starting too.
pub(crate) fn serve(node: &Arc<Node>) {
    let teller = node.clone();
    node.peers.serve_for(Service::News, move |from, call| {
        call.send(&[serde_json::to_vec(&teller.news_for(from))?])
    });
}

/// With no leader it asks every replica. A follower asks them in turn, in case none could be reached then.
pub(crate) fn start(node: Arc<Node>) -> io::Result<()> {
    let run = move || {
        let Replica { replication, .. } = &**node.replica.wait();
        let (own, mut had_leader) = (node.peers.id(), false);
        for turn in (usize::from(rand::random::<u16>())..).take_while(|_| !node.is_removed()) {
            let (leader, replicas) = (replication.status().leader, node.listed_replicas().0);
            match leader {
                None if !had_leader => node.canvass(&replicas),
                Some(leader) if leader != own && !replicas.is_empty() => {
                    node.canvass(&replicas[turn % replicas.len()..][..1])
                }
                _ => {}
            }
            replication.end_canvass();
            had_leader = leader.is_some();
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("canvass".into()).spawn(run).map(drop)
}

impl Node {
    fn news_for(&self, caller: NodeId) -> News {
        let remembered = self.remembered.past.remembered;
        let Some(replica) = self.replica.get() else {
            return News { committed: (remembered.term, remembered.index), ..News::default() };
        };
        let LogId { term, index } = replica.replication.last_committed().max(remembered);
        News {
            teller: self.peers.id(),
            committed: (term, index),
            members: replica.replication.status().members,
            has_removed: self.serving().is_some()
                && self.peers.is_removed(caller)
                && replica.log.shape().has_listed(caller),
        }
    }

    /// Asks the `replicas`, and then any other members that they follow.
    fn canvass(&self, replicas: &[Member]) {
        let heard = self.ask_each(replicas);
        let mut named = Vec::from_iter(heard.iter().map(|it| &it.members));
        named.retain(|it| !it.contains(self.peers.id()));
        let mut named = Vec::from_iter(HashSet::<_>::from_iter(named.iter().flat_map(|it| &it.0)));
        named.retain(|it| !replicas.contains(it));
        named.truncate(NAMED_MAX);
        // This node's own log chose the replicas. A node that another names may be a removed node's keys.
        let are_two_agreed = || {
            let heard = self.ask_each(named).into_iter().filter(|it| it.has_removed);
            HashSet::<_>::from_iter(heard.map(|it| it.teller)).len() >= 2
        };
        if heard.iter().any(|it| it.has_removed) || are_two_agreed() {
            self.take_dismissal();
        }
    }

    /// At once, since any may be silent.
    fn ask_each<'a>(&self, nodes: impl IntoIterator<Item = &'a Member>) -> Vec<News> {
        let heard = Mutex::new(Vec::new());
        thread::scope(|scope| {
            for node in nodes {
                let ask = || self.ask(node).into_iter().for_each(|it| heard.lock().push(it));
                if thread::Builder::new().spawn_scoped(scope, ask).is_err() {
                    ask();
                }
            }
        });
        heard.into_inner()
    }

    /// Consensus hears of a member's log.
    fn ask(&self, node: &Member) -> io::Result<News> {
        // The lost may be that second chain, and have removed this node in their turn.
        if self.peers.is_removed(node.id) {
            return Ok(News::default());
        }
        let mut call = self.peers.call_at(Service::News, node)?;
        let news: News = serde_json::from_slice(&call.receive_within(NEWS_BYTES_MAX)?)?;
        if call.peer()?.is_replica {
            return Ok(News { members: news.members, ..News::default() });
        }
        let (replication, (term, index)) = (&self.replica.wait().replication, news.committed);
        replication.hear_of(node.id, LogId { term, index });
        let is_ahead = LogId { term, index } > replication.status().last;
        Ok(News { teller: node.id, has_removed: news.has_removed && is_ahead, ..news })
    }
}
