//! An honest record passes, and each way of doctoring it breaks the promise that it should.

mod estimates;
mod failures;
mod orders;
mod walks;

use alloy_primitives::{Address, B256};

use super::Promise::{self, *};
use super::judge;
use crate::faults::record::{
    Action, Answer, Batch, Block, Called, Cause, End, Event, Fate, Feed, Item, Log, Logs, LookedUp,
    Opening, Read, Receipt, Sent, Shown, Signed, Span, Status, Traced, VERSION, Wanted, Way,
};

const WEALTH: u128 = 1_000_000;
const BEGAN_MS: u64 = 1_800_000_000_000;
/// Long after every commit, when equal bytes get the original answer.
const LATER: u64 = 4_000_000;
const PAYER: Address = Address::with_last_byte(1);
const PAYEE: Address = Address::with_last_byte(2);
const LOCKERS: Address = Address::with_last_byte(3);
const GAS: u128 = 21_000;
/// Wallet 0's balance at the end.
const LEFT: u128 = WEALTH - 2 * GAS - 507;

fn hash(of: u64) -> B256 {
    B256::with_last_byte(of as u8)
}

fn signed(id: u64, wallet: usize, nonce: u64, value: u128, action: Action) -> Event {
    Event::Signed(Signed {
        id,
        hash: hash(100 + id),
        wallet,
        nonce,
        value,
        action,
        deadline_ms: None,
        estimate: None,
    })
}

fn span(node: usize, start: u64) -> Span {
    Span { node, start, end: start + 5 }
}

fn sent(id: u64, node: usize, start: u64, answer: Answer) -> Event {
    Event::Sent(Sent { id, span: span(node, start), answer })
}

fn receipt(id: u64, block: u64, logged: &[u128]) -> Answer {
    let (block_hash, logged) = (hash(block), logged.to_vec());
    let (hash, gas) = (hash(100 + id), GAS as u64);
    Answer::Receipt(Receipt { hash, block, block_hash, index: 0, succeeded: true, gas, logged })
}

fn duplicate(id: u64) -> Answer {
    Answer::Duplicate(Some(hash(100 + id)))
}

fn error(code: i64, message: &str) -> Answer {
    Answer::Error { code, message: message.into() }
}

fn too_low(state: u64) -> Answer {
    error(-32_000, &format!("nonce too low: address 0x01, tx: 0 state: {state}"))
}

fn too_poor(have: u128) -> Answer {
    error(-32_000, &format!("insufficient funds for gas * price + value: have {have} want 9"))
}

fn read(node: usize, start: u64, block: Option<u64>, values: &[(Item, u128)]) -> Read {
    let block = block.map(|number| (number, hash(number)));
    Read { span: span(node, start), block, latest: block.is_some(), values: values.to_vec() }
}

fn block(number: u64, ours: &[u64]) -> Event {
    let ours = (0..).zip(ours.iter().copied()).collect();
    let time_ms = Some(BEGAN_MS + number);
    Event::Block(Block {
        number,
        hash: hash(number),
        parent: hash(number - 1),
        time_ms,
        base_fee: None,
        ours,
    })
}

fn closing(balance: u128, locker: u128) -> Event {
    let wallets = [(Item::Balance(0), balance), (Item::Balance(1), 500)];
    let contract = [(Item::Locker(4), locker), (Item::Deposits, 7)];
    Event::Closing(read(0, 900, Some(3), &[wallets, contract].concat()))
}

fn head(number: u64) -> Shown {
    Shown::Head(number, hash(number))
}

/// Transaction 1's.
fn log() -> Log {
    Log { block: 3, block_hash: hash(3), index: 0, hash: hash(101), locker: 4, logged: vec![7, 7] }
}

/// Made on node 0 at `start`, with one delivery for each of `shown` once every block is receipted.
fn feed(is_filter: bool, start: u64, wanted: Wanted, shown: &[&[Shown]]) -> Event {
    let deliveries = shown.iter().map(|shown| (span(1, 100), shown.to_vec())).collect();
    Event::Feed(Feed { opened: span(0, start), is_filter, wanted, deliveries, end: End::Cut })
}

fn logs(first: u64, last: u64, lockers: &[u64], shown: &[Log]) -> Event {
    let (lockers, shown) = (lockers.to_vec(), shown.iter().cloned().map(Shown::Log).collect());
    Event::Logs(Logs { span: span(1, 100), first, last, latest: false, lockers, shown })
}

fn called(block: u64, from: u64, to: u64, returned: [u128; 2]) -> Event {
    Event::Called(Called {
        span: span(1, 100),
        block,
        pending: false,
        from,
        to,
        returned: returned.into(),
    })
}

fn batch(numbers: &[u64], nonce: u128, locker: u128) -> Event {
    let values = vec![(Item::Nonce(0), nonce), (Item::Locker(4), locker)];
    Event::Batch(Batch { span: span(1, 100), numbers: numbers.to_vec(), pending: false, values })
}

/// Transaction 0 pays wallet 1 in block 2, and beats its rival, 2. Transaction 1 fills a locker in
/// block 3. Transaction 3 spends too much. Node 0 gives the receipts.
fn honest() -> Vec<Event> {
    let wallets = vec![(PAYER, WEALTH), (PAYEE, 0)];
    let (version, lockers) = (VERSION, LOCKERS);
    vec![
        Event::Opening(Opening {
            version,
            seed: 1,
            began_ms: Some(BEGAN_MS),
            block: 1,
            gas_price: 1,
            lockers,
            wallets,
        }),
        signed(0, 0, 0, 500, Action::Pay { to: 1 }),
        signed(1, 0, 1, 7, Action::Sweep { from: 3, to: 4 }),
        signed(2, 0, 0, 600, Action::Pay { to: 1 }),
        signed(3, 1, 0, 400, Action::Pay { to: 0 }),
        sent(0, 0, 10, receipt(0, 2, &[])),
        sent(2, 1, 11, too_low(1)),
        sent(3, 1, 12, too_poor(0)),
        sent(1, 0, 30, receipt(1, 3, &[7, 7])),
        sent(0, 2, 40, duplicate(0)),
        sent(0, 2, LATER, receipt(0, 2, &[])),
        // A follower may lag.
        Event::Read(read(1, 50, Some(2), &[(Item::Balance(1), 500), (Item::Locker(4), 0)])),
        Event::LookedUp(LookedUp { id: 1, span: span(1, 32), receipt: None }),
        Event::Read(read(1, 70, None, &[(Item::Nonce(0), 2)])),
        Event::Audited { node: 0, flipped: false, complaint: None },
        block(1, &[]),
        block(2, &[0]),
        block(3, &[1]),
        closing(LEFT, 7),
        feed(false, 1, Wanted::Blocks, &[&[head(2)], &[head(3)]]),
        feed(true, 1, Wanted::Logs(vec![4]), &[&[Shown::Log(log())], &[]]),
        logs(1, 3, &[], &[log()]),
        called(3, 4, 5, [7, 7]),
        batch(&[2, 2], 1, 0),
        Event::Status(Status { id: 1, span: span(1, 100), fate: Fate::Applied }),
        walks::walk(Way::Descending, 40, &[&[3], &[2]]),
        walks::walk(Way::Following, 40, &[&[2, 3]]),
        Event::Estimated(estimates::estimated(36, 2, estimates::FROM_FULL)),
    ]
}

fn broken_with(more: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    judge(&honest().into_iter().chain(more).collect::<Vec<_>>()).unwrap().broken()
}

fn broken_by_edit(edit: impl FnMut(&mut Event)) -> Vec<Promise> {
    let mut events = honest();
    events.iter_mut().for_each(edit);
    judge(&events).unwrap().broken()
}

#[test]
fn an_honest_record_is_checked_against_every_promise_and_passes() {
    let verdict = judge(&honest()).unwrap();
    assert!(verdict.promises.values().all(|it| it.checks > 0 && it.broken == 0), "{verdict}");
}

#[test]
fn a_receipt_for_what_the_chain_lacks_is_not_durable() {
    assert_eq!(broken_with([sent(2, 3, 11, receipt(2, 2, &[]))]), [Durable]);
    let changed = broken_by_edit(|event| {
        if let Event::Sent(Sent { id: 1, answer: Answer::Receipt(receipt), .. }) = event {
            receipt.block_hash = hash(9);
        }
    });
    assert_eq!(changed, [Durable]);
}

#[test]
fn a_failed_replay_counts_unless_we_damaged_the_files() {
    let audit = |flipped| Event::Audited { node: 1, flipped, complaint: Some("differs".into()) };
    assert_eq!(broken_with([audit(false)]), [Replayable]);
    assert_eq!(broken_with([audit(true)]), []);
}

#[test]
fn a_transaction_or_a_nonce_is_used_once() {
    assert_eq!(broken_with([block(4, &[0])]), [AtMostOnce]);
    let rival = broken_with([block(4, &[2]), sent(2, 3, 800, receipt(2, 4, &[]))]);
    assert!(rival.contains(&AtMostOnce), "{rival:?}");
}

#[test]
fn a_read_must_show_its_own_block() {
    let (early, stale) = ([(Item::Locker(4), 7)], [(Item::Locker(4), 0)]);
    assert_eq!(broken_with([Event::Read(read(3, 20, Some(2), &early))]), [ExactReads]);
    assert_eq!(broken_with([Event::Read(read(3, 50, Some(3), &stale))]), [ExactReads]);
    assert_eq!(broken_with([Event::Read(read(3, 50, Some(4), &early))]), [ExactReads]);
    let forgotten = LookedUp { id: 1, span: span(0, 50), receipt: None };
    assert_eq!(broken_with([Event::LookedUp(forgotten)]), [ExactReads, PendingCoversReceipts]);
}

#[test]
fn a_result_must_follow_from_the_order_alone() {
    let changed = broken_by_edit(|event| {
        if let Event::Sent(Sent { id: 1, answer, .. }) = event {
            *answer = receipt(1, 3, &[7, 8]);
        }
    });
    assert_eq!(changed, [AdvisoryHints]);
    assert_eq!(broken_with([sent(3, 1, 50, error(-32_000, "invalid sender"))]), [AdvisoryHints]);
}

#[test]
fn a_node_neither_goes_back_nor_restarts_behind() {
    let lagging = |node| Event::Read(read(node, 90, Some(2), &[]));
    assert_eq!(broken_with([lagging(0)]), [CaughtUpFirst]);
    assert_eq!(broken_with([Event::Started { at: 80, node: 3 }, lagging(3)]), [CaughtUpFirst]);
    assert_eq!(broken_with([Event::Started { at: 20, node: 3 }, lagging(3)]), []);
}

#[test]
fn block_time_is_near_the_true_time_and_never_goes_back() {
    let shifted = |blocks: std::ops::RangeInclusive<u64>, by_ms: i64| {
        broken_by_edit(|event| match event {
            Event::Block(block) if blocks.contains(&block.number) => {
                block.time_ms = block.time_ms.map(|ms| ms.saturating_add_signed(by_ms));
            }
            _ => {}
        })
    };
    assert_eq!([shifted(1..=3, 2000), shifted(1..=3, -2000)], [[], []]);
    for (blocks, by_ms) in [(3..=3, 4000), (1..=3, -4000), (3..=3, -2)] {
        assert_eq!(shifted(blocks, by_ms), [TrueTime]);
    }
}

#[test]
fn money_is_neither_made_nor_overdrawn() {
    assert_eq!(broken_with([closing(LEFT + 1, 7)]), [ExactReads, MoneyConserved]);
    assert_eq!(broken_with([closing(LEFT, 6)]), [ExactReads, MoneyConserved]);
    assert_eq!(broken_with([block(4, &[3]), sent(3, 3, 80, receipt(3, 4, &[]))]), [MoneyConserved]);
}

#[test]
fn a_refusal_quotes_state_that_committed_in_time() {
    // A nonce that never was; one that came only later; a balance that never was.
    assert_eq!(broken_with([sent(2, 1, 50, too_low(3))]), [RefusalsRestOnCommits]);
    assert_eq!(broken_with([sent(2, 1, 11, too_low(2))]), [RefusalsRestOnCommits]);
    assert_eq!(broken_with([sent(3, 1, 50, too_poor(600))]), [RefusalsRestOnCommits]);
    // A deposed leader's balance, from before a payment that was receipted.
    let late = [signed(4, 1, 0, 1, Action::Pay { to: 0 }), sent(4, 1, 50, too_poor(0))];
    assert_eq!(broken_with(late), [RefusalsRestOnCommits]);
}

#[test]
fn what_was_only_ever_refused_is_not_applied() {
    let Answer::Receipt(receipt) = receipt(4, 4, &[]) else { unreachable!() };
    let applied_after = |answer| {
        let looked = LookedUp { id: 4, span: span(0, 950), receipt: Some(receipt.clone()) };
        let signed = signed(4, 0, 2, 1, Action::Pay { to: 1 });
        broken_with([signed, sent(4, 1, 80, answer), block(4, &[4]), Event::LookedUp(looked)])
    };
    assert_eq!(applied_after(error(5, "txpool is full")), [RefusedIsNotApplied]);
    assert_eq!(applied_after(error(4, "timeout")), []);
    assert_eq!(applied_after(Answer::Silence), []);
}

#[test]
fn a_resubmission_gets_the_original_answer() {
    assert_eq!(broken_with([sent(0, 1, 80, too_low(2))]), [ResubmissionIsSafe]);
    assert_eq!(broken_with([sent(0, 1, LATER, Answer::Hash(hash(9)))]), [ResubmissionIsSafe]);
    assert_eq!(broken_with([sent(0, 1, 80, Answer::Duplicate(None))]), [ResubmissionIsSafe]);
    assert_eq!(broken_with([sent(0, 1, LATER, receipt(0, 3, &[]))]), [Durable, ResubmissionIsSafe]);
}

#[test]
fn a_hash_or_a_duplicate_is_only_for_what_is_committed() {
    for answer in [Answer::Hash(hash(102)), duplicate(2)] {
        assert_eq!(broken_with([sent(2, 3, 11, answer)]), [SuccessMeansCommitted]);
    }
    // Transaction 4 is in the chain, behind one that was sent only after 4 had its answer.
    let answered_at = |start| {
        let Answer::Receipt(receipt) = receipt(4, 5, &[]) else { unreachable!() };
        let looked = LookedUp { id: 4, span: span(0, 950), receipt: Some(receipt) };
        broken_with([
            signed(4, 0, 3, 1, Action::Pay { to: 1 }),
            signed(5, 0, 2, 1, Action::Pay { to: 1 }),
            sent(4, 1, start, Answer::Hash(hash(104))),
            sent(5, 1, 800, self::receipt(5, 4, &[])),
            Event::LookedUp(looked),
            block(4, &[5]),
            block(5, &[4]),
        ])
    };
    assert_eq!([answered_at(700), answered_at(798)], [vec![SuccessMeansCommitted], vec![]]);
}

#[test]
fn of_equal_calls_at_most_one_succeeds_until_two_seconds_have_passed() {
    for answer in [Answer::Hash(hash(100)), receipt(0, 2, &[])] {
        let again = |start| broken_with([sent(0, 1, start, answer.clone())]);
        assert_eq!([again(11), again(1_999_000)], [[SuccessMeansCommitted]; 2]);
        assert_eq!(again(2_000_100), []);
    }
}

#[test]
fn of_equal_calls_one_succeeds_unless_something_failed() {
    let all_duplicates_with = |more: Option<Event>| {
        let Answer::Receipt(receipt) = receipt(4, 4, &[]) else { unreachable!() };
        let looked = LookedUp { id: 4, span: span(0, 950), receipt: Some(receipt) };
        let calls = [1, 2].map(|node| sent(4, node, 800, duplicate(4)));
        let rest =
            [signed(4, 0, 2, 1, Action::Pay { to: 1 }), block(4, &[4]), Event::LookedUp(looked)];
        broken_with(rest.into_iter().chain(calls).chain(more))
    };
    assert_eq!(all_duplicates_with(None), [SuccessMeansCommitted]);
    assert_eq!(all_duplicates_with(Some(sent(4, 3, 800, Answer::Silence))), []);
    let fault = Event::Fault { at: 700, kind: "kill".into(), nodes: vec![0], held_ms: 1 };
    assert_eq!(all_duplicates_with(Some(fault)), []);
    let shaken = Event::Shaken { after: 600, by: 700 };
    assert_eq!(all_duplicates_with(Some(shaken)), [SuccessMeansCommitted]);
    let order = Event::Fault { at: 700, kind: "rules".into(), nodes: Vec::new(), held_ms: 0 };
    assert_eq!(all_duplicates_with(Some(order)), [SuccessMeansCommitted]);
    let slow =
        Sent { id: 4, span: Span { node: 3, start: 800, end: 1_500_000 }, answer: duplicate(4) };
    assert_eq!(all_duplicates_with(Some(Event::Sent(slow))), [SuccessMeansCommitted]);
}

#[test]
fn a_node_that_has_long_known_of_a_commit_gives_the_original_answer() {
    let started_at =
        |at| broken_with([Event::Started { at, node: 0 }, sent(0, 0, 2 * LATER, duplicate(0))]);
    assert_eq!([started_at(0), started_at(LATER)], [[ResubmissionIsSafe]; 2]);
    assert_eq!(broken_with([sent(0, 0, 2 * LATER, duplicate(0))]), [ResubmissionIsSafe]);
    // It gave the receipt at 15.
    assert_eq!(broken_with([sent(0, 0, 2_010_015, duplicate(0))]), []);
    assert_eq!(broken_with([sent(0, 0, 2_010_016, duplicate(0))]), [ResubmissionIsSafe]);
}

#[test]
fn a_node_is_unsure_only_of_what_is_committed_and_only_after_a_restart_or_a_pause() {
    let unsure = |id, at| sent(id, 0, at, error(4, "undated: applied as 0x00; do not sign again"));
    assert_eq!(broken_with([unsure(2, 11)]), [SuccessMeansCommitted]);
    let after = |event| broken_with([event, unsure(0, 2 * LATER)]);
    let fault = |kind: &str| Event::Fault { at: 0, kind: kind.into(), nodes: vec![0], held_ms: 1 };
    let caught_up = |by, node| Event::CaughtUp { after: by - 10, by, node };
    let (window, asked) = (2_000_000, 2 * LATER);
    let unexcused = [
        Event::Started { at: LATER, node: 0 },
        fault("flip"),
        Event::Paused { at: 0, node: 0, held_ms: 1 },
        caught_up(asked - window - 1, 0),
        caught_up(asked + window, 0),
        caught_up(asked, 1),
    ];
    assert_eq!(unexcused.map(after), [[ResubmissionIsSafe]; 6]);
    assert_eq!([asked - window, asked].map(|by| after(caught_up(by, 0))), [[]; 2]);
    let pause = |at, node| Event::Paused { at, node, held_ms: LATER / 500 };
    assert_eq!(after(pause(50, 0)), []);
    assert_eq!([after(pause(50, 1)), after(pause(LATER, 0))], [[ResubmissionIsSafe]; 2]);
}

#[test]
fn the_pending_nonce_covers_receipts_from_any_node() {
    let pending = |start| Event::Read(read(1, start, None, &[(Item::Nonce(0), 1)]));
    assert_eq!(broken_with([pending(36)]), [PendingCoversReceipts]);
    assert_eq!(broken_with([pending(34)]), []);
}

#[test]
fn so_do_a_null_a_nonce_at_any_tag_a_log_query_and_a_batch_with_pending() {
    let covers = |event: &dyn Fn(u64) -> Event| {
        assert_eq!(
            [34, 36].map(|at| broken_with([event(at)])),
            [vec![], vec![PendingCoversReceipts]]
        );
    };
    covers(&|at| Event::LookedUp(LookedUp { id: 1, span: span(3, at), receipt: None }));
    covers(&|at| Event::Read(read(3, at, Some(2), &[(Item::Nonce(0), 1)])));
    covers(&|at| {
        let (lockers, shown) = Default::default();
        Event::Logs(Logs { span: span(3, at), first: 1, last: 2, latest: true, lockers, shown })
    });
    covers(&|at| {
        Event::Batch(Batch {
            span: span(3, at),
            numbers: vec![2],
            pending: true,
            values: Vec::new(),
        })
    });
}

#[test]
fn a_status_is_unknown_only_after_five_seconds() {
    let unknown_at = |end| {
        let span = Span { node: 1, start: 100, end };
        broken_with([Event::Status(Status { id: 1, span, fate: Fate::Unknown })])
    };
    assert_eq!([5_000_099, 5_000_100].map(unknown_at), [vec![FinalAnswers], vec![]]);
}

#[test]
fn a_node_restarts_itself_only_for_a_cause() {
    let restarted = |cause| broken_with([Event::Restarted { at: 1, node: 1, cause }]);
    assert_eq!([None, Some(Cause::Ordered)].map(restarted), [vec![ComesBack], vec![]]);
}

#[test]
fn a_subscription_does_not_fall_silent_and_a_filter_is_not_lost_for_nothing() {
    let ended = |is_filter, end, more: Option<Event>| {
        let Event::Feed(feed) = feed(is_filter, 1, Wanted::Blocks, &[]) else { unreachable!() };
        broken_with([Event::Feed(Feed { end, ..feed })].into_iter().chain(more))
    };
    let fault = |kind: &str, node| {
        Some(Event::Fault { at: 50, kind: kind.into(), nodes: vec![node], held_ms: 9_000 })
    };
    let pause = |node| Some(Event::Paused { at: 50, node, held_ms: 9_000 });
    let silent = End::Left(11_000_000);
    assert_eq!(ended(false, End::Left(10_000_000), None), []);
    assert_eq!(ended(false, silent, pause(0)), []);
    for other in [None, pause(1), fault("partition", 0)] {
        assert_eq!(ended(false, silent, other), [SubscriptionsSkipNothing]);
    }
    let killed = |node, during| Some(Event::Killed { during, node });
    assert_eq!(ended(false, silent, killed(0, 50..12_000_000)), []);
    for other in
        [killed(1, 50..12_000_000), killed(0, 50..10_000_000), killed(0, 11_000_001..12_000_000)]
    {
        assert_eq!(ended(false, silent, other), [SubscriptionsSkipNothing]);
    }
    let lost = End::NotFound(span(0, 100));
    assert_eq!(ended(true, lost, fault("kill", 1)), []);
    assert_eq!(
        [None, fault("rules", 0)].map(|it| ended(true, lost, it)),
        [[FiltersMissNothing]; 2]
    );
}

#[test]
fn an_outage_fails_and_a_cut_record_gets_no_verdict() {
    assert_eq!(broken_with([Event::Outage { at: 1, what: "node 1 ended".into() }]), [ComesBack]);
    assert!(judge(&honest()[..15]).is_err());
    assert!(judge(&[honest(), vec![block(5, &[])]].concat()).is_err());
}

#[test]
fn a_subscription_shows_each_committed_block_once_and_in_order() {
    let heads =
        |start, shown: &[Shown]| broken_with([feed(false, start, Wanted::Blocks, &[shown])]);
    // It may end at any point, and may or may not show a block that was under way when it began.
    assert_eq!(heads(1, &[head(2)]), []);
    assert_eq!(heads(8, &[head(2), head(3)]), []);
    assert_eq!(heads(8, &[head(3)]), []);
    let broken = [SubscriptionsSkipNothing];
    assert_eq!(heads(1, &[head(3)]), broken);
    assert_eq!(heads(20, &[head(2), head(3)]), broken);
    assert_eq!(heads(1, &[head(2), head(2), head(3)]), broken);
    assert_eq!(heads(1, &[head(2), Shown::Head(3, hash(9))]), broken);
    assert_eq!(heads(1, &[head(2), head(3), head(4)]), broken);
    let skipping = feed(false, 1, Wanted::Blocks, &[&[head(2)], &[head(4)]]);
    assert_eq!(broken_with([block(4, &[]), skipping]), broken);
}

#[test]
fn a_subscription_shows_each_matching_log_once() {
    let shown = |locker, logs: &[Log]| {
        let shown: Vec<_> = logs.iter().cloned().map(Shown::Log).collect();
        let later = signed(4, 0, 2, 1, Action::Sweep { from: 3, to: 4 });
        let receipt = sent(4, 3, 80, receipt(4, 4, &[1, 8]));
        broken_with([
            later,
            receipt,
            block(4, &[4]),
            feed(false, 1, Wanted::Logs(vec![locker]), &[&shown]),
        ])
    };
    let second =
        Log { block: 4, block_hash: hash(4), hash: hash(104), logged: vec![1, 8], ..log() };
    assert_eq!(shown(4, &[log(), second.clone()]), []);
    let broken = [SubscriptionsSkipNothing];
    assert_eq!(shown(4, &[second]), broken);
    assert_eq!(shown(4, &[log(), log()]), broken);
    assert_eq!(shown(4, &[Log { block_hash: hash(9), ..log() }]), broken);
    assert_eq!(shown(5, &[log()]), broken);
}

#[test]
fn a_filter_gives_each_change_once_and_is_empty_only_when_it_has() {
    let blocks = |polls: &[&[Shown]]| broken_with([feed(true, 1, Wanted::Blocks, polls)]);
    let [two, three, other] = [2, 3, 9].map(|number| [Shown::Hash(hash(number))]);
    assert_eq!(blocks(&[&two, &three, &[]]), []);
    assert_eq!(blocks(&[&three]), [FiltersMissNothing]);
    assert_eq!(blocks(&[&two, &two]), [FiltersMissNothing]);
    assert_eq!(blocks(&[&two, &other]), [FiltersMissNothing]);
    assert_eq!(blocks(&[&two, &[]]), [FiltersMissNothing]);
    let no_logs = |locker| broken_with([feed(true, 1, Wanted::Logs(vec![locker]), &[&[]])]);
    assert_eq!(no_logs(4), [FiltersMissNothing]);
    assert_eq!(no_logs(5), []);
}

#[test]
fn a_log_query_gives_all_of_its_range_and_no_more() {
    assert_eq!(broken_with([logs(1, 2, &[], &[]), logs(3, 3, &[5], &[])]), []);
    for wrong in [
        logs(1, 3, &[4], &[]),
        logs(1, 2, &[4], &[log()]),
        logs(1, 3, &[5], &[log()]),
        logs(1, 3, &[], &[log(), log()]),
        logs(1, 3, &[], &[Log { logged: vec![7, 8], ..log() }]),
        logs(1, 4, &[], &[log()]),
    ] {
        assert_eq!(broken_with([wrong]), [LogsAreExact]);
    }
}

#[test]
fn a_call_sees_its_block_and_a_trace_its_place() {
    let traced = |id, returned: &[u128]| {
        Event::Traced(Traced { id, span: span(1, 100), returned: returned.to_vec() })
    };
    let right = [called(2, 4, 5, [0, 0]), called(3, 5, 4, [0, 7]), called(3, 4, 4, [7, 7])];
    assert_eq!(broken_with(right.into_iter().chain([traced(0, &[]), traced(1, &[7, 7])])), []);
    // Early, stale and uncommitted; then run on its own result, and never applied.
    for wrong in [
        called(2, 4, 5, [7, 7]),
        called(3, 4, 5, [0, 0]),
        called(4, 4, 5, [7, 7]),
        traced(1, &[7, 14]),
        traced(2, &[]),
    ] {
        assert_eq!(broken_with([wrong]), [CallsSeeTheirBlock]);
    }
}

#[test]
fn a_batch_does_not_straddle_a_commit() {
    assert_eq!(broken_with([batch(&[3, 3], 2, 7)]), []);
    for wrong in [batch(&[2, 3], 1, 0), batch(&[2, 2], 1, 7), batch(&[4, 4], 2, 7)] {
        assert_eq!(broken_with([wrong]), [BatchReadsOneBlock]);
    }
}

#[test]
fn a_final_answer_must_be_that_of_the_final_chain() {
    // Block n has the time n. Transaction 0 is in block 2, and 2 is its rival.
    let is_kept = |id, deadline: u64, told: Option<Event>| {
        let mut events = honest();
        for event in &mut events {
            if let Event::Signed(signed) = event
                && signed.id == id
            {
                signed.deadline_ms = Some(BEGAN_MS + deadline);
            }
        }
        events.extend(told);
        !judge(&events).unwrap().broken().contains(&FinalAnswers)
    };
    assert!(is_kept(0, 2, None) && !is_kept(0, 1, None));
    for (id, deadline, right) in [
        (0, 2, Fate::Applied),
        (2, 2, Fate::Superseded),
        (2, 1, Fate::Expired),
        (3, 2, Fate::Expired),
        (3, 99, Fate::Pending),
    ] {
        for fate in [Fate::Applied, Fate::Superseded, Fate::Expired, Fate::Pending] {
            let told = Event::Status(Status { id, span: span(1, 100), fate });
            assert_eq!(is_kept(id, deadline, Some(told)), fate == right, "{id}: {fate:?}");
        }
        let refusal = sent(id, 1, 100, error(-32_000, "transaction expired"));
        assert_eq!(is_kept(id, deadline, Some(refusal)), right == Fate::Expired);
    }
}
