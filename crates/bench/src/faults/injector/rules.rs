//! Changes the chain's rules with the operator's own commands, while other faults go on. Only the outsider's
//! transactions are ever made invalid.

use anyhow::Result;

use super::{Effect, Injector};
use crate::faults::corner::OUTSIDER;
use crate::faults::record::{Opening, Rules};

impl Injector {
    /// Each fault of this kind runs the next of these commands, round and round.
    pub fn plan_rule_changes(&mut self, opening: &Opening) {
        let wallets = Vec::from_iter(opening.wallets.iter().map(|it| it.0.to_string())).join(" ");
        let (full, reduced) = (opening.gas_price, opening.gas_price / 2);
        let open = |base_fee| Rules { base_fee, barred: None };
        let barring = |base_fee| Rules { base_fee, barred: Some(OUTSIDER) };
        self.rule_changes = vec![
            (format!("allow send {wallets}"), open(full)),
            (
                format!("set-rules --base-fee {reduced} --senders listed --deployers listed"),
                open(reduced),
            ),
            (format!("disallow send {}", opening.wallets[OUTSIDER].0), barring(reduced)),
            ("install-contracts".into(), barring(reduced)),
            (format!("set-rules --base-fee {full} --gas-limit 30000000"), barring(full)),
            (
                "set-rules --senders anyone --deployers anyone --gas-limit 10000000000".into(),
                open(full),
            ),
            (format!("disallow send {wallets}"), open(full)),
        ];
    }

    /// No other change may be under way.
    pub(super) fn begin_rule_change(&mut self) -> Result<()> {
        let (line, rules) = &self.rule_changes[0];
        let (arguments, effect) =
            (line.split(' ').map(String::from).collect(), Effect::Rules(*rules));
        self.rule_changes.rotate_left(1);
        self.begin_order(arguments, Some(effect))
    }
}
