//! The earliest that a request can have reached this machine.
//!
//! That decides whether equal bytes are a duplicate or a late retry. The time of reading would not do:
//! bytes lie in a socket for as long as the node is paused, or the connection has no room for them.
//! So bytes are dated from when their socket was last known to be empty. The kernel knows only when the
//! last of them came, which dates a request that they end.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::os::fd::RawFd;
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
/// How long a new server's first connections may have waited, since a restart leaves them in its socket.
const UNATTENDED: Duration = Duration::from_secs(60);

/// The kernel's times are this coarse, at worst.
const JIFFY: Duration = Duration::from_millis(10);

/// Whether the server has been watching its sockets.
#[derive(Clone)]
pub(super) struct Vigil(Arc<Mutex<Beats>>);

struct Beats {
    last: Instant,
    /// The beat before. The runtime has looked at its sockets since, which it may not have since the last.
    looked: Instant,
    /// When the last hold-up began, and when the server will have caught up with it.
    lapse: (Instant, Instant),
    /// The first beat after that hold-up began.
    resumed: Instant,
    /// The latest of the kernel's times that was believed.
    kernel_ran: Instant,
}

impl Beats {
    fn new(now: Instant, lapse: (Instant, Instant)) -> Self {
        Self { last: now, looked: now, lapse, resumed: now, kernel_ran: lapse.0 }
    }

    /// Of bytes that the kernel `received` then. A machine that was frozen whole receives old ones as it resumes.
    fn earliest_received(&mut self, received: Instant, now: Instant) -> Instant {
        let is_in_doubt = self.resumed < received + LATE && received < self.lapse.1
            || now > self.last + LATE && now < received + LATE;
        if !is_in_doubt {
            self.kernel_ran = self.kernel_ran.max(received);
        }
        received.min(self.kernel_ran)
    }

    fn is_catching_up(&self) -> bool {
        self.last < self.lapse.1
    }

    fn earliest(&self) -> Instant {
        if self.is_catching_up() { self.lapse.0 } else { self.looked }
    }

    fn beat(&mut self, now: Instant) {
        if now > self.last + LATE {
            if self.last >= self.lapse.1 {
                self.resumed = now;
            }
            self.lapse = (self.earliest(), now + CATCHING_UP);
        }
        self.looked = std::mem::replace(&mut self.last, now);
    }
}

impl Vigil {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Arc::new(Mutex::new(Beats::new(now, (now, now + CATCHING_UP)))))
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
    /// Of the very last of them.
    pub end: Instant,
    /// A connection, which must outlive this.
    pub socket: Option<RawFd>,
    /// It may have been full, so what comes next may have waited at the client.
    was_full: bool,
}

impl Arrivals {
    pub fn new(vigil: &Vigil) -> Self {
        let (rung, task) = Default::default();
        let (bell, last) = (Arc::new(Bell { vigil: vigil.clone(), rung, task }), vigil.earliest());
        let waker = bell.clone().into();
        Self { waker, bell, unread: Some(last), last, end: last, socket: None, was_full: false }
    }

    /// Of a new server's listener.
    pub fn of_queue(vigil: &Vigil) -> Self {
        let mut queue = Self::new(vigil);
        queue.backdate(queue.last.checked_sub(UNATTENDED).unwrap_or(queue.last));
        queue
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
        let earliest = self.unread.or(rung).unwrap_or(before);
        let is_old = earliest.elapsed() > LATE;
        // Before the read, so that it is not the time of bytes that come after it.
        let received = self.socket.filter(|_| is_old && !self.was_full).and_then(last_received);
        let Poll::Ready(is_empty) = read(&mut Context::from_waker(&self.waker))? else {
            self.unread = self.unread.or(rung).filter(|_| !may_read);
            return Poll::Pending;
        };
        let believe = |at| self.bell.vigil.0.lock().earliest_received(at, Instant::now());
        let end = received.filter(|_| is_empty).map_or(earliest, believe);
        (self.last, self.end) = (earliest, end.max(earliest));
        self.was_full = !is_empty || self.was_full && is_old;
        // Just after a hold-up, what follows may be what a full socket had kept out.
        let is_fresh = is_empty && !(is_old && self.bell.vigil.0.lock().is_catching_up());
        self.unread = Some(if is_fresh { before } else { self.last.min(before) });
        Poll::Ready(Ok(()))
    }
}

/// The earliest that a connection's latest bytes can have reached the kernel.
#[expect(unsafe_code)]
fn last_received(socket: RawFd) -> Option<Instant> {
    let (now, mut length) = (Instant::now(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let to = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut length) == 0)
            .then_some(info)
    }?;
    now.checked_sub(Duration::from_millis(info.tcpi_last_data_recv.into()) + JIFFY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_dates_bytes_within_a_hold_up_but_not_at_its_end() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut beats = Beats::new(start, (start, start));
        assert_eq!(beats.earliest_received(at(3990), at(4000)), start);
        beats.beat(at(4000));
        let dates =
            [3990, 3000, 4010, 2000, 4500].map(|ms| beats.earliest_received(at(ms), at(5000)));
        assert_eq!(dates, [0, 3000, 3000, 2000, 4500].map(at));
    }

    /// A machine that was frozen whole shows the same times, for bytes of any age.
    #[test]
    #[should_panic(expected = "known bug undated-at-a-pauses-end")]
    fn a_late_repeat_that_comes_as_a_hold_up_ends_is_known_to_be_late() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut beats = Beats::new(start, (start, start));
        beats.beat(at(4000));
        let earliest = beats.earliest_received(at(3900), at(4001));
        assert!(earliest > at(2000), "known bug undated-at-a-pauses-end");
    }

    #[test]
    fn bytes_are_as_old_as_the_hold_up_in_which_they_may_have_come() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut beats = Beats { looked: at(990), ..Beats::new(at(995), (start, start)) };
        let earliest = [1000, 1120, 1125, 4000, 4100, 4145, 4150].map(|ms| {
            beats.beat(at(ms));
            beats.earliest()
        });
        assert_eq!(earliest, [995, 1000, 1120, 1120, 1120, 1120, 4145].map(at));
    }

    #[test]
    fn a_new_server_takes_its_first_connections_for_older_than_itself() {
        let started = Instant::now();
        assert!(
            Arrivals::of_queue(&Vigil::new()).unread.unwrap() + Duration::from_secs(10) < started
        );
    }

    #[test]
    fn a_hold_up_just_after_the_start_reaches_no_further_back() {
        let started = Instant::now();
        let vigil = Vigil::new();
        vigil.0.lock().beat(Instant::now() + 2 * LATE);
        assert!(vigil.earliest() >= started);
    }

    #[test]
    fn bytes_that_a_full_socket_kept_out_are_as_old_as_the_hold_up() {
        let mut arrivals = Arrivals::of_queue(&Vigil::new());
        let began = arrivals.unread.unwrap();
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
            *vigil.0.lock() = Beats::new(now, (now, now));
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
