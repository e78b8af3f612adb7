//! Serves each connection from a peer as a link or as a call.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use forewarn_types::Member;
use forewarn_types::wire::Wire;

use crate::connection::Connection;
use crate::door::accept_until;
use crate::handshake::{Answer, Purpose, refused};
use crate::{Service, Shared};

pub(crate) fn accept_until_stopped(shared: &Arc<Shared>) {
    let server = shared.clone();
    accept_until(
        &shared.listener,
        &shared.identity.keyring,
        || shared.registry.read().stopped,
        move |connection| serve(&server, connection),
    );
}

fn serve(shared: &Arc<Shared>, mut connection: Connection) -> io::Result<()> {
    let is_replica = connection.peer()?.is_replica;
    let admitted = shared.identity.hear_hello(&mut connection)?.and_then(|hello| {
        let mut registry = shared.registry.write();
        let has_room = registry.gate.admit(hello.from, hello.purpose, &connection)?;
        // So no member ever copies from a replica, or waits for one.
        if is_replica {
            let (address, key) = (hello.address.clone(), connection.peer_key());
            let caller = Member { id: hello.from, address, key };
            registry.replicas_advertised.insert(hello.from, (caller, Instant::now()));
            return Ok(has_room.then_some(hello));
        }
        // Even if this node is not ready: to become so, it may need a copy from the dialler.
        registry.advertised.insert(hello.from, hello.address.clone());
        registry.profiles.insert(hello.from, hello.profile);
        Ok(Some(hello))
    });
    let hello = match admitted {
        Ok(Some(hello)) => hello,
        Ok(None) => return connection.send(&[Answer::NotReady.to_bytes()]),
        Err(reason) => {
            connection.send(&[Answer::Refused(reason.clone()).to_bytes()])?;
            return Err(refused(reason));
        }
    };
    let accept = [Answer::Accepted.to_bytes()];
    match hello.purpose {
        Purpose::Link(channel) => {
            let link = shared.registry.write().link(shared, hello.from, channel);
            if let Some(link) = link {
                connection.send(&accept)?;
                link.deliver(connection);
                return Ok(());
            }
        }
        Purpose::Call(Service::Copies) if shared.registry.read().withholds_copies => {}
        Purpose::Call(service) => {
            let server = shared.registry.read().servers.get(&service).cloned();
            if let Some(server) = server {
                connection.send(&accept)?;
                return server(hello.from, &mut connection);
            }
        }
    }
    connection.send(&[Answer::NotReady.to_bytes()])
}
