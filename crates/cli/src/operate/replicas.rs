//! The replicas' part of `forewarn add-node`, and `forewarn promote-node`. Both are safe to interrupt and run again.
//!
//! A node's certificate decides its role when it starts. So a promotion gives it a member's certificate, restarts
//! it, and then adds it like any newcomer that has its copy.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Declined, Report, Request, Role};
use forewarn_cluster::Command;
use forewarn_config::Host;
use forewarn_peers::Subject;
use forewarn_types::{Members, NodeId};

use super::keys::Lifetime;
use super::members::make_member;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;

/// As `restart` has them by default.
const DRAIN: Duration = Duration::from_secs(2);
const START_PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct PromoteArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The replica to make a member
    id: NodeId,
    #[command(flatten)]
    lifetime: Lifetime,
}

/// Lets the replica follow, and waits until it serves.
pub(super) fn list(cluster: &Cluster, host: &Host) -> Result<()> {
    cluster.order(&Command::AddReplica(host.keyed_member()))?;
    cluster.wait_for(host, Duration::MAX, |report| match report.role {
        Role::Replica => Ok(()),
        _ => Err(report.alarms.text(|_| true).unwrap_or("it is copying the chain".into())),
    })?;
    print(format_args!("node {} is a replica", host.id));
    Ok(())
}

pub fn promote(PromoteArgs { cluster, id, lifetime }: &PromoteArgs) -> Result<()> {
    let mut cluster = Cluster::open(cluster)?;
    let (_, Report { members, .. }) = cluster.follow_leader(None)?;
    let host = cluster.host(*id)?.clone();
    if members.contains(*id) {
        print(format_args!("node {id} is a member"));
        return cluster.await_archives_of(*id);
    }
    ensure!(host.is_replica, "node {id} is no replica: finish its add-node, or remove-node it");
    let most = Members::VOTERS_MAX;
    ensure!(members.0.len() < most, "a cluster has at most {most} members");
    if let Ok(Report { is_replica: true, alarm: Some(alarm), .. }) =
        cluster.ask(&host, &Request::Status)
    {
        bail!("node {id} has an alarm: {alarm}");
    }
    cluster.follow_trust()?;
    cluster.restart_as_newcomer(&host, lifetime)?;
    make_member(&mut cluster, &host, None).inspect_err(|_| {
        print(format_args!("node {id} serves nobody until this has been run again to its end"))
    })?;
    cluster.follow_log(None).map(|_| cluster.print_layout())?;
    cluster.await_archives_of(*id)
}

impl Cluster {
    /// Needs no leader. The node itself ends its old certificate, once it is a member.
    pub(super) fn restart_as_newcomer(&self, host: &Host, lifetime: &Lifetime) -> Result<()> {
        let (issuer, doing) =
            (self.issuer()?, format!("giving node {} a member's certificate", host.id));
        let (promote, mut shown) = (|old| Subject { is_replica: false, ..old }, None);
        let certified = retry(&doing, LEADER_PATIENCE, || {
            shown = None;
            let (_, call) = self.call::<Report>(host, &Request::Status)?;
            if shown.insert(call.peer()?).is_replica {
                self.certify(host, &issuer, lifetime, promote)?;
            }
            Ok(())
        });
        if let (Err(error), Some(old)) = (&certified, shown) {
            let out = self.folder.cluster_dir().join(format!("promoted{}", host.id));
            let new = self.successor(&issuer, promote(old), host.id, lifetime);
            issuer.issue_to(&new)?.save_renewed(&out)?;
            bail!(
                "{error:#}. If it cannot write to its keys/, copy renewed.key and trust there from {}, \
                 restart it, and run this again",
                out.display()
            );
        }
        certified?;
        let restart =
            Request::Restart { executable: None, able: Vec::new(), working: None, drain: DRAIN };
        retry(&format!("restarting node {}", host.id), START_PATIENCE, || {
            match self.ask(host, &Request::Status)? {
                Report { is_replica: false, .. } => return Ok(()),
                Report { is_restarting: false, .. } => self.ask(host, &restart)?,
                _ => {}
            }
            Err(Declined::ForNow("it is stopping".into()).into())
        })
    }
}
