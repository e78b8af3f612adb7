//! Nodes that go away under load and return, and when they were seen to.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;

use crate::client::{Client, Endpoint};
use crate::cluster::{Cluster, Role};
use crate::network::Network;

const WATCH_GAP: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Fault {
    /// As many followers as may fail hear no other node, while clients still reach them.
    Cut,
    /// Every node is killed, and started again.
    Restart,
}

/// Does a fault to a cluster of our own.
pub(crate) enum Outage {
    Cut(Arc<Network>),
    Restart,
}

impl Outage {
    pub fn begin(&self, cluster: &Cluster) -> Result<()> {
        let places = 0..cluster.nodes.len();
        let Self::Cut(network) = self else { return cluster.crash(places) };
        let leader = cluster.leader()?;
        let away = places.clone().filter(|&at| at != leader).take((places.end - 1) / 2);
        let pairs = away.flat_map(|one| places.clone().flat_map(move |it| [(one, it), (it, one)]));
        network.cut(pairs.collect());
        Ok(())
    }

    pub fn end(&self, cluster: &mut Cluster) -> Result<()> {
        match self {
            Self::Cut(network) => network.cut(Vec::new()),
            Self::Restart => (0..cluster.nodes.len()).try_for_each(|at| cluster.revive(at))?,
        }
        Ok(())
    }
}

/// Asks each node over and over whether it serves and knows a leader, whoever does the fault.
pub(crate) struct Watch(Vec<(mpsc::Sender<()>, JoinHandle<Absence>)>);

/// From when a node was first seen away until it was first seen back.
type Absence = Option<Range<Instant>>;

impl Watch {
    pub fn start(nodes: &[Endpoint]) -> Self {
        let watch = |node| {
            let (mut client, (stop, stopped)) = (Client::new(node), mpsc::channel());
            let watcher = move || {
                let mut away: Absence = None;
                while stopped.recv_timeout(WATCH_GAP) == Err(RecvTimeoutError::Timeout) {
                    // The answer's own delay, under the load that follows, is not part of the absence.
                    let asked = Instant::now();
                    match (is_back(&mut client), &mut away) {
                        (false, None) => away = Some(asked..asked),
                        (true, Some(away)) => return Some(away.start..asked),
                        _ => {}
                    }
                }
                away.map(|away| away.start..Instant::now())
            };
            (stop, thread::spawn(watcher))
        };
        Self(nodes.iter().map(watch).collect())
    }

    /// From when the first node went until the last was back.
    pub fn finish(self) -> Absence {
        let threads: Vec<_> = self.0.into_iter().map(|(_stop, thread)| thread).collect();
        let all = threads.into_iter().filter_map(|it| it.join().expect("a watcher does not panic"));
        all.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end))
    }
}

fn is_back(client: &mut Client) -> bool {
    #[derive(Deserialize)]
    struct Status {
        role: Role,
        leader: Option<u64>,
    }
    let status = client.call::<Status>("forewarn_status", json!([]));
    status.is_ok_and(|it| it.role != Role::Recovering && it.leader.is_some())
}
