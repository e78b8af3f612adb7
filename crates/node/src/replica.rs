//! The parts of a node that need its data: the ledger, replication and the gateway.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use forewarn_audit::Auditor;
use forewarn_block::Lattice;
use forewarn_gateway::drive::{GatewayDriver, GatewayOptions};
use forewarn_ledger::Ledger;
use forewarn_log::{Log, LogReader};
use forewarn_recovery::{Opened, Standing};
use forewarn_replication::{Events, Replication, Role, Shown, StartingNode};
use forewarn_types::alarm::Alarm;
use parking_lot::Mutex;

use crate::archiving::Archiver;
use crate::clock::Timekeeper;
use crate::gossip::Gossip;
use crate::orders::Orders;
use crate::router::Router;
use crate::vitals::Vitals;
use crate::{Node, audit, workers};

pub(crate) struct Replica {
    pub ledger: Ledger,
    pub log: LogReader,
    pub replication: Replication,
    pub orders: Arc<Orders>,
    pub router: Arc<Router>,
    pub auditor: Arc<Auditor>,
    pub archiver: Arc<Archiver>,
    pub timekeeper: Arc<Timekeeper>,
    pub gossip: Arc<Gossip>,
    pub vitals: Arc<Vitals>,
    /// Until this is set the ledger may be old, and no client sees it.
    pub caught_up: AtomicBool,
    /// Nor until it has this entry. Blocks that are held before it may have been shown, and lost their pass.
    pub serves_from: AtomicU64,
    /// The first block's time, if the chain was short when this node caught up.
    pub chain_began_ms: std::sync::OnceLock<u64>,
    /// The fault that the applier is waiting out.
    pub stuck_on: Mutex<Option<Alarm>>,
    /// A block, and the lattice that a majority's scans gave after it, against its state root.
    pub correction: Mutex<Option<(u64, Lattice)>>,
}

impl StartingNode for Node {
    fn shown(&self) -> Option<Shown> {
        self.site.recovery.shown()
    }

    fn has_unread(&self) -> bool {
        self.site.recovery.has_unread()
    }

    fn dismissed(&self) {
        self.take_dismissal();
    }
}

impl Replica {
    pub fn open(node: &Arc<Node>) -> anyhow::Result<(Self, Events)> {
        let Node { config, peers, site, .. } = &**node;
        let options = forewarn_ledger::Options {
            cache_bytes: config.cache_bytes(),
            sums_bytes_max: config.sums_bytes_max(),
            hash_span: config.upkeep.hash_span,
            ..Default::default()
        };
        node.voting.speak_for(node.clone());
        node.prepare_folder()?;
        if node.remembered.is_unread {
            site.recovery.count_as_emptied();
        }
        let log = forewarn_ledger::Folders::new(&node.folder.data()).log;
        let origin =
            node.remembered.origin(Log::has_commit_mark(&log) || Log::has_damaged_mark(&log));
        node.voting.with(|voter, _| voter.origin = origin);
        let order = || node.voting.with(|voter, now_ms| voter.order(now_ms).cloned()).flatten();
        let Opened { writer, reader, store: ledger } =
            site.recover(&options, node.remembered.past.remembered, &order, &|| node.places())?;
        let (copied, mut voter) = (site.recovery.is_emptied(), node.voting.end());
        voter.has_unread = site.recovery.has_unread();
        let damaged = node.damaged.clone();
        site.keep_up(&ledger, &reader, move || {
            damaged.send_replace(true);
        })?;
        let options = GatewayOptions {
            id: config.id,
            workers: workers(config),
            stretches: config.stretches,
            faults: config.gateway_faults(),
        };
        let router = Router::start(peers.clone(), ledger.clone(), |link| {
            GatewayDriver::start(options, ledger.clone(), link)
        })?;
        let config = forewarn_replication::Config {
            is_learner: peers.is_replica(),
            canvass_ms: crate::canvass::PATIENCE_MS,
            ..Default::default()
        };
        let options = forewarn_replication::Options { copied, config };
        #[cfg(feature = "planted-bugs")]
        let (options, writer) = (
            crate::planted::in_consensus(options, &mut voter),
            crate::planted::lose_unsynced_writes(node, writer, reader.end(), ledger.position())?,
        );
        let (replication, events) =
            Replication::start(writer, &reader, peers.clone(), ledger.position(), voter, options)?;
        let damaged = node.damaged.clone();
        crate::borrow::start(site.clone(), replication.clone(), reader.clone(), move || {
            damaged.send_replace(true);
        })?;
        let store = forewarn_ledger::Folders::new(&node.folder.data()).store;
        let vitals = Vitals::start(
            peers.clone(),
            replication.clone(),
            ledger.clone(),
            (node.disk.clone(), store),
        )?;
        let timekeeper = Arc::new(Timekeeper::new(
            peers.id(),
            replication.clone(),
            ledger.clone(),
            vitals.clone(),
        ));
        let gossip = Gossip::start(
            peers.clone(),
            replication.clone(),
            timekeeper.clone(),
            vitals.clone(),
            node.remembered.clone(),
            ledger.state().clone(),
        )?;
        let consensus = replication.clone();
        site.serve(ledger.clone(), &reader, move || {
            let status = consensus.status();
            match status.role {
                Role::Leader => Standing::Leader,
                // One that is cut off, or has been removed, may be as old as one that recovers.
                Role::Follower if status.leader.is_some() => Standing::Follower,
                _ => Standing::Recovering,
            }
        });
        let orders =
            Orders::start(peers.clone(), replication.clone(), ledger.clone(), reader.clone())?;
        node.owed.follow(&orders, reader.clone());
        crate::versions::follow(node, &orders);
        crate::keys::follow(node, &orders)?;
        crate::periods::follow(node, &orders, replication.clone());
        let auditor = audit::start(node, &ledger, &replication, &router, &orders)?;
        crate::rules::start(ledger.clone(), replication.clone(), router.clone(), auditor.clone())?;
        let archiver = Archiver::start(node, (&ledger, &reader), &replication, &auditor, &orders)?;
        Ok((
            Self {
                ledger,
                log: reader,
                replication,
                orders,
                router,
                auditor,
                archiver,
                timekeeper,
                gossip,
                vitals,
                caught_up: false.into(),
                serves_from: 0.into(),
                chain_began_ms: Default::default(),
                stuck_on: Mutex::default(),
                correction: Mutex::default(),
            },
            events,
        ))
    }
}
