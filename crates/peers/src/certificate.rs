//! What a certificate says of its holder. That is all in its DNS names, whatever the host is called, so a node
//! can move without a new certificate.
//!
//! ```text
//! node-ID.forewarn               a node
//! added.forewarn                 beside that: not a founder, and the log names it by this certificate's hash
//! HEX.HEX.member.forewarn        or, once renewed: by this hash, in two halves
//! replica.forewarn               beside those: it may open only what a replica needs
//! NAME.ROLE.operator.forewarn    an operator
//! operator.forewarn              a holder of the authority's key
//! ```

use alloy_primitives::{B256, hex, keccak256};
use forewarn_cluster::{Grant, Holder, OperatorRole};
use forewarn_types::NodeId;
use rustls::pki_types::ServerName;
use x509_parser::extensions::GeneralName;

/// Times are Unix seconds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    /// `None` is a holder of the authority's key.
    pub holder: Option<Holder>,
    /// An operator's.
    pub role: Option<OperatorRole>,
    /// A node's [`Member::key`](forewarn_types::Member::key).
    pub member_key: Option<B256>,
    /// See [`crate::Service::is_for_replicas`].
    pub is_replica: bool,
    pub validity: Validity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    pub issued: u64,
    pub ends: u64,
}

pub(crate) const NEWCOMER: &str = "added.forewarn";

impl Validity {
    /// From 1975 to 4096, as set-up issues them.
    pub const ALWAYS: Self = Self { issued: 157_766_400, ends: 67_090_118_400 };
    const NOTICE_SECONDS_MAX: u64 = 30 * 86_400;

    pub fn of(certificate: &[u8]) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let [issued, ends] = [parsed.validity.not_before, parsed.validity.not_after]
            .map(|it| it.timestamp().max(0) as u64);
        Some(Self { issued, ends })
    }

    /// Whether a third of it is left, or less, and at most 30 days.
    pub fn is_ending(self, now: u64) -> bool {
        let notice = Self::NOTICE_SECONDS_MAX.min(self.ends.saturating_sub(self.issued) / 3);
        now.saturating_add(notice) >= self.ends
    }
}

impl Subject {
    /// `None` unless it names exactly one holder. Checks no signature.
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let (mut holders, mut member_key, mut is_replica) = (Vec::new(), None, false);
        for name in &parsed.subject_alternative_name().ok()??.value.general_names {
            let GeneralName::DNSName(name) = name else { continue };
            match Vec::from_iter(name.to_ascii_lowercase().split('.'))[..] {
                ["added", "forewarn"] => member_key = Some(keccak256(certificate)),
                ["replica", "forewarn"] => is_replica = true,
                [high, low, "member", "forewarn"] => {
                    member_key = Some(format!("{high}{low}").parse().ok()?);
                }
                ["operator", "forewarn"] => holders.push((None, Some(OperatorRole::Admin))),
                [name, role, "operator", "forewarn"] => {
                    holders.push((Some(Holder::operator(name).ok()?), Some(role.parse().ok()?)));
                }
                [node, "forewarn"] => {
                    let id = node.strip_prefix("node-")?.parse().ok()?;
                    holders.push((Some(Holder::Node(id)), None));
                }
                _ => {}
            }
        }
        let [(holder, role)] = holders.try_into().ok()?;
        Some(Self { holder, role, member_key, is_replica, validity: Validity::of(certificate)? })
    }

    pub fn node(id: NodeId, member_key: Option<B256>, validity: Validity) -> Self {
        Self { holder: Some(Holder::Node(id)), role: None, member_key, is_replica: false, validity }
    }

    /// What only a holder of the authority's key shows.
    pub(crate) fn authority(member_key: Option<B256>) -> Self {
        let (role, validity) = (Some(OperatorRole::Admin), Validity::ALWAYS);
        Self { holder: None, role, member_key, is_replica: false, validity }
    }

    pub fn is_node(&self, id: NodeId) -> bool {
        self.holder == Some(Holder::Node(id))
    }

    /// That which ends its holder's earlier certificates.
    pub fn grant(&self) -> Grant {
        let Validity { issued, ends } = self.validity;
        Grant { issued, is_revoked: false, ends, role: self.role }
    }

    pub fn names(&self) -> Vec<String> {
        let holder = match (&self.holder, self.role.unwrap_or(OperatorRole::Read)) {
            (Some(Holder::Node(id)), _) => node_name(*id).to_str().into(),
            (Some(Holder::Operator(name)), role) => format!("{name}.{role}.operator.forewarn"),
            (None, _) => "operator.forewarn".into(),
        };
        let member = self.member_key.map(|it| {
            format!("{}.{}.member.forewarn", hex::encode(&it[..16]), hex::encode(&it[16..]))
        });
        let replica = self.is_replica.then(|| "replica.forewarn".into());
        [holder].into_iter().chain(member).chain(replica).collect()
    }
}

pub(crate) fn node_name(id: NodeId) -> ServerName<'static> {
    format!("node-{id}.forewarn").try_into().expect("a valid DNS name")
}
