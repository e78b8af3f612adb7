//! What a node does between an operator's order to restart, and its stop. It serves throughout.
//!
//! 1. It tries [its successor](crate::successor).
//! 2. It takes [leave](forewarn_cluster::Leaves). No command then counts on it, and the leader gives it no
//!    more to check than it forwards.
//! 3. It fails `/health`, so that load balancers send it nothing that would have to wait for the next run.
//!    Meanwhile it saves its store, so that the next run has few blocks to apply again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use forewarn_admin::Declined;
use forewarn_cluster::Command;
use forewarn_types::{Moment, NodeId};
use parking_lot::Mutex;

use crate::strength::{Absence, check_sites};
use crate::{Node, successor};

const APPLY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Restarting {
    /// The number of the leave that this run has, or may be about to get.
    pub leave: Arc<Mutex<Option<u64>>>,
    is_draining: AtomicBool,
    /// For a removal: until when, by the steady clock. It lapses, since the command may be interrupted.
    drains_until_ms: AtomicU64,
}

/// A restart, which is called off if this is dropped.
pub(crate) struct Restart<'a>(&'a Node);

impl Restarting {
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub fn drain_for(&self, time: Duration) {
        let ms = time.as_millis().try_into().unwrap_or(u64::MAX);
        self.drains_until_ms.store(Moment::now().steady_ms.saturating_add(ms), Relaxed);
    }

    pub fn is_being_removed(&self) -> bool {
        Moment::now().steady_ms < self.drains_until_ms.load(Relaxed)
    }
}

impl<'a> Restart<'a> {
    /// See [`forewarn_admin::Request::Restart`].
    pub fn prepare(
        node: &'a Node,
        executable: Option<[u8; 32]>,
        able: &[NodeId],
        working: Option<&[NodeId]>,
    ) -> Result<Self, Declined> {
        let number = Moment::now().wall_ms;
        match &mut *node.restarting.leave.lock() {
            Some(_) => return Err(Declined::ForGood("another command is restarting it".into())),
            free => *free = Some(number),
        }
        let restart = Self(node);
        let for_good = |error: anyhow::Error| Declined::ForGood(format!("{error:#}"));
        if let Some(replica) = node.replica.get() {
            // A process is replaced only once all its threads have ended.
            let risk =
                "a restart could hang on the archive, and so could a stop; repair its volume first";
            replica.archiver.check_folders().context(risk).map_err(for_good)?;
            replica.vitals.is_leaving.store(true, Relaxed);
        }
        *node.vouched_executable.lock() =
            executable.or_else(|| successor::digest(&node.executable).ok());
        node.try_successor().map_err(for_good)?;
        if node.peers.is_replica() {
            return Ok(restart);
        }
        let leave = Command::TakeLeave(number, able.into());
        match node.replica.get().map_or(Ok(()), |replica| replica.orders.give(&leave)) {
            // It is cut off or behind, so nobody counts on it, and a restart may be the cure.
            Err(Declined::ForNow(_)) if !able.contains(&node.config.id) => Ok(restart),
            given => {
                given?;
                working.map_or(Ok(()), |it| restart.check_sites(number, it)).map(|()| restart)
            }
        }
    }

    /// Once it has applied the leave of that `number`, this node knows of every earlier one, and of every removal.
    fn check_sites(&self, number: u64, working: &[NodeId]) -> Result<(), Declined> {
        let (Some(replica), id) = (self.0.replica.get(), self.0.config.id) else { return Ok(()) };
        let deadline = Instant::now() + APPLY_PATIENCE;
        let state = loop {
            match replica.ledger.cluster() {
                state if state.leaves().of(id) == Some(number) => break state,
                // Nobody counts on a node that is so far behind.
                _ if Instant::now() > deadline => return Ok(()),
                _ => thread::sleep(Duration::from_millis(5)),
            }
        };
        check_sites(&state, id, Absence::Restart, &Vec::from_iter(state.nodes().ids()), working)
    }

    pub fn carry_out(self, drain: Duration) {
        let node = self.0;
        std::mem::forget(self);
        if let Some(replica) = node.serving() {
            node.restarting.is_draining.store(true, Relaxed);
            // Not waited for, since the disk may be full. It only saves time.
            let ledger = replica.ledger.clone();
            let _ = thread::Builder::new()
                .name("last-save".into())
                .spawn(move || ledger.store().flush());
            thread::sleep(drain);
        }
        node.restart_asked.notify_one();
    }
}

impl Drop for Restart<'_> {
    fn drop(&mut self) {
        self.0.replica.get().inspect(|it| it.vitals.is_leaving.store(false, Relaxed));
        *self.0.restarting.leave.lock() = None;
    }
}
