//! What a node reads when its log is trimmed, so that only its sums and a scan can judge its store.

use std::time::{Duration, Instant};

use alloy_primitives::U256;
use forewarn_ledger::Ledger;
use forewarn_ledger::testing::{TestChain, register_slot};
use forewarn_types::{Value, Write};

/// At block 2.
fn trimmed() -> TestChain {
    let mut chain = TestChain::new([], TestChain::WITH_SUMS);
    (0..2).for_each(|_| drop(chain.commit([])));
    forewarn_store::Checkpoint::hollow(&chain.data_dir().join("genesis")).unwrap();
    chain.ledger.confirm_reads(|| {});
    chain
}

fn invent(ledger: &Ledger) {
    let rot = Write { key: register_slot(1), old: Value::Absent, new: Value::slot(U256::ONE) };
    ledger.store().apply(ledger.position(), &[rot]).unwrap();
}

fn read(ledger: &Ledger) -> Option<Value> {
    ledger.at(1).unwrap().value(&register_slot(1)).ok()
}

fn wait_until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(90));
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn in_a_halt_and_after_it_a_sound_store_is_read_and_a_wrong_one_is_kept_but_not_read() {
    for doubted in [u64::MAX, 2, 1] {
        let TestChain { ledger, .. } = &trimmed();
        ledger.doubt_through(doubted);
        assert_eq!(read(ledger), Some(Value::Absent), "{doubted}");

        let TestChain { ledger, .. } = &trimmed();
        ledger.doubt_through(doubted);
        invent(ledger);
        assert_eq!(read(ledger), None, "{doubted}");
        wait_until(|| {
            ledger.state().root_mismatch().is_some() && ledger.state().sums_claim().is_none()
        });
        assert_eq!(read(ledger), None, "{doubted}");
        assert!(!ledger.is_unsound());
        assert_eq!(ledger.root_alarm().is_some(), doubted == 1);
    }
}

#[test]
fn a_store_that_goes_wrong_after_its_scan_gives_no_wrong_read_and_is_given_up() {
    let TestChain { ledger, .. } = &trimmed();
    invent(ledger);
    assert_eq!(read(ledger), None);
    wait_until(|| ledger.is_unsound());
}
