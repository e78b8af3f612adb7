//! Connects the audit to the node's peers, and acts on its alarms.
//!
//! While there is an alarm, gateways take no transactions and a leader refuses those forwarded to
//! it, so commits end once its pipeline has drained. A damaged replica also leaves the cluster,
//! and answers clients with nothing but its alarm.

use std::sync::Arc;
use std::thread;

use anyhow::Context;
use bytes::Bytes;
use forewarn_admin::{BackupNotes, Declined};
use forewarn_audit::{Alarm, Arrival, Auditor, Cluster, Message};
use forewarn_block::Block;
use forewarn_cluster::{Command, Orderer};
use forewarn_config::{Faults, NodeConfig};
use forewarn_ledger::Ledger;
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_replication::Replication;
use forewarn_types::NodeId;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;

use crate::Node;
use crate::orders::Orders;
use crate::replica::Replica;
use crate::router::Router;
use crate::tree::Tree;

/// To a replica, its source is the whole cluster.
struct Links {
    tree: Arc<Tree>,
    peers: Peers,
    replication: Replication,
}

impl Cluster for Links {
    fn members(&self) -> Vec<NodeId> {
        match self.peers.is_replica() {
            true => self.tree.followed().into_iter().collect(),
            false => self.peers.members().ids().collect(),
        }
    }

    fn leader(&self) -> Option<NodeId> {
        if self.peers.is_replica() {
            self.tree.followed()
        } else {
            self.replication.status().leader
        }
    }

    fn send(&self, to: NodeId, message: Bytes) {
        if let Some(uplink) = self.tree.uplink.get().filter(|it| it.source() == Some(to)) {
            if Message::may_come_from_replica(&message) {
                uplink.tell_audit(message);
            }
        } else if !self.peers.send(to, Channel::Audit, message.clone()) {
            self.tree.source.get().inspect(|it| it.tell_audit(to, message));
        }
    }

    fn pass(&self, term: u64, through: u64) {
        self.replication.pass(term, through);
    }

    fn withdraw(&self, term: u64, kept: u64, were_own: bool) {
        self.replication.withdraw(term, kept, were_own);
    }
}

impl Replica {
    /// See [`Auditor::take`].
    pub fn check(&self, block: &Arc<Block>, arrival: Arrival) {
        self.auditor.take(block, arrival, |own| self.router.gateway().groundwork(block, own));
    }

    /// Returns whether commits were halted already.
    pub fn halt_for_root(&self) -> bool {
        let is_halted = self.auditor.wrong_block().is_some();
        if !is_halted {
            self.auditor.halt_for_root();
        }
        is_halted
    }

    /// On the leader. The alarm about retired programs then ends on every node, once all blocks are
    /// checked. Returns it, if there was one.
    pub fn acknowledge_programs(&self, by: Orderer) -> Result<Option<String>, Declined> {
        let seen = self.ledger.cluster().disabled_paths().iter().map(|(id, _)| Raw(*id)).collect();
        let alarm = self.auditor.program_alarm();
        self.orders.take(by, &Command::AcknowledgePaths(seen).to_bytes())?;
        Ok(alarm)
    }

    pub fn backup_notes(&self, config: &NodeConfig) -> anyhow::Result<BackupNotes> {
        let wrong_block = self.auditor.wrong_block();
        let settings = NodeConfig { faults: Faults::default(), ..config.clone() }.to_string();
        let retirements = self.auditor.retirements().context(
            "its data/retired is damaged, and the cluster names no retired program. If none is \
             retired, delete that file and restart the node",
        )?;
        let decrees = crate::owed::decrees(&self.ledger.cluster(), &self.ledger, &self.log);
        let decrees = Some(forewarn_admin::Encoded(decrees.to_bytes().into()));
        Ok(BackupNotes {
            settings,
            retirements,
            wrong_block,
            decrees,
            archived_order: self.archiver.archived_order(),
            former_archives: self.archiver.former_archives(),
        })
    }
}

pub(crate) fn start(
    node: &Node,
    ledger: &Ledger,
    replication: &Replication,
    router: &Arc<Router>,
    orders: &Arc<Orders>,
) -> anyhow::Result<Arc<Auditor>> {
    let Node { folder, config, disk, peers, .. } = node;
    let links = Arc::new(Links {
        tree: node.tree.clone(),
        peers: peers.clone(),
        replication: replication.clone(),
    });
    let data = folder.data();
    // Only a cluster for testing can be without sums.
    if config.sums_bytes_max() > 0 && !forewarn_types::planted("no-checks") {
        let damaged = node.damaged.clone();
        ledger.confirm_reads(move || _ = damaged.send_replace(true));
    }
    let (ledger, programs) = (ledger.clone(), router.gateway().programs().clone());
    let auditor = Auditor::start(config.id, &data, disk.clone(), ledger, programs, links)
        .context("cannot start the audit")?;
    let auditor = Arc::new(auditor);
    let (reporter, waker) = (auditor.clone(), orders.clone());
    orders.pursue(move |_| reporter.report());
    router.gateway().programs().watch(move || waker.wake());
    let receiver = auditor.clone();
    peers.on(Channel::Audit, move |from, incoming| match incoming {
        Incoming::Message(message) => receiver.receive(from, &message),
        Incoming::LinkReset => receiver.linked(from),
    });

    let (mut alarms, router, replication) = (auditor.alarms(), router.clone(), replication.clone());
    // Before the thread starts, or a node that was halted could take a transaction on its return.
    router.halt(auditor.alarm().is_some());
    thread::Builder::new().name("audit-alarm".into()).spawn(move || {
        loop {
            let alarm = alarms.borrow_and_update().clone();
            router.halt(alarm.is_some());
            if let Some(Alarm::Damaged(_)) = alarm {
                router.gateway().close();
                return replication.stop();
            }
            if futures::executor::block_on(alarms.changed()).is_err() {
                return;
            }
        }
    })?;
    Ok(auditor)
}
