//! The source's side: whom it takes, and the thread for each replica that writes to it.
//!
//! Entries are not queued, but read when the last have been written. So a slow replica costs no memory.

mod fitness;
mod head;
mod requests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_peers::{Connection, Peers, Service};
use forewarn_replication::Replication;
use forewarn_rpc::{Lateness, Role, Status};
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use forewarn_types::{LogId, NodeId};
use metrics::gauge;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::head::Head;
use self::requests::{CALL_BYTES_MAX, Requests};
use crate::message::{Heartbeat, Message, out_of_place};
use crate::outbox::Outbox;
use crate::post::Hop;
use crate::{HEARTBEAT_INTERVAL, Host, Post};

/// Each takes a copy of every block, and two threads. A member has other work, and its network too.
const FED_BY_MEMBER_MAX: usize = 4;
const FED_BY_REPLICA_MAX: usize = 8;
/// Of entries in one message. Answers wait behind them.
const ENTRIES_BYTES_MAX: usize = 512 << 10;
/// For a commit of which the replica's last source has heard first.
const COMMIT_PATIENCE: Duration = Duration::from_millis(100);
/// A replica that has been asked to leave has this long to get its calls' answers.
const NOTICE: Duration = Duration::from_secs(15);

pub struct Source {
    host: Arc<dyn Host>,
    replication: Replication,
    post: Arc<Post>,
    runtime: Handle,
    head: Head,
    fed_max: usize,
    is_late: AtomicBool,
    /// For all replicas' undecided calls.
    room: Arc<Semaphore>,
    sessions: Mutex<BTreeMap<NodeId, Arc<Session>>>,
}

struct Session {
    replica: NodeId,
    number: u64,
    began: Instant,
    outbox: Arc<Outbox>,
    has_uplink: AtomicBool,
}

impl Source {
    /// It serves for the life of the process.
    pub fn start(
        host: Arc<dyn Host>,
        peers: &Peers,
        replication: Replication,
        post: Arc<Post>,
        runtime: Handle,
    ) -> Arc<Self> {
        let fed_max = if peers.is_replica() { FED_BY_REPLICA_MAX } else { FED_BY_MEMBER_MAX };
        let source = Arc::new(Self {
            head: Head::new(host.clone(), replication.clone()),
            host,
            replication,
            post,
            runtime,
            fed_max,
            is_late: false.into(),
            room: Semaphore::new(CALL_BYTES_MAX).into(),
            sessions: Mutex::default(),
        });
        source.change_sessions(|_| ());
        source.runtime.spawn(source.clone().watch_lateness());
        let (writer, reader) = (source.clone(), source.clone());
        peers.serve_for(Service::Downlink, move |id, call| writer.serve_downlink(id, call));
        peers.serve_for(Service::Uplink, move |id, call| reader.serve_uplink(id, call));
        source
    }

    /// More is committed. Never blocks.
    pub fn wake(&self) {
        self.sessions.lock().values().for_each(|it| it.outbox.nudge());
    }

    /// It is dropped unless this node feeds that one.
    pub fn tell_audit(&self, replica: NodeId, message: Bytes) {
        self.sessions
            .lock()
            .get(&replica)
            .inspect(|it| _ = it.outbox.push(&Message::Audit(message)));
    }

    async fn watch_lateness(self: Arc<Self>) {
        let mut lateness = Lateness::default();
        loop {
            tokio::time::sleep(Lateness::LOOK_PERIOD).await;
            let is_late = lateness.look(&self.host.status(), tokio::time::Instant::now());
            self.is_late.store(is_late, Relaxed);
        }
    }

    fn serve_downlink(&self, replica: NodeId, call: &mut Connection) -> io::Result<()> {
        let Message::Join(number, index) = Message::receive_first(call)? else {
            return Err(out_of_place());
        };
        let (outbox, has_uplink) = Default::default();
        let session =
            Arc::new(Session { replica, number, began: Instant::now(), outbox, has_uplink });
        if let Err(why) = self.admit(&session, call) {
            return call.send(&[Message::Declined(why).to_bytes()]);
        }
        let outcome = self.feed(&session, call, index);
        session.outbox.close();
        self.change_sessions(|all| all.retain(|_, it| !it.outbox.is_closed()));
        outcome
    }

    fn serve_uplink(&self, replica: NodeId, call: &mut Connection) -> io::Result<()> {
        let Message::Join(number, _) = Message::receive_first(call)? else {
            return Err(out_of_place());
        };
        let session = self.sessions.lock().get(&replica).cloned();
        let is_awaited =
            |it: &Arc<Session>| it.number == number && !it.has_uplink.swap(true, Relaxed);
        let session = session.filter(is_awaited).ok_or_else(out_of_place)?;
        session.outbox.tie(call);
        let outcome = Requests::new(self, &session).serve(call);
        session.outbox.close();
        outcome
    }

    fn admit(&self, session: &Arc<Session>, call: &Connection) -> Result<(), String> {
        let (id, state) =
            (session.replica, self.host.ledger().ok_or("it is recovering")?.cluster());
        if state.replicas().get(id).is_none_or(|it| it.key != call.peer_key()) {
            return Err(
                "the cluster does not list this replica: run `forewarn add-node --replica`".into(),
            );
        }
        let status = self.host.status();
        self.check_may_feed(id, &status)?;
        self.problem(&status).map_or(Ok(()), Err)?;
        self.change_sessions(|all| {
            all.remove(&id).inspect(|earlier| earlier.outbox.close());
            // Those that have been asked to leave may still be here.
            let has_room = all.len() < 2 * self.fed_max;
            has_room.then(|| all.insert(id, session.clone())).ok_or("it feeds enough replicas")
        })?;
        session.outbox.tie(call);
        self.post.connect(Hop::Replica(id), session.outbox.clone());
        Ok(())
    }

    fn problem(&self, status: &Status) -> Option<String> {
        fitness::problem(status, self.is_late.load(Relaxed))
    }

    /// By its place in the tree. Lower ids come first, since they have fewer other nodes to follow.
    fn check_may_feed(&self, replica: NodeId, status: &Status) -> Result<(), &'static str> {
        Err(match status {
            Status { role: Role::Leader, .. } => "it leads",
            Status { role: Role::Replica, id, .. } if *id >= replica => "it is a later replica",
            _ if self.sessions.lock().range(..replica).count() >= self.fed_max => {
                "it feeds enough replicas"
            }
            _ => return Ok(()),
        })
    }

    fn feed(&self, session: &Session, call: &mut Connection, index: u64) -> io::Result<()> {
        let Self { replication, .. } = self;
        while replication.committed_at(index).index < index
            && session.began.elapsed() < COMMIT_PATIENCE
        {
            thread::sleep(COMMIT_PATIENCE / 20);
        }
        let mut sent = replication.committed_at(index);
        call.send(&[Message::Entries(sent, Vec::new()).to_bytes()])?;
        let (mut beat_at, mut fit_at) = (Instant::now(), Instant::now());
        while let Some(mut frame) = session.outbox.take(beat_at) {
            let is_readable = self.add_entries(&mut sent, &mut frame).is_ok();
            let commit = replication.committed_at(u64::MAX).index;
            if is_readable && sent.index < commit {
                session.outbox.nudge();
            }
            if beat_at <= Instant::now() {
                let mut heartbeat = self.heartbeat(session, commit);
                heartbeat.is_fit &= is_readable;
                // With no leader there is nowhere to go.
                if heartbeat.is_fit || heartbeat.leader.is_none() {
                    fit_at = Instant::now();
                } else if fit_at.elapsed() > NOTICE {
                    break;
                }
                Message::Heartbeat(heartbeat).encode(&mut frame);
                beat_at = Instant::now() + HEARTBEAT_INTERVAL;
            }
            if !frame.is_empty() {
                call.send(&[frame])?;
            }
        }
        Ok(())
    }

    /// Fails if they have been trimmed, or are damaged.
    fn add_entries(&self, sent: &mut LogId, frame: &mut Vec<u8>) -> io::Result<()> {
        let entries = self
            .replication
            .committed_after(sent.index, ENTRIES_BYTES_MAX)
            .map_err(io::Error::other)?;
        if let Some(last) = entries.last().map(|it| it.id) {
            Message::Entries(std::mem::replace(sent, last), entries).encode(frame);
        }
        Ok(())
    }

    fn heartbeat(&self, session: &Session, commit: u64) -> Heartbeat {
        let (host, status) = (&self.host, self.host.status());
        let is_well = self.problem(&status).is_none();
        Heartbeat {
            sent_us: session.began.elapsed().as_micros() as u64,
            is_fit: is_well && self.check_may_feed(session.replica, &status).is_ok(),
            term: status.term,
            leader: status.leader.filter(|_| !status.is_unlinked),
            commit,
            head: if is_well { status.head + status.lag } else { u64::MAX },
            time_ms: host.time_ms(),
            latest_time_ms: host.latest_time_ms(),
            audit: host.audit_briefing().into_iter().map(Raw).collect(),
        }
    }

    fn change_sessions<T>(
        &self,
        change: impl FnOnce(&mut BTreeMap<NodeId, Arc<Session>>) -> T,
    ) -> T {
        let mut sessions = self.sessions.lock();
        let result = change(&mut sessions);
        gauge!("forewarn_replicas_fed").set(sessions.len() as f64);
        result
    }
}
