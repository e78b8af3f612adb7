//! The executable that a restart in place would run, and a trial of it beforehand.
//!
//! Once the process has been replaced there is no way back. So the running node first starts the
//! executable on disk as a child, which [`check`]s all that it can without the node's data and ports.
//! No trial runs all of an executable, so its bytes must also be those of one that is known to be sound.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use forewarn_config::{Listen, Location, NodeConfig, NodeFolder, Upkeep};
use forewarn_peers::{Credentials, bind, listen_addresses};
use forewarn_types::{NodeId, Version, Versions};
use serde::{Deserialize, Serialize};

/// The running executable, even if its file has since been replaced or deleted.
pub const RUNNING_EXECUTABLE: &str = "/proc/self/exe";
/// Another program, or an empty file that a shell would run, also ends without an error.
pub const FIT: &str = "fit to run this node";
const PATIENCE: Duration = Duration::from_secs(10);
const OUTPUT_BYTES_MAX: u64 = 4096;

/// What the running node tells its successor, in `forewarn node --succeed JSON`. Every later version
/// must go on reading it.
#[derive(Serialize, Deserialize)]
struct Predecessor {
    /// The cluster's version. Up to 0.4.0, that of the peer protocol.
    protocol: Version,
    /// The ports that it holds, and will free.
    ports: Vec<u16>,
    #[serde(default)]
    place: Option<Place>,
}

/// What makes a node the member that its peers know.
#[derive(Serialize, Deserialize)]
struct Place {
    id: NodeId,
    /// The cluster's certificate.
    authority: String,
    listen_peers: String,
    /// Those that a certificate needs, to pass for the one in use.
    #[serde(default)]
    names: Vec<String>,
}

fn addresses(Listen { rpc, peers, admin }: &Listen) -> [&str; 3] {
    [rpc, peers, admin]
}

/// Fails unless `executable` says that it could take over from this process, which runs with `config`
/// in the cluster of that `authority`, at that `version`.
pub(crate) fn try_out(
    executable: &Path,
    dir: &Path,
    config: &NodeConfig,
    authority: &str,
    names: Vec<String>,
    version: Version,
) -> Result<()> {
    let NodeConfig { id, listen, .. } = config;
    let place =
        Place { id: *id, authority: authority.into(), listen_peers: listen.peers.clone(), names };
    let ports = addresses(listen).into_iter().filter_map(|it| it.rsplit_once(':')?.1.parse().ok());
    // A node that has no data yet knows only the first version, at which this executable never serves.
    let protocol = version.max(Versions::SUPPORTED.oldest);
    let predecessor = Predecessor { protocol, ports: ports.collect(), place: Some(place) };
    let trial = || {
        ensure!(is_whole(executable)?, "the file is cut short");
        let (output, input) = std::io::pipe()?;
        let mut child = Command::new(executable)
            .args(["node", "--succeed", &serde_json::to_string(&predecessor)?, "--dir"])
            .arg(dir)
            .stdin(Stdio::null())
            .stdout(input.try_clone()?)
            .stderr(input)
            .spawn()?;
        let deadline = Instant::now() + PATIENCE;
        while child.try_wait()?.is_none() {
            if Instant::now() > deadline {
                child.kill().and_then(|()| child.wait())?;
                bail!("it hangs");
            }
            thread::sleep(Duration::from_millis(1));
        }
        let (status, mut said) = (child.wait()?, Vec::new());
        output.take(OUTPUT_BYTES_MAX).read_to_end(&mut said)?;
        match String::from_utf8_lossy(&said).trim() {
            said if status.success() && said.ends_with(FIT) => Ok(()),
            "" => bail!("it said nothing, and ended with {status}"),
            said => bail!("{}", said.trim_start_matches("error: ")),
        }
    };
    trial().with_context(|| format!("{} could not take over", executable.display()))
}

/// Fails unless `executable` is the running one, or has the digest that an operator has `vouched` for.
pub(crate) fn check_bytes(executable: &Path, vouched: Option<[u8; 32]>) -> Result<()> {
    let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino()));
    let running = Path::new(RUNNING_EXECUTABLE);
    if identity(executable)? == identity(running)? {
        return Ok(());
    }
    let found = digest(executable)?;
    ensure!(
        Some(found) == vouched || found == digest(running)?,
        "{} is neither the executable that this node runs nor the one that gives this command, so \
         it may be a damaged copy. Run `restart` with the new executable, or if hosts have builds of \
         their own, add --any-executable",
        executable.display()
    );
    Ok(())
}

pub fn digest(executable: &Path) -> std::io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new().update_reader(File::open(executable)?)?.finalize().into())
}

/// Why a running cluster at that `version` cannot move to this executable one node at a time.
pub fn too_old(version: Version) -> String {
    format!(
        "the cluster is at version {version}, and a rolling upgrade needs a finalized 0.6.0. Upgrade to 0.6.0, and \
         run its `forewarn finalize-upgrade`. Or stop every node, and then start them all with this executable"
    )
}

/// The successor's side of the trial.
pub fn check(dir: &Path, predecessor: &str) -> Result<()> {
    let Predecessor { protocol, ports, place } = serde_json::from_str(predecessor)?;
    let supported = Versions::SUPPORTED;
    ensure!(protocol >= supported.oldest, "{}", too_old(protocol));
    ensure!(
        supported.contains(protocol),
        "it supports {supported}, and the cluster is at version {protocol}"
    );
    let folder = NodeFolder::new(dir);
    folder.check_version()?;
    let config = folder.config_to_run()?;
    crate::memory::check_cache_and_rest(config.cache)?;
    let keys = Credentials::load(&folder.keys()).context("cannot load the node's keys")?;
    let subject = keys.check(config.id).context("cannot load the node's keys")?;
    if let Some(Place { id, authority, listen_peers, names }) = place {
        ensure!(id == config.id, "the folder is now that of node {}, not {id}", config.id);
        ensure!(authority == keys.authority(), "the keys are of another cluster");
        ensure!(
            names.is_empty() || names == subject.names(),
            "node.pem would not pass for this member's: it needs the DNS names {}",
            names.join(" and ")
        );
        if listen_peers != config.listen.peers {
            check_reachable(&config)?;
        }
    }
    folder.check_packing()?;
    check_archives(&folder, &config.upkeep).context("cannot use upkeep.archive")?;
    if let Ok(genesis) = forewarn_ledger::read_genesis(&folder.data()) {
        ensure!(genesis.identity() == config.cluster.genesis, "cluster.genesis is not the data's");
    }
    let mut taken: Vec<SocketAddr> = Vec::new();
    for address in addresses(&config.listen) {
        let failed = || format!("cannot listen on {address}");
        let wanted = listen_addresses(address).with_context(failed)?;
        match bind(address) {
            Err(error)
                if error.kind() == ErrorKind::AddrInUse
                    && wanted.iter().all(|it| ports.contains(&it.port())) => {}
            bound => drop(bound.with_context(failed)?),
        }
        let is_shared = wanted.iter().any(|it| taken.iter().any(|other| overlap(*it, *other)));
        ensure!(!is_shared, "{}: another of the node's listeners has that port", failed());
        taken.extend(wanted);
    }
    Ok(())
}

/// What only the operator can mend. An archive that is away does not keep a node from serving.
fn check_archives(folder: &NodeFolder, upkeep: &Upkeep) -> Result<()> {
    if let Some(file) = upkeep.archive_key_file.as_ref().filter(|_| !upkeep.archive.is_empty()) {
        forewarn_archive::SecretKey::read(&folder.dir().join(file))?;
    }
    let mut buckets = upkeep.archive.iter().filter(|it| matches!(it, Location::Bucket { .. }));
    Ok(buckets.try_for_each(|it| crate::open_place(it, None, PATIENCE).map(drop))?)
}

/// A node tells its peers to dial its own address in `cluster.members`.
fn check_reachable(NodeConfig { id, listen, cluster, .. }: &NodeConfig) -> Result<()> {
    let Some(own) = cluster.members.0.iter().find(|member| member.id == *id) else { return Ok(()) };
    let heard: Vec<_> = listen.peers.to_socket_addrs()?.collect();
    let arrives = |at: SocketAddr| {
        heard
            .iter()
            .any(|it| it.port() == at.port() && (!it.ip().is_loopback() || it.ip() == at.ip()))
    };
    ensure!(
        own.address.to_socket_addrs().is_ok_and(|mut dialled| dialled.any(arrives)),
        "peers dial this node at {}, as cluster.members says, but listen.peers is {}",
        own.address,
        listen.peers
    );
    Ok(())
}

fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let is_any = one.ip().is_unspecified() || other.ip().is_unspecified();
    one.port() == other.port() && (is_any || one.ip() == other.ip())
}

/// False for a 64-bit ELF file that ends before its table of sections does, which linkers put last.
/// Such a file may pass a trial, and crash only when it needs a page that is missing.
fn is_whole(executable: &Path) -> std::io::Result<bool> {
    let mut header = [0; 64];
    let length = fs::metadata(executable)?.len();
    File::open(executable)?.read_at(&mut header, 0)?;
    let field = |at: usize, bytes: usize| {
        header[at..at + bytes].iter().rfold(0, |number, &byte| number << 8 | u64::from(byte))
    };
    let end = field(0x28, 8).saturating_add(field(0x3a, 2) * field(0x3c, 2));
    Ok(!header.starts_with(b"\x7fELF\x02\x01") || end <= length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successor_of_another_peer_protocol_declines() {
        let (old, later) = (Versions::FIRST - 1, Versions::SUPPORTED.newest + 1);
        for (protocol, words) in [
            (old, "stop every node"),
            (Versions::FIRST, "a finalized 0.6.0"),
            (later, "it supports"),
        ] {
            let predecessor = Predecessor { protocol, ports: Vec::new(), place: None };
            let error = check(Path::new("unread"), &serde_json::to_string(&predecessor).unwrap());
            assert!(error.unwrap_err().to_string().contains(words));
        }
    }
}
