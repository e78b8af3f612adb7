//! The real device. Each thread that reads has a [`Lane`], which is a queue in the kernel. The
//! disk has a thread and a lane of its own, for callers that want a callback.
//!
//! Priority orders only the reads that wait for a place in one lane. Blocking calls go straight to
//! the kernel, and are not part of the load.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_types::Niceness;
use metrics::{Gauge, gauge};
use parking_lot::Mutex;

use crate::aio::{self, Bell, Context, Event};
use crate::capacity::Meter;
use crate::failed::FailedRead;
use crate::fault::naming;
use crate::file::{AlignedSpan, Done, Read};
use crate::hung::{HUNG, Watch};
use crate::queues::{Priority, Queues};
use crate::ring::Request;

/// The places of all lanes together: twice what fills a device, since a read keeps its place until
/// its thread next looks. More would only make the log's fsync wait behind them.
const PLACES: usize = 256;
/// A lane may take this many whatever the others hold, for their threads may be busy elsewhere.
const PLACES_OWN: usize = 32;
/// Contexts that are kept for later lanes. The kernel takes tens of milliseconds to destroy one.
const SPARE_MAX: usize = 16;
/// The gauges fall back to zero this long after the last read.
const IDLE_LOOK: Duration = Duration::from_millis(250);

pub(crate) struct Direct(Arc<Shared>);

struct Shared {
    epoch: Instant,
    bell: Bell,
    inbox: Mutex<Inbox>,
    meter: Mutex<Meter>,
    /// Over all lanes: the places taken.
    taken: AtomicUsize,
    /// Each has [`PLACES`], and no read.
    spare: Mutex<Vec<Context>>,
    in_flight_gauge: Gauge,
    load_gauge: Gauge,
}

/// For the disk's own thread.
#[derive(Default)]
struct Inbox {
    reads: Vec<(Priority, Read)>,
    stopping: bool,
}

impl Direct {
    pub fn start() -> io::Result<Self> {
        let shared = Arc::new(Shared {
            epoch: Instant::now(),
            bell: Bell::new()?,
            inbox: Mutex::default(),
            meter: Mutex::default(),
            taken: 0.into(),
            spare: Mutex::default(),
            in_flight_gauge: gauge!("forewarn_disk_reads_in_flight"),
            load_gauge: gauge!("forewarn_disk_load"),
        });
        let lane = Lane::new(shared.clone(), PLACES / 2, true)?;
        thread::Builder::new().name("disk".into()).spawn(move || serve(lane))?;
        Ok(Self(shared))
    }

    /// A worker can do without a lane, but no node or command on this machine can start without a
    /// context. So lanes leave some of the kernel's for those.
    pub fn lane(&self) -> io::Result<Lane<u32>> {
        if self.0.spare.lock().is_empty() && matches!(aio::is_plentiful(), Ok(false)) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        Lane::new(self.0.clone(), PLACES, false)
    }

    pub fn read(&self, read: Read, priority: Priority) {
        let mut inbox = self.0.inbox.lock();
        inbox.reads.push((priority, read));
        if inbox.reads.len() == 1 {
            drop(inbox);
            self.0.bell.ring();
        }
    }

    pub fn load(&self) -> f32 {
        self.0.meter.lock().load(self.0.now_ns())
    }
}

impl Drop for Direct {
    fn drop(&mut self) {
        self.0.inbox.lock().stopping = true;
        self.0.bell.ring();
    }
}

impl Shared {
    fn now_ns(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }
}

fn serve(mut lane: Lane<Done>) {
    Niceness::Urgent.set();
    let (shared, mut reads) = (lane.shared.clone(), Vec::new());
    loop {
        shared.bell.wait(IDLE_LOOK);
        let mut inbox = shared.inbox.lock();
        std::mem::swap(&mut inbox.reads, &mut reads);
        let stopping = inbox.stopping;
        drop(inbox);
        lane.submit(reads.drain(..));
        lane.collect(|_| ());
        lane.reap(|done, bytes| done(bytes));
        if stopping && lane.taken() == 0 {
            return;
        }
    }
}

struct Place<T> {
    span: AlignedSpan,
    request: Option<Request<T>>,
    /// Until when the meter knows that the device had this read.
    counted_ns: u64,
    started_ns: u64,
}

pub(crate) struct Lane<T> {
    /// Before `places`, so that it is dropped first: the kernel writes to their buffers.
    context: Context,
    places: Vec<Place<T>>,
    free: Vec<usize>,
    waiting: Queues<Request<T>>,
    starting: Vec<libc::iocb>,
    /// Places whose reads the kernel would not start.
    refused: Vec<(usize, io::Error)>,
    events: Vec<Event>,
    /// How many of them are collected, and when.
    ended: usize,
    looked_ns: u64,
    /// This lane's part of [`Shared::taken`].
    reported: usize,
    /// Whether an ended read rings the bell.
    rings: bool,
    shared: Arc<Shared>,
}

impl<T> Lane<T> {
    fn new(shared: Arc<Shared>, places: usize, rings: bool) -> io::Result<Self> {
        let place =
            |_| Place { span: AlignedSpan::default(), request: None, counted_ns: 0, started_ns: 0 };
        let spare = shared.spare.lock().pop();
        Ok(Self {
            context: spare.map_or_else(|| Context::new(places), Ok)?,
            places: (0..places).map(place).collect(),
            free: (0..places).rev().collect(),
            waiting: Queues::new(),
            starting: Vec::new(),
            refused: Vec::new(),
            events: vec![Event::default(); places],
            ended: 0,
            looked_ns: 0,
            reported: 0,
            rings,
            shared,
        })
    }

    pub fn submit(&mut self, requests: impl Iterator<Item = (Priority, Request<T>)>) {
        requests.for_each(|(priority, request)| self.waiting.push(priority, request));
        self.start_waiting();
    }

    pub fn collect(&mut self, mut soon: impl FnMut(&T)) {
        // Before the look, so that what it leaves was surely unfinished at this time.
        self.looked_ns = self.shared.now_ns();
        for event in self.context.collect(&mut self.events[self.ended..]) {
            self.places[event.tag as usize].request.iter().for_each(|request| soon(&request.tag));
            self.ended += 1;
        }
    }

    pub fn reap(&mut self, mut done: impl FnMut(T, io::Result<&[u8]>)) {
        let (now_ns, reads) = (self.looked_ns, std::mem::take(&mut self.ended));
        let ended = &self.events[..reads];
        let ended = ended.iter().map(|event| (event.tag as usize, event.bytes_read()));
        for (at, got) in ended.chain(self.refused.drain(..).map(|(at, error)| (at, Err(error)))) {
            let place = &mut self.places[at];
            let Request { file, offset, length, tag } =
                place.request.take().expect("each read ends once");
            let failed = |cause| FailedRead::wrap(&file, offset, length, cause);
            done(tag, place.span.wanted(got).map_err(naming(file.path())).map_err(failed));
            self.free.push(at);
        }
        let unfinished = self.places.iter_mut().filter(|place| place.request.is_some());
        let hold = |place: &mut Place<T>| {
            if now_ns.saturating_sub(place.started_ns) >= HUNG.as_nanos() as u64 {
                place.request.iter().filter_map(|it| it.file.watch()).for_each(Watch::sight);
            }
            now_ns.saturating_sub(std::mem::replace(&mut place.counted_ns, now_ns))
        };
        let held_ns = unfinished.map(hold).sum();
        self.start_waiting();
        if let Some(load) = self.shared.meter.lock().add(now_ns, reads, held_ns) {
            self.shared.load_gauge.set(load);
            self.shared.in_flight_gauge.set(self.shared.taken.load(Relaxed) as f64);
        }
    }

    fn taken(&self) -> usize {
        self.places.len() - self.free.len()
    }

    fn start_waiting(&mut self) {
        let others = self.shared.taken.load(Relaxed).saturating_sub(self.reported);
        let allowed = PLACES.saturating_sub(others).clamp(PLACES_OWN, self.places.len());
        while self.taken() < allowed
            && let Some((_, request)) = self.waiting.pop()
        {
            let at = self.free.pop().expect("fewer are taken than there are");
            let place = &mut self.places[at];
            let (offset, room) = place.span.cover(request.offset, request.length);
            let (file, bell) = (request.file.descriptor(), self.rings.then_some(&self.shared.bell));
            self.starting.push(aio::request(at as u64, file, offset, room, bell));
            place.request = Some(request);
        }
        self.report(self.taken());
        let mut rest = &self.starting[..];
        while let Some(first) = rest.first() {
            // SAFETY: a place's buffer is not touched until `reap` frees the place.
            let started = unsafe { self.context.submit(rest) }.unwrap_or_else(|error| {
                self.refused.push((first.aio_data as usize, error));
                // No event will announce it.
                self.shared.bell.ring();
                1
            });
            let now_ns = self.shared.now_ns();
            for request in rest.split_off(..started).expect("no more start than were given") {
                let place = &mut self.places[request.aio_data as usize];
                (place.counted_ns, place.started_ns) = (now_ns, now_ns);
            }
        }
        self.starting.clear();
    }

    fn report(&mut self, now: usize) {
        let before = std::mem::replace(&mut self.reported, now);
        if now != before {
            self.shared.taken.fetch_add(now.wrapping_sub(before), Relaxed);
        }
    }
}

impl<T> Drop for Lane<T> {
    fn drop(&mut self) {
        self.report(0);
        let mut spare = self.shared.spare.lock();
        if self.free.len() == PLACES && spare.len() < SPARE_MAX {
            spare.push(std::mem::take(&mut self.context));
        }
    }
}
