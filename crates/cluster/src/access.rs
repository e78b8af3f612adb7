//! Who may use the public port: the clients, the web pages that may call, and the balancers that are believed.
//!
//! A key is 192 random bits, so one fast hash of it is as safe to store as a slow one. Nothing else of it is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use crate::Outcome;

/// Every save of the store carries them all, and each has its own metrics.
const CLIENTS_MAX: usize = 1_024;
const NAME_BYTES_MAX: usize = 64;
/// Of origins, and of balancers.
const LISTED_MAX: usize = 256;

/// The default is open, as every cluster was up to 0.4.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Access {
    /// Whether a request needs a key.
    #[n(0)]
    pub is_closed: bool,
    /// As browsers send them, or `*`. With none, an open cluster allows any, and a closed one only its own.
    #[n(1)]
    pub origins: Vec<String>,
    /// Networks, as `10.0.0.0/24`. With none, an open cluster believes any address, and a closed one loopback.
    #[n(2)]
    pub balancers: Vec<String>,
    #[n(3)]
    pub clients: BTreeMap<String, (KeyHash, Terms)>,
}

/// What is `None` stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct AccessChange {
    #[n(0)]
    pub is_closed: Option<bool>,
    #[n(1)]
    pub origins: Option<Vec<String>>,
    #[n(2)]
    pub balancers: Option<Vec<String>>,
}

/// What a client may do, and how often in the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Terms {
    #[n(0)]
    pub roles: BTreeSet<ClientRole>,
    #[n(1)]
    pub payments_per_second: Option<NonZeroU32>,
    #[n(2)]
    pub reads_per_second: Option<NonZeroU32>,
}

/// What is `None` stays as it is. A quota of 0 is unlimited.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct TermsChange {
    #[n(0)]
    pub roles: Option<BTreeSet<ClientRole>>,
    #[n(1)]
    pub payments_per_second: Option<u32>,
    #[n(2)]
    pub reads_per_second: Option<u32>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
#[cbor(index_only)]
pub enum ClientRole {
    #[n(0)]
    Pay,
    #[n(1)]
    Read,
    #[n(2)]
    Monitor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct KeyHash(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl KeyHash {
    /// How every key begins. It tells a key from any other part of a path, and lets scanners find leaked ones.
    pub const KEY_PREFIX: &str = "fwk_";

    pub fn of(key: &[u8]) -> Self {
        Self(blake3::hash(key).into())
    }
}

impl Access {
    /// The client that a request with no key is counted as.
    pub const ANONYMOUS: &str = "anonymous";

    /// Names appear in logs and metrics, so one that may be a key is refused, and none is repeated.
    pub fn check_name(name: &str) -> Outcome {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        if name.contains(KeyHash::KEY_PREFIX) {
            Err("that looks like a key: give the client's name".into())
        } else if name == Self::ANONYMOUS {
            Err("that name is kept for requests with no key".into())
        } else if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
            Err(format!(
                "a client's name is 1 to {NAME_BYTES_MAX} of A-Z, a-z, 0-9, `-`, `_` and `.`"
            ))
        } else {
            Ok(())
        }
    }

    pub(crate) fn add(&mut self, name: &str, key: KeyHash, terms: &Terms) -> Outcome {
        Self::check_name(name)?;
        match self.clients.iter().find(|(other, it)| *other == name || it.0 == key) {
            Some((other, it)) if other == name && it.0 == key => {}
            Some((other, _)) => return Err(format!("the client {other} exists already")),
            None if self.clients.len() >= CLIENTS_MAX => {
                return Err(format!("a cluster may have {CLIENTS_MAX} clients"));
            }
            None => _ = self.clients.insert(name.into(), (key, terms.clone())),
        }
        Ok(())
    }

    pub(crate) fn set_terms(&mut self, name: &str, next: impl FnOnce(&Terms) -> Terms) -> Outcome {
        let client = self.clients.get_mut(name).ok_or("there is no such client")?;
        client.1 = next(&client.1);
        Ok(())
    }

    pub fn change(&mut self, change: &AccessChange) -> Outcome {
        let AccessChange { is_closed, origins, balancers } = change.clone();
        if [&origins, &balancers].into_iter().flatten().any(|list| list.len() > LISTED_MAX) {
            return Err(format!("name at most {LISTED_MAX} origins, and as many balancers"));
        }
        self.is_closed = is_closed.unwrap_or(self.is_closed);
        origins.into_iter().for_each(|list| self.origins = list);
        balancers.into_iter().for_each(|list| self.balancers = list);
        Ok(())
    }
}

impl TermsChange {
    pub fn applied_to(&self, old: &Terms) -> Terms {
        Terms {
            roles: self.roles.as_ref().unwrap_or(&old.roles).clone(),
            payments_per_second: self
                .payments_per_second
                .map_or(old.payments_per_second, NonZeroU32::new),
            reads_per_second: self.reads_per_second.map_or(old.reads_per_second, NonZeroU32::new),
        }
    }
}

impl ClientRole {
    pub const ALL: [Self; 3] = [Self::Pay, Self::Read, Self::Monitor];

    pub fn name(&self) -> &'static str {
        match self {
            Self::Pay => "pay",
            Self::Read => "read",
            Self::Monitor => "monitor",
        }
    }

    pub fn join<'a>(roles: impl IntoIterator<Item = &'a Self>, between: &str) -> String {
        Vec::from_iter(roles.into_iter().map(Self::name)).join(between)
    }
}

impl FromStr for ClientRole {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let found = Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(text.trim()));
        found.ok_or("the roles are pay, read and monitor")
    }
}

impl fmt::Display for Terms {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&ClientRole::join(&self.roles, ","))?;
        for (quota, what) in
            [(self.payments_per_second, "payments"), (self.reads_per_second, "reads")]
        {
            quota.map_or(Ok(()), |quota| write!(out, ", {quota} {what} a second"))?;
        }
        Ok(())
    }
}

impl fmt::Display for TermsChange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let quota = |quota: Option<u32>, what| match quota? {
            0 => Some(format!("unlimited {what}")),
            quota => Some(format!("{quota} {what} a second")),
        };
        let roles = self.roles.as_ref().map(|it| ClientRole::join(it, ","));
        let parts = [
            roles,
            quota(self.payments_per_second, "payments"),
            quota(self.reads_per_second, "reads"),
        ];
        out.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(", "))
    }
}

impl fmt::Display for AccessChange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = |name, list: &Option<Vec<String>>| {
            Some(format!("{name} [{:.200}]", list.as_ref()?.join(",")))
        };
        let door = self.is_closed.map(|it| if it { "closed" } else { "open" }.to_owned());
        let parts = [door, list("origins", &self.origins), list("balancers", &self.balancers)];
        out.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(", "))
    }
}
