//! Calls that got no result.

use super::*;
use crate::faults::record::{Asked, Failed, Lack};

const SECOND: u64 = 1_000_000;

fn failed(start: u64, asked: Asked, code: Option<i64>) -> Event {
    let lack =
        code.map_or(Lack::Null, |code| Lack::Error { code, message: "it cannot catch up".into() });
    Event::Failed(Failed { span: span(1, start), method: "eth_getLogs".into(), asked, lack })
}

#[test]
fn no_read_denies_what_has_a_receipt() {
    for code in [None, Some(-32_000), Some(-32_602), Some(4100)] {
        assert_eq!(broken_with([failed(34, Asked::Block(3), code)]), []);
        for asked in [Asked::Block(3), Asked::Head, Asked::Past] {
            assert_eq!(broken_with([failed(36, asked, code)]), [NoFalseNone], "{asked:?} {code:?}");
        }
    }
    assert_eq!(broken_with([failed(36, Asked::Past, Some(-32_002))]), []);
}

#[test]
fn a_send_gets_only_the_errors_that_the_manual_has_for_it() {
    for answer in
        [error(5, "transaction takes too long"), error(-32_603, "internal"), error(4100, "no key")]
    {
        assert_eq!(broken_with([sent(3, 1, 50, answer)]), [AdvisoryHints]);
    }
}

/// Node 1 gives a quick receipt every tenth of a second, from the first second to the tenth, but for `gap`.
fn broken_beside_receipts(gap: std::ops::Range<u64>, more: &[Event]) -> Vec<Promise> {
    let payment = |(nonce, tenth): (u64, u64)| {
        let (id, number) = (nonce + 10, nonce + 2);
        let paid = sent(id, 1, tenth * SECOND / 10, receipt(id, number, &[]));
        let Event::Block(block) = block(number, &[id]) else { unreachable!() };
        [
            signed(id, 0, nonce, 1, Action::Pay { to: 1 }),
            paid,
            Event::Block(Block { time_ms: None, ..block }),
        ]
    };
    let payments = (2..).zip((10..100).filter(|it| !gap.contains(it))).flat_map(payment);
    let mut broken = broken_with(payments.chain(more.iter().cloned()));
    // The payer cannot afford so many.
    broken.retain(|it| *it != MoneyConserved);
    broken
}

#[test]
fn a_node_that_is_seen_to_be_well_turns_nothing_away() {
    let not_taken = error(5, "the node is behind, and did not take this copy of the transaction");
    let fault = Event::Fault { at: SECOND, kind: "empty".into(), nodes: vec![2], held_ms: 1 };
    for call in [
        sent(3, 1, 6 * SECOND, not_taken),
        sent(3, 1, 6 * SECOND, error(-32_000, "txpool is full")),
        failed(6 * SECOND, Asked::Head, Some(-32_002)),
    ] {
        assert_eq!(broken_beside_receipts(0..0, &[call.clone(), fault.clone()]), [ServesWhenWell]);
        assert_eq!(broken_beside_receipts(40..43, std::slice::from_ref(&call)), []);
        let not_back = [call.clone(), fault.clone(), Event::Whole { at: 4 * SECOND }];
        assert_eq!(broken_beside_receipts(0..0, &not_back), []);
        assert_eq!(broken_beside_receipts(0..0, &[call, Event::Unwatched]), []);
    }
}

#[test]
fn a_command_fails_only_if_something_else_has() {
    let declined = Event::Declined { during: 100..200, command: "install-contracts".into() };
    assert_eq!(broken_with([declined.clone()]), [ServesWhenWell]);
    assert_eq!(broken_with([declined, Event::Shaken { after: 150, by: 160 }]), []);
}
