//! Judges what an operator's orders did. Each takes effect while its command runs, and holds until the next.

use std::ops::Range;

use foldhash::HashMap;

use super::history::History;
use super::{Promise, Verdict};
use crate::faults::record::{Answer, Event, Knocked, Rules};

/// How the refusal of a sender who is not listed begins.
pub(super) const BARRED: &str = "sender account not authorized to send";

pub(super) struct Orders {
    /// In order, each after the time in which it was given. The first are the genesis's.
    rules: Vec<(Range<u64>, Rules)>,
    dismissals: HashMap<usize, Range<u64>>,
}

impl Orders {
    pub fn new(history: &History, events: &[Event]) -> Self {
        let first = Rules { base_fee: history.opening.gas_price, barred: None };
        let mut orders = Self { rules: vec![(0..0, first)], dismissals: HashMap::default() };
        for event in events {
            match event {
                Event::Ruled { during, rules } => orders.rules.push((during.clone(), *rules)),
                Event::Dismissed { during, guest } => {
                    _ = orders.dismissals.insert(*guest, during.clone())
                }
                _ => {}
            }
        }
        orders
    }

    pub fn last_rules(&self) -> Rules {
        self.rules.last().expect("the genesis has rules").1
    }

    /// When a guest's key was ended. For a caller with none, that is at the start.
    pub fn dismissal(&self, guest: Option<usize>) -> Option<Range<u64>> {
        guest.map_or(Some(0..0), |guest| self.dismissals.get(&guest).cloned())
    }

    /// All that may have held at some moment of that time.
    fn rules_in(&self, time: Range<u64>) -> impl Iterator<Item = Rules> {
        let first = self.rules.partition_point(|(given, _)| given.end <= time.start) - 1;
        self.rules[first..]
            .iter()
            .take_while(move |(given, _)| given.start <= time.end)
            .map(|it| it.1)
    }

    /// Each block has rules that held while it was made, and a sender is refused only while it is barred.
    pub fn rules(&self, history: &History, verdict: &mut Verdict) {
        for (&number, block) in &history.blocks {
            let made =
                history.not_before(number)..history.receipted.reached(number).unwrap_or(u64::MAX);
            let wallets =
                || block.ours.iter().map(|(_, id)| history.transactions[id].signed.wallet);
            let fits = |rules: Rules| {
                block.base_fee.is_none_or(|it| rules.base_fee == it.into())
                    && wallets().all(|wallet| Some(wallet) != rules.barred)
            };
            verdict.check(Promise::RulesHold, self.rules_in(made.clone()).any(fits), || {
                format!("{block:?} fits none of {:?}", Vec::from_iter(self.rules_in(made)))
            });
        }
        for transaction in history.transactions.values() {
            let wallet = Some(transaction.signed.wallet);
            for sent in &transaction.sends {
                if matches!(&sent.answer, Answer::Error { message, .. } if message.starts_with(BARRED))
                {
                    let mut rules = self.rules_in(transaction.first_sent()..sent.span.end);
                    verdict.check(Promise::RulesHold, rules.any(|it| it.barred == wallet), || {
                        format!("{sent:?}, though wallet {wallet:?} could send")
                    });
                }
            }
        }
    }

    /// A node that has missed a dismissal may show the blocks that it has, but none that was made after it.
    pub fn knock(&self, history: &History, knocked: &Knocked, verdict: &mut Verdict) {
        let dismissal = self.dismissal(knocked.guest);
        let is_right = match (knocked.served, &dismissal) {
            (Some(block), Some(dismissal)) => {
                block < history.opening.block || history.not_before(block) < dismissal.end
            }
            (None, Some(dismissal)) => dismissal.start <= knocked.span.end,
            (served, None) => served.is_some(),
        };
        verdict.check(Promise::EndedKeysStayEnded, is_right, || {
            format!("{knocked:?}, with a key that was ended in {dismissal:?}")
        });
    }
}
