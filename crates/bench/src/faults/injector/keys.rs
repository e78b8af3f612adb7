//! Changes keys with the operator's own commands, while other faults go on. Half are killed on their first
//! run, and run again.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;

use super::{Change, Injector, Kind};

impl Injector {
    /// No other change may be under way.
    pub(super) fn begin_rotation(&mut self, kind: Kind) -> Result<()> {
        let out = self.nodes[0].cluster_dir().join("visitor").display().to_string();
        self.has_visitor ^= kind == Kind::Operator;
        let words = match kind {
            Kind::RenewKeys => vec!["renew-keys"],
            Kind::ReplaceAuthority => vec!["replace-authority"],
            _ if self.has_visitor => vec!["add-operator", "visitor", "--role=read", "--out", &out],
            _ => vec!["revoke", "visitor"],
        };
        self.begin_command(words.into_iter().map(String::from).collect())
    }

    /// For any command that leaves the members as they are.
    pub(super) fn begin_command(&mut self, arguments: Vec<String>) -> Result<()> {
        let (command, began) = (self.nodes[0].operate(&arguments)?, Instant::now());
        let kill_at = began + Duration::from_millis(self.random.random_range(0..1_000));
        let (kill_at, members_min) =
            (self.random.random::<bool>().then_some(kill_at), self.all_but(&[]).len());
        self.change =
            Some(Change { arguments, command, began, kill_at, leaving: None, members_min });
        Ok(())
    }
}
