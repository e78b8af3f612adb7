//! Changes of rules, ended keys, and what a restored cluster keeps.

use super::*;
use crate::faults::record::{Knocked, Restored, Revived, Rules};

fn ruled(start: u64, base_fee: u128, barred: Option<usize>) -> Event {
    Event::Ruled { during: start..start + 4, rules: Rules { base_fee, barred } }
}

fn dismissed(start: u64) -> Event {
    Event::Dismissed { during: start..start + 4, guest: 0 }
}

fn knocked(guest: Option<usize>, served: Option<u64>) -> Knocked {
    Knocked { span: span(1, 100), guest, served }
}

/// Block 3 is made between 30 and 35.
#[test]
fn a_block_has_the_base_fee_that_was_ordered_when_it_was_made() {
    let with_the_old_fee = |order: Event| {
        let mut events = [honest(), vec![order]].concat();
        for event in &mut events {
            if let Event::Block(block) = event {
                block.base_fee = Some(1);
            }
        }
        judge(&events).unwrap().broken()
    };
    assert_eq!([27, 40].map(|at| with_the_old_fee(ruled(at, 2, None))), [[]; 2]);
    assert_eq!(with_the_old_fee(ruled(25, 2, None)), [RulesHold]);
    let unordered = broken_by_edit(|event| {
        if let Event::Block(block @ Block { number: 1, .. }) = event {
            block.base_fee = Some(2);
        }
    });
    assert_eq!(unordered, [RulesHold]);
}

#[test]
fn a_barred_wallet_does_not_pay_and_no_other_is_refused() {
    assert_eq!([27, 25].map(|at| broken_with([ruled(at, 1, Some(0))])), [vec![], vec![RulesHold]]);
    let refused_after = |orders: &[Event]| {
        let refusal = error(-32_000, "sender account not authorized to send transactions");
        let call = [signed(4, 1, 0, 1, Action::Pay { to: 0 }), sent(4, 1, 80, refusal)];
        broken_with([orders, &call].concat())
    };
    let bar = |at| ruled(at, 1, Some(1));
    assert_eq!([refused_after(&[bar(50)]), refused_after(&[bar(50), ruled(78, 1, None)])], [[]; 2]);
    for orders in
        [vec![], vec![bar(90)], vec![ruled(50, 1, Some(0))], vec![bar(50), ruled(60, 1, None)]]
    {
        assert_eq!(refused_after(&orders), [RulesHold], "{orders:?}");
    }
}

#[test]
fn an_ended_key_sees_no_later_block_and_another_is_not_refused() {
    let broken =
        |at, guest, served| broken_with([dismissed(at), Event::Knocked(knocked(guest, served))]);
    for (at, guest, served) in [
        (20, Some(0), Some(2)),
        (20, Some(0), None),
        (27, Some(0), Some(3)),
        (20, Some(1), Some(3)),
        (20, None, None),
    ] {
        assert_eq!(broken(at, guest, served), []);
    }
    for (at, guest, served) in
        [(20, Some(0), Some(3)), (200, Some(0), None), (20, Some(1), None), (20, None, Some(1))]
    {
        assert_eq!(broken(at, guest, served), [EndedKeysStayEnded], "{at} {guest:?} {served:?}");
    }
}

#[test]
fn a_restored_cluster_has_its_blocks_their_state_and_the_newest_orders() {
    let broken = |trimmed_to, cluster| {
        broken_with([
            dismissed(800),
            ruled(800, 2, None),
            Event::Restored(Restored { trimmed_to, cluster }),
        ])
    };
    let whole = Revived {
        block: 3,
        shared: (3, hash(3)),
        base_fee: 2,
        values: vec![(Item::Locker(4), 7)],
        statement: vec![walks::transfer(3)],
        knows_last_cursor: true,
        knocks: vec![knocked(Some(0), None), knocked(Some(1), Some(4))],
    };
    let shorter = Revived {
        block: 2,
        shared: (2, hash(2)),
        values: vec![(Item::Locker(4), 0)],
        statement: Vec::new(),
        knows_last_cursor: false,
        ..whole.clone()
    };
    let fine = [
        broken(3, Ok(whole.clone())),
        broken(2, Ok(shorter.clone())),
        broken(0, Err("empty".into())),
    ];
    assert_eq!(fine, [[]; 3]);
    assert_eq!(
        [broken(3, Ok(shorter.clone())), broken(2, Err("no head".into()))],
        [[ArchivesRestore]; 2]
    );
    for wrong in [
        Revived { shared: (3, hash(9)), ..whole.clone() },
        Revived { base_fee: 1, ..whole.clone() },
        Revived { values: shorter.values.clone(), ..whole.clone() },
        Revived { statement: Vec::new(), ..whole.clone() },
        Revived { knows_last_cursor: false, ..whole.clone() },
        Revived { knows_last_cursor: true, ..shorter },
        Revived { knocks: vec![knocked(Some(0), Some(4))], ..whole.clone() },
        Revived { knocks: vec![knocked(Some(1), None)], ..whole },
    ] {
        assert_eq!(broken(2, Ok(wrong.clone())), [ArchivesRestore], "{wrong:?}");
    }
}
