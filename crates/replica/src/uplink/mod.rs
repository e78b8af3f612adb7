//! The replica's side: it keeps a source, and gives its node what that one sends.
//!
//! A new session is made before the old one is ended, and the old one lasts until its calls are answered. So
//! no client notices when a source restarts in good order, or comes to lead.

mod payments;
mod session;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use forewarn_gateway::drive::HeadQuestion;
use forewarn_ledger::Ledger;
use forewarn_peers::{Connection, MESSAGE_BYTES_MAX, Peers, Service};
use forewarn_replication::Replication;
use forewarn_types::alarm::Alarm;
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, NodeId, alarm};
use metrics::counter;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::payments::Applied;
use self::session::Session;
use crate::message::{Heartbeat, Message, out_of_place};
use crate::post::Hop;
use crate::{HEARTBEAT_INTERVAL, Host, Post};

/// Between looks at the source, and between calls to others.
const PAUSE: Duration = Duration::from_millis(20);
/// Between rounds of calls that find none. Each costs the other node a handshake.
const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// Between looks for a source in this node's site, while it follows one elsewhere.
const FAR_PAUSE: Duration = Duration::from_secs(5);
const ALARM_DELAY: Duration = Duration::from_secs(2);
/// For so long after a heartbeat its time is taken as agreed.
const TIME_LIFE: Duration = Duration::from_secs(2);
/// As long as a member may be late in applying a block, and pass its health check.
const LATENESS_MAX: Duration = Duration::from_secs(2);

const UNANSWERED: &str = "none has answered";

pub struct Uplink {
    host: Arc<dyn Host>,
    peers: Peers,
    replication: Replication,
    ledger: Ledger,
    post: Arc<Post>,
    /// The newest session. It may have ended.
    current: watch::Sender<Option<Arc<Session>>>,
    head: Mutex<HeadQuestion>,
    /// The index that came with the last answer to that.
    commit_at_head: AtomicU64,
    /// Its sources' heads of late, each with the time at which it was so.
    heads: Mutex<VecDeque<(Instant, u64)>>,
    /// Since when there has been no source, and what the nodes that were asked said.
    trouble: Mutex<Option<(Instant, String)>>,
}

impl Uplink {
    /// It runs for the life of the process. `replication` must be a learner's.
    pub fn start(
        host: Arc<dyn Host>,
        peers: Peers,
        (replication, ledger): (Replication, Ledger),
        post: Arc<Post>,
        runtime: &Handle,
    ) -> io::Result<Arc<Self>> {
        let (current, head, commit_at_head, heads, trouble) = Default::default();
        let uplink = Arc::new(Self {
            host,
            peers,
            replication,
            ledger,
            post,
            current,
            head,
            commit_at_head,
            heads,
            trouble,
        });
        runtime.spawn(uplink.clone().catch_up());
        let keeper = uplink.clone();
        spawn("uplink", move || keeper.keep_source()).map(|()| uplink)
    }

    pub fn source(&self) -> Option<NodeId> {
        self.session().map(|it| it.source)
    }

    /// False soon after its source falls silent, though the session lasts longer.
    pub fn hears_source(&self) -> bool {
        self.session().is_some_and(|it| it.takes_calls())
    }

    /// A block number that covers everything receipted anywhere before this call. It waits for as long as
    /// there is no source, or no leader.
    pub fn leader_head(&self) -> impl Future<Output = Option<u64>> + use<> {
        let (answer, is_new) = self.head.lock().ask();
        if is_new {
            self.ask_head();
        }
        async { answer.await.ok() }
    }

    /// See [`forewarn_rpc::Backend::time_ms`]. This machine's wall clock plays no part.
    pub fn time_ms(&self) -> Option<u64> {
        let (age, time_ms) = self.last_heard(|it| it.time_ms)?;
        Some(time_ms.filter(|_| age < TIME_LIFE)? + age.as_millis() as u64)
    }

    pub fn latest_time_ms(&self) -> Option<u64> {
        self.last_heard(|it| it.latest_time_ms)
            .map(|(age, time_ms)| time_ms + age.as_millis() as u64)
    }

    /// Whether it lacks what a sound source knew of long ago, for all that it can tell. A heartbeat that was held up is no news.
    pub fn is_late(&self) -> bool {
        let own = self.ledger.head_number();
        !self.heads.lock().iter().any(|(at, head)| *head <= own && at.elapsed() <= LATENESS_MAX)
    }

    fn note_head(&self, session: &Session) -> Option<()> {
        let ((age, head), mut heads) = (session.last_heard(|it| it.head)?, self.heads.lock());
        heads.push_back((Instant::now().checked_sub(age)?, head));
        heads.retain(|(at, _)| at.elapsed() <= LATENESS_MAX);
        Some(())
    }

    pub fn tell_audit(&self, message: Bytes) {
        self.session().inspect(|it| _ = it.outbox.push(&Message::Audit(message)));
    }

    pub fn alarm(&self) -> Option<Alarm> {
        let trouble = self.trouble.lock();
        let (_, why) = trouble.as_ref().filter(|(since, _)| since.elapsed() > ALARM_DELAY)?;
        Some(alarm!(NoSource, "this replica finds no node to follow").because(why))
    }

    fn session(&self) -> Option<Arc<Session>> {
        self.current.borrow().clone().filter(|it| !it.outbox.is_closed())
    }

    fn last_heard<T>(&self, part: impl FnOnce(&Heartbeat) -> T) -> Option<(Duration, T)> {
        self.current.borrow().as_ref()?.last_heard(part)
    }

    fn ask_head(&self) {
        let question = self.head.lock().unanswered();
        if let Some((question, session)) = question.zip(self.session()) {
            session.outbox.push(&Message::AskHead(question));
        }
    }

    /// The disk may be old, and so may the source. Only the leader can say what was committed by this start.
    async fn catch_up(self: Arc<Self>) -> Option<()> {
        let (head, commit) = (self.leader_head().await?, self.commit_at_head.load(Relaxed));
        while self.ledger.head_number() < head || self.replication.last_committed().index < commit {
            tokio::time::sleep(PAUSE).await;
        }
        self.replication.admit_learner();
        Some(())
    }

    fn keep_source(self: Arc<Self>) {
        let (mut earlier, mut search_at) = (Vec::<Arc<Session>>::new(), Instant::now());
        let mut look_near_at = search_at;
        loop {
            earlier.retain(|it| !it.end_if_idle());
            for silent in earlier.iter().filter(|it| !it.takes_calls()) {
                silent.is_forsaken.send_if_modified(|it| !std::mem::replace(it, true));
            }
            let session = self.session();
            if session.is_none() {
                self.replication.hear_source(0, None, 0);
                self.trouble.lock().get_or_insert_with(|| (Instant::now(), UNANSWERED.into()));
            }
            let (now, must_move) =
                (Instant::now(), session.as_ref().is_none_or(|it| it.is_to_be_left()));
            if now >= if must_move { search_at } else { look_near_at } {
                // A second session with a node would end the first.
                let taken = Vec::from_iter(earlier.iter().chain(&session).map(|it| it.source));
                let kept = session.as_ref().filter(|_| !must_move).map(|it| it.source);
                match self.search(&taken, kept) {
                    true => earlier.extend(session),
                    false if must_move => search_at = Instant::now() + ROUND_PAUSE,
                    false => {}
                }
                look_near_at = Instant::now() + FAR_PAUSE;
            }
            thread::sleep(PAUSE);
        }
    }

    /// Tries followers first, and then replicas from the lowest id up, which keeps the tree shallow. But
    /// all in its own site come before the rest, and only those may take the place of a source that could be `kept`.
    /// Last come later replicas, which decline unless a forced start has since made them members.
    fn search(self: &Arc<Self>, taken: &[NodeId], kept: Option<NodeId>) -> bool {
        let state = self.ledger.cluster();
        let (replicas, is_near) =
            (state.replicas(), |id| state.sites().are_together(self.peers.id(), id));
        self.peers.set_replicas(replicas.clone());
        let leader = self.last_heard(|it| it.leader).and_then(|it| it.1);
        let last = self.current.borrow().as_ref().map(|it| it.source);
        let mut nodes = Vec::from_iter(self.peers.known());
        let is_later = |id| id > self.peers.id() && replicas.contains(id);
        nodes.retain(|id| !taken.contains(id));
        nodes.retain(|&id| {
            kept.is_none_or(|kept| {
                is_near(id) && !is_near(kept) && Some(id) != leader && !is_later(id)
            })
        });
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|&id| {
            let is_doubtful = [leader, last].contains(&Some(id));
            (is_later(id), is_doubtful, !is_near(id), replicas.contains(id).then_some(id))
        });
        let mut reasons = Vec::new();
        for id in nodes {
            let Err(error) = self.follow(id) else {
                tracing::info!(source = id, "following the log");
                counter!("forewarn_source_changes_total").increment(1);
                *self.trouble.lock() = None;
                return true;
            };
            reasons.push(format!("node {id}: {error}"));
            thread::sleep(PAUSE);
        }
        reasons.truncate(3);
        if let Some((_, why)) = &mut *self.trouble.lock()
            && std::mem::replace(why, reasons.join("; ")) == UNANSWERED
        {
            tracing::warn!("no node to follow: {why}");
        }
        false
    }

    fn follow(self: &Arc<Self>, source: NodeId) -> io::Result<()> {
        let mut down = self.peers.call_for(Service::Downlink, source)?;
        let own = self.replication.last_committed();
        let number = rand::random();
        let join = [Message::Join(number, own.index).to_bytes()];
        down.send(&join)?;
        match Message::receive_first(&mut down)? {
            Message::Entries(previous, _) if previous == own => {}
            Message::Entries(previous, _) => {
                // Unless this log has that entry, the two histories differ, and this node stops.
                self.replication.learn(source, previous, &[]);
                return Err(io::Error::other("it is behind this node"));
            }
            Message::Declined(why) => return Err(io::Error::other(why)),
            _ => return Err(out_of_place()),
        }
        let mut up = self.peers.call_for(Service::Uplink, source)?;
        up.send(&join)?;
        let session = Arc::new(Session::new(source, number));
        [&down, &up].into_iter().for_each(|call| session.outbox.tie(call));
        let (uplink, reader, writer) = (self.clone(), session.clone(), session.clone());
        spawn("uplink-out", move || writer.end(writer.write(up)))
            .and_then(|()| spawn("uplink-in", move || reader.end(uplink.read(&reader, down))))
            .inspect_err(|_| session.outbox.close())?;
        self.post.connect(Hop::Source, session.outbox.clone());
        self.current.send_replace(Some(session));
        self.ask_head();
        Ok(())
    }

    fn read(&self, session: &Arc<Session>, mut call: Connection) -> io::Result<()> {
        loop {
            Message::receive(&mut call, MESSAGE_BYTES_MAX, |message| self.hear(session, message))?;
        }
    }

    fn hear(&self, session: &Arc<Session>, message: Message) -> io::Result<()> {
        let is_current = || self.session().is_some_and(|it| Arc::ptr_eq(&it, session));
        match message {
            Message::Entries(previous, entries) => {
                while !self.replication.learn(session.source, previous, &entries) {
                    if session.outbox.is_closed() {
                        return Err(io::Error::other("this node's disk takes no entries"));
                    }
                    thread::sleep(HEARTBEAT_INTERVAL);
                }
            }
            Message::Heartbeat(heartbeat) if is_current() => {
                self.replication.hear_source(heartbeat.term, heartbeat.leader, heartbeat.commit);
                heartbeat.audit.iter().for_each(|it| self.host.hear_source(session.source, &it.0));
                session.hear(heartbeat);
                self.note_head(session);
                // Calls may be waiting for its silence to end.
                self.current.send_modify(|_| ());
                // Its source may have had no way to ask.
                self.ask_head();
            }
            Message::Mail(mail) if is_current() => self.post.receive(Hop::Source, mail),
            Message::Heartbeat(heartbeat) => session.hear(heartbeat),
            Message::Mail(_) => {}
            Message::Audit(message) => self.host.hear_source(session.source, &message),
            Message::Paid(call, outcome) => session.answer(call, outcome),
            Message::Head(question, number, commit) => {
                self.commit_at_head.fetch_max(commit, Relaxed);
                let has_next = self.head.lock().answer(question, number);
                if has_next {
                    self.ask_head();
                }
            }
            _ => return Err(out_of_place()),
        }
        Ok(())
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let work = move || {
        Niceness::Pipeline.set();
        work()
    };
    thread::Builder::new().name(name.into()).spawn(work).map(drop)
}
