//! Accepts connections on the public port, and ends them gracefully.

mod frames;
mod http;
mod intake;
mod socket;
mod websocket;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use metrics::gauge;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::socket::Socket;
use crate::api::Api;
use crate::error::Error;
use crate::limits::{DRAIN_TIMEOUT, IDLE_TIMEOUT};
use crate::pool::Background;
use crate::reply::Reply;
use crate::seat::Seat;
use crate::{Backend, Limits};

/// On a stop, busy connections get this long to be told `Connection: close` with a reply. Closing
/// one that only looks idle would lose a request already on its way.
const CLOSE_NOTICE: Duration = Duration::from_millis(200);
/// Accepting fails when file descriptors run out, and would at once fail again.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Connections over the limit that are being told so. Any more are just closed.
const REFUSALS_MAX: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Threads for the connections that have stepped aside.
const BULK_THREADS: usize = 2;

struct Server {
    api: Arc<Api>,
    runtime: Handle,
    bulk: Background,
    tasks: TaskTracker,
    /// Set when a stop begins.
    stopping: AtomicBool,
    /// Cancelled when connections must finish what they have and close.
    closing: CancellationToken,
}

/// Serves the API until `shutdown` completes, then stops accepting and lets calls in flight finish.
/// The backend must keep answering submissions until this returns.
pub async fn serve(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    limits: Limits,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let connections_max = limits.connections_max;
    let server = Arc::new(Server {
        api: Api::start(backend, limits)?,
        runtime: Handle::current(),
        bulk: Background::start("bulk", BULK_THREADS)?,
        tasks: TaskTracker::new(),
        stopping: AtomicBool::new(false),
        closing: CancellationToken::new(),
    });
    socket::prepare(&listener, connections_max);
    let slots = Arc::new(Semaphore::new(connections_max));
    let refusals = Arc::new(Semaphore::new(REFUSALS_MAX));
    let open = gauge!("forewarn_rpc_connections");
    let accept = async {
        loop {
            let stream = match listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            if let Ok(slot) = slots.clone().try_acquire_owned() {
                let socket = Socket::new(stream, slot, open.clone());
                server.spawn(|seat| server.clone().converse(socket, seat));
            } else if let Ok(slot) = refusals.clone().try_acquire_owned() {
                tokio::spawn(async move {
                    let _ = timeout(REFUSAL_TIMEOUT, refuse(stream, connections_max)).await;
                    drop(slot);
                });
            }
        }
    };
    tokio::select! {
        () = shutdown => {}
        () = accept => {}
        () = server.api.filters.expire() => {}
    }

    drop(listener);
    server.stopping.store(true, Relaxed);
    server.tasks.close();
    let _ = timeout(CLOSE_NOTICE, server.tasks.wait()).await;
    server.closing.cancel();
    if timeout(DRAIN_TIMEOUT, server.tasks.wait()).await.is_err() {
        tracing::warn!(connections = server.tasks.len(), "stopping with API calls unanswered");
    }
    Ok(())
}

impl Server {
    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, connection: impl FnOnce(Seat) -> F) {
        let seat = Seat::default();
        let connection = Box::pin(connection(seat.clone()));
        self.tasks.spawn_on(seat.run(connection, self.bulk.handle().clone()), &self.runtime);
    }

    async fn converse(self: Arc<Self>, socket: Socket, seat: Seat) {
        // A token of its own, because polling a token takes its lock.
        let closing = self.closing.child_token();
        let service = service_fn(|request| self.respond(request, &seat));
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(http::BUFFER_BYTES_MAX)
            .half_close(true)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(socket), service)
            .with_upgrades();
        let mut connection = pin!(connection);
        if closing.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        }
    }
}

async fn refuse(mut stream: TcpStream, limit: usize) -> io::Result<()> {
    let body =
        Reply::refusal(Error::limit(format_args!("too many connections: limit {limit}"))).concat();
    let head = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    // Clients discard a reply that comes before their request, and closing with the request unread
    // would reset the connection and lose the reply.
    let mut request = [0; 4096];
    let _ = stream.read(&mut request).await?;
    stream.write_all(&[head.as_bytes(), &body].concat()).await?;
    stream.shutdown().await?;
    while stream.read(&mut request).await? > 0 {}
    Ok(())
}
