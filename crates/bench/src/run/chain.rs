//! A run's chain: start it, have it loaded, audit it, and clean up.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::Run;
use crate::args::{Options, Variant};
use crate::cluster::{self, Cluster, Node};
use crate::network::Proxies;
use crate::outage::{Fault, Outage};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::system;
use crate::world::World;

const ELECTIONS_MAX: usize = 30;

/// The chain gets a folder in `home`, and starts from a state in `states`.
pub(crate) fn measure(
    variant: &Variant,
    world: Arc<World>,
    home: &Path,
    states: &Path,
) -> Result<Report> {
    let options = &variant.options;
    if !options.endpoints.is_empty() {
        return Run::new(options, world, None, None)?.drive(&variant.name);
    }
    let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let state = cluster::import(&binary, &world, states)?;
    let (cluster, dir) = start(options, &binary, &state, home)?;
    let all_cores = system::cores();
    let report = measure_on(cluster, variant, world, &binary);
    system::pin(std::process::id(), &all_cores)?;
    if options.keep || !report.as_ref().is_ok_and(|report| report.checked.wrong.count == 0) {
        eprintln!("The cluster's folder is kept: {}", dir.keep().display());
    }
    report
}

/// Faults are set before the election, so it is held again if a faulty node wins.
fn start(
    options: &Options,
    binary: &Path,
    state: &Path,
    home: &Path,
) -> Result<(Cluster, Scratch)> {
    let mut flags = options.devnet_flags();
    flags.push(format!("--base-port={}", options.base_port));
    for _ in 0..ELECTIONS_MAX {
        let dir = Scratch::new(home)?;
        let cluster = Cluster::start(binary, state, dir.path(), &flags)?;
        if !options.faulty_nodes().contains(&cluster.nodes[cluster.leader()?].id) {
            return Ok((cluster, dir));
        }
    }
    bail!("one of the --faulty-followers became the leader {ELECTIONS_MAX} times");
}

fn measure_on(
    mut cluster: Cluster,
    variant: &Variant,
    world: Arc<World>,
    binary: &Path,
) -> Result<Report> {
    let options = &variant.options;
    if let Some(count) = options.leader_cores {
        give_leader_cores(&cluster, count.into())?;
    }
    let data = |node: &Node| -> PathBuf { node.dir.join("data") };
    let first = data(&cluster.nodes[0]);
    let (state_bytes, bytes_before) =
        (system::stored_bytes(&first.join("genesis")), system::stored_bytes(&first));

    let between_sites = Duration::from_millis(options.sites.unwrap_or(0).into());
    let has_proxies = options.sites.is_some() || options.outage == Some(Fault::Cut);
    let proxies = has_proxies.then(|| Proxies::start(&mut cluster, between_sites)).transpose()?;
    let outage = options.outage.map(|fault| match (fault, &proxies) {
        (Fault::Cut, Some(proxies)) => Outage::Cut(proxies.network.clone()),
        _ => Outage::Restart,
    });
    let run = Run::new(options, world, Some(&mut cluster), outage.as_ref())?;
    let mut report = run.drive(&variant.name)?;

    let audited = follower_and_leader(&cluster)?;
    drop(cluster);
    let grown = system::stored_bytes(&data(&audited[0])).saturating_sub(bytes_before);
    report.stored_bytes_per_payment = Some(grown as f64 / report.checked.receipts as f64);
    report.cache_bytes = Some(options.cache().as_u64());
    report.state_bytes = Some(state_bytes);
    report.devnet_flags = Some(options.devnet_flags().join(" "));
    report.replayed = options.replay;
    if options.replay {
        let audit = |node| ["replay", "verify"].map(|it| cluster::audit(binary, it, node));
        let audits = std::thread::scope(|scope| {
            let threads = audited.each_ref().map(|node| scope.spawn(move || audit(node)));
            threads.map(|thread| thread.join().expect("an audit does not panic"))
        });
        for audit in audits.into_iter().flatten() {
            audit?.unwrap_or_else(|flaw| report.checked.wrong.add(flaw));
        }
    }
    Ok(report)
}

pub(super) fn follower_and_leader(cluster: &Cluster) -> Result<[Node; 2]> {
    let leader = cluster.leader()?;
    Ok([(leader + 1) % cluster.nodes.len(), leader].map(|at| cluster.nodes[at].clone()))
}

fn give_leader_cores(cluster: &Cluster, count: usize) -> Result<()> {
    let (cores, leader) = (system::cores(), cluster.leader()?);
    ensure!(count < cores.len(), "--leader-cores must be below the {} cores here", cores.len());
    let (own, rest) = cores.split_at(count);
    for (at, node) in cluster.nodes.iter().enumerate() {
        let share = rest.iter().cycle().skip(at * count).take(count.min(rest.len()));
        let share = Vec::from_iter(share.copied());
        system::pin(node.pid, if at == leader { own } else { &share })?;
    }
    Ok(system::pin(std::process::id(), rest)?)
}
