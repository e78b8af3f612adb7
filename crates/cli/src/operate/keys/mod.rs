//! `forewarn keys`, and what the commands that change keys share. Each is safe to interrupt and run again.
//!
//! A change goes to the log, which carries it to nodes that are away. It is then given to each node that
//! answers, so that it holds there by the time the command ends.

pub mod authority;
pub mod nodes;
pub mod operators;

use std::io::ErrorKind;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Declined, Encoded, Error, Report, Request};
use forewarn_cluster::{Command, Holder, Trust};
use forewarn_peers::{Authority, Operator, Roots, Validity};
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, NodeId};
use humantime_serde::re::humantime::{format_rfc3339_seconds, parse_duration};

use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;

/// Between this machine and the leader. Certificates are ordered by their dates.
const SKEW_MS_MAX: u64 = 5 * 60_000;

#[derive(clap::Args)]
pub struct Lifetime {
    /// How long each new certificate lasts, such as 90d
    #[arg(long, value_name = "TIME", default_value = "1y", value_parser = parse_lifetime)]
    lifetime: Duration,
}

fn parse_lifetime(text: &str) -> Result<Duration> {
    let time = parse_duration(text)?;
    ensure!(time.as_secs() > 0 && time <= parse_duration("100y")?, "it must be from 1s to 100y");
    Ok(time)
}

pub fn list(dir: &ClusterDir) -> Result<()> {
    let mut cluster = Cluster::open(dir)?;
    match cluster.find_leader() {
        Ok(_) => cluster.roots.trust.merge(cluster.state()?.trust()),
        Err(why) => print(format_args!("operators are listed as this folder knows them: {why}")),
    }
    let row = |holder: &str, role: &str, state: String| {
        print(format_args!("{holder:<20} {role:<10} {state}"));
    };
    row("holder", "role", "certificate".into());
    let authorities = cluster.roots.authorities();
    for (age, anchor) in authorities.iter().rev().enumerate() {
        let state = Validity::of(&anchor.certificate).map(expiry).unwrap_or_default();
        row(if age == 0 { "authority" } else { "outgoing authority" }, "authority", state);
    }
    for host in &cluster.roster.nodes {
        let call = cluster.call::<Report>(host, &Request::Status);
        let state = call.and_then(|(_, call)| Ok(expiry(call.peer()?.validity)));
        row(&format!("node {}", host.id), "node", state.unwrap_or_else(|it| it.to_string()));
    }
    for (holder, grant) in &cluster.roots.trust.holders {
        let Holder::Operator(name) = holder else { continue };
        let state = match grant.is_revoked || authorities.iter().all(|it| grant.issued < it.since) {
            true => "revoked".into(),
            false => expiry(Validity { issued: grant.issued, ends: grant.ends }),
        };
        row(name, &grant.role.map(|it| it.to_string()).unwrap_or_default(), state);
    }
    Ok(())
}

pub(super) fn now() -> u64 {
    Moment::now().wall_ms / 1000
}

pub(super) fn expiry(Validity { ends, .. }: Validity) -> String {
    if ends >= Validity::ALWAYS.ends {
        return "never expires".into();
    }
    let verb = if now() < ends { "expires" } else { "expired" };
    format!("{verb} {}", format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(ends)))
}

impl Cluster {
    /// The authority that signs now: during a replacement, the new one.
    pub(super) fn issuer(&self) -> Result<Authority> {
        let next = Authority::load_next(&self.folder.keys())?.filter(|it| it.anchor().is_some());
        let issuer = next.map_or_else(|| self.authority(), Ok)?;
        ensure!(issuer.anchor().is_some(), "authority.key is that of a replaced authority");
        Ok(issuer)
    }

    fn authority(&self) -> Result<Authority> {
        match Authority::load(&self.folder.keys()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("issuing a certificate takes the authority's key: {error}")
            }
            loaded => Ok(loaded?),
        }
    }

    fn act_as_authority(&mut self) -> Result<()> {
        self.operator = Operator::new(&self.authority()?)?;
        Ok(())
    }

    /// For a certificate that replaces all that `holder` is known to have.
    fn validity(&self, issuer: &Authority, holder: &Holder, lifetime: &Lifetime) -> Validity {
        let after =
            self.roots.trust.holders.get(holder).map_or(0, |it| it.issued.saturating_add(1));
        let issued = now().max(after).max(issuer.anchor().map_or(0, |it| it.since));
        Validity { issued, ends: issued.max(now() + lifetime.lifetime.as_secs()) }
    }

    /// Learns what the log has, and checks that this machine's clock is fit to date certificates.
    pub(super) fn follow_trust(&mut self) -> Result<()> {
        retry("looking for the leader", LEADER_PATIENCE, || {
            let skew_ms = self.find_leader()?.1.wall_ms.abs_diff(Moment::now().wall_ms);
            let why = format!("its clock and this machine's are {} s apart", skew_ms / 1000);
            (skew_ms <= SKEW_MS_MAX).then_some(()).ok_or(Declined::ForNow(why).into())
        })?;
        self.learn(self.state()?.trust())
    }

    /// Merges `trust` into this folder's, under the roster's lock.
    fn learn(&mut self, trust: &Trust) -> Result<()> {
        let dir = self.folder.keys();
        (_, self.roots) = self.folder.change_roster(|_| {
            let mut roots = Roots::load(&dir)?;
            roots.trust.merge(trust);
            roots.save_trust(&dir)?;
            anyhow::Ok(roots)
        })?;
        self.operator = self.operator.trusting(self.roots.clone())?;
        Ok(())
    }

    fn order_trust(&mut self, change: &Trust) -> Result<()> {
        self.order(&Command::ChangeTrust(change.clone()))?;
        self.learn(change)
    }

    fn trust_request(&self) -> Request {
        Request::Trust(Encoded(self.roots.trust.to_bytes().into()))
    }

    /// Gives this folder's trust to every node at once. Returns those that have not saved it.
    fn spread_trust(&self) -> Vec<(NodeId, Error)> {
        let request = &self.trust_request();
        thread::scope(|scope| {
            let tell = |host| (host, scope.spawn(move || self.ask::<()>(host, request)));
            let tellers = Vec::from_iter(self.roster.nodes.iter().map(tell));
            let told = tellers.into_iter().map(|(host, it)| (host.id, it.join()));
            told.filter_map(|(id, it)| Some((id, it.expect("asking does not panic").err()?)))
                .collect()
        })
    }

    /// The same, for a change that is in the log.
    fn announce_trust(&self) {
        for (id, error) in self.spread_trust() {
            print(format_args!("node {id} will learn of this when it has caught up ({error})"));
        }
    }
}
