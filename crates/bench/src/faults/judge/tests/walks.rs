//! Statements and feeds, of the payer's two transfers.

use super::*;
use crate::faults::record::{Page, Transfer, Walk};

/// The one in that block.
pub(super) fn transfer(block: u64) -> Shown {
    let (to, value) = if block == 2 { (PAYEE, 500) } else { (LOCKERS, 7) };
    let (block_hash, hash) = (hash(block), hash(98 + block));
    Shown::Transfer(Transfer { block, block_hash, index: 0, hash, from: PAYER, to, value })
}

/// Each page has the transfers of those blocks, and the last says that there are no more.
pub(super) fn walk(way: Way, start: u64, pages: &[&[u64]]) -> Event {
    let page = |(at, blocks): (usize, &&[u64])| {
        let shown = blocks.iter().copied().map(transfer).collect();
        Page { span: span(at, start), shown, is_last: at + 1 == pages.len() }
    };
    let wanted = Wanted::Transfers { account: PAYER, is_inward: None };
    Event::Walk(Walk { wanted, first: 2, way, pages: pages.iter().enumerate().map(page).collect() })
}

#[test]
fn pages_skip_and_repeat_nothing_and_end_only_after_all_that_had_a_receipt() {
    for (way, promise) in [(Way::Ascending, StatementsAreExact), (Way::Following, CursorsResume)] {
        let broken = |start, pages: &[&[u64]]| broken_with([walk(way, start, pages)]);
        assert_eq!([broken(100, &[&[2], &[], &[3]]), broken(34, &[&[2]])], [[]; 2]);
        for wrong in [&[&[3][..]][..], &[&[2], &[2, 3]], &[&[3, 2]], &[&[2]], &[&[]], &[&[2, 3, 4]]]
        {
            assert_eq!(broken(36, wrong), [promise], "{wrong:?}");
        }
    }
}

#[test]
fn a_statement_that_goes_back_begins_at_the_newest_receipt_and_reaches_its_first_block() {
    let broken = |start, pages: &[&[u64]]| broken_with([walk(Way::Descending, start, pages)]);
    assert_eq!([broken(34, &[&[2]]), broken(34, &[&[], &[3, 2]]), broken(1, &[&[]])], [[]; 3]);
    for wrong in [&[&[2][..]][..], &[&[3]], &[&[3], &[3, 2]], &[&[2, 3]], &[&[]], &[&[4, 3, 2]]] {
        assert_eq!(broken(36, wrong), [StatementsAreExact], "{wrong:?}");
    }
}

#[test]
fn a_statement_has_only_its_own_accounts_transfers_in_its_direction() {
    let broken = |account, is_inward, blocks: &[u64]| {
        let Event::Walk(walk) = walk(Way::Ascending, 100, &[blocks]) else { unreachable!() };
        broken_with([Event::Walk(Walk {
            wanted: Wanted::Transfers { account, is_inward },
            ..walk
        })])
    };
    assert_eq!([broken(PAYEE, Some(true), &[2]), broken(PAYER, Some(true), &[])], [[]; 2]);
    let wrong = [broken(PAYEE, None, &[2, 3]), broken(PAYEE, Some(false), &[2])];
    assert_eq!(wrong, [[StatementsAreExact]; 2]);
}
