//! Accepts connections on the public port, and ends them gracefully.

mod arrival;
mod clocks;
mod conversation;
mod delivery;
mod files;
mod flight;
mod frames;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gate;
mod health;
mod http;
mod intake;
mod outbox;
mod places;
mod response;
mod routes;
mod socket;
mod strangers;
mod turns;
mod websocket;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use metrics::gauge;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::arrival::{Arrivals, Vigil};
use self::clocks::Clocks;
use self::files::Share;
use self::health::Progress;
use self::places::{Holder, Place, Places};
use self::strangers::Strangers;
use crate::api::Api;
use crate::clients::{pace, usage};
use crate::limits::{DRAIN_TIMEOUT, HELD_FOR_LARGE_READS_MAX};
use crate::methods::{Filters, handover, holders};
use crate::pool::Background;
use crate::seat::Seat;
use crate::{Backend, Limits, backlog};

/// On a stop, busy connections get this long to be told `Connection: close` with a reply. Closing
/// one that only looks idle would lose a request already on its way.
const CLOSE_NOTICE: Duration = Duration::from_millis(200);
/// Accepting fails when file descriptors run out, and would at once fail again.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A disk that hangs costs the filters, and holds up no start or stop.
const HANDOVER_WAIT: Duration = Duration::from_secs(2);
/// The usual 128 would drop a load balancer's burst of connections.
const BACKLOG: i32 = 4_096;
/// Threads for the connections that have stepped aside.
const BULK_THREADS: usize = 2;
/// How long a dismissed connection may take to give up its place.
const DISMISSAL_WAIT: Duration = Duration::from_secs(1);
/// While the node holds over so many bytes, it keeps only so many strangers. Each may hold a long head.
const STRANGERS_MAX: (usize, usize) = (HELD_FOR_LARGE_READS_MAX / 2, 1_024);
const STRANGERS_PERIOD: Duration = Duration::from_millis(100);

struct Server {
    api: Arc<Api>,
    bulk: Background,
    vigil: Vigil,
    clocks: Clocks,
    progress: Progress,
    strangers: Strangers,
    /// Set when a stop begins.
    stopping: AtomicBool,
}

impl Server {
    fn start(api: Arc<Api>) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            api,
            bulk: Background::start("bulk", BULK_THREADS)?,
            vigil: Vigil::new(),
            clocks: Clocks::default(),
            progress: Progress::default(),
            strangers: Strangers::default(),
            stopping: AtomicBool::new(false),
        }))
    }

    fn dismiss_a_stranger(&self, spared: usize) -> bool {
        self.api.roll().0.anonymous.is_none() && self.strangers.dismiss_one(spared)
    }

    /// On an open cluster no connection gives way, so each is its address's from the start.
    fn place(&self, places: &Places, stream: &TcpStream) -> Option<Place> {
        let (mut place, is_open) = (places.blank(), self.api.roll().0.anonymous.is_some());
        let from = is_open.then(|| stream.peer_addr().ok()).flatten();
        from.is_none_or(|it| place.charge(Holder::at(it.ip()))).then_some(place)
    }

    /// A free slot for a connection, or else a stranger's.
    async fn slot(&self, slots: &Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
        let free = slots.clone().try_acquire_owned().ok();
        if free.is_some() || !self.dismiss_a_stranger(0) {
            return free;
        }
        timeout(DISMISSAL_WAIT, slots.clone().acquire_owned()).await.ok()?.ok()
    }

    /// Never returns.
    async fn watch_strangers(&self) {
        let (bytes, spared) = STRANGERS_MAX;
        loop {
            sleep(STRANGERS_PERIOD).await;
            while self.api.budget.used() > bytes && self.dismiss_a_stranger(spared) {}
        }
    }
}

/// Serves the API until `shutdown` completes, then stops accepting and lets calls in flight finish.
/// The backend must keep answering submissions until this returns.
///
/// Clients wait at `listener` until `opening` completes. Other nodes are answered from the start,
/// since their polls need this one's filters.
pub async fn serve(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    limits: Limits,
    opening: impl Future<Output = ()>,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let share = Share::claim(limits.connections_max);
    let (filters, own) = (Filters::new(backend.status().id), backend.clone());
    let left = timeout(HANDOVER_WAIT, spawn_blocking(move || own.take_filters())).await;
    let taken = left.ok().and_then(|left| handover::take(&filters, &left.ok()??));
    let (api, mut shutdown) = (Api::start(backend.clone(), limits, filters)?, pin!(shutdown));
    let _resuming =
        taken.map(|it| AbortOnDropHandle::new(tokio::spawn(handover::resume(api.clone(), it))));
    let _holders = AbortOnDropHandle::new(tokio::spawn(holders::run(api.clone())));
    let is_open = tokio::select! {
        () = &mut shutdown => false,
        () = opening => true,
    };
    if is_open {
        serve_clients(listener, share, api.clone(), shutdown).await?;
    }
    if let Some(filters) = handover::leave(&api) {
        let _ =
            timeout(HANDOVER_WAIT, spawn_blocking(move || backend.leave_filters(&filters))).await;
    }
    Ok(())
}

async fn serve_clients(
    listener: TcpListener,
    share: Share,
    api: Arc<Api>,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    backlog::watch(Arc::downgrade(&api))?;
    let server = Server::start(api)?;
    rustix::net::listen(&listener, BACKLOG)?;
    let slots = Arc::new(Semaphore::new(share.connections));
    let places = Places::new(share.connections);
    let refusals = Arc::new(Semaphore::new(share.refusals));
    let open = gauge!("forewarn_rpc_connections");
    let accept = async {
        let mut queue = Arrivals::of_queue(&server.vigil);
        loop {
            let (stream, came) = match queue.accept(&listener).await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let own = server.clone();
            if let Some(slot) = server.slot(&slots).await
                && let Some(place) = server.place(&places, &stream)
            {
                let (stranger, dismissed) = server.strangers.add();
                let (seat, open) = (Seat::default(), open.clone());
                let own_seat = seat.clone();
                let connection = Box::pin(async move {
                    open.increment(1);
                    tokio::select! {
                        Ok(()) = dismissed => {}
                        () = own.converse(stream, came, stranger, place, &own_seat) => {}
                    }
                    open.decrement(1);
                    drop(slot);
                });
                server.api.tasks.spawn(seat.run(connection, server.bulk.handle().clone()));
            } else if let Ok(slot) = refusals.clone().try_acquire_owned() {
                tokio::spawn(async move {
                    own.turn_away(stream, share.connections).await;
                    drop(slot);
                });
            }
        }
    };
    tokio::select! {
        () = shutdown => {}
        () = accept => {}
        () = server.vigil.keep() => {}
        () = server.watch_progress() => {}
        () = server.watch_strangers() => {}
        () = server.api.watch_clients() => {}
        () = pace::keep_level(&server.api, [Handle::current(), server.bulk.handle().clone()]) => {}
        () = usage::tell(&server.api) => {}
        () = server.api.filters.expire() => {}
    }

    drop(listener);
    server.stopping.store(true, Relaxed);
    server.api.tasks.close();
    let _ = timeout(CLOSE_NOTICE, server.api.tasks.wait()).await;
    server.api.closing.cancel();
    if timeout(DRAIN_TIMEOUT, server.api.tasks.wait()).await.is_err() {
        tracing::warn!(connections = server.api.tasks.len(), "stopping with API calls unanswered");
    }
    Ok(())
}
