//! The threads that run the [`Applier`] and the [`Herald`] on this node's ledger, gateway and leader.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use std::{io, thread};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use forewarn_audit::Arrival;
use forewarn_block::{Block, Tip};
use forewarn_leader::drive::{LeaderDriver, LeaderOptions};
use forewarn_replication::Role;
use forewarn_replication::apply::{Applier, Audience, Event, Herald, Host};
use forewarn_state::Urgency;
use forewarn_types::{Entry, LogId, Niceness, NodeId, Payload};

use crate::removal::REMOVED;
use crate::replica::Replica;
use crate::retry::{RETRY_DELAY, patiently};
use crate::router::Term;
use crate::{Node, workers};

/// A founder catches up sooner, while the first block is at hand.
const SHORT_CHAIN_BLOCKS: u64 = 256;
/// The heir, which stands first when the leader goes, caches what every block writes. The other followers take
/// one block in so many, which finds the same hot keys more slowly.
const SAMPLE_EVERY: u64 = 16;

/// Opens the node's data, and follows the cluster until replication stops.
pub(crate) fn run(node: &Arc<Node>) -> Result<()> {
    if node.is_removed() {
        node.folder.check_packing()?;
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
    node.tree.start(node, replica)?;
    crate::replica_list::follow(node);
    if !node.peers.is_replica() {
        crate::canvass::start(node.clone())?;
    }
    let herald = Arc::new(Herald::new(replica.ledger.position().index));
    let (news, early, listener) = (events.news(), herald.clone(), replica.clone());
    thread::Builder::new().name("herald".into()).spawn(move || {
        Niceness::Pipeline.set();
        news.for_each(|news| {
            early.take(news, &mut Wiring { replica: &listener, learnt: Instant::now(), rest: () })
        });
    })?;
    Niceness::Pipeline.set();
    let (mut applier, mut host) =
        (Applier::default(), Wiring { replica, learnt: Instant::now(), rest: &**node });
    for event in events {
        host.learnt = Instant::now();
        node.tree.source.wait().wake();
        match event {
            Event::Diverged(alarm) => bail!("{alarm}"),
            Event::Removed => node.take_dismissal(),
            event => applier.take(event, &herald, &mut host)?,
        }
    }
    Ok(())
}

impl Replica {
    /// Whether blocks from before a forced start still wait for a ruling. They may have been shown.
    pub fn holds_doubtful_blocks(&self) -> bool {
        self.ledger.position().index < self.serves_from.load(Ordering::Relaxed)
    }

    /// The log's shape is too costly to ask on each request.
    fn note_last_break(&self) -> u64 {
        let index = self.log.shape().last_break();
        self.serves_from.store(index, Ordering::Relaxed);
        index
    }
}

/// `rest` is what only the applier needs.
struct Wiring<'a, Rest> {
    replica: &'a Replica,
    /// When the thread took up its present work.
    learnt: Instant,
    rest: Rest,
}

impl<Rest> Audience for Wiring<'_, Rest> {
    type Block = Arc<Block>;
    type Error = anyhow::Error;

    fn decode(&mut self, id: LogId, number: u64, bytes: &Bytes) -> Result<Arc<Block>> {
        let reached = Instant::now();
        let block = self.replica.ledger.decode(number, bytes).with_context(|| cannot_apply(id))?;
        self.replica.check(&block, Arrival::Appended(reached));
        Ok(block)
    }

    fn memory_bytes(block: &Arc<Block>) -> usize {
        block.memory_bytes()
    }

    fn tell_gateway(&mut self, block: &Arc<Block>) {
        // First, since the gateway then forgets what its hints read.
        self.replica.check(block, Arrival::Passed);
        self.replica.router.gateway().committed(block, self.learnt);
    }

    fn tell_withdrawal(&mut self) {
        self.replica.auditor.forget_held();
    }
}

impl Host for Wiring<'_, &Node> {
    fn head(&self) -> u64 {
        self.replica.ledger.head_number()
    }

    fn sealed(&self, number: u64) -> Option<Arc<Block>> {
        self.replica.router.leader()?.sealed(number)
    }

    fn hold(&mut self, number: u64, block: Option<Arc<Block>>) {
        match block {
            Some(block) => self.replica.check(&block, Arrival::Held),
            None => self.replica.auditor.note_malformed(number),
        }
    }

    fn take_office(&mut self, term: u64, held: Vec<Option<Arc<Block>>>) {
        let Replica { ledger, auditor, replication, .. } = self.replica;
        self.rest.peers.set_leading(true);
        if self.replica.note_last_break() > 1 {
            // This store may be all that is left of that pass.
            replication.pass(term, ledger.position().block);
        }
        auditor.take_office(term, held, self.replica.holds_doubtful_blocks());
    }

    fn apply(&mut self, entry: &Entry, block: Option<&Arc<Block>>) -> Result<()> {
        let replica @ Replica { ledger, auditor, caught_up, .. } = self.replica;
        if let Some(block) = block.filter(|_| caught_up.load(Ordering::Relaxed)) {
            auditor.before_apply(block);
        }
        let next = ledger.position().index + 1;
        patiently(replica, || ledger.apply(entry, block.cloned()))
            .with_context(|| cannot_apply(entry.id))?;
        replica.router.gateway().applied(entry.id.term);
        if matches!(entry.payload, Payload::Command(_)) {
            auditor.after_order();
        }
        if let Payload::Withdraw { .. } = entry.payload {
            // The payments need none of them, so a damaged log is not waited for.
            let read = |index| replica.log.entries(index, 1).ok()?.pop();
            let void: Option<Vec<_>> = (next..entry.id.index).map(read).collect();
            auditor.after_withdrawal(&void.unwrap_or_default(), caught_up.load(Ordering::Relaxed));
        }
        if block.is_some_and(|block| block.correction().is_some()) {
            // Until its next flush, the store on disk would rest on a wrong root and fail `verify`.
            patiently(replica, || Ok(ledger.store().flush()?))
                .with_context(|| cannot_apply(entry.id))?;
        }
        Ok(())
    }

    fn tell_leader(&mut self, number: u64) {
        self.replica.router.leader().inspect(|leader| leader.applied(number));
    }

    fn stand_by(&mut self, block: Arc<Block>, leader: NodeId) {
        let (peers, state) = (&self.rest.peers, self.replica.ledger.state());
        state.hurry_sums(Urgency::Soon);
        let turn = peers.members().turn_after_heir(peers.id(), leader, self.replica.vitals.heir());
        if !peers.is_replica() && (turn == 0 || block.number().is_multiple_of(SAMPLE_EVERY)) {
            state.keep_next_writes();
        }
    }

    fn propose_opening(&mut self, term: u64) -> Option<u64> {
        let (number, block) = self.replica.due_correction()?;
        tracing::warn!(block = number, "correcting the state root");
        self.replica.replication.propose(term, number, block);
        Some(number)
    }

    fn lead(&mut self, term: u64) -> Result<()> {
        let Replica { ledger, replication, .. } = self.replica;
        #[cfg(feature = "planted-bugs")]
        crate::planted::spoil_state(ledger);
        loop {
            let tip = patiently(self.replica, || ledger.tip()).context("cannot start leading")?;
            let Err(error) = lead(self.rest, self.replica, term, tip) else { break };
            tracing::error!("cannot start a leader's threads, and so hands over: {error}");
            // If every node is short of threads, this is how fast leadership goes round.
            thread::sleep(RETRY_DELAY);
            let _ = replication.transfer_leadership(None);
            let now = replication.status();
            if (now.role, now.term) != (Role::Leader, term) {
                return Ok(());
            }
        }
        self.replica.router.gateway().leader_found();
        tracing::info!(term, head = self.head(), "leading");
        Ok(())
    }

    fn follow(&mut self, term: u64, leader: Option<NodeId>) {
        self.replica.router.step_down();
        self.rest.peers.set_leading(false);
        self.replica.auditor.follow();
        let gateway = self.replica.router.gateway();
        if leader.is_some() {
            gateway.leader_found()
        } else {
            gateway.leader_lost()
        }
        tracing::info!(term, leader, "following");
    }

    fn serve(&mut self) -> Result<()> {
        let (node, Replica { log, ledger, router, .. }) = (self.rest, self.replica);
        node.site.recovery.caught_up().unwrap_or_else(|error| tracing::warn!("{error}"));
        router.gateway().applied(log.shape().id_at(ledger.position().index).term);
        crate::remembered::keep(node.remembered.clone(), log.clone(), ledger.clone())?;
        let (path, is_restarting) = (node.folder.settled_file(), node.is_restarting.clone());
        self.replica.note_last_break();
        let wait = crate::settled::resume(path, (router.clone(), ledger), is_restarting)?;
        let began_ms = match self.head() {
            0 => Some(self.replica.timekeeper.latest_time_ms()),
            1..SHORT_CHAIN_BLOCKS => ledger.block(1).ok().flatten().map(|it| it.timestamp_ms),
            _ => None,
        };
        began_ms.into_iter().for_each(|it| _ = self.replica.chain_began_ms.set(it));
        let auditor = self.replica.auditor.clone();
        node.site.keep_base(ledger, log, move || auditor.checked())?;
        self.replica.auditor.caught_up();
        self.replica.archiver.caught_up();
        let replica = node.replica.wait().clone();
        let open = move || {
            wait.into_iter().for_each(thread::sleep);
            replica.caught_up.store(true, Ordering::Release);
            tracing::info!(head = replica.ledger.head_number(), "caught up");
        };
        match wait {
            Some(_) => drop(thread::Builder::new().name("opening".into()).spawn(open)?),
            None => open(),
        }
        Ok(())
    }
}

fn cannot_apply(id: LogId) -> String {
    format!("cannot apply entry {}", id.index)
}

fn lead(node: &Node, replica: &Replica, term: u64, tip: Tip) -> io::Result<()> {
    let Replica { ledger, replication, router, auditor, .. } = replica;
    let options = LeaderOptions {
        term,
        warming: node.config.warming,
        min_block_interval: node.config.min_block_interval,
        workers: workers(&node.config),
        capacity: router.gateway().leaders_capacity(),
        lessons: router.gateway().lessons().clone(),
        barred: auditor.barred(),
    };
    let clock = replica.timekeeper.clock.clone();
    let cluster = Arc::new(Term {
        term,
        router: router.clone(),
        replication: replication.clone(),
        auditor: auditor.clone(),
        clock,
    });
    router.lead(|| LeaderDriver::start(options, ledger.clone(), tip, node.disk.clone(), cluster))
}
