//! Carries [`Mail`] between any two nodes' APIs, over the members' links and the replicas' sessions.
//!
//! It works as a learning switch does. Mail for a replica goes the way by which that one was last heard, and
//! otherwise everywhere. The members are one hop apart and the rest is a tree, so none goes round. It may be lost.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_rpc::PeerHandler;
use forewarn_types::NodeId;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::credits::{Credit, Credits};
use crate::message::{Mail, Message};
use crate::outbox::Outbox;

/// A replica that has changed its source gets no mail for at most this long.
const ROUTE_LIFE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hop {
    Member(NodeId),
    Source,
    Replica(NodeId),
}

pub struct Post {
    peers: Peers,
    handler: OnceLock<PeerHandler>,
    sessions: Mutex<BTreeMap<Hop, Arc<Outbox>>>,
    routes: Mutex<HashMap<NodeId, (Hop, Instant)>>,
    pub(crate) credits: Credits,
    notary: OnceLock<SyncSender<Bytes>>,
}

impl Post {
    pub fn new(peers: Peers) -> Arc<Self> {
        let (handler, sessions, routes, credits, notary) = Default::default();
        Arc::new(Self { peers, handler, sessions, routes, credits, notary })
    }

    /// Names the receiver of this node's mail. Called once.
    pub fn open(self: &Arc<Self>, handler: PeerHandler) {
        let _ = self.handler.set(handler);
        let post = self.clone();
        self.peers.on(Channel::Rpc, move |from, incoming| {
            if let Incoming::Message(bytes) = incoming
                && let Ok(mail) = Mail::from_bytes(&bytes)
            {
                post.receive(Hop::Member(from), mail);
            }
        });
    }

    /// To one node, or to all others. False if it was dropped here.
    pub fn send(&self, to: Option<NodeId>, body: Bytes) -> bool {
        self.pass_on(None, &Mail { body, ..self.blank(to) })
    }

    pub(crate) fn send_credit(&self, to: NodeId, credit: Credit) {
        self.pass_on(None, &Mail { credit: Some(credit), ..self.blank(Some(to)) });
    }

    pub fn send_certificate(&self, to: NodeId, certificate: Bytes) {
        self.pass_on(None, &Mail { certificate: Some(Raw(certificate)), ..self.blank(Some(to)) });
    }

    /// Those that are sent to this node. One is dropped unless the receiver is waiting. Called once.
    pub fn certificates(&self) -> Receiver<Bytes> {
        let (notary, certificates) = sync_channel(0);
        let _ = self.notary.set(notary);
        certificates
    }

    fn blank(&self, to: Option<NodeId>) -> Mail {
        Mail { from: self.peers.id(), to, body: Bytes::new(), credit: None, certificate: None }
    }

    pub(crate) fn connect(&self, hop: Hop, outbox: Arc<Outbox>) {
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, it| !it.is_closed());
        sessions.insert(hop, outbox);
    }

    pub(crate) fn receive(&self, by: Hop, mail: Mail) {
        if matches!(by, Hop::Replica(_)) && self.peers.members().contains(mail.from) {
            return;
        }
        self.routes.lock().insert(mail.from, (by, Instant::now()));
        let is_own = mail.to == Some(self.peers.id());
        if !is_own {
            self.pass_on(Some(by), &mail);
        }
        if let Some(credit) = mail.credit {
            let reply = is_own.then(|| self.credits.hear(credit)).flatten();
            reply.inspect(|it| self.send_credit(mail.from, *it));
        } else if let Some(Raw(certificate)) = mail.certificate {
            self.notary.get().filter(|_| is_own).inspect(|it| _ = it.try_send(certificate));
        } else if let Some(handler) = self.handler.get().filter(|_| is_own || mail.to.is_none()) {
            handler(mail.from, mail.body);
        }
    }

    fn pass_on(&self, by: Option<Hop>, mail: &Mail) -> bool {
        let is_onward = |hop: &Hop| match (by, hop) {
            (Some(Hop::Member(_)), Hop::Member(_)) => false,
            _ => by != Some(*hop),
        };
        let send = |hop| match hop {
            Hop::Member(id) => self.peers.send(id, Channel::Rpc, mail.to_bytes()),
            _ => self
                .sessions
                .lock()
                .get(&hop)
                .is_some_and(|it| it.push(&Message::Mail(mail.clone()))),
        };
        self.hops(mail.to).into_iter().filter(is_onward).filter(|hop| send(*hop)).count() > 0
    }

    /// All that may lead `to` that node.
    fn hops(&self, to: Option<NodeId>) -> Vec<Hop> {
        if let Some(id) = to.filter(|id| self.peers.is_connected(*id, Channel::Rpc)) {
            return vec![Hop::Member(id)];
        }
        let members = self.peers.members();
        let route = to.and_then(|id| self.routes.lock().get(&id).copied());
        match (to.filter(|id| members.contains(*id)), route) {
            (Some(_), _) if self.peers.is_replica() => vec![Hop::Source],
            (Some(id), _) => vec![Hop::Member(id)],
            (None, Some((hop, heard))) if heard.elapsed() < ROUTE_LIFE => vec![hop],
            _ => {
                members.ids().map(Hop::Member).chain(self.sessions.lock().keys().copied()).collect()
            }
        }
    }
}
