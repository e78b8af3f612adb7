//! Locker 4 is filled in block 3, by wallet 0's second payment. That is sent at 30, and has its receipt at 35.

use super::*;
use crate::faults::record::{Asked, Estimated, Failed, Lack};

/// What a sweep from locker 4 to the empty 5 needs, before block 3 and after it.
const FROM_EMPTY: u64 = 46_913;
pub(super) const FROM_FULL: u64 = 49_713;

pub(super) fn estimated(start: u64, nonce: u64, gas: u64) -> Estimated {
    Estimated { span: span(1, start), is_fill: false, wallet: 0, from: 4, to: 5, nonce, gas }
}

fn holds(estimated: Estimated) -> bool {
    let broken = broken_with([Event::Estimated(estimated)]);
    assert!(broken.is_empty() || broken == [EstimatesAreEnough], "{broken:?}");
    broken.is_empty()
}

#[test]
fn an_estimate_is_enough_and_near_the_least() {
    let most = FROM_FULL + 2_400 + FROM_FULL / 60;
    let limits = [FROM_FULL - 1, FROM_FULL, most, most + 1];
    assert_eq!(limits.map(|gas| holds(estimated(100, 2, gas))), [false, true, true, false]);
    let fill = |gas| holds(Estimated { is_fill: true, ..estimated(100, 2, gas) });
    assert_eq!(limits.map(fill), [false, true, true, true]);
    let into_full = |gas| holds(Estimated { from: 5, to: 4, ..estimated(100, 2, gas) });
    assert_eq!([29_812, 29_813, FROM_EMPTY].map(into_full), [false, true, false]);
}

#[test]
fn an_estimate_and_its_nonce_are_of_one_block_that_is_neither_stale_nor_yet_to_come() {
    assert_eq!([34, 36].map(|at| holds(estimated(at, 1, FROM_EMPTY))), [true, false]);
    assert_eq!([24, 25].map(|at| holds(estimated(at, 2, FROM_FULL))), [false, true]);
    assert!(!holds(estimated(32, 2, FROM_EMPTY)));
    assert!(!holds(estimated(100, 3, FROM_FULL)));
}

#[test]
fn a_payment_does_not_run_out_of_its_estimate() {
    let paid = |estimate, succeeded| {
        let Event::Signed(signed) = signed(4, 0, 2, 1, Action::Sweep { from: 4, to: 5 }) else {
            unreachable!()
        };
        let logged: &[u128] = if succeeded { &[8, 8] } else { &[] };
        let Answer::Receipt(receipt) = receipt(4, 4, logged) else { unreachable!() };
        let sent = sent(4, 3, 800, Answer::Receipt(Receipt { succeeded, ..receipt }));
        broken_with([Event::Signed(Signed { estimate, ..signed }), sent, block(4, &[4])])
    };
    assert_eq!(paid(Some(FROM_FULL), true), []);
    assert_eq!(paid(Some(FROM_EMPTY), false), [EstimatesAreEnough]);
    assert_eq!(paid(None, false), [AdvisoryHints]);
}

#[test]
fn a_call_at_pending_covers_receipts() {
    let at = |start| {
        let Event::Called(called) = called(2, 4, 5, [0, 0]) else { unreachable!() };
        broken_with([Event::Called(Called { span: span(3, start), pending: true, ..called })])
    };
    assert_eq!([34, 36].map(at), [vec![], vec![PendingCoversReceipts]]);
}

#[test]
fn a_fill_may_be_put_off_but_its_payment_is_not_blamed() {
    let failed = |method: &str, message: &str| {
        let (method, lack) = (method.into(), Lack::Error { code: 3, message: message.into() });
        broken_with([Event::Failed(Failed {
            span: span(1, 100),
            method,
            asked: Asked::Head,
            lack,
        })])
    };
    let (fill, busy) = ("eth_fillTransaction", "not filled in: server busy: timed out; retry");
    assert_eq!(failed(fill, busy), []);
    assert_eq!(failed("eth_estimateGas", busy), [NoFalseNone]);
    assert_eq!(failed(fill, "execution reverted"), [NoFalseNone]);
    assert_eq!(failed(fill, "not filled in: insufficient funds for transfer"), [NoFalseNone]);
}
