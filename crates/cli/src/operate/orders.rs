//! `forewarn finalize-upgrade` and `forewarn orders`, and how any command reaches the cluster's state.

mod archived;

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use forewarn_admin::{Encoded, Report, Request};
use forewarn_cluster::{ClusterState, Command, Record, Stamp};
use forewarn_types::Version;
use forewarn_types::wire::Wire;
use humantime_serde::re::humantime::format_rfc3339_seconds;

use super::{Cluster, ClusterDir};
use crate::process::print;

pub fn finalize_upgrade(dir: &ClusterDir) -> Result<()> {
    let mut cluster = Cluster::open(dir)?;
    cluster.check_replicas_could_follow()?;
    let [before, after]: [Version; 2] =
        cluster.ask_leader("finalizing the upgrade", &Request::FinalizeUpgrade)?;
    print(match before == after {
        true => format!("the cluster is at version {after}, and no node supports a later one"),
        false => format!("the cluster is at version {after}, and cannot go back to {before}"),
    });
    Ok(())
}

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// First wait until the archives have them all, or fail
    #[arg(long)]
    await_archives: bool,
}

pub fn list(args: &ListArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    if args.await_archives {
        cluster.await_archives()?;
    }
    let state = cluster.state()?;
    print(format_args!("{:>12}  {:<20}  {:<9} order", "entry", "time", "by"));
    for Record { stamp: Stamp { index, by, at_ms }, command, refusal } in state.records() {
        // The format ends with the year 9999, and a wrong clock need not.
        let at = UNIX_EPOCH + Duration::from_millis(*at_ms).min(Duration::from_secs(1 << 37));
        let refusal = refusal.as_ref().map(|why| format!(" (refused: {why})")).unwrap_or_default();
        print(format_args!(
            "{index:>12}  {}  {by:<9} {command}{refusal}",
            format_rfc3339_seconds(at)
        ));
    }
    Ok(())
}

impl Cluster {
    /// Returns once it has committed, with whether it changed anything.
    pub(super) fn order(&self, command: &Command) -> Result<bool> {
        self.ask_leader("giving the order", &Request::Order(Encoded(command.to_bytes().into())))
    }

    /// A replica tells the log nothing, so that it can hold up nothing there. So each is asked here.
    fn check_replicas_could_follow(&mut self) -> Result<()> {
        let (_, Report { replicas, cluster_version, newest_version, .. }) = self.leader()?;
        if replicas.0.is_empty() || newest_version == cluster_version {
            return Ok(());
        }
        self.follow_log(None)?;
        for id in replicas.ids() {
            let why = match self.ask(self.host(id)?, &Request::Status) {
                Ok(Report { is_restarting: true, .. }) => "is restarting".into(),
                Ok(report) if report.newest_version >= newest_version => continue,
                Ok(_) => "has the old executable".into(),
                Err(error) => format!("does not answer ({error})"),
            };
            bail!("the replica {id} {why}, and might not follow. Upgrade it, or remove it");
        }
        Ok(())
    }

    /// With every order that has been answered.
    pub(super) fn state(&self) -> Result<ClusterState> {
        let Encoded(state) =
            self.ask_leader("reading the cluster's state", &Request::ClusterState)?;
        ClusterState::from_bytes(&state.into()).context("cannot read the cluster's state")
    }
}
