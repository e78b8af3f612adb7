//! Going back to a history that an earlier forced start gave up. Its indexes and calls' numbers may be above those
//! of the later one, whose bars it lacks all the same.

use forewarn_cluster::{ClusterState, Command, Decrees, Head, Order, Orderer};
use forewarn_types::tagged::Raw;
use forewarn_types::{Address, Allowed, Fork, LogId, Right, Rules, SystemCall, Version, Versions};

/// The end of the history that was given up. Each of its entries after the first allows an account.
const KEPT: LogId = LogId { term: 1, index: 40 };

fn to_order(call: SystemCall) -> Command {
    let (fork, senders, deployers) = (Fork::Cancun, Allowed::Listed, Allowed::Listed);
    let rules =
        Rules { revision: 0, fork, base_fee: 0, block_gas_limit: 1 << 30, senders, deployers };
    Command::CallSystem(call, Head { time_ms: 0, rules })
}

/// Entry 1 sets the version, and the calls follow.
fn history(version: Version, calls: impl Iterator<Item = SystemCall>) -> ClusterState {
    let calls = calls.map(to_order);
    let mut state = ClusterState::default();
    for (index, command) in (1..).zip([Command::RaiseVersion(version)].into_iter().chain(calls)) {
        state.apply(index, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
    }
    state
}

/// The later history bars so many accounts. Whether going back is refused, or bars them all again.
fn is_safe(version: Version, count: u16, refuses: fn(&Decrees, &ClusterState) -> bool) -> bool {
    let (send, account) =
        (Right::Send as u8, |it: u16| Raw(Address::left_padding_from(&it.to_be_bytes())));
    let allow =
        SystemCall { accounts: vec![account(u16::MAX)], granted: send, ..Default::default() };
    let mut kept = history(version, (1..KEPT.index).map(|_| allow.clone()));
    let barred = Vec::from_iter((0..count).map(account));
    let later = history(version, barred.chunks(SystemCall::ACCOUNTS_MAX).map(bar));
    let mut decrees = later.decrees(LogId { term: 1 << 25, index: later.last_decree() });
    decrees.note_terms(&[LogId { term: 1, index: 1 }, LogId { term: 1 << 25, index: 2 }]);
    if refuses(&decrees, &kept) {
        return true;
    }
    let (mut command, mut again) = (decrees.reinstatement(&kept).unwrap(), 0);
    for index in KEPT.index + 1.. {
        kept.apply(index, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
        let owed = kept.rulebook().bars().and_then(|it| it.next_call());
        let Some(call) = owed else { break };
        again += call.accounts.len();
        command = to_order(call);
    }
    assert!(again > 0);
    again == barred.len()
}

fn bar(accounts: &[Raw<Address>]) -> SystemCall {
    SystemCall { accounts: accounts.into(), revoked: Right::Send as u8, ..Default::default() }
}

fn resume_refuses(decrees: &Decrees, _: &ClusterState) -> bool {
    decrees.may_lack_bars(KEPT)
}

#[test]
fn a_start_that_lacks_some_of_over_4096_bars_of_another_history_is_refused() {
    assert!(is_safe(Versions::SIXTH, 4096, resume_refuses));
    assert!(is_safe(Versions::SIXTH, 5000, resume_refuses));
}

#[test]
fn so_is_one_that_lacks_the_first_of_two_orders_before_version_6() {
    let one_order = SystemCall::ACCOUNTS_MAX as u16;
    assert!(is_safe(Versions::FIRST, one_order, resume_refuses));
    assert!(is_safe(Versions::FIRST, one_order + 1, resume_refuses));
}

#[test]
fn so_is_a_restore_that_lacks_some() {
    let refuses = |it: &Decrees, _: &ClusterState| !it.has_bars_after(KEPT);
    assert!(is_safe(Versions::SIXTH, 4096, refuses));
    assert!(is_safe(Versions::SIXTH, 5000, refuses));
}

#[test]
fn only_a_log_that_has_the_forgotten_calls_passes_whatever_its_term_and_length() {
    let all =
        Vec::from_iter((0..5000u16).map(|it| Raw(Address::left_padding_from(&it.to_be_bytes()))));
    // The calls of the entries 2 to 5 are forgotten.
    let later = history(Versions::SEVENTH, all.chunks(SystemCall::ACCOUNTS_MAX).map(bar));
    let at = |term, index| LogId { term, index };
    let mut decrees = later.decrees(at(1 << 27, later.last_decree()));
    let passes = |it: &Decrees, all: [LogId; 3]| all.map(|kept| !it.may_lack_bars(kept));
    // As 0.6.0 noted them.
    assert_eq!(passes(&decrees, [at(3, 9), at(1 << 27, 4), at(1 << 27, 20)]), [false, false, true]);
    decrees.note_terms(&[at(1, 1), at(2, 4), at(3, 8), at(1 << 27, 10)]);
    assert_eq!(passes(&decrees, [at(2, 5), at(3, 9), at(3, 900)]), [true; 3]);
    assert_eq!(passes(&decrees, [at(2, 4), at(1, 900), at(1 << 25, 900)]), [false; 3]);
}

/// An enroller may have listed the account again since, with no order.
#[test]
fn a_bar_is_given_again_though_another_history_has_the_like_under_its_number() {
    let barring_at = |at_ms| {
        let mut state = history(Versions::SEVENTH, [].into_iter());
        let command = to_order(bar(&[Raw(Address::ZERO)]));
        state.apply(2, &Order { by: Orderer::Operator, at_ms, command }).unwrap();
        state
    };
    let is_given_again = |at_ms| {
        let command = Command::Reinstate(barring_at(at_ms).decrees(KEPT).into());
        let mut kept = barring_at(10);
        kept.apply(3, &Order { by: Orderer::Operator, at_ms: 30, command }).unwrap();
        kept.rulebook().bars().unwrap().next_call().is_some()
    };
    assert_eq!([10, 20].map(is_given_again), [false, true]);
}
