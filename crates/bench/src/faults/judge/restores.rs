//! Judges a cluster that was restored from the archives. It must have every block that a node had dropped, the model's
//! state and transfers as of its last block, and the newest orders.

use super::history::History;
use super::orders::Orders;
use super::{Promise, Verdict};
use crate::faults::record::{Restored, Revived, Wanted};

pub(super) fn restore(
    history: &History,
    orders: &Orders,
    restored: &Restored,
    verdict: &mut Verdict,
) {
    let mut check =
        |held, what: &dyn Fn() -> String| verdict.check(Promise::ArchivesRestore, held, what);
    let (Restored { trimmed_to, cluster }, opening) = (restored, history.opening);
    let Revived { block, shared, base_fee, values, statement, knows_last_cursor, knocks } =
        match cluster {
            Ok(cluster) => cluster,
            // Archives that no node relies on yet promise nothing.
            Err(_) if *trimmed_to < opening.block => return,
            Err(complaint) => {
                return check(false, &|| {
                    format!("nodes have dropped block {trimmed_to}, but {complaint}")
                });
            }
        };
    check(block >= trimmed_to, &|| {
        format!("it ends at block {block}, and nodes have dropped {trimmed_to}")
    });
    let hash = history.blocks.get(&shared.0).map(|it| it.hash);
    check(hash == Some(shared.1), &|| format!("it has the block {shared:?}, not {hash:?}"));
    for &(item, value) in values {
        let right = history.value(item, *block);
        check(value == right, &|| format!("{item:?} is {value}, but in block {block} was {right}"));
    }

    let wanted = Wanted::Transfers { account: opening.lockers, is_inward: None };
    let due = history.events(opening.block + 1, &wanted).take_while(|(at, _)| at <= block);
    let due = Vec::from_iter(due.map(|(_, transfer)| transfer));
    check(*statement == due, &|| {
        let at = statement.iter().zip(&due).take_while(|(shown, due)| shown == due).count();
        format!("transfer {at} is {:?}, not {:?}", statement.get(at), due.get(at))
    });
    let has_all = history.blocks.keys().next_back() <= Some(block);
    check(*knows_last_cursor == has_all, &|| {
        format!("it ends at block {block}, and knows the last block's cursor: {knows_last_cursor}")
    });

    let rules = orders.last_rules();
    check(*base_fee == rules.base_fee, &|| format!("its base fee is {base_fee}, after {rules:?}"));
    for knocked in knocks {
        let dismissal = orders.dismissal(knocked.guest);
        check(knocked.served.is_some() == dismissal.is_none(), &|| {
            format!("{knocked:?}, with a key that was ended in {dismissal:?}")
        });
    }
}
