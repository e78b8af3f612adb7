//! `forewarn renew-keys`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use forewarn_admin::{Encoded, Error, Report, Request, Role};
use forewarn_cluster::Holder;
use forewarn_config::Host;
use forewarn_peers::{Authority, Subject};
use forewarn_types::NodeId;

use super::{Lifetime, expiry};
use crate::operate::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::{print, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The nodes to give new keys [default: all members and replicas]
    ids: Vec<NodeId>,
    #[command(flatten)]
    lifetime: Lifetime,
    /// Write one node's keys here, to be copied into its keys/. For a node that is down, is refused, or cannot write there
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn renew(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    cluster.issuer()?;
    if let Some(out) = &args.out {
        let [id] = args.ids[..] else { bail!("with --out, name one node") };
        return cluster.write_keys(id, &args.lifetime, out);
    }
    let (_, Report { members, replicas, .. }) = cluster.list_members()?;
    cluster.follow_trust()?;
    let ids = if args.ids.is_empty() {
        members.ids().chain(replicas.ids()).collect()
    } else {
        args.ids.clone()
    };
    let hosts = ids.iter().map(|id| cluster.host(*id).cloned()).collect::<Result<Vec<_>>>()?;
    cluster.renew_each(&hosts, &cluster.issuer()?, &args.lifetime)
}

impl Cluster {
    /// One that fails does not hold up the rest.
    pub(super) fn renew_each(
        &mut self,
        hosts: &[Host],
        issuer: &Authority,
        lifetime: &Lifetime,
    ) -> Result<()> {
        let mut left = Vec::new();
        for host in hosts {
            if let Err(error) = self.renew(host, issuer, lifetime) {
                say(format_args!("node {}: {error:#}", host.id));
                left.push(host.id);
            }
        }
        ensure!(
            left.is_empty(),
            "nodes {left:?} are not done. Run this again once they serve. For one that is refused or \
             cannot write to its keys/, run `forewarn renew-keys ID --out DIR`"
        );
        Ok(())
    }

    fn renew(&mut self, host: &Host, issuer: &Authority, lifetime: &Lifetime) -> Result<()> {
        let is_led = |it: &Report| it.role != Role::Recovering && !it.leaderless;
        let (was_led, holder) = (is_led(&self.ask(host, &Request::Status)?), Holder::Node(host.id));
        let subject = retry("renewing its key", LEADER_PATIENCE, || {
            self.certify(host, issuer, lifetime, |same| same)
        })?;
        self.order_trust(&self.roots.trust.granting(holder, subject.grant()))?;
        // This ends any link that it could not carry over. That is back before the next node's turn.
        self.announce_trust();
        self.wait_for(host, LEADER_PATIENCE, |report| {
            (is_led(report) || !was_led).then_some(()).ok_or("it is making new links".into())
        })?;
        print(format_args!("node {} has a new key, which {}", host.id, expiry(subject.validity)));
        Ok(())
    }

    /// Has the node make a key, and gives it a certificate for what `change` makes of its present one.
    pub(in crate::operate) fn certify(
        &self,
        host: &Host,
        issuer: &Authority,
        lifetime: &Lifetime,
        change: fn(Subject) -> Subject,
    ) -> Result<Subject, Error> {
        self.ask::<()>(host, &self.trust_request())?;
        let (Encoded(public_key), call) = self.call(host, &Request::MakeKey)?;
        let new = self.successor(issuer, change(call.peer()?), host.id, lifetime);
        let certificate = Encoded(issuer.certify(&new, &public_key)?.into());
        self.ask::<()>(host, &Request::Install(certificate)).map(|()| new)
    }

    /// The same as what node `id` has `shown`, but dated to replace that and all its earlier ones.
    pub(in crate::operate) fn successor(
        &self,
        issuer: &Authority,
        shown: Subject,
        id: NodeId,
        lifetime: &Lifetime,
    ) -> Subject {
        let mut validity = self.validity(issuer, &Holder::Node(id), lifetime);
        validity.issued = validity.issued.max(shown.validity.issued + 1);
        validity.ends = validity.ends.max(validity.issued);
        Subject { validity, ..shown }
    }

    /// Needs no node to be running. The old key works until the node has started with the new one.
    fn write_keys(&mut self, id: NodeId, lifetime: &Lifetime, out: &Path) -> Result<()> {
        if self.follow_log(None)?.is_some() {
            self.follow_trust()?;
        }
        let issuer = self.issuer()?;
        let validity = self.validity(&issuer, &Holder::Node(id), lifetime);
        let &Host { key, is_replica, .. } = self.host(id)?;
        issuer
            .issue_to(&Subject { is_replica, ..Subject::node(id, key, validity) })?
            .save_renewed(out)?;
        print(format_args!(
            "node {id}'s new key {}. Copy renewed.key and trust from {} into its keys/, or every \
             file if those are lost. Then start or restart it",
            expiry(validity),
            out.display()
        ));
        Ok(())
    }
}
