//! A node's lag counts blocks, however many share a pass.

use forewarn_consensus::{Event, LogWrite};
use forewarn_replication::apply::Mailbox;
use forewarn_types::{Entry, LogId, Payload};

#[test]
fn lag_is_the_passed_blocks_that_are_not_applied_and_the_entries_that_have_not_come() {
    let mut mailbox = Mailbox::<()>::new(0);
    let entry = |index, payload| Entry { id: LogId { term: 1, index }, payload };
    let block = |number| entry(number, Payload::Block { number, bytes: Default::default() });
    let pass = |index, through| entry(index, Payload::Pass { through });
    let entries = (1..=10).map(block).chain([pass(11, 8), pass(12, 10)]);
    mailbox.note_write(&LogWrite::Append(entries.collect()));
    mailbox.hear(&Event::Decided(10));
    assert_eq!(mailbox.lag(0, 10), 0, "they wait for their check");
    mailbox.hear(&Event::Decided(11));
    assert_eq!([0, 3, 8].map(|head| mailbox.lag(head, 11)), [8, 5, 0]);

    mailbox.note_write(&LogWrite::TruncateAfter(11));
    mailbox.note_write(&LogWrite::Append(vec![entry(12, Payload::NoOp)]));
    mailbox.hear(&Event::Decided(12));
    assert_eq!([12, 15].map(|commit| mailbox.lag(8, commit)), [0, 3]);
}
