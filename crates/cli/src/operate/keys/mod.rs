//! What the commands that change keys share. Each is safe to interrupt and run again.
//!
//! A change goes to the log, which carries it to nodes that are away. It is then given to each node that
//! answers, so that it holds there by the time the command ends.

pub mod authority;
mod list;
pub mod nodes;
pub mod operators;

use std::io::ErrorKind;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Declined, Encoded, Error, Request};
use forewarn_cluster::{ClusterState, Command, Holder, Trust};
use forewarn_config::{Host, Roster};
use forewarn_peers::{Authority, Operator, Roots, Validity};
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, NodeId};
use humantime_serde::re::humantime::{format_rfc3339_seconds, parse_duration};
use serde::de::DeserializeOwned;

pub use self::list::list;
use super::{Cluster, LEADER_PATIENCE, retry};
use crate::process::print;
use crate::threads::each_at_once;

/// Between this machine and the leader. Certificates are ordered by their dates.
const SKEW_MS_MAX: u64 = 5 * 60_000;

#[derive(clap::Args)]
pub struct Lifetime {
    /// How long each new certificate lasts, such as 90d
    #[arg(long, value_name = "TIME", default_value = "1y", value_parser = parse_lifetime)]
    lifetime: Duration,
}

/// What the nodes in reach go by.
struct Copies {
    /// A node of 0.5.0 does not tell.
    nodes: Vec<(NodeId, Trust)>,
    /// The median of their clocks and this machine's, in Unix seconds. Of two it is the later, since a revocation
    /// that is dated too early ends nothing.
    time: u64,
}

fn parse_lifetime(text: &str) -> Result<Duration> {
    let time = parse_duration(text)?;
    ensure!(time.as_secs() > 0 && time <= parse_duration("100y")?, "it must be from 1s to 100y");
    Ok(time)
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
    pub(super) fn follow_trust(&mut self) -> Result<ClusterState> {
        retry("looking for the leader", LEADER_PATIENCE, || {
            let skew_ms = self.find_leader()?.1.wall_ms.abs_diff(Moment::now().wall_ms);
            let why = format!("its clock and this machine's are {} s apart", skew_ms / 1000);
            (skew_ms <= SKEW_MS_MAX).then_some(()).ok_or(Declined::ForNow(why).into())
        })?;
        let state = self.state()?;
        self.learn(&self.roots.vet(&state)).map(|()| state)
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

    /// Returns whether the log took it. If not, that has the same, or a later one.
    fn order_trust(&mut self, change: &Trust) -> Result<bool> {
        let is_taken = self.order(&Command::ChangeTrust(change.clone()))?;
        self.learn(change).map(|()| is_taken)
    }

    /// From now on this command also goes to the nodes that only others' reports name.
    fn copies(&mut self) -> Copies {
        let mut found = self.roster.clone();
        let survey = self.survey_all(&mut found);
        let Roster { nodes, retired, .. } = &mut self.roster;
        found
            .nodes
            .retain(|new| !retired.contains(&new.id) && nodes.iter().all(|it| it.id != new.id));
        nodes.extend(found.nodes);
        let clocks = survey.reports().map(|(_, it)| it.wall_ms / 1000);
        let mut clocks = Vec::from_iter(clocks.chain([now()]));
        clocks.sort();
        let told = self.ask_each(survey.reports().map(|it| it.0), &Request::Trusted).into_iter();
        let read = |Encoded(trust)| Trust::from_bytes(&trust.into()).ok();
        let nodes = told.filter_map(|(id, it)| Some((id, read(it.ok()?)?))).collect();
        Copies { nodes, time: clocks[clocks.len() / 2] }
    }

    /// All at once.
    pub(super) fn ask_each<'a, T: DeserializeOwned + Send>(
        &self,
        hosts: impl IntoIterator<Item = &'a Host>,
        request: &Request,
    ) -> Vec<(NodeId, Result<T, Error>)> {
        each_at_once(hosts, |host| (host.id, self.ask(host, request)))
    }

    fn trust_request(&self) -> Request {
        Request::Trust(Encoded(self.roots.trust.to_bytes().into()))
    }

    /// Gives this folder's trust to every node at once. Returns those that have not saved it.
    fn spread_trust(&self) -> Vec<(NodeId, Error)> {
        let told = self.ask_each::<()>(&self.roster.nodes, &self.trust_request());
        told.into_iter().filter_map(|(id, it)| Some((id, it.err()?))).collect()
    }

    /// The same, for a change that is in the log.
    fn announce_trust(&self) {
        for (id, error) in self.spread_trust() {
            print(format_args!("node {id} will learn of this when it has caught up ({error})"));
        }
    }
}
