//! The one thread that changes the ledger and the node's role. It takes replication's events in
//! order, so a leader is gone before any block of its successor is applied.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Context, bail};
use forewarn_block::Block;
use forewarn_pipeline::drive::{LeaderDriver, LeaderOptions};
use forewarn_replication::Event;
use forewarn_state::Urgency;
use forewarn_types::{Entry, Niceness, Payload};

use crate::removal::REMOVED;
use crate::replica::Replica;
use crate::retry::patiently;
use crate::router::Term;
use crate::standby::Standby;
use crate::{Node, workers};

/// Opens the node's data, and follows the cluster until replication stops.
pub(crate) fn run(node: &Node) -> anyhow::Result<()> {
    if node.is_removed() {
        tracing::error!("{REMOVED}");
        return Ok(());
    }
    let (replica, events) = Replica::open(node)?;
    let replica = node.replica.get_or_init(|| Arc::new(replica));
    if node.is_removed() {
        replica.replication.retire();
    }
    #[cfg(feature = "planted-bugs")]
    replica.caught_up.store(forewarn_types::planted("serve-while-recovering"), Ordering::Release);
    // The term that this node leads, and the block that it must start after.
    let mut opening = None;
    let standby = Standby::start(replica.ledger.state().clone())?;
    Niceness::Pipeline.set();
    let mut followed = None;
    for event in events {
        match event {
            Event::Committed(entries) => {
                let is_heir = followed
                    .is_some_and(|leader| node.peers.members().turn(node.peers.id(), leader) == 0);
                if followed.is_some() {
                    replica.ledger.state().hurry_sums(Urgency::Soon);
                }
                let learnt = Instant::now();
                for entry in &entries {
                    let block = apply(replica, entry, learnt)
                        .with_context(|| format!("cannot apply entry {}", entry.id.index))?;
                    if let Some(block) = block
                        && followed.is_some()
                        && replica.caught_up.load(Ordering::Relaxed)
                    {
                        standby.follow(block, is_heir);
                    }
                }
            }
            Event::Leading { term } => {
                followed = None;
                opening = Some((term, 0));
                if let Some((number, block)) = replica.due_correction() {
                    tracing::warn!(block = number, "correcting the state root");
                    replica.replication.propose(term, number, block);
                    opening = Some((term, number));
                }
            }
            Event::Following { term, leader } => {
                opening = None;
                replica.router.step_down();
                followed = leader;
                tracing::info!(term, leader, "following");
            }
            Event::CaughtUp => {
                node.site.caught_up();
                replica.caught_up.store(true, Ordering::Release);
                tracing::info!(head = replica.ledger.head_number(), "caught up");
            }
            Event::Halted(alarm) => bail!("{alarm}"),
            Event::Removed => node.retire().unwrap_or_else(|error| tracing::error!("{error:#}")),
        }
        let head = || replica.ledger.head_number();
        if let Some((term, _)) = opening.take_if(|(_, after)| *after <= head()) {
            lead(node, replica, term).context("cannot start leading")?;
            tracing::info!(term, head = head(), "leading");
        }
    }
    Ok(())
}

fn apply(replica: &Replica, entry: &Entry, learnt: Instant) -> anyhow::Result<Option<Arc<Block>>> {
    let leader = replica.router.leader();
    let mut decoded = None;
    if let Payload::Block { number, bytes } = &entry.payload {
        let sealed = leader.as_ref().and_then(|leader| leader.sealed(*number));
        let block = sealed.map_or_else(|| replica.ledger.decode(*number, bytes), Ok)?;
        // Blocks from before this node caught up had their turn, or missed it, long ago.
        if replica.caught_up.load(Ordering::Relaxed) {
            replica.auditor.before_apply(&block);
        }
        decoded = Some(block);
    }
    let applied = patiently(replica, || replica.ledger.apply(entry, decoded.clone()))?;
    if let Some(block) = &applied {
        if block.correction().is_some() {
            // Until its next flush, the store on disk would rest on a wrong root and fail `verify`.
            patiently(replica, || Ok(replica.ledger.store().flush()?))?;
        }
        if let Some(leader) = leader {
            leader.applied(block.number());
        }
        replica.router.gateway().committed(block, learnt);
    }
    Ok(applied)
}

fn lead(node: &Node, replica: &Replica, term: u64) -> anyhow::Result<()> {
    let Replica { ledger, replication, router, .. } = replica;
    let options = LeaderOptions {
        term,
        warming: node.config.warming,
        workers: workers(&node.config),
        capacity: router.gateway().leaders_capacity(),
        lessons: router.gateway().lessons().clone(),
    };
    let clock = replica.timekeeper.clock.clone();
    let cluster =
        Arc::new(Term { term, router: router.clone(), replication: replication.clone(), clock });
    let tip = patiently(replica, || ledger.tip())?;
    Ok(router
        .lead(|| LeaderDriver::start(options, ledger.clone(), tip, node.disk.clone(), cluster))?)
}
