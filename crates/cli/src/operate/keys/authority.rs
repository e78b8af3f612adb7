//! `forewarn replace-authority`.
//!
//! 1. Every node saves that it trusts the new authority too. From then on it takes keys from no other.
//! 2. Every node gets a key from it.
//! 3. Its key takes the old one's place in `operator/`.
//! 4. The cluster stops trusting any other.
//!
//! No step begins until every node has durably done the last. So any two nodes accept each other at every
//! moment, whichever crash. A second run finds the step from `operator/` and the log.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use forewarn_admin::{Declined, Report, Request};
use forewarn_cluster::Anchor;
use forewarn_config::Host;
use forewarn_peers::{Authority, Subject, Validity};

use super::{Lifetime, SKEW_MS_MAX, expiry, now};
use crate::operate::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Your own authority's certificate, as PEM: a root, or an intermediate for this cluster [default: a new one]
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// Its private key, as PEM. It is copied to operator/authority.key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    #[command(flatten)]
    lifetime: Lifetime,
}

pub fn replace(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let dir = cluster.folder.keys();
    // A second command could overwrite the key of an authority that nodes already depend on.
    let turn = fs::File::open(dir.join(forewarn_types::AUTHORITY_CERTIFICATE))?;
    turn.try_lock().context("another replace-authority is running in this folder")?;
    let read = |path: &PathBuf| {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    let given = match args.certificate.as_ref().zip(args.key.as_ref()) {
        Some((certificate, key)) => {
            Some(Authority::from_pem(cluster.roots.clone(), &[read(certificate)?, read(key)?])?)
        }
        None => None,
    };
    if let Some(validity) = given.as_ref().and_then(|it| Validity::of(it.certificate())) {
        ensure!(now() < validity.ends, "the certificate {}", expiry(validity));
    }
    cluster.act_as_authority()?;
    let state = cluster.follow_trust()?;
    // The log may have authorities that nobody endorsed. Each order here follows them, and so ends them.
    if state.trust().cluster == cluster.roots.trust.cluster {
        cluster.roots.trust.epoch = cluster.roots.trust.epoch.max(state.trust().epoch);
    }
    cluster.list_members()?;
    given.iter().try_for_each(|it| cluster.check_could_certify(it))?;

    let next = cluster.choose_next(given)?;
    let is_resumed = next.as_ref().is_none_or(|it| it.anchor().is_some());
    if let Some(next) = next.as_ref().filter(|it| it.anchor().is_none()) {
        cluster.tell_every_node()?;
        // Renewals within one second are dated ahead. A date far ahead must not become every certificate's.
        let dates = cluster.roots.trust.holders.values().map(|it| it.issued.saturating_add(1));
        let since = dates.filter(|it| *it < now() + SKEW_MS_MAX / 1000).fold(now(), u64::max);
        let mut anchor = Anchor::new(next.certificate().into(), since);
        // One that may not sign for that name is replaced all the same, since every node is told.
        anchor.endorsement = cluster.authority()?.endorse(&anchor).ok();
        let all = [cluster.roots.authorities(), vec![anchor]].concat();
        cluster.order_trust(&cluster.roots.trust.anchoring(all))?;
    }
    let issuer = cluster.issuer()?;
    cluster.make_newest(&issuer)?;
    // Made now, so that the log refuses it if another replacement comes between.
    let last_step = cluster.roots.trust.anchoring(Vec::from_iter(issuer.anchor()));
    cluster.tell_every_node()?;
    print("every node trusts the new authority");

    cluster.renew_each(&cluster.uncertified(&issuer), &issuer, &args.lifetime)?;
    cluster.list_members()?;
    if let Some(Host { id, .. }) = cluster.uncertified(&issuer).first() {
        bail!("node {id} does not show a key from the new authority; run this again");
    }
    if next.is_some() {
        Authority::promote_next(&dir)?;
        cluster.act_as_authority()?;
    }
    cluster.order_trust(&last_step)?;
    cluster.announce_trust();
    print(format_args!(
        "the authority is replaced, and nothing that the old one issued works. Back up {}, and run \
         `forewarn add-operator` again for each operator",
        dir.display()
    ));
    if is_resumed {
        print(
            "an earlier run chose this authority, so copies of operator/ from since then have its key. To \
             end those too, replace it once more",
        );
    }
    Ok(())
}

impl Cluster {
    /// The successor, once its key is saved. `None` if that is already in the old one's place.
    fn choose_next(&self, given: Option<Authority>) -> Result<Option<Authority>> {
        let (dir, present, trusted) =
            (self.folder.keys(), self.authority()?, self.roots.authorities());
        // Nothing depends on a key that the cluster does not trust, and copies of this folder may have it.
        let begun = Authority::load_next(&dir)?.filter(|it| it.anchor().is_some());
        // One that can never finish stays trusted until the last step, like one whose key is lost.
        let begun = begun.filter(|it| self.check_could_certify(it).is_ok());
        let next = match (begun, given) {
            (Some(begun), given) => {
                ensure!(
                    given.is_none_or(|it| it.certificate() == begun.certificate()),
                    "another replacement has begun: finish it first, by running this with no --certificate"
                );
                return Ok(Some(begun));
            }
            (None, Some(given)) if given.certificate() == present.certificate() => return Ok(None),
            (None, Some(given)) => given,
            (None, None) if trusted.first() != present.anchor().as_ref() => return Ok(None),
            (None, None) => Authority::from_pem(self.roots.clone(), &Authority::generate_pem()?)?,
        };
        next.save_as_next(&dir)?;
        Ok(Some(next))
    }

    /// An authority's certificate may exclude names.
    fn check_could_certify(&self, authority: &Authority) -> Result<()> {
        for &Host { id, key, is_replica, .. } in &self.roster.nodes {
            authority
                .issue_to(&Subject { is_replica, ..Subject::node(id, key, Validity::ALWAYS) })?;
        }
        Ok(())
    }

    /// Takes over from a replacement that another copy of `operator/` has begun since.
    fn make_newest(&mut self, issuer: &Authority) -> Result<()> {
        let mut all = self.roots.authorities();
        all.sort_by_key(|it| it.certificate == issuer.certificate());
        if all != self.roots.authorities() {
            self.order_trust(&self.roots.trust.anchoring(all))?;
        }
        Ok(())
    }

    fn tell_every_node(&self) -> Result<()> {
        retry("reaching every node", LEADER_PATIENCE, || match self.spread_trust().first() {
            Some((id, error)) => Err(Declined::ForNow(format!(
                "node {id} would be locked out ({error}). Start it or remove it, and run this again"
            ))
            .into()),
            None => Ok(()),
        })
    }

    /// The nodes that do not show a certificate from `issuer`, with newcomers that are not members yet.
    fn uncertified(&self, issuer: &Authority) -> Vec<Host> {
        let lacks = |host: &&Host| {
            let call = self.call::<Report>(host, &Request::Status);
            !call.is_ok_and(|(_, call)| issuer.has_certified(&call))
        };
        self.roster.nodes.iter().filter(lacks).cloned().collect()
    }
}
