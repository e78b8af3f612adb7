//! `forewarn add-operator` and `forewarn revoke`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use forewarn_cluster::{Grant, Holder, OperatorRole};
use forewarn_config::OperatorFolder;
use forewarn_peers::{Authority, Subject, Validity};
use forewarn_types::NodeId;

use super::{Copies, Lifetime, SKEW_MS_MAX, expiry};
use crate::operate::{Cluster, ClusterDir};
use crate::process::{print, say};

/// That one `add-operator` tries.
const DATES_MAX: usize = 32;

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Nodes log it with each command. An earlier certificate with this name stops working
    #[arg(value_parser = Holder::operator)]
    name: Holder,
    /// What the operator may do
    #[arg(long, value_name = "admin|backup|read")]
    role: OperatorRole,
    #[command(flatten)]
    lifetime: Lifetime,
    /// The folder to make. The operator gives it as --dir
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The operator
    #[arg(value_parser = Holder::operator, required_unless_present = "node")]
    name: Option<Holder>,
    /// Instead, a node that has been removed, or never became a member
    #[arg(long, value_name = "ID", conflicts_with = "name")]
    node: Option<NodeId>,
}

pub fn add(AddArgs { cluster, name, role, lifetime, out }: &AddArgs) -> Result<()> {
    let (mut cluster, folder) = (Cluster::open(cluster)?, OperatorFolder::new(out));
    ensure!(
        !Authority::is_in(&folder.keys())?,
        "{} has the authority's key, which gives every role. Choose a new folder for --out",
        out.display()
    );
    // The certificate that is being replaced may be this folder's own, or have expired.
    cluster.act_as_authority()?;
    cluster.list_members()?;
    // A revocation that was told to nodes directly is in no log. No node may date a certificate far ahead.
    let Copies { nodes, time } = cluster.copies();
    let told = nodes.iter().filter_map(|it| Some(it.1.holders.get(name)?.issued));
    let after = told.filter(|it| *it <= time + 2 * SKEW_MS_MAX / 1000).max().map_or(0, |it| it + 1);
    // First, so that no certificate exists which the cluster does not list.
    let mut tries = 0..DATES_MAX;
    let subject = loop {
        ensure!(tries.next().is_some(), "other commands keep changing {name}. Run this again");
        cluster.follow_trust()?;
        let Validity { issued, ends } = cluster.validity(&cluster.issuer()?, name, lifetime);
        let subject = Subject {
            holder: Some(name.clone()),
            role: Some(*role),
            member_key: None,
            is_replica: false,
            validity: Validity { issued: issued.max(after), ends: ends.max(after) },
        };
        // If not, another command has taken that date, and this certificate would not end its one.
        if cluster.order_trust(&cluster.roots.trust.granting(name.clone(), subject.grant()))? {
            break subject;
        }
    };
    cluster.issuer()?.issue_to(&subject)?.save_for_operator(&folder.keys())?;
    folder.save_roster(&cluster.roster)?;
    cluster.announce_trust();
    print(format_args!(
        "{name} has the role {role}, with a certificate that {}. Hand over {} privately",
        expiry(subject.validity),
        out.display()
    ));
    Ok(())
}

pub fn revoke(args: &RevokeArgs) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let holder = args.name.clone().or(args.node.map(Holder::Node)).context("name an operator")?;
    ensure!(
        cluster.operator.subject().and_then(|it| it.holder).as_ref() != Some(&holder),
        "{holder} is this folder's own operator, so another must do that"
    );
    // Followers may still name a leader that has gone.
    let state = cluster.follow_log(None)?.and_then(|_| cluster.state().ok());
    state.iter().try_for_each(|it| cluster.learn(&cluster.roots.vet(it)))?;
    let Copies { nodes, time } = cluster.copies();
    let grant = match holder {
        Holder::Operator(_) => {
            let logged = state.iter().map(|it| it.trust());
            let all = nodes.iter().map(|it| &it.1).chain(logged).chain([&cluster.roots.trust]);
            let own = all.filter(|it| it.cluster == cluster.roots.trust.cluster);
            let known = Vec::from_iter(own.filter_map(|it| it.holders.get(&holder).copied()));
            let added = known.iter().filter(|it| it.role.is_some()).max();
            match added {
                None if state.is_some() => {
                    bail!("no operator is named {holder}; see `forewarn keys`")
                }
                None => say(format_args!("no node in reach knows {holder}, so check the name")),
                Some(_) => {}
            }
            // Only nodes that are away may have heard of the newest, and a fast clock may have dated it.
            let time = if state.is_none() { time + SKEW_MS_MAX / 1000 } else { time };
            let issued = known.iter().map(|it| it.issued).fold(time, u64::max);
            Grant { issued, ..added.copied().unwrap_or_default() }
        }
        Holder::Node(id) => {
            ensure!(
                cluster.roster.retired.contains(&id),
                "node {id} has not been removed: run `forewarn remove-node {id}`, or give it a new \
                 key with `forewarn renew-keys {id}`"
            );
            Grant::NEVER_AGAIN
        }
    };
    let change = cluster.roots.trust.granting(holder.clone(), Grant { is_revoked: true, ..grant });
    if state.is_none() {
        // The folder keeps only what is in the log.
        cluster.roots.trust.merge(&change);
        let told = cluster.roster.nodes.len() - cluster.spread_trust().len();
        print(format_args!("no node leads, and {told} nodes have been told directly"));
    }
    cluster.order_trust(&change)?;
    cluster.announce_trust();
    cluster.await_archives()?;
    print(format_args!("{holder} is revoked"));
    Ok(())
}
