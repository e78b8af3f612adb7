//! The schedule of the chain's rules.

use forewarn_cluster::{ClusterState, Command, Head, Order, Orderer, Outcome, RuleChange};
use forewarn_types::{Allowed, Fork, Rules, SystemCall};
use proptest::prelude::*;

const FIRST: Rules = Rules {
    revision: 0,
    fork: Fork::Cancun,
    base_fee: 7,
    block_gas_limit: 1 << 30,
    senders: Allowed::Anyone,
    deployers: Allowed::Anyone,
};

/// The state, and the last block's time and rules.
#[derive(Default)]
struct Chain(ClusterState, u64, Option<Rules>);

impl Chain {
    fn order(&mut self, command: impl FnOnce(Head) -> Command) -> Outcome<bool> {
        let command = command(Head { time_ms: self.1, rules: self.2.unwrap_or(FIRST) });
        // No order may go by this clock.
        let order = Order { by: Orderer::Operator, at_ms: u64::MAX, command };
        let changes = self.0.would_change(&order)?;
        self.0.apply(1, &order).map(|()| changes)
    }

    fn change(&mut self, change: RuleChange, at_ms: Option<u64>) -> Outcome<bool> {
        self.order(|head| Command::ChangeRules(change, at_ms, head))
    }

    fn block_at(&mut self, time_ms: u64) -> (Fork, u64) {
        (self.1, self.2) = (time_ms, self.0.rulebook().for_block(self.2, time_ms));
        let Rules { fork, base_fee, .. } = self.2.unwrap_or(FIRST);
        (fork, base_fee)
    }
}

fn fee(wei: u64) -> RuleChange {
    RuleChange { base_fee: Some(wei), ..RuleChange::default() }
}

fn fork(fork: Fork) -> RuleChange {
    RuleChange { fork: Some(fork), ..RuleChange::default() }
}

#[test]
fn scheduled_changes_come_at_their_time_on_top_of_those_that_were_put_before_them() {
    let mut chain = Chain::default();
    for (change, at_ms) in [
        (fork(Fork::Osaka), Some(200)),
        (fee(9), Some(200)),
        (fork(Fork::Prague), Some(100)),
        (fee(8), None),
    ] {
        assert_eq!([(); 2].map(|()| chain.change(change, at_ms)), [Ok(true), Ok(false)]);
    }
    let expected = [(Fork::Cancun, 8), (Fork::Prague, 8), (Fork::Prague, 8), (Fork::Osaka, 9)];
    assert_eq!([99, 100, 199, 200].map(|time_ms| chain.block_at(time_ms)), expected);
    assert_eq!(chain.change(fee(9), Some(200)), Ok(false));
    assert!(chain.change(fee(1), Some(200)).unwrap_err().contains("has passed"));
    assert!(chain.change(fork(Fork::Prague), None).unwrap_err().contains("cannot go back"));
}

#[test]
fn a_cancellation_that_commits_too_late_takes_back_all_but_the_fork() {
    for (time_ms, fork) in [(99, Fork::Cancun), (100, Fork::Osaka)] {
        let mut chain = Chain::default();
        chain.change(RuleChange { fork: Some(Fork::Osaka), ..fee(9) }, Some(100)).unwrap();
        chain.block_at(time_ms);
        chain.order(|_| Command::CancelRules(Head { time_ms: 98, rules: FIRST })).unwrap();
        assert_eq!(chain.block_at(101), (fork, 7));
    }
}

#[test]
fn the_schedule_is_bounded_and_outlasts_any_number_of_other_changes() {
    let mut chain = Chain::default();
    (1..=8).for_each(|nth| assert_eq!(chain.change(fee(10 + nth), Some(nth << 20)), Ok(true)));
    assert!(chain.change(fee(1), Some(9 << 20)).unwrap_err().contains("scheduled already"));
    chain.order(|head| Command::CallSystem(SystemCall::default(), head)).unwrap();
    assert!(chain.block_at(1) == (Fork::Cancun, 7) && chain.2.is_some());
    for wei in 100..400 {
        chain.change(fee(wei), None).unwrap();
        assert_eq!(chain.block_at(wei).1, wei);
    }
    assert_eq!(chain.block_at(3 << 20).1, 13);
}

proptest! {
    /// The checker may have applied more orders than the leader had.
    #[test]
    fn a_checker_permits_what_a_leader_chose_and_no_other_fee(steps in prop::collection::vec((0..4, 0..30u64, 0..4u64), 1..40)) {
        let mut chain = Chain::default();
        for (kind, ahead, wei) in steps {
            let (head, parent) = (Head { time_ms: chain.1, rules: chain.2.unwrap_or(FIRST) }, chain.2);
            chain.block_at(chain.1 + 5 * wei);
            let _ = chain.order(|_| match kind {
                0 => Command::CancelRules(head),
                _ => Command::ChangeRules(fee(wei), (kind > 1).then_some(head.time_ms + ahead), head),
            });
            let permits = |named| chain.0.rulebook().permits(parent, chain.1, named);
            let spoilt = Some(Rules { base_fee: 99, ..chain.2.unwrap_or(FIRST) });
            prop_assert!(permits(chain.2) && !permits(spoilt) && permits(None) == parent.is_none());
            prop_assert!(!chain.0.rulebook().scheduled_after(chain.1).iter().any(|it| permits(Some(it.rules))));
        }
    }
}
