//! `forewarn keys`. It lists what the log and the nodes enforce, whatever this folder has been told.

use anyhow::Result;
use forewarn_admin::{Report, Request};
use forewarn_cluster::{Holder, Trust};
use forewarn_peers::Validity;
use forewarn_types::NodeId;

use super::{Copies, expiry};
use crate::operate::{Cluster, ClusterDir};
use crate::process::print;

pub fn list(dir: &ClusterDir) -> Result<()> {
    let mut cluster = Cluster::open(dir)?;
    let (mut logged, mut has_stranger) = (None, false);
    match cluster.find_leader() {
        Ok(_) => {
            let blank = Trust { cluster: cluster.roots.trust.cluster.clone(), ..Trust::default() };
            let state = cluster.state()?;
            let vetted = cluster.roots.vet(&state);
            has_stranger = vetted != *state.trust() && state.trust().cluster == blank.cluster;
            logged.insert(blank).merge(&vetted);
        }
        Err(why) => print(format_args!(
            "operators are listed as this folder and the nodes in reach know them: {why}"
        )),
    }
    let Copies { nodes, .. } = cluster.copies();
    logged.iter().for_each(|it| cluster.roots.trust.merge(it));
    let (authorities, mut all) = (cluster.roots.authorities(), cluster.roots.trust.clone());
    nodes.iter().for_each(|(_, it)| all.merge(it));

    let row = |holder: &str, role: &str, state: String| {
        print(format_args!("{holder:<20} {role:<10} {state}"));
    };
    row("holder", "role", "certificate".into());
    for (age, anchor) in authorities.iter().rev().enumerate() {
        let state = Validity::of(&anchor.certificate).map(expiry).unwrap_or_default();
        row(if age == 0 { "authority" } else { "outgoing authority" }, "authority", state);
    }
    if has_stranger {
        let advice = "in the log, and endorsed by none: see `forewarn orders`, and run `forewarn replace-authority`";
        row("unknown authority", "none", advice.into());
    }
    for host in &cluster.roster.nodes {
        let call = cluster.call::<Report>(host, &Request::Status);
        let shown = call.and_then(|(_, call)| Ok(call.peer()?.validity));
        let state = shown.map(|it| state_of_node(host.id, it, logged.as_ref()));
        row(&format!("node {}", host.id), "node", state.unwrap_or_else(|it| it.to_string()));
    }
    for (holder, grant) in &all.holders {
        let Holder::Operator(name) = holder else { continue };
        let state = match grant.is_revoked {
            _ if authorities.iter().all(|it| grant.issued < it.since) => "revoked".into(),
            true => state_of_revocation(holder, logged.as_ref(), &nodes),
            false => expiry(Validity { issued: grant.issued, ends: grant.ends }),
        };
        row(name, &grant.role.map(|it| it.to_string()).unwrap_or_default(), state);
    }
    Ok(())
}

fn state_of_node(id: NodeId, shown: Validity, logged: Option<&Trust>) -> String {
    let (holder, is_renewed) = (&Holder::Node(id), shown.ends != Validity::ALWAYS.ends);
    match logged {
        Some(log) if log.has_revoked(holder, shown.issued) => "replaced or revoked".into(),
        Some(log) if is_renewed && !log.has_revoked(holder, shown.issued.saturating_sub(1)) => {
            format!("{}, and its earlier key has yet to end", expiry(shown))
        }
        _ => expiry(shown),
    }
}

fn state_of_revocation(
    holder: &Holder,
    logged: Option<&Trust>,
    nodes: &[(NodeId, Trust)],
) -> String {
    let lacks = |trust: &Trust| trust.holders.get(holder).is_none_or(|it| !it.is_revoked);
    let accepting = Vec::from_iter(nodes.iter().filter(|it| lacks(&it.1)).map(|it| it.0));
    match logged {
        Some(log) if lacks(log) => format!("may still work: run `forewarn revoke {holder}` again"),
        _ if !accepting.is_empty() => {
            format!("still works at nodes {accepting:?}: run `forewarn revoke {holder}` again")
        }
        _ => "revoked".into(),
    }
}
