//! Keeps the node's keyring in step with the log, and warns before a certificate ends.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_admin::Declined;
use forewarn_cluster::{Command, Holder, Orderer, Trust};
use forewarn_config::is_unwritable;
use forewarn_peers::{Keyring, Subject, Validity};
use forewarn_types::alarm::Alarm;
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, alarm};

use crate::Node;
use crate::orders::Orders;

/// Mail may be lost, and the leader's release may not know it.
const MAIL_INTERVAL: Duration = Duration::from_millis(500);

/// The node notes its own certificate, so its old key ends even if the new one was deployed by hand, or the
/// operator's command was interrupted.
pub(crate) fn follow(node: &Arc<Node>, orders: &Arc<Orders>) -> io::Result<()> {
    let (keyring, dir, mut has_failed) = (node.peers.keyring().clone(), node.folder.keys(), false);
    let (mut learnt, mailer, mut mail_at) = (Trust::default(), node.clone(), Instant::now());
    orders.pursue(move |state| {
        if has_failed || learnt != *state.trust() {
            learnt = state.trust().clone();
            let failure = learn(&keyring, &keyring.roots().vet(state), &dir).err();
            if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
                tracing::warn!("cannot keep the revoked certificates for the next start: {error}");
            }
            has_failed = failure.is_some();
        }
        let own = keyring.settled_subject().filter(|it| it.validity != Validity::ALWAYS)?;
        let noted = learnt.holders.get(own.holder.as_ref()?);
        if noted == Some(&own.grant()) {
            return None;
        } else if own.is_replica && mail_at <= Instant::now() {
            mail_at = Instant::now() + MAIL_INTERVAL;
            let leader = mailer.replica.get()?.replication.status().leader?;
            mailer.tree.post.send_certificate(leader, keyring.certificate().ok()?.into());
        }
        note_of(&keyring, &own)
    });
    let (keyring, orders) = (node.peers.keyring().clone(), orders.clone());
    let mailed = node.tree.post.certificates().into_iter();
    let notary = move || mailed.for_each(|it| _ = note_for_replica(&keyring, &orders, &it));
    thread::Builder::new().name("notary".into()).spawn(notary).map(drop)
}

/// A replica can call no leader, so it mails its certificate. Whoever carried that, the authority has signed it.
fn note_for_replica(keyring: &Keyring, orders: &Orders, certificate: &[u8]) -> Option<bool> {
    let subject = keyring.judge(certificate).filter(|it| it.is_replica)?;
    let state = orders.ledger.cluster();
    let listed = state.replicas().0.iter().find(|it| subject.is_node(it.id));
    let id = listed.filter(|it| it.key == subject.member_key)?.id;
    if state.trust().holders.get(&Holder::Node(id)) == Some(&subject.grant()) {
        return Some(false);
    }
    orders.take(Orderer::Node(id), &note_of(keyring, &subject)?.to_bytes()).ok()
}

/// The only change of trust that the node with this certificate may order.
pub(crate) fn note_of(keyring: &Keyring, subject: &Subject) -> Option<Command> {
    let change = keyring.roots().trust.granting(subject.holder.clone()?, subject.grant());
    Some(Command::ChangeTrust(change))
}

fn learn(keyring: &Keyring, trust: &Trust, dir: &Path) -> io::Result<()> {
    keyring.learn(trust).and_then(|()| keyring.save_trust(dir))
}

impl Node {
    pub(crate) fn learn_trust(&self, from: &Subject, encoded: &[u8]) -> Result<(), Declined> {
        let mut trust = Trust::from_bytes(&encoded.to_vec().into())
            .map_err(|error| Declined::ForGood(error.to_string()))?;
        // Only the authority's key can change those.
        if from.holder.is_some() {
            (trust.epoch, trust.authorities) = Default::default();
        }
        learn(self.peers.keyring(), &trust, &self.folder.keys())
            .map_err(|error| Declined::ForGood(error.to_string()))
    }

    pub(crate) fn install_certificate(&self, certificate: &str) -> Result<(), Declined> {
        let installed = self.peers.install(certificate.into(), &self.folder.keys());
        installed.map_err(|error| match is_unwritable(&error) {
            true => Declined::ForGood(error.to_string()),
            // It has restarted since it made the key, or another command has come between.
            false => Declined::ForNow(error.to_string()),
        })
    }

    /// Of its own certificate, and of the newest authority's.
    pub(crate) fn validities(&self) -> [(&'static str, Validity); 2] {
        let keyring = self.peers.keyring();
        let authority = keyring.roots().authorities().pop();
        let authority = authority.and_then(|it| Validity::of(&it.certificate));
        [("node", keyring.subject().validity), ("authority", authority.unwrap_or(Validity::ALWAYS))]
    }

    pub(crate) fn certificate_alarm(&self) -> Option<Alarm> {
        let now = Moment::now().wall_ms / 1000;
        let mut all = self.validities().into_iter().zip(["renew-keys", "replace-authority"]);
        let ((whose, validity), remedy) = all.rfind(|((_, it), _)| it.is_ending(now))?;
        let state = if now < validity.ends { "expires soon" } else { "has expired" };
        Some(alarm!(
            CertificateExpiring,
            "the {}'s certificate {}: run `forewarn {}`",
            whose,
            state,
            remedy
        ))
    }
}
