//! Changes keys with the operator's own commands, while other faults go on. Half are killed on their first
//! run, and run again.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;

use super::{Effect, Injector, Kind};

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
        self.begin_order(arguments, None)
    }

    /// The same, and records the effect once the command has succeeded.
    pub(super) fn begin_order(
        &mut self,
        arguments: Vec<String>,
        effect: Option<Effect>,
    ) -> Result<()> {
        let kill_at = Instant::now() + Duration::from_millis(self.random.random_range(0..1_000));
        let kill_at = self.random.random::<bool>().then_some(kill_at);
        self.begin(arguments, None, None)?;
        let change = self.change.as_mut().expect("it has just begun");
        (change.kill_at, change.effect) = (kill_at, effect);
        Ok(())
    }
}
