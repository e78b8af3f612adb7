//! Accepts connections, and gives each a thread that serves it as a link or as a call.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::Shared;
use crate::connection::Socket;
use crate::handshake::Answer;

/// Room for every link of the largest cluster to be made at once. Past it the oldest handshake is
/// ended, so strangers that connect and say nothing cannot keep a member out.
const HANDSHAKES_MAX: usize = 256;

#[derive(Default)]
struct Door {
    handshaking: Mutex<VecDeque<Socket>>,
    /// A refused node dials again several times a second; its reason is logged once.
    last_refusal: Mutex<String>,
}

pub(crate) fn accept_until_stopped(shared: &Arc<Shared>, listener: &TcpListener) {
    let door = Arc::new(Door::default());
    while !shared.registry.read().stopped {
        let (stream, from) = match listener.accept() {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::debug!("cannot accept a peer's connection: {error}");
                std::thread::sleep(Duration::from_millis(10));
                continue;
            }
        };
        let socket = Socket(stream.into());
        let mut handshaking = door.handshaking.lock();
        handshaking.push_back(socket.clone());
        if handshaking.len() > HANDSHAKES_MAX {
            handshaking.pop_front().iter().for_each(Socket::close);
        }
        drop(handshaking);
        let (shared, door) = (shared.clone(), door.clone());
        crate::spawn("link-in".into(), move || match serve(&shared, &door, socket) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                let reason = error.to_string();
                if std::mem::replace(&mut *door.last_refusal.lock(), reason.clone()) != reason {
                    tracing::warn!(%from, "refused a connection: {reason}");
                }
            }
            Err(error) => tracing::debug!(%from, "a peer's connection ended: {error}"),
            Ok(()) => {}
        });
    }
}

fn serve(shared: &Arc<Shared>, door: &Door, socket: Socket) -> io::Result<()> {
    let accepted = shared.identity.accept(socket.clone());
    door.handshaking.lock().retain(|other| !Arc::ptr_eq(&other.0, &socket.0));
    let (mut connection, hello) = accepted?;
    let accept = [Answer::Accepted.to_bytes()];
    if let Some(channel) = hello.channel {
        let link = shared.registry.write().link(shared, hello.from, channel, &hello.address);
        if let Some(link) = link {
            connection.send(&accept)?;
            link.deliver(connection, hello.address);
            return Ok(());
        }
    } else {
        let server = shared.registry.read().server.clone();
        if let Some(server) = server {
            connection.send(&accept)?;
            return server(hello.from, &mut connection);
        }
    }
    connection.send(&[Answer::NotReady.to_bytes()])
}
