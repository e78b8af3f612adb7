//! Which holders of the cluster's certificates this node talks to, by what its log says of them.
//!
//! Copies of the authority can issue certificates to two newcomers with one id. So the log
//! decides: an id belongs to the one that it names and its renewals, and to none once it is removed.

use std::net::TcpStream;
use std::sync::{Arc, Weak};

use alloy_primitives::B256;
use forewarn_types::{NodeId, Register};

use crate::Channel;
use crate::connection::{Connection, Socket};

#[derive(Default)]
pub(crate) struct Gate {
    register: Register,
    /// Links and calls, in both directions, to be ended if the register turns against them.
    open: Vec<(Visitor, Weak<TcpStream>)>,
}

#[derive(Clone, Copy)]
struct Visitor {
    id: NodeId,
    key: Option<B256>,
    /// `None` for a call.
    channel: Option<Channel>,
}

impl Gate {
    pub fn is_removed(&self, id: NodeId) -> bool {
        self.register.removed.contains(&id)
    }

    /// Fails with the reason for refusing.
    pub fn admit(
        &mut self,
        id: NodeId,
        channel: Option<Channel>,
        connection: &Connection,
    ) -> Result<(), String> {
        let visitor = Visitor { id, key: connection.peer_key(), channel };
        visitor.check(&self.register)?;
        self.open.retain(|(_, stream)| stream.strong_count() > 0);
        self.open.push((visitor, Arc::downgrade(&connection.socket().0)));
        Ok(())
    }

    pub fn set_register(&mut self, register: Register) {
        self.register = register;
        let refused = self.open.extract_if(.., |(it, _)| it.check(&self.register).is_err());
        refused.filter_map(|(_, stream)| stream.upgrade()).for_each(|it| Socket(it).close());
    }
}

impl Visitor {
    fn check(self, register: &Register) -> Result<(), String> {
        let Self { id, key, channel } = self;
        // Consensus tells it of its removal there, and heeds nothing that it says.
        if register.removed.contains(&id) && channel != Some(Channel::Control) {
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
