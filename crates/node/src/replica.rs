//! The parts of a node that need its data: the ledger, replication and the gateway.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Context;
use forewarn_audit::Auditor;
use forewarn_gateway::Gateway;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::Log;
use forewarn_replication::{Events, Replication};

use crate::router::Router;
use crate::{Node, audit, workers};

pub(crate) struct Replica {
    pub ledger: Ledger,
    pub replication: Replication,
    pub router: Arc<Router>,
    pub auditor: Arc<Auditor>,
    /// Until this is set the ledger may be old, and no client sees it.
    pub caught_up: AtomicBool,
}

impl Replica {
    pub fn open(node: &Node) -> anyhow::Result<(Self, Events)> {
        let Node { folder, config, disk, peers, .. } = node;
        let (writer, reader) = Log::salvage(&Folders::new(&folder.data()).log, disk.clone())
            .context("cannot open the log")?;
        let options = forewarn_ledger::Options {
            cache_bytes: config.cache_bytes(),
            history_blocks: config.history_blocks,
            ..Default::default()
        };
        let ledger = Ledger::open(&folder.data(), disk.clone(), reader.clone(), options)
            .context("cannot open the ledger")?;
        let options =
            forewarn_gateway::Options { workers: workers(config), faults: config.faults.clone() };
        let router = Router::start(peers.clone(), |link| {
            Gateway::start(options, ledger.clone(), disk.clone(), link)
        })?;
        let (replication, events) = Replication::start(
            writer,
            &reader,
            peers.clone(),
            ledger.position(),
            Default::default(),
        );
        let auditor = audit::start(node, &ledger, &replication, &router)?;
        Ok((
            Self { ledger, replication, router, auditor, caught_up: AtomicBool::new(false) },
            events,
        ))
    }
}
