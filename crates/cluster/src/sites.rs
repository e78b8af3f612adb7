//! Where the nodes are. A *site* is whatever may be lost at once: a data centre, a zone or a rack.
//!
//! No majority depends on these names, so a wrong one can cost time, and never a block.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::{Members, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Nodes, Outcome};

/// Every save of the store carries the names. This is every member and replica, and room for newcomers.
const NODES_MAX: usize = 512;
const NAME_BYTES_MAX: usize = 32;

#[derive(
    Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode, Serialize, Deserialize,
)]
pub struct Sites {
    /// A newcomer is named before it joins, so that its copy comes from near by.
    #[n(0)]
    names: BTreeMap<NodeId, String>,
    #[n(1)]
    preferred: Option<String>,
    /// That of the cluster whose nodes these are.
    #[n(2)]
    #[serde(skip)]
    founded_at: u64,
}

impl Sites {
    pub fn check_name(name: &str) -> Outcome {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
        let begins_well = name.starts_with(|it: char| it.is_ascii_alphanumeric());
        match begins_well && name.len() <= NAME_BYTES_MAX && name.bytes().all(is_plain) {
            true => Ok(()),
            false => Err(format!(
                "a site's name is 1 to {NAME_BYTES_MAX} letters and digits, with - _ or . after the first"
            )),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn of(&self, node: NodeId) -> Option<&str> {
        self.names.get(&node).map(String::as_str)
    }

    pub fn are_together(&self, one: NodeId, other: NodeId) -> bool {
        self.of(one).is_some() && self.of(one) == self.of(other)
    }

    /// The site to which the lead returns.
    pub fn preferred(&self) -> Option<&str> {
        self.preferred.as_deref()
    }

    pub fn is_preferred(&self, node: NodeId) -> bool {
        self.preferred.is_some() && self.of(node) == self.preferred()
    }

    /// The sites that have any of these nodes.
    pub fn among(&self, nodes: impl IntoIterator<Item = NodeId>) -> BTreeSet<&str> {
        nodes.into_iter().filter_map(|id| self.of(id)).collect()
    }

    /// Those of `nodes` that would outlast `site`. One with no site could be in any.
    pub fn survivors(&self, site: &str, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|id| self.of(**id).is_some_and(|it| it != site)).count()
    }

    /// The sites whose loss would leave no majority of the `members`, when only those among `working` count.
    pub fn critical(&self, members: &[NodeId], working: &[NodeId]) -> BTreeSet<&str> {
        let working = Vec::from_iter(members.iter().copied().filter(|it| working.contains(it)));
        let mut sites = self.among(working.iter().copied());
        sites.retain(|it| self.survivors(it, &working) < Members::majority_of(members.len()));
        sites
    }

    /// The sites that a restart of `node` would make critical only because other members are not working.
    /// What it must do even at full strength is no reason to wait.
    pub fn risked_by_restart(
        &self,
        node: NodeId,
        members: &[NodeId],
        working: &[NodeId],
    ) -> BTreeSet<&str> {
        let excused =
            &self.critical(members, working) | &self.critical(members, &but(node, members));
        &self.critical(members, &but(node, working)) - &excused
    }

    /// The sites that the removal of `node` would make critical, now or once every member works.
    pub fn risked_by_removal(
        &self,
        node: NodeId,
        members: &[NodeId],
        working: &[NodeId],
    ) -> BTreeSet<&str> {
        let rest = but(node, members);
        let risked = |working| &self.critical(&rest, working) - &self.critical(members, working);
        &risked(working) | &risked(members)
    }

    /// The sites that would become critical if `node` gave way to a new member in `site`.
    pub fn risked_by_replacement(
        &self,
        node: NodeId,
        site: Option<&str>,
        members: &[NodeId],
    ) -> BTreeSet<String> {
        let mut after = self.clone();
        // The newcomer counts just as that node would there.
        let _ = after.set(&[node], site);
        let risked = &after.critical(members, members) - &self.critical(members, members);
        risked.into_iter().map(String::from).collect()
    }

    pub(crate) fn set(&mut self, nodes: &[NodeId], name: Option<&str>) -> Outcome {
        name.map_or(Ok(()), Self::check_name)?;
        for &id in nodes {
            match name {
                Some(name) => self.names.insert(id, name.into()),
                None => self.names.remove(&id),
            };
        }
        match self.names.len() > NODES_MAX {
            true => Err(format!("at most {NODES_MAX} nodes can have a site")),
            false => Ok(()),
        }
    }

    pub(crate) fn prefer(&mut self, name: Option<&str>, nodes: &Nodes) -> Outcome {
        if let Some(name) = name.filter(|it| !self.among(nodes.ids()).contains(it)) {
            Self::check_name(name)?;
            return Err(format!("no member is in site {name}; see `forewarn status`"));
        }
        self.preferred = name.map(String::from);
        Ok(())
    }

    /// In a restored cluster the same ids name other machines.
    pub(crate) fn refound(&mut self, founded_at: u64) {
        if self.founded_at != founded_at {
            *self = Self { founded_at, ..Self::default() };
        }
    }
}

fn but(node: NodeId, nodes: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|it| *it != node).collect()
}
