//! Gathers the alarms of the node's parts into one set, and gives them their effects.
//!
//! Whoever asks for the set takes a new look, so an alarm that has been reported is in effect. A thread
//! looks too, for when nobody asks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_disk::HUNG;
use forewarn_recovery::Phase;
use forewarn_types::alarm::{Alarm, Audience, Board, Code, Conditions, Effect};
use forewarn_types::{Moment, Niceness, alarm};
use parking_lot::Mutex;

use crate::Node;
use crate::removal::REMOVED;

const LOOK_PERIOD: Duration = Duration::from_millis(50);

pub(crate) struct Alarms {
    /// Held through a look, so that an older one cannot undo a newer.
    board: Mutex<Board>,
    refuse_payments: AtomicBool,
    began: Instant,
}

impl Default for Alarms {
    fn default() -> Self {
        Self { board: Mutex::default(), refuse_payments: false.into(), began: Instant::now() }
    }
}

impl Alarms {
    pub fn refuse_payments(&self) -> bool {
        self.refuse_payments.load(Relaxed)
    }
}

pub(crate) fn watch(node: Arc<Node>) -> io::Result<()> {
    let look = move || {
        // It takes the lock of consensus.
        Niceness::Urgent.set();
        loop {
            node.conditions(Audience::Client);
            thread::sleep(LOOK_PERIOD);
        }
    };
    thread::Builder::new().name("alarms".into()).spawn(look).map(drop)
}

impl Node {
    pub(crate) fn conditions(&self, audience: Audience) -> Conditions {
        let mut board = self.alarms.board.lock();
        let all = board.update(Moment::now().wall_ms, self.holding(), audience);
        self.alarms.refuse_payments.store(all.any(Effect::refuses_payments), Relaxed);
        if let Some(replica) = self.replica.get() {
            let has_history = all.get(Code::HistoryIncomplete).is_none();
            replica.vitals.has_history.store(has_history, Relaxed);
            replica.vitals.is_overloaded.store(replica.router.gateway().is_leader_wary(), Relaxed);
            replica.vitals.has_index.store(all.get(Code::IndexIncomplete).is_none(), Relaxed);
            replica.vitals.is_being_removed.store(self.restarting.is_being_removed(), Relaxed);
            replica.replication.set_fit(!all.any(Effect::is_unfit_to_lead));
        }
        all
    }

    /// Every source of alarms is here. None may touch the disk, or wait for what does.
    fn holding(&self) -> Vec<Alarm> {
        let mut all = self.site.warnings();
        all.extend(self.is_removed().then(|| alarm!(Removed, "{}", REMOVED)));
        all.extend(self.certificate_alarm());
        all.extend(self.self_repair.alarm(self.serving().is_some()));
        let Some(replica) = self.replica.get() else {
            all.extend(self.site.waiting().or_else(|| self.hung_start()));
            return all;
        };
        all.extend(replica.auditor.conditions());
        all.extend(replica.stalls());
        all.extend(replica.too_old());
        all.extend(self.tree.uplink.get().and_then(|it| it.alarm()));
        all.extend(replica.replication.status().waiting.map(|wait| wait.alarm()));
        all.extend(replica.timekeeper.alarm());
        all.extend(replica.vitals.alarm());
        all.extend(replica.ledger.state().alarm());
        all.extend(replica.ledger.state().first_scan_alarm());
        all.extend(replica.ledger.root_alarm());
        all.extend(replica.ledger.index().alarms());
        all.extend(replica.archiver.alarms());
        all.extend(self.site.lack_of_history(&replica.log));
        all
    }

    /// Such a node gives no vote, since a sound disk can be as slow, and may have the only copy of a block.
    fn hung_start(&self) -> Option<Alarm> {
        // Until then a start needs only the disk, but not always through `Disk`.
        let is_unread = self.site.recovery.phase() == Phase::Inspecting
            && !self.is_removed()
            && self.alarms.began.elapsed() >= HUNG;
        (is_unread || self.disk.has_hung_read() || self.disk.has_hung_write()).then(|| {
            alarm!(
                DiskHung,
                "the disk is hung, or very slow, and this node's start waits for it. If the cluster waits for \
                 this node, and the disk does not come back, stop the node and name it in `forewarn resume --lost`"
            )
        })
    }
}
