//! What a forced start puts back.

use forewarn_cluster::{ClusterState, Command, Head, Order, Orderer};
use forewarn_types::tagged::Raw;
use forewarn_types::{Address, Allowed, Fork, LogId, Right, Rules, SystemCall, Versions};

fn order(state: &mut ClusterState, by: Orderer, command: Command) {
    let index = state.records().next_back().map_or(1, |it| it.stamp.index + 1);
    state.apply(index, &Order { by, at_ms: 0, command }).unwrap();
}

fn call(state: &mut ClusterState, call: SystemCall) {
    let (senders, deployers) = (Allowed::Listed, Allowed::Listed);
    let rules = Rules {
        revision: 0,
        fork: Fork::Cancun,
        base_fee: 0,
        block_gas_limit: 1 << 30,
        senders,
        deployers,
    };
    order(state, Orderer::Operator, Command::CallSystem(call, Head { time_ms: 0, rules }));
}

/// Of so many accounts that were barred in entries which are given up, how many are barred again.
fn barred_again(count: u16) -> usize {
    let mut state = ClusterState::default();
    order(&mut state, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    let mut later = state.clone();
    let all =
        Vec::from_iter((0..count).map(|it| Raw(Address::left_padding_from(&it.to_be_bytes()))));
    for accounts in all.chunks(SystemCall::ACCOUNTS_MAX).map(Vec::from) {
        call(&mut later, SystemCall { accounts, revoked: Right::Send as u8, ..Default::default() });
    }
    order(
        &mut state,
        Orderer::Operator,
        Command::Reinstate(later.decrees(LogId::default()).into()),
    );
    let mut barred = 0;
    while let Some(next) = state.rulebook().bars().and_then(|it| it.next_call()) {
        barred += next.accounts.len();
        call(&mut state, next);
    }
    barred
}

#[test]
fn later_bars_are_given_again() {
    assert_eq!([0, 1, 251, 4096].map(barred_again), [0, 1, 251, 4096]);
}

#[test]
#[should_panic(expected = "known bug X11-forced-start-forgets-many-bars")]
fn later_bars_are_given_again_however_many() {
    assert_eq!(barred_again(5000), 5000, "known bug X11-forced-start-forgets-many-bars");
}

#[test]
#[should_panic(expected = "known bug X11-forced-start-revives-a-program")]
fn a_nodes_retirement_of_programs_dates_the_decrees() {
    let mut state = ClusterState::default();
    order(&mut state, Orderer::Node(0), Command::DisablePaths(Default::default()));
    assert!(state.last_decree() > 0, "known bug X11-forced-start-revives-a-program");
}

#[test]
fn an_earlier_allow_does_not_cancel_a_later_bar() {
    let mut state = ClusterState::default();
    order(&mut state, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    let (mut later, accounts) = (state.clone(), vec![Raw(Address::ZERO)]);
    let allow = SystemCall { accounts, granted: Right::Send as u8, ..Default::default() };
    call(&mut later, allow.clone());
    call(&mut later, SystemCall { granted: 0, revoked: allow.granted, ..allow.clone() });
    let mut decrees = later.decrees(LogId::default());
    decrees.owe([&allow]);
    order(&mut state, Orderer::Operator, Command::Reinstate(decrees.into()));
    assert_eq!(state.rulebook().bars().unwrap().next_call().unwrap().accounts, allow.accounts);
}
