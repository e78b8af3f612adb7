use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;
use crate::load::{Confirm, Pace, SECOND_US, Settings, Shard, Stream};
use crate::wallets::Signer;
use crate::workload::Kind;
use crate::world::Recipe;

/// Of two wallets.
fn book(senders: Senders, tries: Option<Tries>) -> Book {
    let recipe = Recipe { workloads: vec![Kind::Transfer], wallets: 2, slots: 0, seed: 1 };
    let (world, pace) = (Arc::new(World::new(recipe)), Pace::Beside { rate: 1.0 });
    let quirks = Quirks { tries, ..Quirks::default() };
    let settings = Settings {
        endpoints: Vec::new(),
        streams: vec![Stream { part: 0, method: 0, pace, senders, turn: 1, quirks, library: None }],
        confirm: Confirm::Sync,
        first_deadline_ms: None,
        after_refusal: AfterRefusal::Fill,
        batch_calls_max: 1,
        alone_one_in: None,
        connections_max: 1,
        websocket: false,
        is_balanced: false,
        queued_max: usize::MAX,
        lookups: Default::default(),
        timeout: Duration::from_secs(15),
        threads: 1,
        shard: Shard { index: 0, count: 1 },
        seed: 1,
        first_nonces: vec![Some(0); 2],
    };
    let signer = Signer::new(&world.wallets, 1);
    Book::new(Arc::new(Shared { world, signer, settings, epoch: Instant::now() }), 0)
}

fn full() -> RpcError {
    RpcError { code: -32005, message: "txpool is full".into(), data: ().into() }
}

#[test]
fn a_payment_that_was_sent_as_its_time_ran_out_still_has_its_refusal_noted() {
    let mut book = book(Senders::Waiting, None);
    for sender in 0..2 {
        book.open(0, Some(Payment { sender, ..Payment::default() }), 0);
        let record = &mut book.records[sender as usize];
        (record.sent, record.hash) = (Some((14 * SECOND_US, 0)), B256::repeat_byte(1));
    }
    assert!(book.expire(15 * SECOND_US), "their verdicts are awaited");
    book.fail(0, &full(), 16 * SECOND_US);
    assert!(!book.expire(29 * SECOND_US));
    let ends = book.records.iter().map(|it| (it.is_undecided(), it.refused_late));
    assert!(ends.eq([(true, true), (true, false)]));
}

/// Refuses wallet 0's first payment at once, up to eight times. Returns when each try fell due, in ms.
fn refuse_each_try(book: &mut Book) -> Vec<u64> {
    (0..2).for_each(|_| book.open(0, Some(Payment::default()), 0));
    let (mut id, mut times_ms) = (0, Vec::new());
    while times_ms.len() < 8 {
        let Record { due_us, first_due_us, nonce, .. } = book.records[id];
        assert_eq!((first_due_us, nonce), (0, 0));
        times_ms.push(due_us / 1_000);
        book.fail(id, &full(), due_us);
        if book.next_resend_us() == u64::MAX {
            break;
        }
        let mut random = SmallRng::seed_from_u64(1);
        assert!((0..50).all(|_| book.roster.draw(Some(0), &mut random) != Some(0)), "it is held");
        book.resend();
        id = book.records.len() - 1;
    }
    times_ms
}

#[test]
fn a_sender_that_gives_up_leaves_the_nonce_to_its_next_payment() {
    let mut book = book(Senders::Crowd, Some(Tries::AtMost(3)));
    assert_eq!(refuse_each_try(&mut book), [0, 100, 300]);
    book.open(0, Some(Payment::default()), SECOND_US);
    assert_eq!(book.records.last().unwrap().nonce, 0);
}

#[test]
fn a_persistent_sender_keeps_its_nonce_and_the_backlog_is_bounded() {
    let mut book = book(Senders::Crowd, Some(Tries::UntilTaken));
    assert_eq!(refuse_each_try(&mut book), [0, 100, 300, 700, 1_500, 2_300, 3_100, 3_900]);
    book.held_max = 1;
    book.fail(book.records.len() - 1, &full(), 5 * SECOND_US);
    book.open(0, Some(Payment { sender: 1, ..Payment::default() }), 5 * SECOND_US);
    assert_eq!(book.records.last().unwrap().fate, Fate::Unsent);
}
