//! Operators' commands. Each takes the folder that `init` or `devnet` made, and reaches the nodes
//! over their admin ports with the keys in its `operator/`.

pub mod backup;
mod census;
pub mod clients;
mod gap;
pub mod halt;
pub mod history;
pub mod init;
pub mod keys;
pub mod members;
pub mod orders;
mod promotion;
pub mod replicas;
pub mod restart;
pub mod resume;
mod roster;
pub mod rules;
pub mod sites;
pub mod status;
pub mod system_calls;
mod volumes;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use forewarn_admin::{Declined, Error, Report, Request, Role};
use forewarn_config::{Host, OperatorFolder, Roster};
use forewarn_peers::{Connection, Operator, Roots};
use forewarn_types::NodeId;
use serde::de::DeserializeOwned;

use crate::process::say;
use crate::progress::ProgressLine;
use crate::threads::each_at_once;

/// Many elections long.
const LEADER_PATIENCE: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct ClusterDir {
    /// The cluster's folder, as made by init, restore or devnet
    #[arg(long, env = "FOREWARN_CLUSTER", value_name = "CLUSTER_DIR")]
    dir: PathBuf,
}

/// A running cluster, as its operator sees it.
struct Cluster {
    folder: OperatorFolder,
    roster: Roster,
    roots: Roots,
    operator: Operator,
}

/// What each node said, or why it said nothing.
struct Survey(Vec<(Host, Result<Report, Error>)>);

impl Cluster {
    fn open(ClusterDir { dir }: &ClusterDir) -> Result<Self> {
        let folder = OperatorFolder::new(dir);
        let (roster, roots) = (folder.load_roster()?, Roots::load(&folder.keys())?);
        let operator = Operator::load(&folder.keys(), &roots)?;
        if let Some(own) = operator.subject().filter(|it| it.validity.is_ending(keys::now())) {
            say(format_args!("warning: your certificate {}", keys::expiry(own.validity)));
        }
        Ok(Self { operator, folder, roster, roots })
    }

    fn host(&self, id: NodeId) -> Result<&Host> {
        let host = self.roster.nodes.iter().find(|host| host.id == id);
        host.with_context(|| {
            let dir = self.folder.cluster_dir().display();
            format!(
                "the cluster in {dir} has no node {id}, unless its operator/cluster.toml is old"
            )
        })
    }

    fn call<T: DeserializeOwned>(
        &self,
        host: &Host,
        request: &Request,
    ) -> Result<(T, Connection), Error> {
        forewarn_admin::ask(&self.operator, host.id, &host.admin, request)
    }

    fn ask<T: DeserializeOwned>(&self, host: &Host, request: &Request) -> Result<T, Error> {
        self.call(host, request).map(|(reply, _)| reply)
    }

    /// Asks the nodes in the roster, and a leader that another copy of the roster has added.
    fn survey(&self) -> Survey {
        let mut survey = self.survey_of(&self.roster.nodes);
        if survey.leader().is_none() {
            let mut learnt = self.roster.clone();
            for (_, Report { members, .. }) in survey.led() {
                learnt.nodes.retain(|host| !host.has_rival(members));
                learnt.learn_of(members);
            }
            learnt.nodes.retain(|host| !self.roster.nodes.contains(host));
            let unlisted = self.survey_of(&learnt.nodes);
            let leader = unlisted.leader().map(|(host, report)| (host.clone(), Ok(report.clone())));
            survey.0.extend(leader);
        }
        survey
    }

    /// Asks all at once, so that silent nodes cost one timeout between them.
    fn survey_of(&self, hosts: &[Host]) -> Survey {
        Survey(each_at_once(hosts, |host| (host.clone(), self.ask(host, &Request::Status))))
    }

    fn find_leader(&self) -> Result<(Host, Report), Error> {
        let survey = self.survey();
        let leader = survey.leader().map(|(host, report)| (host.clone(), report.clone()));
        leader.ok_or_else(|| {
            survey.refusal().unwrap_or(Declined::ForNow(survey.why_leaderless())).into()
        })
    }

    fn leader(&self) -> Result<(Host, Report)> {
        retry("looking for the leader", LEADER_PATIENCE, || self.find_leader())
    }

    /// Sends a request that is safe to repeat to whoever leads, until it is granted or refused.
    fn ask_leader<T: DeserializeOwned>(&self, doing: &str, request: &Request) -> Result<T> {
        self.ask_whoever_leads(doing, request).map(|(_, reply)| reply)
    }

    /// The same, with the node that granted it.
    fn ask_whoever_leads<T: DeserializeOwned>(
        &self,
        doing: &str,
        request: &Request,
    ) -> Result<(Host, T)> {
        retry(doing, LEADER_PATIENCE, || {
            let (leader, _) = self.find_leader()?;
            let reply = ProgressLine::during(|| doing.into(), || self.ask(&leader, request))?;
            Ok((leader, reply))
        })
    }

    /// Tells the leader which removed nodes can never vote again, and returns its warning.
    fn tell_silenced(&self, leader: &Host) -> Result<Option<String>, Error> {
        self.ask(leader, &Request::Silenced(self.roster.silenced.clone()))
    }

    /// Waits until `host` gives a report that `ready` accepts.
    fn wait_for(
        &self,
        host: &Host,
        patience: Duration,
        ready: impl Fn(&Report) -> Result<(), String>,
    ) -> Result<()> {
        retry(&format!("waiting for node {} at {}", host.id, host.admin), patience, || {
            Ok(ready(&self.ask(host, &Request::Status)?).map_err(Declined::ForNow)?)
        })
    }
}

impl Survey {
    fn reports(&self) -> impl Iterator<Item = (&Host, &Report)> {
        self.0.iter().filter_map(|(host, report)| Some((host, report.as_ref().ok()?)))
    }

    /// A deposed leader may not know it yet, so the highest term decides.
    fn leader(&self) -> Option<(&Host, &Report)> {
        self.reports()
            .filter(|(_, report)| report.role == Role::Leader)
            .max_by_key(|(_, report)| report.term)
    }

    /// The followers that hear a leader.
    fn led(&self) -> impl Iterator<Item = (&Host, &Report)> {
        self.reports().filter(|(_, report)| report.role == Role::Follower && !report.leaderless)
    }

    /// Why this operator is turned away, if most nodes do that and none answers.
    fn refusal(&self) -> Option<Declined> {
        let errors = self.0.iter().filter_map(|(host, it)| Some((host.id, it.as_ref().err()?)));
        let refusals = Vec::from_iter(errors.filter(|(_, error)| match error {
            Error::Unreachable(error) => error.kind() == std::io::ErrorKind::PermissionDenied,
            Error::Declined(why) => matches!(why, Declined::ForGood(_)),
        }));
        let is_sure = 2 * refusals.len() > self.0.len() && self.reports().next().is_none();
        let (id, error) = refusals.first().filter(|_| is_sure)?;
        Some(Declined::ForGood(format!("node {id}: {error}")))
    }

    fn why_leaderless(&self) -> String {
        format!(
            "no node leads, and {} of {} answer; see `forewarn status`",
            self.reports().count(),
            self.0.len()
        )
    }
}

/// Repeats `attempt`, showing its last failure, until it works, is declined for good, or time is up.
fn retry<T>(
    doing: &str,
    patience: Duration,
    mut attempt: impl FnMut() -> Result<T, Error>,
) -> Result<T> {
    let (started, mut line) = (Instant::now(), ProgressLine::new());
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error)
                if started.elapsed() > patience
                    || matches!(error, Error::Declined(Declined::ForGood(_))) =>
            {
                return Err(anyhow!("{doing}: {error}"));
            }
            Err(error) => line.show(&format!("{doing}: {error}")),
        }
        thread::sleep(RETRY_DELAY);
    }
}
