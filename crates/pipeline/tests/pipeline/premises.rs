//! A refusal stands only if a second record has every value that it read.

use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_types::{Account, Allowed, Key, Right, Rules, Value};

use crate::cluster::{Cluster, ms, pay};

/// The first wallet's payment is refused with these `words`, unless any of the `keys` is disputed.
fn assert_rests_on(keys: &[Key], words: &str, start: impl Fn() -> Cluster) {
    for disputed in keys.iter().copied().map(Some).chain([None]) {
        let mut cluster = start();
        cluster.run_for(ms(1500));
        cluster.rig.desk.disputed = disputed;
        let id = cluster.send(0, pay);
        cluster.settle();
        let fate = &cluster.fates[id];
        let is_judged = fate.refusal().unwrap().to_string().contains(words);
        assert!(
            if disputed.is_some() { fate.is_shed() } else { is_judged },
            "{disputed:?}: {fate:?}"
        );
    }
}

fn account() -> Key {
    Key::Account(Wallet::new(0).address)
}

#[test]
fn a_refusal_for_lateness_rests_on_the_nonce() {
    assert_rests_on(&[account()], "transaction expired", || {
        let mut cluster = Cluster::new(&[0], 1);
        cluster.wallets[0].set_deadline(1);
        cluster
    });
}

#[test]
fn a_refusal_of_an_unlisted_sender_rests_on_its_rights_and_its_nonce() {
    assert_rests_on(&[Right::key(Wallet::new(0).address), account()], "not authorized", || {
        let mut cluster = Cluster::new(&[0], 1);
        let rules = Rules { revision: 1, senders: Allowed::Listed, ..SPEC.first_rules() };
        cluster.rig.desk.rules = Some(rules);
        cluster
    });
}

#[test]
fn a_refusal_of_a_contract_as_sender_rests_on_its_code() {
    let mut state = contract(Wallet::new(0).address, &[0x5f, 0]);
    for (_, value) in &mut state {
        if let Value::Account(Account { balance, nonce, .. }) = value {
            (*balance, *nonce) = (alloy_primitives::U256::from(1u128 << 80), 0);
        }
    }
    let keys = state.each_ref().map(|it| it.0);
    assert_rests_on(&keys, "sender not an eoa", || Cluster::with_state(&[0], 1, state.clone()));
}
