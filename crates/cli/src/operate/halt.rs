//! `forewarn clear-halt`.
//!
//! The state root is summed from the write sets, so a wrong old value in one leaves it wrong in
//! every later block. Only a scan can show that, since the audit stops at the halt. So before
//! commits resume the nodes scan their state, and a root that a majority contradicts is corrected.
//! A member that holds another state would serve it, and as leader spread it, so none is passed over.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use forewarn_admin::{Declined, Encoded, Error, Request, Scan};
use forewarn_cluster::Command;
use forewarn_config::Host;
use forewarn_types::alarm::Code;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use forewarn_types::{Members, NodeId};

use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::{print, say};
use crate::progress::ProgressLine;
use crate::threads::each_at_once;

/// For a member that lags to apply the last blocks before the halt.
const HEAD_PATIENCE: Duration = Duration::from_secs(5);
const OR_EMPTY: &str =
    "Let it catch up, or else stop it, move its data aside, and name it in --emptied";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Your word that these members, which cannot scan their state, will never start on the data that they had
    #[arg(long, value_delimiter = ',', value_name = "ID,...")]
    emptied: Vec<NodeId>,
    /// If commits are not halted: scan the state, and halt them if its root is wrong. A second run, without this, then corrects it
    #[arg(long, conflicts_with = "emptied")]
    check_root: bool,
    /// Let every retired program be used again, once all nodes run a release that mends their bug
    #[arg(long, conflicts_with_all = ["emptied", "check_root"])]
    revive_programs: bool,
}

pub fn clear(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let (_, leader) = cluster.list_members()?;
    let halt = leader.alarms.get(Code::Halted);
    if args.revive_programs {
        ensure!(halt.is_none(), "commits are halted. Run this without --revive-programs first");
        return cluster.revive_programs();
    }
    if args.check_root {
        if let Some(halt) = halt {
            bail!("there is no need for --check-root: {}", halt.detail);
        }
        return cluster.check_root(&leader.members);
    }
    if halt.is_none() {
        ensure!(
            cluster.acknowledge_programs()?,
            "commits are not halted. If copies of the state do not match its root, add --check-root"
        );
        return Ok(());
    }
    let expected: Vec<_> = leader.members.ids().filter(|id| !args.emptied.contains(id)).collect();
    cluster.await_one_head(&expected)?;
    let replicas =
        Vec::from_iter(cluster.survey().reports().filter(|it| it.1.is_replica).map(|it| it.0.id));
    // One that stays behind is named later.
    let _ = cluster.await_one_head(&replicas);
    let (scan, holders) = cluster.agreed_scan(leader.members.majority(), &expected)?;
    if !scan.matches_root {
        cluster.correct_root(&scan, &holders)?;
        print(format_args!("the state root was wrong, and block {} corrects it", scan.block + 1));
    }
    let cause: String = cluster.ask_leader("clearing the halt", &Request::ClearHalt)?;
    print(format_args!("commits resume, although {cause}"));
    cluster.acknowledge_programs()?;
    Ok(())
}

impl Cluster {
    /// Returns whether there was an alarm about retired programs.
    fn acknowledge_programs(&self) -> Result<bool> {
        let alarm: Option<String> =
            self.ask_leader("ending the programs' alarm", &Request::AcknowledgePrograms)?;
        if let Some(alarm) = &alarm {
            print(format_args!("this alarm ends once no block is left to check: {alarm}"));
        }
        Ok(alarm.is_some())
    }

    fn revive_programs(&self) -> Result<()> {
        let all = Vec::from_iter(self.state()?.disabled_paths().iter().map(|(id, _)| Raw(*id)));
        let count = all.len();
        ensure!(count > 0, "no program is retired");
        let order = Request::Order(Encoded(Command::RevivePaths(all).to_bytes().into()));
        self.ask_leader::<bool>("reviving the programs", &order)?;
        print(format_args!("programs are revived, {count} in all"));
        Ok(())
    }

    /// For a wrong old value that the audit has missed. Blocks come meanwhile, so each state is
    /// compared only with its own block's root.
    fn check_root(&self, members: &Members) -> Result<()> {
        let (mut counts, mut failures) = ([0, 0], String::new());
        for host in self.roster.nodes.iter().filter(|host| members.contains(host.id)) {
            let (id, scan) = (host.id, || self.ask::<Scan>(host, &Request::Scan));
            match ProgressLine::during(|| format!("scanning node {id}'s state"), scan) {
                Ok(Scan { block, matches_root, .. }) => {
                    let verdict = if matches_root { "matches" } else { "does not match" };
                    print(format_args!("node {id}'s state {verdict} the root of block {block}"));
                    counts[usize::from(matches_root)] += 1;
                }
                Err(error) => failures += &format!("\nnode {id}: {error}"),
            }
            match counts.map(|count| count >= members.majority()) {
                [true, _] => return self.halt_for_root(),
                [_, true] => return Ok(()),
                _ => {}
            }
        }
        bail!("no majority of scans agrees, so nothing was done{failures}")
    }

    fn halt_for_root(&self) -> Result<()> {
        retry("halting commits", LEADER_PATIENCE, || {
            let is_halted: bool = self.ask(&self.find_leader()?.0, &Request::HaltForRoot)?;
            if is_halted { Ok(()) } else { Err(Declined::ForNow("they still go on".into()).into()) }
        })?;
        print(format_args!(
            "the state root is wrong, and commits are now halted. Find the wrong block with \
             `forewarn replay`. Then restore to before it, or accept it with `forewarn clear-halt`"
        ));
        Ok(())
    }

    /// Scans take long, and those of different blocks cannot be compared.
    fn await_one_head(&self, expected: &[NodeId]) -> Result<()> {
        retry("waiting for every member to reach the last block", HEAD_PATIENCE, || {
            let survey = self.survey();
            let (_, leader) = survey.leader().ok_or(Declined::ForNow(survey.why_leaderless()))?;
            let head = |id| survey.reports().find(|(host, _)| host.id == id).map(|(_, it)| it.head);
            let Some(&id) = expected.iter().find(|id| head(**id) != Some(leader.head)) else {
                return Ok(());
            };
            let found = head(id).map_or("does not answer".into(), |at| format!("is at block {at}"));
            let why = format!("node {id} {found}, and may hold a wrong state. {OR_EMPTY}");
            Err(Declined::ForNow(why).into())
        })
    }

    /// The state that a majority holds, and those who hold it. All that are `expected` must, and no
    /// running node may hold another.
    fn agreed_scan(&self, majority: usize, expected: &[NodeId]) -> Result<(Scan, Vec<&Host>)> {
        let scan_all = || {
            each_at_once(&self.roster.nodes, |host| (host, self.ask::<Scan>(host, &Request::Scan)))
        };
        let scans = ProgressLine::during(|| "scanning every node's state".into(), scan_all);
        let (replicas, scans): (Vec<_>, Vec<_>) = scans.into_iter().partition(|it| it.0.is_replica);
        let holders = |scan: &Scan| -> Vec<&Host> {
            let same = scans.iter().filter(|(_, other)| other.as_ref().is_ok_and(|it| it == scan));
            same.map(|(host, _)| *host).collect()
        };
        let found = || scans.iter().filter_map(|(_, scan)| scan.as_ref().ok());
        let agreed = found().find(|scan| holders(scan).len() >= majority);
        for (Host { id, .. }, scan) in &scans {
            match (scan, agreed) {
                (Err(error), _) if expected.contains(id) => {
                    bail!("node {id} made no scan, so commits stay halted: {error}. {OR_EMPTY}")
                }
                // It is likely the leader, and would make the next wrong block.
                (Ok(scan), Some(agreed)) if scan != agreed => bail!(
                    "node {id} holds another state than the rest, so commits stay halted. Stop \
                     it, move its data aside, and run this again with --emptied {id}"
                ),
                _ => {}
            }
        }
        let agreed = agreed.with_context(|| {
            format!(
                "fewer than {majority} nodes hold one state, so commits stay halted. Try again \
                 once `forewarn status` shows them at one head, or else restore a backup"
            )
        })?;
        for (Host { id, .. }, scan) in &replicas {
            check_replica(*id, scan, agreed)?;
        }
        Ok((agreed.clone(), holders(agreed)))
    }

    /// A node seals the correction as it takes office, before it can make any block.
    fn correct_root(&self, scan: &Scan, holders: &[&Host]) -> Result<()> {
        let request = Request::CorrectRoot(scan.clone());
        retry("correcting the state root", LEADER_PATIENCE, || {
            let (leader, _) = self.find_leader()?;
            if self.ask(&leader, &request)? {
                return Ok(());
            }
            let successor = holders.iter().find(|host| host.id != leader.id);
            let successor = successor.expect("a majority is three or more");
            self.ask::<bool>(successor, &request)?;
            self.ask::<NodeId>(&leader, &Request::MoveLeader { to: Some(successor.id) })?;
            Err(Declined::ForNow("its block has not committed yet".into()).into())
        })
    }
}

/// No commit waits for a replica. But one that is known to hold another state must not serve it again.
fn check_replica(id: NodeId, scan: &Result<Scan, Error>, agreed: &Scan) -> Result<()> {
    let why = match scan {
        Ok(scan) if scan == agreed => return Ok(()),
        Ok(scan) if scan.block == agreed.block => bail!(
            "the replica {id} holds another state than the members, so commits stay halted. Stop it, move its \
             data aside, and run this again"
        ),
        Ok(scan) => format!("it is at block {}", scan.block),
        Err(error) => error.to_string(),
    };
    say(format_args!("the state of the replica {id} was not compared ({why}): run `verify` on it"));
    Ok(())
}
