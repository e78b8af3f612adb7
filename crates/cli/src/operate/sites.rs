//! `forewarn set-site` and `prefer-site`, and what other commands say and check about sites.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Declined, Report, Role};
use forewarn_cluster::{Command, Sites};
use forewarn_config::Host;
use forewarn_types::{Members, NodeId};
use serde_json::{Value, json};

use super::{Cluster, ClusterDir, LEADER_PATIENCE, Survey, retry};
use crate::process::print;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("choice").required(true))]
// Or the group would be shown first.
#[command(override_usage = "forewarn set-site --dir <CLUSTER_DIR> <IDS> <SITE|--none>")]
pub struct SetArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Members or replicas, such as 0,1,2
    #[arg(required = true, value_delimiter = ',', num_args = 1, action = clap::ArgAction::Set)]
    ids: Vec<NodeId>,
    /// The site that they are in
    #[arg(group = "choice", value_parser = parse_name)]
    site: Option<String>,
    /// Take their site's name away
    #[arg(long, group = "choice")]
    none: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("choice").required(true))]
pub struct PreferArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The site to which the lead returns
    #[arg(group = "choice", value_parser = parse_name)]
    site: Option<String>,
    /// Let the lead stay wherever it is
    #[arg(long, group = "choice")]
    none: bool,
}

/// Those of a new cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Sites of a new cluster")]
pub struct FirstSites {
    /// Each node's site, in the order of the nodes, such as a,a,b,b,c
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = parse_name)]
    sites: Vec<String>,
    /// The site to which the lead returns
    #[arg(long, value_name = "NAME", requires = "sites", value_parser = parse_name)]
    prefer_site: Option<String>,
}

/// The cluster's sites, as the leader sees them, or else the node that knows most.
pub(super) struct Layout<'a> {
    pub sites: &'a Sites,
    members: Vec<NodeId>,
    replicas: Vec<NodeId>,
    /// The members that a commit can count on.
    working: Vec<NodeId>,
    leader: Option<NodeId>,
}

/// What a command is about to do to a member.
#[derive(Clone, Copy)]
pub(super) enum Absence {
    Restart,
    Removal,
}

pub(super) fn parse_name(text: &str) -> Result<String, String> {
    Sites::check_name(text).map(|()| text.into())
}

pub fn set(SetArgs { cluster, ids, site, .. }: &SetArgs) -> Result<()> {
    let mut cluster = Cluster::open(cluster)?;
    cluster.follow_leader(None)?;
    ids.iter().try_for_each(|id| cluster.host(*id).map(drop))?;
    cluster.order(&Command::SetSite(ids.clone(), site.clone()))?;
    print(match site {
        Some(site) => format!("the nodes {ids:?} are in site {site}"),
        None => format!("the nodes {ids:?} have no site"),
    });
    cluster.print_layout();
    Ok(())
}

pub fn prefer(PreferArgs { cluster, site, .. }: &PreferArgs) -> Result<()> {
    Cluster::open(cluster)?.order(&Command::PreferSite(site.clone()))?;
    print(match site {
        Some(site) => format!("the lead goes to site {site} whenever a member there is fit for it"),
        None => "no site is preferred".into(),
    });
    Ok(())
}

impl FirstSites {
    pub fn commands(&self, members: &Members) -> Result<Vec<Command>> {
        let Self { sites, prefer_site } = self;
        let (named, count) = (sites.len(), members.0.len());
        ensure!(named == 0 || named == count, "--sites has {named} names, for {count} nodes");
        if let Some(site) = prefer_site {
            ensure!(sites.contains(site), "--sites puts no node in the preferred site, {site}");
        }
        let set = BTreeSet::from_iter(sites).into_iter().map(|site| {
            let ids = members.ids().zip(sites).filter(|(_, it)| *it == site).map(|(id, _)| id);
            Command::SetSite(ids.collect(), Some(site.clone()))
        });
        Ok(set.chain(prefer_site.clone().map(|it| Command::PreferSite(Some(it)))).collect())
    }
}

impl Cluster {
    pub(super) fn print_layout(&self) {
        self.survey().layout().iter().flat_map(Layout::lines).for_each(print);
    }

    /// The site of the node that `new` replaces, if both are on one host.
    pub(super) fn inherited_site(&self, new: &Host) -> Option<String> {
        let name = |host: &Host| host.rpc.rsplit_once(':').map(|(name, _)| name.to_owned());
        let old = self.host(new.replaces?).ok().filter(|old| name(old) == name(new))?;
        let survey = self.survey();
        let sites = survey.layout()?.sites;
        sites.of(new.id).or(sites.of(old.id)).map(String::from)
    }

    /// Fails if one more site's loss would stop payments once `new` has replaced the member `old`.
    pub(super) fn check_replacement(
        &self,
        old: NodeId,
        new: &Host,
        site: Option<&str>,
    ) -> Result<()> {
        let survey = self.survey();
        let Some(Layout { sites, mut members, .. }) = survey.layout() else { return Ok(()) };
        let made =
            self.roster.nodes.iter().find(|it| it.replaces == Some(old) && it.rpc == new.rpc);
        members.retain(|id| made.is_none_or(|it| it.id != *id));
        let inherited = self.inherited_site(made.unwrap_or(new));
        let site = site.or(made.and_then(|it| sites.of(it.id))).or(inherited.as_deref());
        let Some(risked) = sites.risked_by_replacement(old, site, &members).pop_first() else {
            return Ok(());
        };
        let cure = if site.is_some() {
            "Choose another site"
        } else {
            "Name the new node's site with --site"
        };
        bail!("losing site {risked} would then stop payments. {cure}, or add --ignore-sites")
    }

    /// Fails if one more site's loss would stop payments without node `id`. It waits a while, since the
    /// member that is missing may be on its way back. Returns the members that work, if there are sites.
    pub(super) fn check_sites(&self, id: NodeId, absence: Absence) -> Result<Option<Vec<NodeId>>> {
        retry(&format!("checking the sites without node {id}"), LEADER_PATIENCE, || {
            let survey = self.survey();
            // The command's own checks say what is wrong with a cluster that has no leader.
            let Some(layout) = survey.layout() else { return Ok(None) };
            let Layout { sites, members, working, leader, .. } = &layout;
            let risked = |working| match absence {
                Absence::Restart => sites.risked_by_restart(id, members, working),
                Absence::Removal => sites.risked_by_removal(id, members, working),
            };
            let refusal = |site: &str, cure: &str| {
                format!(
                    "losing site {site} would then stop payments. {cure}, or add --ignore-sites"
                )
            };
            let absent = Vec::from_iter(members.iter().filter(|it| !working.contains(it)));
            Err(match (risked(members).first(), risked(working).first()) {
                (Some(site), _) => Declined::ForGood(refusal(site, "Add a member elsewhere first")),
                _ if leader.is_none() => Declined::ForNow(survey.why_leaderless()),
                (_, Some(site)) => {
                    Declined::ForNow(refusal(site, &format!("Bring the members {absent:?} back")))
                }
                _ => return Ok(Some(working.clone())),
            }
            .into())
        })
    }
}

impl Survey {
    /// `None` if no node has a site.
    pub(super) fn layout(&self) -> Option<Layout<'_>> {
        let leader = self.leader();
        let (_, Report { sites, members, replicas, .. }) =
            leader.or_else(|| self.reports().max_by_key(|(_, it)| it.last_order))?;
        let down = self.down();
        let working = self.reports().filter(|(host, it)| {
            let is_sound = it.role != Role::Recovering && it.alarm.is_none() && !it.is_restarting;
            is_sound && members.contains(host.id) && !down.contains(&host.id)
        });
        (!sites.is_empty()).then(|| Layout {
            sites,
            members: members.ids().collect(),
            replicas: replicas.ids().collect(),
            working: working.map(|(host, _)| host.id).collect(),
            leader: leader.map(|(host, _)| host.id),
        })
    }
}

impl Layout<'_> {
    /// For `status --json`.
    pub fn json(&self) -> Vec<Value> {
        let Self { sites, members, replicas, working, .. } = self;
        let describe = |name| {
            let there = |ids: &[NodeId]| {
                Vec::from_iter(ids.iter().copied().filter(|id| sites.of(*id) == Some(name)))
            };
            json!({
                "name": name, "members": there(members), "working": there(working),
                "replicas": there(replicas), "preferred": sites.preferred() == Some(name),
                "critical": sites.critical(members, working).contains(name),
            })
        };
        sites.among(members.iter().chain(replicas).copied()).into_iter().map(describe).collect()
    }

    /// Which sites' loss would stop payments, and where the lead belongs.
    pub fn lines(&self) -> Vec<String> {
        let Self { sites, members, working, .. } = self;
        let Some(leader) = self.leader else { return Vec::new() };
        let needed = Members::majority_of(members.len());
        let mut lines = Vec::from_iter(sites.critical(members, working).into_iter().map(|site| {
            format!(
                "losing site {site} would stop payments: {} of the {} members would be working, and a \
                 commit needs {needed}",
                sites.survivors(site, working),
                members.len()
            )
        }));
        let unnamed = Vec::from_iter(members.iter().filter(|id| sites.of(**id).is_none()));
        if lines.is_empty() && unnamed.len() < members.len() {
            lines.push("payments would outlast the loss of any one site".into());
        }
        if !unnamed.is_empty() {
            lines.push(format!(
                "the members {unnamed:?} have no site, so they count as lost with any; see \
                 `forewarn set-site`"
            ));
        }
        lines.extend(sites.preferred().map(|site| match () {
            _ if sites.is_preferred(leader) => {
                format!("the leader is in the preferred site, {site}")
            }
            _ if working.iter().any(|id| sites.is_preferred(*id)) => {
                format!(
                    "the lead goes to the preferred site, {site}, once a member there is fit for it"
                )
            }
            _ => format!("no member is working in the preferred site, {site}"),
        }));
        lines
    }
}
