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
    let bar =
        |some: &[_]| SystemCall { accounts: some.into(), revoked: send, ..Default::default() };
    let later = history(version, barred.chunks(SystemCall::ACCOUNTS_MAX).map(bar));
    let decrees = later.decrees(LogId { term: 1 << 25, index: later.last_decree() });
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

fn resume_refuses(decrees: &Decrees, _: &ClusterState) -> bool {
    decrees.may_lack_bars(KEPT)
}

#[test]
#[should_panic(expected = "known bug L-bar-is-dropped-when-call-numbers-repeat")]
fn a_start_that_lacks_some_of_over_4096_bars_of_another_history_is_refused() {
    assert!(is_safe(Versions::SIXTH, 4096, resume_refuses));
    assert!(
        is_safe(Versions::SIXTH, 5000, resume_refuses),
        "known bug L-bar-is-dropped-when-call-numbers-repeat"
    );
}

#[test]
#[should_panic(expected = "known bug L-bar-is-dropped-when-call-numbers-repeat")]
fn so_is_one_that_lacks_the_first_of_two_orders_before_version_6() {
    let one_order = SystemCall::ACCOUNTS_MAX as u16;
    assert!(is_safe(Versions::FIRST, one_order, resume_refuses));
    assert!(
        is_safe(Versions::FIRST, one_order + 1, resume_refuses),
        "known bug L-bar-is-dropped-when-call-numbers-repeat"
    );
}

#[test]
#[should_panic(expected = "known bug L-bar-is-dropped-when-call-numbers-repeat")]
fn so_is_a_restore_that_lacks_some() {
    let refuses = |it: &Decrees, kept: &ClusterState| !it.has_bars_after(kept.rulebook().calls());
    assert!(is_safe(Versions::SIXTH, 4096, refuses));
    assert!(
        is_safe(Versions::SIXTH, 5000, refuses),
        "known bug L-bar-is-dropped-when-call-numbers-repeat"
    );
}
