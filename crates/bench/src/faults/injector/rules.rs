//! Changes the chain's rules with the operator's own commands, while other faults go on. No change makes a
//! client's transaction invalid, so the judge excuses nothing for one.

use anyhow::Result;

use super::Injector;
use crate::faults::record::Opening;

impl Injector {
    /// Each fault of this kind runs the next of these commands, round and round.
    pub fn plan_rule_changes(&mut self, opening: &Opening) {
        let wallets = Vec::from_iter(opening.wallets.iter().map(|it| it.0.to_string())).join(" ");
        let (full, reduced) = (opening.gas_price, opening.reduced_gas_price());
        self.rule_changes = vec![
            format!("allow send {wallets}"),
            format!("set-rules --base-fee {reduced} --senders listed --deployers listed"),
            "install-contracts".into(),
            format!("set-rules --base-fee {full} --gas-limit 30000000"),
            "set-rules --senders anyone --deployers anyone --gas-limit 10000000000".into(),
            format!("disallow send {wallets}"),
        ];
    }

    /// No other change may be under way.
    pub(super) fn begin_rule_change(&mut self) -> Result<()> {
        let arguments = self.rule_changes[0].split(' ').map(String::from).collect();
        self.rule_changes.rotate_left(1);
        self.begin_command(arguments)
    }
}
