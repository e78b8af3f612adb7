//! Payers who do as viem does: they have a node fill in or estimate each payment, and then send it, there or elsewhere.
//!
//! Between a payer's own lockers, the nonce settles what a sweep needs, so the estimate is signed as it is. Between
//! shared ones it gets a margin, and what the node read for the estimate is often stale when the payment comes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::{Bytes, U128};
use rand::RngExt;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Payer, locker};
use crate::faults::corner::{FILL, FRUGAL, LOCKERS, OWN_LOCKERS, SEND_SYNC, number, sweep_input};
use crate::faults::queries::returned;
use crate::faults::record::{Action, Asked, Called, Estimated, Event};

const GAP: Duration = Duration::from_millis(80);
/// Longer than a node keeps what it read for an estimate.
const SIGNING_MAX_MS: u64 = 2_560;

impl Payer {
    pub(super) async fn pay_by_estimates(mut self) {
        while !self.all.stop.load(Relaxed) {
            let is_own = self.random.random();
            let (from, to) = self.two_lockers(is_own);
            let (node, value) = (self.all.ports.pick(&mut self.random), self.amount());
            if let Some((nonce, gas)) = self.ask_terms(node, from, to, value).await {
                let most_ms = SIGNING_MAX_MS >> self.random.random_range(0..12);
                sleep(Duration::from_millis(self.random.random_range(0..most_ms))).await;
                self.estimate = is_own.then_some(gas);
                let payment = self.sign(self.wallet, nonce, value, Action::Sweep { from, to });
                let sent_to = self.same_or_any(node);
                self.all.send(sent_to, SEND_SYNC, &[payment]).await;
                // It reads what the payment has just written.
                let node = self.same_or_any(node);
                self.call_at_head(node, to, from).await;
            }
            sleep(GAP).await;
        }
    }

    fn two_lockers(&mut self, is_own: bool) -> (u64, u64) {
        let first_own = LOCKERS + OWN_LOCKERS * (self.wallet - FRUGAL.start) as u64;
        let mut draw = || match is_own {
            true => first_own + self.random.random_range(0..OWN_LOCKERS),
            false => locker(&mut self.random),
        };
        loop {
            let (from, to) = (draw(), draw());
            if from != to {
                return (from, to);
            }
        }
    }

    fn same_or_any(&mut self, node: usize) -> usize {
        if self.random.random_ratio(2, 3) { node } else { self.all.ports.pick(&mut self.random) }
    }

    fn sweep_call(&self, from: u64, to: u64, value: u128) -> Value {
        let (opening, input) = (&self.all.corner.opening, Bytes::from(sweep_input(from, to)));
        let (sender, value) = (opening.wallets[self.wallet].0, U128::from(value));
        json!({"from": sender, "to": opening.lockers, "input": input, "value": value})
    }

    /// The nonce and the gas limit.
    async fn ask_terms(
        &mut self,
        node: usize,
        from: u64,
        to: u64,
        value: u128,
    ) -> Option<(u64, u64)> {
        let (sweep, is_fill) = (self.sweep_call(from, to, value), self.random.random());
        let count = ("eth_getTransactionCount", json!([sweep["from"], "pending"]));
        let calls = match is_fill {
            true => vec![(FILL, json!([sweep]))],
            false => vec![count, ("eth_estimateGas", json!([sweep]))],
        };
        let (span, results) = self.all.ports.read::<Value>(node, &calls, Asked::Head).await?;
        let terms = match is_fill {
            true => [&results[0]["tx"]["nonce"], &results[0]["tx"]["gas"]],
            false => [&results[0], &results[1]],
        };
        let [nonce, gas] = terms.map(|it| number(it).try_into().unwrap_or(u64::MAX));
        let estimated = Estimated { span, is_fill, wallet: self.wallet, from, to, nonce, gas };
        self.all.ports.recorder.put(Event::Estimated(estimated));
        Some((nonce, gas))
    }

    async fn call_at_head(&mut self, node: usize, from: u64, to: u64) {
        let pending = self.random.random();
        let call =
            json!([self.sweep_call(from, to, 0), if pending { "pending" } else { "latest" }]);
        let (ports, calls) =
            (&self.all.ports, [("eth_call", call), ("eth_blockNumber", json!([]))]);
        if let Some((span, results)) = ports.read::<Value>(node, &calls, Asked::Head).await {
            let (returned, block) = (returned(&results[0]), number(&results[1]) as u64);
            ports.recorder.put(Event::Called(Called { span, block, pending, from, to, returned }));
        }
    }
}
