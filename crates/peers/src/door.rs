//! Accepts connections on a port that anyone may reach.
//!
//! All TLS handshakes share the accepting thread. Only a connection that has shown a certificate of the
//! cluster gets a thread of its own, so strangers cannot use up the threads that the node may have.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Resource, getrlimit};
use rustls::ServerConnection;

use crate::connection::{Connection, Socket};
use crate::handshake::explain;
use crate::rebuff::Ear;
use crate::{Keyring, SILENCE_MAX};

/// Room for every link of the largest cluster to be made at once. Past it the oldest handshake is
/// ended, so strangers that connect and say nothing cannot keep a member out.
const HANDSHAKES_MAX: usize = 256;
/// Nor do they take more than one in this many of the files that the process may open.
const FILES_PER_HANDSHAKE: u64 = 16;
const EXPIRY_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// After a failure that would only be met again at once.
const PAUSE: Duration = Duration::from_millis(10);

struct Handshake {
    tls: ServerConnection,
    ear: Arc<Ear>,
    stream: TcpStream,
    from: SocketAddr,
    began: Instant,
}

/// A refused node dials again several times a second; its reason is logged once.
#[derive(Clone, Default)]
struct Endings(Arc<Mutex<String>>);

/// Runs `serve` for each connection that completes its handshake. `listener` must not block.
pub(crate) fn accept_until(
    listener: &TcpListener,
    keyring: &Keyring,
    stopped: impl Fn() -> bool,
    serve: impl Fn(Connection) -> io::Result<()> + Clone + Send + 'static,
) {
    let (mut handshakes, endings) = (VecDeque::<Handshake>::new(), Endings::default());
    let watcher = keyring.clone();
    let serve = move |connection| watcher.watch(&connection).and_then(|()| serve(connection));
    while !stopped() {
        let mut polled: Vec<_> = handshakes.iter().map(Handshake::interest).collect();
        polled.push(PollFd::new(listener, PollFlags::IN));
        if poll(&mut polled, Some(&EXPIRY_INTERVAL)).is_err() {
            thread::sleep(PAUSE);
        }
        let ready: Vec<_> = polled.iter().map(|it| !it.revents().is_empty()).collect();
        for (mut handshake, is_ready) in std::mem::take(&mut handshakes).into_iter().zip(ready) {
            let from = handshake.from;
            let outcome = match handshake.advance(is_ready, keyring) {
                Ok(true) => handshake.hand_to(serve.clone(), endings.clone()),
                Ok(false) => {
                    handshakes.push_back(handshake);
                    continue;
                }
                Err(error) => Err(error),
            };
            endings.note(from, outcome);
        }
        // One at a time, so that a burst of newcomers cannot end a handshake before its turn.
        match Handshake::accept(listener, keyring) {
            Ok(handshake) => handshakes.push_back(handshake),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => {
                tracing::debug!("cannot accept a connection: {error}");
                thread::sleep(PAUSE);
            }
        }
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let room = HANDSHAKES_MAX.min((files / FILES_PER_HANDSHAKE) as usize);
        handshakes.drain(..handshakes.len().saturating_sub(room));
    }
}

/// Passes over diallers that have given up. A starved node that made a handshake for each would reach
/// every later one too late as well, and so never catch up.
fn accept_live(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    for _ in 0..HANDSHAKES_MAX {
        let (stream, from) = listener.accept()?;
        let hang_up = PollFd::new(&stream, PollFlags::RDHUP);
        if poll(&mut [hang_up], Some(&Timespec::default()))? == 0 {
            return Ok((stream, from));
        }
    }
    Err(ErrorKind::WouldBlock.into())
}

impl Handshake {
    fn accept(listener: &TcpListener, keyring: &Keyring) -> io::Result<Self> {
        let (stream, from) = accept_live(listener)?;
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        let (ear, tls) = Ear::on(&keyring.tls().server);
        let tls = ServerConnection::new(tls).map_err(io::Error::other)?;
        Ok(Self { tls, ear, stream, from, began: Instant::now() })
    }

    fn interest(&self) -> PollFd<'_> {
        let flags = if self.tls.wants_write() { PollFlags::OUT } else { PollFlags::IN };
        PollFd::new(&self.stream, flags)
    }

    /// Whether it is complete. It reads once, so no sender can keep the thread.
    fn advance(&mut self, is_ready: bool, keyring: &Keyring) -> io::Result<bool> {
        let moved = if !is_ready {
            Err(ErrorKind::WouldBlock.into())
        } else if self.tls.wants_write() {
            self.tls.write_tls(&mut self.stream)
        } else {
            self.tls.read_tls(&mut self.stream)
        };
        match moved {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
        if let Err(error) = self.tls.process_new_packets() {
            if self.ear.is_rebuff(&error, &keyring.subject(), &keyring.roots().trust.cluster) {
                keyring.note_rebuff();
            }
            // The alert tells the other side why.
            let _ = self.tls.write_tls(&mut self.stream);
            return Err(explain(io::Error::new(ErrorKind::InvalidData, error)));
        }
        match self.tls.is_handshaking() {
            // Each of a handshake's two flights may take as long as a silence.
            true if self.began.elapsed() > 2 * SILENCE_MAX => Err(ErrorKind::TimedOut.into()),
            is_handshaking => Ok(!is_handshaking),
        }
    }

    /// If no thread can be started, the connection is closed, and its dialler tries again.
    fn hand_to(
        self,
        serve: impl FnOnce(Connection) -> io::Result<()> + Send + 'static,
        endings: Endings,
    ) -> io::Result<()> {
        let Self { tls, stream, from, .. } = self;
        stream.set_nonblocking(false)?;
        let connection = Connection::open(tls.into(), Socket(stream.into()), SILENCE_MAX)?;
        let converse = move || endings.note(from, serve(connection));
        thread::Builder::new().name("link-in".into()).spawn(converse).map(drop)
    }
}

impl Endings {
    fn note(&self, from: SocketAddr, outcome: io::Result<()>) {
        match outcome {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                let reason = error.to_string();
                if std::mem::replace(&mut *self.0.lock(), reason.clone()) != reason {
                    tracing::warn!(%from, "refused a connection: {reason}");
                }
            }
            Err(error) => tracing::debug!(%from, "a connection ended: {error}"),
            Ok(()) => {}
        }
    }
}

#[test]
fn diallers_that_gave_up_in_the_queue_get_no_handshake() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let dial = || {
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        io::Write::write_all(&mut stream, b"a first flight").unwrap();
        stream
    };
    // The close then returns only once the other end has it.
    let give_up = |it| socket2::SockRef::from(&it).set_linger(Some(Duration::from_secs(60)));
    (0..20).for_each(|_| give_up(dial()).unwrap());
    let waiting = dial();
    assert_eq!(accept_live(&listener).unwrap().1, waiting.local_addr().unwrap());
}
