//! Which holders of the cluster's certificates this node talks to, by what its log says of them.
//!
//! Copies of the authority can issue certificates to two newcomers with one id. So the log
//! decides: an id belongs to the one that it names and its renewals, and to none once it is removed.
//!
//! A replica's certificate opens no link, so nothing that it says reaches consensus, the audit, the clocks or
//! a leader. It opens a bounded number of [calls](Service::is_for_replicas), and none to a leader.

use std::net::TcpStream;
use std::sync::{Arc, Weak};

use alloy_primitives::B256;
use forewarn_types::{NodeId, Register};

use crate::connection::{Connection, Socket};
use crate::handshake::Purpose;
use crate::{Channel, Service};

/// Of calls with one replica, and of all replicas' calls for copies. Each takes a thread.
const REPLICA_CALLS_MAX: usize = 12;

#[derive(Default)]
pub(crate) struct Gate {
    register: Register,
    /// Whether this node does.
    pub leads: bool,
    /// Links and calls, in both directions, to be ended if the register turns against them.
    open: Vec<(Visitor, Weak<TcpStream>)>,
}

#[derive(Clone, Copy)]
struct Visitor {
    id: NodeId,
    key: Option<B256>,
    is_replica: bool,
    purpose: Purpose,
}

impl Gate {
    pub fn is_removed(&self, id: NodeId) -> bool {
        self.register.removed.contains(&id)
    }

    /// Fails with the reason for refusing. False only turns a replica away for now.
    pub fn admit(
        &mut self,
        id: NodeId,
        purpose: Purpose,
        connection: &Connection,
    ) -> Result<bool, String> {
        let subject = connection.peer().map_err(|error| error.to_string())?;
        let visitor =
            Visitor { id, key: subject.member_key, is_replica: subject.is_replica, purpose };
        visitor.check(&self.register)?;
        self.open.retain(|(_, stream)| stream.strong_count() > 0);
        if visitor.is_replica && !self.has_room_for(visitor) {
            return Ok(false);
        }
        self.open.push((visitor, Arc::downgrade(&connection.socket().0)));
        Ok(true)
    }

    fn has_room_for(&self, Visitor { id, purpose, .. }: Visitor) -> bool {
        let is_full = |counts: &dyn Fn(&Visitor) -> bool| {
            let open = self.open.iter().filter(|(it, _)| it.is_replica && counts(it));
            open.count() >= REPLICA_CALLS_MAX
        };
        let is_copy = purpose == Purpose::Call(Service::Copies);
        !(self.leads
            || is_full(&|it| it.id == id)
            || is_copy && is_full(&|it| it.purpose == purpose))
    }

    pub fn set_register(&mut self, register: Register) {
        self.register = register;
        let refused = self.open.extract_if(.., |(it, _)| it.check(&self.register).is_err());
        refused.filter_map(|(_, stream)| stream.upgrade()).for_each(|it| Socket(it).close());
    }
}

impl Visitor {
    fn check(self, register: &Register) -> Result<(), String> {
        let Self { id, key, purpose, .. } = self;
        if self.is_replica && !matches!(purpose, Purpose::Call(it) if it.is_for_replicas()) {
            return Err(format!(
                "node {id} has a replica's certificate, and takes no part in consensus"
            ));
        }
        // It is told of its removal there, and nothing that it says is heeded.
        let tells =
            matches!(purpose, Purpose::Link(Channel::Control) | Purpose::Call(Service::News));
        if register.removed.contains(&id) && !tells {
            return Err(format!("node {id} has been removed from the cluster"));
        }
        match register.members.get(id) {
            Some(member) if member.key != key => Err(format!(
                "two folders were made for node {id}, and the member is the one at {}",
                member.address
            )),
            _ => Ok(()),
        }
    }
}

#[test]
fn a_replicas_certificate_opens_no_link() {
    for purpose in Channel::ALL.map(Purpose::Link) {
        let check = |is_replica| {
            Visitor { id: 9, key: None, is_replica, purpose }.check(&Register::default())
        };
        assert!(check(false).is_ok() && check(true).is_err());
    }
}
