//! The earliest that a request can have reached this machine.
//!
//! That decides whether equal bytes are a duplicate or a late retry. The time of reading would not do:
//! bytes lie in a socket for as long as the node is paused, or the connection has no room for them.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::coop::has_budget_remaining;

/// A hold-up between two beats cannot be seen, so every date is one or two of these early.
const BEAT: Duration = Duration::from_millis(5);
/// A beat that is later than this may have left more sockets readable than one look at them shows.
const LATE: Duration = Duration::from_millis(150);
/// After so long with no late beat, it has been told of every socket that became readable meanwhile.
/// Each of those then keeps its own date, and so does the queue of new connections.
const CATCHING_UP: Duration = Duration::from_millis(150);
/// A server begins as after a hold-up this long, since a restart leaves connections waiting in its socket.
const UNATTENDED: Duration = Duration::from_secs(60);

/// Whether the server has been watching its sockets.
#[derive(Clone)]
pub(super) struct Vigil(Arc<Mutex<Beats>>);

struct Beats {
    last: Instant,
    /// The beat before. The runtime has looked at its sockets since, which it may not have since the last.
    looked: Instant,
    /// When the last hold-up began, and when the server will have caught up with it.
    lapse: (Instant, Instant),
}

impl Beats {
    fn earliest(&self) -> Instant {
        let (began, until) = self.lapse;
        if self.last < until { began } else { self.looked }
    }

    fn beat(&mut self, now: Instant) {
        if now > self.last + LATE {
            self.lapse = (self.earliest(), now + CATCHING_UP);
        }
        self.looked = std::mem::replace(&mut self.last, now);
    }
}

impl Vigil {
    pub fn new() -> Self {
        let now = Instant::now();
        let lapse = (now.checked_sub(UNATTENDED).unwrap_or(now), now + CATCHING_UP);
        Self(Arc::new(Mutex::new(Beats { last: now, looked: now, lapse })))
    }

    /// Runs beside the connections, for as long as the server does.
    pub async fn keep(&self) {
        loop {
            tokio::time::sleep(BEAT).await;
            self.0.lock().beat(Instant::now());
        }
    }

    /// Of bytes that the server notices now.
    fn earliest(&self) -> Instant {
        self.0.lock().earliest()
    }
}

/// Notes when a socket became readable, since its task may run much later.
struct Bell {
    vigil: Vigil,
    rung: Mutex<Option<Instant>>,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let earliest = self.vigil.earliest();
        self.rung.lock().get_or_insert(earliest);
        self.task.wake();
    }
}

/// One socket's.
pub(super) struct Arrivals {
    bell: Arc<Bell>,
    waker: Waker,
    /// Of what the socket may hold. `None` while it is empty, and watched.
    unread: Option<Instant>,
    /// Of the last bytes that were read.
    pub last: Instant,
}

impl Arrivals {
    pub fn new(vigil: &Vigil) -> Self {
        let (rung, task) = Default::default();
        let (bell, last) = (Arc::new(Bell { vigil: vigil.clone(), rung, task }), vigil.earliest());
        Self { waker: bell.clone().into(), bell, unread: Some(last), last }
    }

    /// For a new socket whose bytes have waited with it, since `earliest`.
    pub fn backdate(&mut self, earliest: Instant) {
        self.unread = self.unread.min(Some(earliest));
    }

    /// For a listener: the next connection, and the earliest that it can have come.
    pub async fn accept(&mut self, listener: &TcpListener) -> io::Result<(TcpStream, Instant)> {
        let mut accepted = None;
        let Ok(()) = poll_fn(|context| {
            self.poll(context, |context| {
                accepted = Some(ready!(listener.poll_accept(context)));
                Poll::Ready(Ok::<_, Infallible>(false))
            })
        })
        .await;
        Ok((accepted.expect("it was ready")?.0, self.last))
    }

    /// `read` returns whether it has left the socket empty.
    pub fn poll<E>(
        &mut self,
        context: &mut Context,
        read: impl FnOnce(&mut Context) -> Poll<Result<bool, E>>,
    ) -> Poll<Result<(), E>> {
        // Before the bell is looked at, so that it also dates bytes which ring during the read.
        let before = self.bell.vigil.earliest();
        let rung = self.bell.rung.lock().take();
        self.bell.task.register(context.waker());
        // A task that has used up its turn is refused a read, whatever the socket holds.
        let may_read = has_budget_remaining();
        let Poll::Ready(is_empty) = read(&mut Context::from_waker(&self.waker))? else {
            self.unread = self.unread.or(rung).filter(|_| !may_read);
            return Poll::Pending;
        };
        self.last = self.unread.or(rung).unwrap_or(before);
        // Just after a hold-up, what follows may be what a full socket had kept out.
        self.unread = Some(if is_empty { before } else { self.last });
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_as_old_as_the_hold_up_in_which_they_may_have_come() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut beats = Beats { last: at(995), looked: at(990), lapse: (start, start) };
        let earliest = [1000, 1120, 1125, 4000, 4100, 4145, 4150].map(|ms| {
            beats.beat(at(ms));
            beats.earliest()
        });
        assert_eq!(earliest, [995, 1000, 1120, 1120, 1120, 1120, 4145].map(at));
    }

    #[test]
    fn a_new_server_takes_its_first_bytes_for_older_than_itself() {
        let started = Instant::now();
        assert!(Vigil::new().earliest() + Duration::from_secs(10) < started);
    }

    #[test]
    fn bytes_that_a_full_socket_kept_out_are_as_old_as_the_hold_up() {
        let vigil = Vigil::new();
        let began = vigil.earliest();
        let mut arrivals = Arrivals::new(&vigil);
        for _ in 0..2 {
            let context = &mut Context::from_waker(Waker::noop());
            let _ = arrivals.poll(context, |_| Poll::Ready(Ok::<_, ()>(true)));
            assert_eq!(arrivals.last, began);
        }
    }

    #[tokio::test]
    async fn bytes_are_no_younger_than_they_are_after_a_brief_hold_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, vigil) = (listener.local_addr().unwrap(), Vigil::new());
        let mut queue = Arrivals::new(&vigil);
        let clients = async {
            tokio::time::sleep(2 * CATCHING_UP).await;
            for held_ms in [1, 4, 20, 60, 120] {
                let client = async {
                    // The listener is found empty first.
                    tokio::time::sleep(BEAT).await;
                    let _stream = std::net::TcpStream::connect(address).unwrap();
                    let came_by = Instant::now();
                    std::thread::sleep(Duration::from_millis(held_ms));
                    came_by
                };
                let (accepted, came_by) = tokio::join!(queue.accept(&listener), client);
                assert!(accepted.unwrap().1 <= came_by, "held up for {held_ms} ms");
            }
        };
        tokio::select! {
            () = vigil.keep() => {}
            () = clients => {}
        }
    }

    #[tokio::test]
    async fn connections_that_queue_are_as_old_as_the_first() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut queue) = (listener.local_addr().unwrap(), Arrivals::new(&Vigil::new()));
        let _clients = [(); 2].map(|()| std::net::TcpStream::connect(address).unwrap());
        let (_, first) = queue.accept(&listener).await.unwrap();
        std::thread::sleep(Duration::from_millis(5));
        assert_eq!(queue.accept(&listener).await.unwrap().1, first);
    }

    #[tokio::test]
    #[should_panic(expected = "known bug P9")]
    async fn a_late_repeat_that_waits_behind_other_bytes_is_known_to_be_late() {
        use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, vigil) = (listener.accept().await.unwrap().0, Vigil::new());
        let mut arrivals = Arrivals::new(&vigil);
        let mut read_one = async || {
            let mut byte = [0];
            let read = poll_fn(|context| {
                arrivals.poll(context, |context| {
                    let mut space = ReadBuf::new(&mut byte);
                    let read = std::pin::Pin::new(&mut stream).poll_read(context, &mut space);
                    read.map_ok(|()| space.remaining() > 0)
                })
            });
            read.await.unwrap();
            (byte[0], arrivals.last)
        };
        let talk = async {
            // The connection has room for one request, so the second stays in its socket.
            client.write_all(b"ab").await.unwrap();
            read_one().await;
            let answered = Instant::now();
            tokio::time::sleep(Duration::from_millis(2500)).await;
            client.write_all(b"r").await.unwrap();
            read_one().await;
            let (repeat, earliest) = read_one().await;
            assert_eq!(repeat, b'r');
            let is_late = earliest > answered + Duration::from_secs(2);
            assert!(is_late, "known bug P9: it may have come within the 2 s, so it is undated");
        };
        tokio::select! {
            () = vigil.keep() => {}
            () = talk => {}
        }
    }

    #[test]
    fn bytes_that_wait_behind_others_are_as_old_as_those() {
        let vigil = Vigil::new();
        let mut arrivals = Arrivals::new(&vigil);
        let mut read = |result: Poll<bool>| {
            let context = &mut Context::from_waker(Waker::noop());
            // Two beats, and a slow test is no hold-up.
            let now = Instant::now();
            *vigil.0.lock() = Beats { last: now, looked: now, lapse: (now, now) };
            let _ = arrivals.poll(context, |_| result.map(Ok::<_, ()>));
            (arrivals.last, Instant::now())
        };
        let (first, _) = read(Poll::Ready(false));
        let (second, emptied) = read(Poll::Ready(true));
        std::thread::sleep(Duration::from_millis(5));
        let (third, _) = read(Poll::Ready(true));
        assert!(first == second && (first..=emptied).contains(&third));
    }
}
