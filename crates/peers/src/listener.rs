//! Accepts connections, and gives each a thread that serves it as a link or as a call.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::Shared;
use crate::connection::{Connection, Socket};
use crate::handshake::{Answer, Hello};

/// Room for every link of the largest cluster to be made at once. Past it the oldest handshake is
/// ended, so strangers that connect and say nothing cannot keep a member out.
const HANDSHAKES_MAX: usize = 256;

#[derive(Default)]
struct Door {
    handshaking: Mutex<VecDeque<Socket>>,
    /// A refused node dials again several times a second; its reason is logged once.
    last_refusal: Mutex<String>,
}

/// Runs `handshake` and then `serve` for each connection, on a thread of its own.
pub(crate) fn accept_until<T>(
    listener: &TcpListener,
    stopped: impl Fn() -> bool,
    handshake: impl Fn(Socket) -> io::Result<T> + Clone + Send + 'static,
    serve: impl Fn(T) -> io::Result<()> + Clone + Send + 'static,
) {
    let door = Arc::new(Door::default());
    while !stopped() {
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
        let (door, handshake, serve) = (door.clone(), handshake.clone(), serve.clone());
        let converse = {
            let door = door.clone();
            move || {
                let accepted = handshake(socket.clone());
                door.handshaking.lock().retain(|other| !Arc::ptr_eq(&other.0, &socket.0));
                serve(accepted?)
            }
        };
        crate::spawn("link-in".into(), move || match converse() {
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

pub(crate) fn accept_until_stopped(shared: &Arc<Shared>, listener: &TcpListener) {
    let (greeter, server) = (shared.clone(), shared.clone());
    accept_until(
        listener,
        || shared.registry.read().stopped,
        move |socket| greeter.identity.accept(socket),
        move |(connection, hello)| serve(&server, connection, hello),
    );
}

fn serve(shared: &Arc<Shared>, mut connection: Connection, hello: Hello) -> io::Result<()> {
    let accept = [Answer::Accepted.to_bytes()];
    // Even if this node is not ready: to become so, it may need a copy from the dialler.
    shared.registry.write().advertised.insert(hello.from, hello.address);
    if let Some(channel) = hello.channel {
        let link = shared.registry.write().link(shared, hello.from, channel);
        if let Some(link) = link {
            connection.send(&accept)?;
            link.deliver(connection);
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
