//! Links between the nodes of one cluster, over mutual TLS.
//!
//! Each pair of nodes has a link for each [`Channel`], on connections of its own, so bulk on one
//! never delays another. A link delivers messages in order and at most once. It loses messages
//! only when it breaks, and both ends then get [`Incoming::LinkReset`]: once when they notice, and
//! again when the link is back, which is the moment to send again.
//!
//! A *call* is a private blocking [`Connection`] for long transfers, such as a rejoin.
//!
//! A node with a certificate of the cluster and the same genesis is let in, member or not: a node
//! that lags has not yet heard of the members added since, and its leader may be one of them. Only
//! what the log says against it, in the [`Register`], keeps one out. A replica has no links, only calls.

#![forbid(unsafe_code)]

mod authority;
mod bind;
mod certificate;
mod connection;
mod credentials;
mod door;
mod gate;
mod handshake;
mod keyring;
mod link;
mod listener;
mod operator;
mod rebuff;
mod renewal;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Shutdown, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
pub use authority::Authority;
pub use bind::{bind, is_vacant, listen_addresses};
use bytes::Bytes;
pub use certificate::{Subject, Validity};
pub use connection::{Connection, Socket};
pub use credentials::{Credentials, Roots};
use forewarn_types::{Member, Members, Niceness, NodeId, Register};
use gate::Gate;
pub use handshake::Profile;
#[cfg(feature = "fuzzing")]
pub use handshake::fuzz_handshake;
use handshake::{Identity, Purpose};
pub use keyring::Keyring;
use link::Link;
pub use link::REDIAL_DELAY_MAX;
pub use operator::{Operator, serve_operators};
use parking_lot::RwLock;
pub use rebuff::Rebuff;

/// Far above any block, and small enough that a wrong length cannot exhaust memory.
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;
/// A link that stays silent, or leaves data unacknowledged, for this long is dead.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A replica with no source tries every node that it knows well within this time.
const REPLICA_CALLS_WITHIN: Duration = Duration::from_secs(60);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub enum Channel {
    /// Consensus messages that carry no entries: heartbeats, acknowledgements and votes.
    #[n(0)]
    Control,
    /// Log entries, from the leader.
    #[n(1)]
    Entries,
    /// Transactions to the leader, and its verdicts back.
    #[n(2)]
    Gateway,
    /// Queries that only another node can answer.
    #[n(3)]
    Rpc,
    /// Checkers' votes, for which every answer waits, and their findings.
    #[n(4)]
    Audit,
    /// Questions about the time, and their answers.
    #[n(5)]
    Clock,
}

/// What a call is for.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub enum Service {
    /// Copies of the log and the store.
    #[n(0)]
    Copies,
    /// A node's own command, to the leader.
    #[n(1)]
    Orders,
    /// A node's word that it has a new key.
    #[n(5)]
    Renewal,
    /// The committed log, and answers, from a replica's source.
    #[n(6)]
    Downlink,
    /// Its clients' payments and questions, to that source.
    #[n(7)]
    Uplink,
    /// Reads of the archive that is a node's own.
    #[n(9)]
    Volume,
    /// A member's question whether the cluster has gone on without it.
    #[n(12)]
    News,
    /// Whether large packets pass between two members.
    #[n(13)]
    Sounding,
    /// A question whom the node refuses, from one that may be behind.
    #[n(14)]
    Trust,
}

impl Service {
    /// Whether a replica's certificate may open it. None gives more than a copy of the chain, and what any
    /// client could ask for.
    pub fn is_for_replicas(self) -> bool {
        match self {
            Self::Copies | Self::Renewal | Self::Downlink | Self::Uplink | Self::Volume => true,
            Self::Trust | Self::News => true,
            Self::Orders | Self::Sounding => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Incoming {
    Message(Bytes),
    /// Messages to or from this peer may have been lost. It also announces the first connection.
    LinkReset,
}

pub struct Options {
    pub id: NodeId,
    /// `host:port` to listen on.
    pub listen: String,
    pub members: Members,
    pub credentials: Credentials,
    /// The digest of the genesis. A node with another is refused.
    pub genesis: B256,
}

/// One node's links. They run until [`Self::stop`].
#[derive(Clone)]
pub struct Peers(Arc<Shared>);

type Handler = Arc<dyn Fn(NodeId, Incoming) + Send + Sync>;
type Server = Arc<dyn Fn(NodeId, &mut Connection) -> io::Result<()> + Send + Sync>;

struct Shared {
    identity: Identity,
    authority: String,
    /// By the certificate that this run began with.
    is_replica: bool,
    listener: TcpListener,
    /// The members as configured, which the log's may since have replaced.
    seeds: Members,
    registry: RwLock<Registry>,
}

#[derive(Default)]
struct Registry {
    members: Members,
    /// Only a replica knows any.
    replicas: Members,
    /// Where each node that has dialled this one last said that it listens.
    advertised: BTreeMap<NodeId, String>,
    /// The same for replicas, with the time. They are dialled there only to keep their calls across a new key.
    replicas_advertised: BTreeMap<NodeId, (Member, Instant)>,
    /// What else each last said of itself.
    profiles: BTreeMap<NodeId, Profile>,
    gate: Gate,
    handlers: BTreeMap<Channel, Handler>,
    servers: BTreeMap<Service, Server>,
    links: BTreeMap<(NodeId, Channel), Arc<Link>>,
    withholds_copies: bool,
    stopped: bool,
}

impl Channel {
    const ALL: [Self; 6] =
        [Self::Control, Self::Entries, Self::Gateway, Self::Rpc, Self::Audit, Self::Clock];

    /// A queue takes a message of any size while it holds less than this.
    fn queue_bytes_max(self) -> usize {
        match self {
            Self::Control | Self::Audit | Self::Clock => 1 << 20,
            Self::Rpc => 8 << 20,
            Self::Entries | Self::Gateway => 32 << 20,
        }
    }

    fn set_thread_priority(self) {
        match self {
            Self::Control | Self::Entries | Self::Audit | Self::Clock => Niceness::Urgent.set(),
            Self::Gateway => Niceness::Pipeline.set(),
            Self::Rpc => {}
        }
    }
}

impl Peers {
    pub fn start(options: Options) -> io::Result<Self> {
        let identity = Identity::new(options.id, options.genesis, &options.credentials)?;
        let listener = bind(&options.listen).map_err(|error| {
            let listen = &options.listen;
            io::Error::new(error.kind(), format!("cannot listen for peers on {listen}: {error}"))
        })?;
        listener.set_nonblocking(true)?;
        let seeds = options.members;
        let registry = RwLock::new(Registry { members: seeds.clone(), ..Registry::default() });
        let authority = options.credentials.authority().into();
        let is_replica = identity.keyring.subject().is_replica;
        let shared =
            Arc::new(Shared { identity, authority, is_replica, listener, seeds, registry });
        let acceptor = shared.clone();
        spawn("link-accept".into(), move || listener::accept_until_stopped(&acceptor))?;
        let (keyring, peers) = (shared.identity.keyring.clone(), Self(shared));
        peers.serve_for(Service::Renewal, move |_, call| renewal::serve(&keyring, call));
        Ok(peers)
    }

    pub fn id(&self) -> NodeId {
        self.0.identity.id
    }

    /// It stays so for this run, even once it has been given a member's certificate.
    pub fn is_replica(&self) -> bool {
        self.0.is_replica
    }

    pub fn keyring(&self) -> &Keyring {
        &self.0.identity.keyring
    }

    /// The certificate of the cluster's first authority, which no other cluster has.
    pub fn authority(&self) -> &str {
        &self.0.authority
    }

    /// What `peer` said of itself when it last dialled this node.
    pub fn profile(&self, peer: NodeId) -> Option<Profile> {
        self.0.registry.read().profiles.get(&peer).copied()
    }

    /// Holds for new links and calls. A node with none of its versions is refused.
    pub fn set_profile(&self, profile: Profile) {
        *self.0.identity.profile.lock() = profile;
    }

    /// Opens `channel`, once: until then it has no links, so nothing arrives unheard. `handler`
    /// runs on the link's own threads, for several peers at once. While it blocks, that peer's
    /// messages wait; after two seconds the link may reset.
    pub fn on(&self, channel: Channel, handler: impl Fn(NodeId, Incoming) + Send + Sync + 'static) {
        let mut registry = self.0.registry.write();
        let earlier = registry.handlers.insert(channel, Arc::new(handler));
        assert!(earlier.is_none(), "{channel:?} has two handlers");
        registry.link_members(&self.0);
    }

    /// Closes `channel` and its links, so that it can be opened again. A message that was being
    /// delivered may still reach the old handler.
    pub fn off(&self, channel: Channel) {
        let mut registry = self.0.registry.write();
        registry.handlers.remove(&channel);
        registry.links.extract_if(.., |(_, it), _| *it == channel).for_each(|(_, it)| it.close());
    }

    /// Queues `message` without blocking. False means that it was not sent: either the queue is
    /// full, or the link is down and a [`Incoming::LinkReset`] will announce its return.
    pub fn send(&self, to: NodeId, channel: Channel, message: Bytes) -> bool {
        self.with_link(to, channel, |link| link.send(message)).unwrap_or(false)
    }

    /// Whether the link is up in both directions.
    pub fn is_connected(&self, peer: NodeId, channel: Channel) -> bool {
        self.link_age(peer, channel).is_some()
    }

    /// For how long it has been so, without a break.
    pub fn link_age(&self, peer: NodeId, channel: Channel) -> Option<Duration> {
        self.with_link(peer, channel, Link::age).flatten()
    }

    /// Why `peer` cannot be reached, if the last attempt failed.
    pub fn problem(&self, peer: NodeId, channel: Channel) -> Option<String> {
        self.with_link(peer, channel, Link::problem).flatten()
    }

    pub fn members(&self) -> Members {
        self.0.registry.read().members.clone()
    }

    /// Every other node that this one has heard of: the members, those configured, and those that
    /// have dialled it, unless it knows them to be removed. With an empty or old log, only the last may
    /// still exist.
    pub fn known(&self) -> BTreeSet<NodeId> {
        let registry = self.0.registry.read();
        let listed =
            registry.members.ids().chain(self.0.seeds.ids()).chain(registry.replicas.ids());
        let heard_of = listed.chain(registry.advertised.keys().copied());
        heard_of.filter(|&id| id != self.id() && !registry.gate.is_removed(id)).collect()
    }

    /// The nodes with which [`Channel::Control`] is up.
    pub fn linked(&self) -> Members {
        let all = self.0.registry.read().advertised.clone().into_iter();
        let linked = all.filter(|it| self.is_connected(it.0, Channel::Control));
        Members(linked.map(|(id, address)| Member::new(id, address)).collect())
    }

    /// The replicas that have dialled this node lately.
    pub fn calling_replicas(&self) -> Members {
        let registry = self.0.registry.read();
        let all = registry.replicas_advertised.values();
        Members(
            all.filter(|it| it.1.elapsed() < REPLICA_CALLS_WITHIN).map(|it| it.0.clone()).collect(),
        )
    }

    pub fn is_removed(&self, id: NodeId) -> bool {
        self.0.registry.read().gate.is_removed(id)
    }

    /// Links with these nodes are kept up. Any other keeps its links until they break.
    pub fn set_members(&self, members: Members) {
        let mut registry = self.0.registry.write();
        registry.members = members;
        registry.link_members(&self.0);
    }

    /// On a replica: the others that it may call.
    pub fn set_replicas(&self, replicas: Members) {
        assert!(self.is_replica(), "a member depends on no replica");
        self.0.registry.write().replicas = replicas;
    }

    /// A leader takes no calls from replicas.
    pub fn set_leading(&self, leads: bool) {
        self.0.registry.write().gate.leads = leads;
    }

    /// Ends every link and call with a second holder of an id, and refuses new ones. So too with a
    /// removed node, which keeps only [`Channel::Control`], to hear of its removal.
    pub fn set_register(&self, register: Register) {
        self.0.registry.write().gate.set_register(register);
    }

    /// For a node whose chain the cluster may have given up. An emptied node would not know that.
    pub fn withhold_copies(&self, withholds: bool) {
        self.0.registry.write().withholds_copies = withholds;
    }

    /// [`Self::call_for`] copies.
    pub fn call(&self, to: NodeId) -> io::Result<Connection> {
        self.call_for(Service::Copies, to)
    }

    /// Opens a call to the [`Self::known`] node `to`, which must [`Self::serve_for`] it.
    pub fn call_for(&self, service: Service, to: NodeId) -> io::Result<Connection> {
        self.0.dial(to, Purpose::Call(service))
    }

    /// The same to a node that need not be known.
    pub fn call_at(&self, service: Service, to: &Member) -> io::Result<Connection> {
        self.0.dial_at(to.id, &to.address, Purpose::Call(service))
    }

    /// [`Self::serve_for`] copies.
    pub fn serve(
        &self,
        server: impl Fn(NodeId, &mut Connection) -> io::Result<()> + Send + Sync + 'static,
    ) {
        self.serve_for(Service::Copies, server);
    }

    /// Answers calls, each on a thread of its own.
    pub fn serve_for(
        &self,
        service: Service,
        server: impl Fn(NodeId, &mut Connection) -> io::Result<()> + Send + Sync + 'static,
    ) {
        self.0.registry.write().servers.insert(service, Arc::new(server));
    }

    /// Closes the port and every link, and drops what is queued.
    pub fn stop(&self) {
        let stopped = Registry { stopped: true, ..Registry::default() };
        let registry = std::mem::replace(&mut *self.0.registry.write(), stopped);
        registry.links.values().for_each(|link| link.close());
        // Frees the port and wakes the accepting thread. It fails only on a second stop.
        let _ = socket2::SockRef::from(&self.0.listener).shutdown(Shutdown::Both);
    }

    fn with_link<T>(
        &self,
        peer: NodeId,
        channel: Channel,
        f: impl FnOnce(&Link) -> T,
    ) -> Option<T> {
        self.0.registry.read().links.get(&(peer, channel)).map(|link| f(link))
    }
}

impl Shared {
    /// Tries each address known for `to`: the one that it advertised, the members', and the one
    /// configured here. Any may be out of date, and the certificate shows who answered.
    fn dial(&self, to: NodeId, purpose: Purpose) -> io::Result<Connection> {
        let registry = self.registry.read();
        let is_renewal = purpose == Purpose::Call(Service::Renewal);
        let caller = registry.replicas_advertised.get(&to).filter(|_| is_renewal);
        let replica = caller.map(|it| &it.0).or(registry.replicas.get(to)).map(|it| &it.address);
        let (members, advertised) =
            (registry.members.clone(), registry.advertised.get(&to).or(replica).cloned());
        drop(registry);
        let known = [advertised.as_deref(), address(&members, to), address(&self.seeds, to)];
        let mut failure = io::Error::other(format!("node {to} has no known address"));
        for (nth, candidate) in known.iter().enumerate() {
            if let Some(address) = candidate.filter(|it| !it.is_empty())
                && !known[..nth].contains(candidate)
            {
                match self.dial_at(to, address, purpose) {
                    Ok(connection) => return Ok(connection),
                    Err(error) => {
                        failure = io::Error::new(error.kind(), format!("{address}: {error}"))
                    }
                }
            }
        }
        Err(failure)
    }

    fn dial_at(&self, to: NodeId, at: &str, purpose: Purpose) -> io::Result<Connection> {
        let (own, registry) = (self.identity.id, self.registry.read());
        let own_address = address(&self.seeds, own).or(address(&registry.members, own));
        let own_address = own_address.unwrap_or_default().into();
        drop(registry);
        let admit = |it: &Connection| self.registry.write().gate.admit(to, purpose, it);
        self.identity.dial(to, at, purpose, own_address, admit)
    }

    fn retire_unless_member(&self, link: &Link) {
        let mut registry = self.registry.write();
        let key = (link.peer, link.channel);
        let is_current = registry.links.get(&key).is_some_and(|it| std::ptr::eq(&**it, link));
        if is_current && !registry.members.contains(link.peer) {
            registry.links.remove(&key);
            link.close();
        }
    }
}

impl Registry {
    fn link_members(&mut self, shared: &Arc<Shared>) {
        for id in self.members.ids().collect::<Vec<_>>() {
            for channel in Channel::ALL {
                self.link(shared, id, channel);
            }
        }
    }

    /// The link with `peer`, started if it is new. `None` if the channel is not open, or no thread
    /// can be started; the peer's next attempt then brings it up.
    fn link(&mut self, shared: &Arc<Shared>, peer: NodeId, channel: Channel) -> Option<Arc<Link>> {
        let handler = self.handlers.get(&channel)?;
        if let Some(link) = self.links.get(&(peer, channel)) {
            return Some(link.clone());
        }
        if self.stopped || shared.is_replica || peer == shared.identity.id {
            return None;
        }
        let link = Link::start(shared.clone(), peer, channel, handler.clone())
            .inspect_err(|error| tracing::warn!(peer, "cannot start a link: {error}"))
            .ok()?;
        self.links.insert((peer, channel), link.clone());
        Some(link)
    }
}

fn address(members: &Members, id: NodeId) -> Option<&str> {
    members.get(id).map(|member| &*member.address)
}

fn spawn(name: String, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name).spawn(work).map(drop)
}
