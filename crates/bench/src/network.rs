//! Loopback proxies between the nodes, which can cut the traffic from any node to any other, and
//! delay it between sites.
//!
//! A cut holds bytes, and the end of the stream, until it heals: what TCP makes of lost packets.
//! Neither side is told. Peer traffic is encrypted and every node dials from the same address, so
//! the caller is found by looking its socket up in `/proc`.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::tcp::WriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, mpsc, watch};

use crate::cluster::Cluster;
use crate::system;

/// From a node's public port. The devnet's own peer ports go to the proxies, and the nodes move up.
const PUBLIC_PEERS: u16 = 33;
const PRIVATE_PEERS: u16 = 49;
pub(crate) const NODES_MAX: usize = (PRIVATE_PEERS - PUBLIC_PEERS) as usize;
const CHUNK_BYTES: usize = 64 << 10;
const TIMER_EXCESS: Duration = Duration::from_micros(500);
/// Chunks that may be on their way between two sites, on one connection.
const IN_FLIGHT_MAX: usize = 1_024;
pub(crate) const SITES: [&str; 3] = ["a", "b", "c"];

/// A network for a cluster of our own. It must last as long as the cluster.
pub(crate) struct Proxies {
    pub network: Arc<Network>,
    _threads: tokio::runtime::Runtime,
}

impl Proxies {
    /// Starts the nodes again, behind proxies. They are in each of [`SITES`] in turn.
    pub fn start(cluster: &mut Cluster, between_sites: Duration) -> Result<Self> {
        let places = 0..cluster.nodes.len();
        ensure!(places.end <= NODES_MAX, "at most {NODES_MAX} nodes can be behind proxies");
        let network = Arc::new(Network { between_sites, ..Network::default() });
        let mut threads = tokio::runtime::Builder::new_multi_thread();
        let threads = threads.enable_all().on_thread_start(system::outrank_nodes).build()?;
        cluster.crash(places.clone())?;
        for place in places {
            let rpc = cluster.nodes[place].endpoint.address.port();
            move_behind_proxy(&cluster.nodes[place].dir, rpc)?;
            threads.block_on(network.proxy(place, rpc))?;
            cluster.revive(place)?;
            network.runs_as(place, cluster.nodes[place].pid);
        }
        cluster.leader()?;
        Ok(Self { network, _threads: threads })
    }
}

/// Has a stopped node of a devnet, whose public port is `rpc`, leave its peer port to a proxy.
pub(crate) fn move_behind_proxy(dir: &Path, rpc: u16) -> Result<()> {
    let [old, new] =
        [PUBLIC_PEERS, PRIVATE_PEERS].map(|step| format!("peers = \"127.0.0.1:{}\"", rpc + step));
    let path = dir.join("forewarn.toml");
    let settings = fs::read_to_string(&path)?;
    ensure!(settings.contains(&old), "{} lacks `{old}`", path.display());
    Ok(fs::write(path, settings.replace(&old, &new))?)
}

/// Bytes from the first node do not reach the second.
pub(crate) type Cut = (usize, usize);

#[derive(Default)]
pub(crate) struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    /// The round trip that is added between nodes in different sites.
    between_sites: Duration,
    pids: Mutex<HashMap<usize, u32>>,
    /// When `/proc` was last read, and which node then had each pair of local and remote port.
    owners: tokio::sync::Mutex<Option<(Instant, Owners)>>,
}

type Owners = HashMap<(u16, u16), usize>;

struct Connection {
    network: Arc<Network>,
    accepted: Instant,
    ports: (u16, u16),
    caller: OnceCell<Option<usize>>,
    callee: usize,
}

impl Network {
    /// Stands in at the peer port of `node`, whose public port is `rpc`.
    pub async fn proxy(self: &Arc<Self>, node: usize, rpc: u16) -> Result<()> {
        let (public, private) = (rpc + PUBLIC_PEERS, rpc + PRIVATE_PEERS);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, public)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {public}"))?;
        let network = self.clone();
        tokio::spawn(async move {
            loop {
                let Ok((stream, from)) = listener.accept().await else { continue };
                let connection = Connection {
                    network: network.clone(),
                    accepted: Instant::now(),
                    ports: (from.port(), public),
                    caller: OnceCell::new(),
                    callee: node,
                };
                tokio::spawn(connection.carry(stream, private));
            }
        });
        Ok(())
    }

    pub fn runs_as(&self, node: usize, pid: u32) {
        self.pids.lock().expect("no panics").insert(node, pid);
    }

    /// Replaces all cuts.
    pub fn cut(&self, cuts: Vec<Cut>) {
        self.cuts.send_replace(cuts);
    }
}

impl Connection {
    async fn carry(self, mut near: TcpStream, private: u16) -> std::io::Result<()> {
        let mut delay = Duration::ZERO;
        if !self.network.between_sites.is_zero() {
            // One whose caller is not found is closed, or it would be a way round the delay.
            let Some(caller) = *self.caller.get_or_init(|| self.find_caller()).await else {
                return Ok(());
            };
            if caller % SITES.len() != self.callee % SITES.len() {
                delay = self.network.between_sites / 2;
            }
        }
        let mut far = TcpStream::connect((Ipv4Addr::LOCALHOST, private)).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        if delay.is_zero() {
            tokio::join!(self.pump(near_in, far_out, true), self.pump(far_in, near_out, false));
        } else {
            let (near_in, far_in) = (delayed(near_in, delay), delayed(far_in, delay));
            tokio::join!(
                near_in.1,
                far_in.1,
                self.pump(near_in.0, far_out, true),
                self.pump(far_in.0, near_out, false)
            );
        }
        Ok(())
    }

    async fn pump(&self, mut from: impl AsyncRead + Unpin, mut to: WriteHalf<'_>, inward: bool) {
        let (mut bytes, mut cuts) = (vec![0; CHUNK_BYTES], self.network.cuts.subscribe());
        loop {
            let count = from.read(&mut bytes).await.unwrap_or(0);
            // Finding the caller is slow, so it waits until some cut may concern it.
            if !cuts.borrow().is_empty()
                && let Some(caller) = *self.caller.get_or_init(|| self.find_caller()).await
            {
                let way = if inward { (caller, self.callee) } else { (self.callee, caller) };
                let _ = cuts.wait_for(|cuts| !cuts.contains(&way)).await;
            }
            if count == 0 || to.write_all(&bytes[..count]).await.is_err() {
                let _ = to.shutdown().await;
                return;
            }
        }
    }

    /// None if it has closed its socket, in which case it will hear no answer.
    async fn find_caller(&self) -> Option<usize> {
        let mut owners = self.network.owners.lock().await;
        if owners.as_ref().is_none_or(|(read, _)| *read < self.accepted) {
            let pids = self.network.pids.lock().expect("no panics").clone();
            let read = tokio::task::spawn_blocking(move || (Instant::now(), read_owners(&pids)));
            *owners = read.await.ok();
        }
        owners.as_ref()?.1.get(&self.ports).copied()
    }
}

/// What `from` gives, each byte `delay` later, for as long as the future is run.
fn delayed(
    mut from: impl AsyncRead + Unpin,
    delay: Duration,
) -> (DuplexStream, impl Future<Output = ()>) {
    let (sender, mut in_flight) = mpsc::channel(IN_FLIGHT_MAX);
    let (mut line, late) = tokio::io::duplex(CHUNK_BYTES);
    let read = async move {
        let mut bytes = vec![0; CHUNK_BYTES];
        while let Ok(count @ 1..) = from.read(&mut bytes).await
            && sender.send((Instant::now() + delay, bytes[..count].to_vec())).await.is_ok()
        {
        }
    };
    let write = async move {
        while let Some((due, bytes)) = in_flight.recv().await {
            // A timer rounds up to its next millisecond, and then wakes a little late.
            tokio::time::sleep_until((due - TIMER_EXCESS).into()).await;
            if line.write_all(&bytes).await.is_err() {
                return;
            }
        }
    };
    (late, async { _ = tokio::join!(read, write) })
}

fn read_owners(pids: &HashMap<usize, u32>) -> Owners {
    let mut by_inode = HashMap::default();
    for (&node, pid) in pids {
        for file in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            by_inode.extend(fs::read_link(file.path()).map(|it| (it.into_os_string(), node)));
        }
    }
    let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let owner = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let node = by_inode.get(std::ffi::OsStr::new(&format!("socket:[{}]", columns.get(9)?)))?;
        Some(((port(columns[1])?, port(columns[2])?), *node))
    };
    fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(owner).collect()
}

#[tokio::test]
async fn a_delay_holds_every_byte_and_keeps_their_order() {
    let (sent, delay) = (Vec::from_iter((0..1_000_000u32).map(|it| (it % 251) as u8)), 50);
    let (start, mut got) = (Instant::now(), vec![0]);
    let (mut late, line) = delayed(&sent[..], Duration::from_millis(delay));
    let read = async {
        late.read_exact(&mut got).await.unwrap();
        assert!(start.elapsed() + TIMER_EXCESS >= Duration::from_millis(delay));
        late.read_to_end(&mut got).await.unwrap();
    };
    tokio::join!(line, read);
    assert!(got == sent);
}
