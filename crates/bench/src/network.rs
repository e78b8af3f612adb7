//! Loopback proxies between the nodes, which can cut the traffic from any node to any other.
//!
//! A cut holds bytes, and the end of the stream, until it heals: what TCP makes of lost packets.
//! Neither side is told. Peer traffic is encrypted and every node dials from the same address, so
//! the caller is found by looking its socket up in `/proc`.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, watch};

/// From a node's public port. The devnet's own peer ports go to the proxies, and the nodes move up.
const PUBLIC_PEERS: u16 = 33;
const PRIVATE_PEERS: u16 = 49;
pub(crate) const NODES_MAX: usize = (PRIVATE_PEERS - PUBLIC_PEERS) as usize;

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
        let mut far = TcpStream::connect((Ipv4Addr::LOCALHOST, private)).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        tokio::join!(self.pump(near_in, far_out, true), self.pump(far_in, near_out, false));
        Ok(())
    }

    async fn pump(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, inward: bool) {
        let (mut bytes, mut cuts) = (vec![0; 64 << 10], self.network.cuts.subscribe());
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
