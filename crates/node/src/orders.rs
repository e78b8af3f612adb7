//! How a command reaches the log: from an operator or a node, through the leader.
//!
//! ```text
//! a call for orders   a `Command`, and then JSON: whether it changed anything, or why it is declined
//! ```

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use forewarn_admin::Declined;
use forewarn_cluster::{ClusterState, Command, Order, Orderer};
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_peers::{Peers, Service};
use forewarn_replication::{Replication, Role};
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, NodeId};
use parking_lot::{Mutex, MutexGuard};

/// For a leader to hear from a majority, and apply what has committed.
const PATIENCE: Duration = Duration::from_secs(5);
/// Between looks at what this node wants.
const TICK: Duration = Duration::from_millis(100);

type Wish = Box<dyn FnMut(&ClusterState) -> Option<Command> + Send>;

pub(crate) struct Orders {
    pub ledger: Ledger,
    log: LogReader,
    pub replication: Replication,
    peers: Peers,
    /// One order at a time, so that each is tried on the state that it will meet.
    turn: Mutex<()>,
    wishes: Mutex<Vec<Wish>>,
    waker: mpsc::SyncSender<()>,
}

impl Orders {
    pub fn start(
        peers: Peers,
        replication: Replication,
        ledger: Ledger,
        log: LogReader,
    ) -> io::Result<Arc<Self>> {
        let ((turn, wishes), (waker, woken)) = (Default::default(), mpsc::sync_channel(1));
        let orders = Arc::new(Self { ledger, log, replication, peers, turn, wishes, waker });
        let (server, pursuer) = (orders.clone(), orders.clone());
        orders.peers.serve_for(Service::Orders, move |from, call| {
            let command = call.receive()?;
            let reply = match Command::from_bytes(&command).ok() {
                // Or a stolen key could revoke every later one of its node.
                change @ Some(Command::ChangeTrust(_))
                    if change != crate::keys::note_of(server.peers.keyring(), &call.peer()?) =>
                {
                    Err(Declined::ForNow(
                        "a node may note only the certificate that it shows".into(),
                    ))
                }
                _ => server.take(Orderer::Node(from), &command),
            };
            call.send(&[serde_json::to_vec(&reply)?])
        });
        thread::Builder::new().name("orders".into()).spawn(move || pursuer.run(&woken))?;
        Ok(orders)
    }

    /// For this node's own commands. `wish` is shown the state ten times a second, and what it returns is
    /// sent to the leader. So it outlasts elections and lost messages, by asking until the state has it.
    pub fn pursue(&self, wish: impl FnMut(&ClusterState) -> Option<Command> + Send + 'static) {
        self.wishes.lock().push(Box::new(wish));
        self.wake();
    }

    /// On the leader. Returns whether the encoded `command` changed anything, once it is applied here.
    pub fn take(&self, by: Orderer, encoded: &Bytes) -> Result<bool, Declined> {
        let unknown = |_| Declined::ForGood("the leader's version lacks that command".into());
        let mut command = Command::from_bytes(encoded).map_err(unknown)?;
        if let (Orderer::Node(_), Command::Reinstate(noted)) = (&by, &command) {
            // It has them from the operator who forced the start. No order may have come since.
            self.give_for_operator(|state| {
                noted
                    .reinstatement(state)
                    .filter(|_| crate::owed::is_given_up(noted, state, &self.log))
            });
            return Ok(false);
        }
        // The orders that are put back may take more, since they are many in one.
        if encoded.len() > Command::BYTES_MAX {
            return Err(Declined::ForGood(format!(
                "a command is over {} bytes",
                Command::BYTES_MAX
            )));
        }
        let (_turn, term) = self.take_turn()?;
        if let Command::TakeLeave(_, able) = &mut command {
            // The operator's command may have been held up since they were counted.
            let mut lost = self.replication.status().followers;
            lost.retain(|it| it.recovering || Duration::from_millis(it.silent_ms) > PATIENCE);
            able.retain(|id| lost.iter().all(|it| it.id != *id));
        }
        if matches!(&command, Command::ChangeTrust(it) if self.ledger.cluster().trust().has_date_of(it))
        {
            return Ok(false);
        }
        crate::rules::prepare(&self.ledger, &mut command)?;
        let order = Order { by, at_ms: Moment::now().wall_ms, command };
        if !self.ledger.cluster().would_change(&order).map_err(Declined::ForGood)? {
            return Ok(false);
        }
        self.commit(term, &order)
    }

    /// If this node leads, it orders what `wanted` makes of the newest state, even if that changes nothing.
    pub fn give_for_operator(&self, wanted: impl FnOnce(&ClusterState) -> Option<Command>) {
        if self.replication.status().leader == Some(self.peers.id())
            && let Ok((_turn, term)) = self.take_turn()
            && let Some(mut command) = wanted(&self.ledger.cluster())
            && crate::rules::prepare(&self.ledger, &mut command).is_ok()
        {
            let order = Order { by: Orderer::Operator, at_ms: Moment::now().wall_ms, command };
            // The caller asks until the state has it.
            let _ = self.commit(term, &order);
        }
    }

    fn commit(&self, term: u64, order: &Order) -> Result<bool, Declined> {
        let (sender, applied) = mpsc::sync_channel(1);
        self.replication.propose_command(term, order.to_bytes(), move |at| _ = sender.send(at));
        let unsure = || Declined::ForNow("the order has not committed, though it may yet".into());
        let index = applied.recv_timeout(PATIENCE).map_err(|_| unsure())?;
        if order.command.is_routine() {
            return Ok(true);
        }
        let state = self.ledger.cluster();
        let record = state.records().rfind(|it| it.stamp.index == index).ok_or_else(unsure)?;
        tracing::info!(index, refusal = record.refusal, "{} orders: {}", order.by, order.command);
        record.refusal.clone().map_or(Ok(true), |why| Err(Declined::ForGood(why)))
    }

    /// On the leader. The ledger then has every order, and no other comes until the guard is dropped.
    pub fn take_turn(&self) -> Result<(MutexGuard<'_, ()>, u64), Declined> {
        let busy = || Declined::ForNow("other orders have yet to commit".into());
        Ok((self.turn.try_lock_for(PATIENCE).ok_or_else(busy)?, self.confirm_lead()?))
    }

    /// Orders one of this node's own commands, and waits for its commit.
    pub fn give(&self, command: &Command) -> Result<(), Declined> {
        let leader = self.replication.status().leader;
        match self.send(leader.ok_or(Declined::ForNow("it knows no leader".into()))?, command) {
            Ok(_) => Ok(()),
            Err(forewarn_admin::Error::Declined(why)) => Err(why),
            Err(error) => Err(Declined::ForNow(format!("it cannot reach the leader: {error}"))),
        }
    }

    /// Returns this leader's term, once the ledger has all that had committed by this call. A deposed
    /// leader may not know it yet, so a majority is asked.
    pub fn confirm_lead(&self) -> Result<u64, Declined> {
        let ((sender, current), term) = (mpsc::sync_channel(1), self.replication.status().term);
        self.replication.when_current(term, Box::new(move || _ = sender.send(term)));
        let unsure = |_| Declined::ForNow("it cannot confirm that it leads".into());
        current.recv_timeout(PATIENCE).map_err(unsure)
    }

    /// That of the leader, if this node knows one.
    pub fn led_term(&self) -> Option<u64> {
        let status = self.replication.status();
        status.leader.map(|_| status.term)
    }

    /// Has the wishes asked before their time. Never blocks.
    pub fn wake(&self) {
        let _ = self.waker.try_send(());
    }

    /// Does the same, for an owner that a wish of these keeps alive.
    pub fn waker(&self) -> mpsc::SyncSender<()> {
        self.waker.clone()
    }

    /// Asks each wish once, and returns why any is unmet.
    pub fn send_wishes(&self) -> Vec<String> {
        let state = self.ledger.cluster();
        let wanted = Vec::from_iter(self.wishes.lock().iter_mut().filter_map(|it| it(&state)));
        let refusal = |command: Command| {
            let status = self.replication.status();
            // A replica may order nothing.
            let leader = status
                .leader
                .filter(|_| status.role != Role::Recovering && !self.peers.is_replica())?;
            Some(format!("cannot {command} yet: {}", self.send(leader, &command).err()?))
        };
        // The leader's executable may not be able to read a later one.
        wanted.into_iter().filter(|it| it.since() <= state.version()).filter_map(refusal).collect()
    }

    fn run(&self, woken: &mpsc::Receiver<()>) {
        let mut said = Vec::new();
        loop {
            let _ = woken.recv_timeout(TICK);
            let refusals = self.send_wishes();
            refusals.iter().filter(|it| !said.contains(*it)).for_each(|it| tracing::warn!("{it}"));
            said = refusals;
        }
    }

    fn send(&self, leader: NodeId, command: &Command) -> Result<bool, forewarn_admin::Error> {
        if leader == self.peers.id() {
            return Ok(self.take(Orderer::Node(leader), &command.to_bytes())?);
        }
        let mut call = self.peers.call_for(Service::Orders, leader)?;
        call.send(&[command.to_bytes()])?;
        let reply: Result<bool, Declined> =
            serde_json::from_slice(&call.receive()?).map_err(io::Error::from)?;
        Ok(reply?)
    }
}
