//! What a forced start puts back.

use forewarn_cluster::{
    ClusterState, Command, Decrees, DisabledPaths, Head, Order, Orderer, Reason,
};
use forewarn_types::tagged::Raw;
use forewarn_types::{Address, Allowed, Fork, LogId, NodeId, Right, Rules, SystemCall, Versions};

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

/// So many accounts are barred, and the entries that barred all but the `kept` are given up. How many are barred
/// again, unless the start is refused.
fn barred_again(kept: usize, count: u16) -> Option<usize> {
    let mut later = ClusterState::default();
    order(&mut later, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    let mut state = later.clone();
    let all =
        Vec::from_iter((0..count).map(|it| Raw(Address::left_padding_from(&it.to_be_bytes()))));
    for (nth, accounts) in (1..).zip(all.chunks(SystemCall::ACCOUNTS_MAX).map(Vec::from)) {
        call(&mut later, SystemCall { accounts, revoked: Right::Send as u8, ..Default::default() });
        if nth * SystemCall::ACCOUNTS_MAX == kept {
            state = later.clone();
        }
    }
    let last = |state: &ClusterState| LogId { term: 1, index: state.last_decree() };
    let decrees = later.decrees(last(&later));
    if decrees.may_lack_bars(last(&state)) {
        return None;
    }
    order(&mut state, Orderer::Operator, Command::Reinstate(decrees.into()));
    let mut barred = 0;
    while let Some(next) = state.rulebook().bars().and_then(|it| it.next_call()) {
        barred += next.accounts.len();
        call(&mut state, next);
    }
    Some(barred)
}

#[test]
fn later_bars_are_given_again() {
    assert_eq!([0, 1, 251, 4096].map(|it| barred_again(0, it)), [0, 1, 251, 4096].map(Some));
}

#[test]
fn a_start_is_refused_just_if_it_cannot_give_all_later_bars_again() {
    assert_eq!([0, 750, 1000].map(|it| barred_again(it, 5000)), [None, None, Some(4000)]);
}

fn reinstate(state: &mut ClusterState, decrees: &Decrees) {
    let command = decrees.reinstatement(state).unwrap();
    order(state, Orderer::Operator, command);
}

fn next_call(state: &ClusterState) -> Option<SystemCall> {
    state.rulebook().bars()?.next_call()
}

fn bar(state: &mut ClusterState, byte: u8) {
    let accounts = vec![Raw(Address::repeat_byte(byte))];
    call(state, SystemCall { accounts, revoked: Right::Send as u8, ..Default::default() });
}

#[test]
fn before_version_6_the_last_bar_is_given_again_and_a_start_that_gives_up_two_is_refused() {
    let mut kept = ClusterState::default();
    bar(&mut kept, 1);
    let mut later = kept.clone();
    bar(&mut later, 2);
    let decrees = later.decrees(LogId { term: 1, index: 9 });
    assert_eq!([0, 1].map(|index| decrees.may_lack_bars(LogId { term: 1, index })), [true, false]);

    reinstate(&mut kept, &decrees);
    let owed = next_call(&kept).unwrap();
    assert_eq!(owed.accounts, [Raw(Address::repeat_byte(2))]);
    call(&mut kept, owed);
    assert_eq!((next_call(&kept), kept.version()), (None, Versions::SIXTH));
}

#[test]
fn an_upgrade_that_was_finalized_stays_so_and_its_bars_are_given_again() {
    let (mut kept, mut later) = Default::default();
    order(&mut later, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    (1..3).for_each(|it| bar(&mut later, it));
    order(&mut kept, Orderer::Operator, Command::Reinstate(later.decrees(LogId::default()).into()));
    assert_eq!(kept.version(), Versions::SIXTH);
    assert_eq!(kept.rulebook().bars().unwrap().next_call().unwrap().accounts.len(), 2);
}

#[test]
fn programs_that_nodes_retired_after_the_last_decree_are_retired_again() {
    let (mut state, mut later) = Default::default();
    let reason = Reason { why: "wrong".into(), is_acknowledged: false };
    let paths = DisabledPaths::new([([7; 40], reason)], 0, Default::default());
    order(&mut later, Orderer::Node(0), Command::DisablePaths(paths.into()));
    let [old, new] = [&state, &later].map(|it: &ClusterState| it.decrees(LogId::default()));
    for heads in [[old.clone(), new.clone()], [new.clone(), old]] {
        assert!(Decrees::latest(heads).unwrap().retirement(&state).is_some());
    }
    let retirement = new.retirement(&state).unwrap();
    order(&mut state, Orderer::Node(1), retirement);
    assert!(state.disabled_paths().contains(&[7; 40]) && new.retirement(&state).is_none());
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

#[test]
fn an_order_to_drop_write_sets_is_put_back_only_for_the_blocks_that_were_kept() {
    let (mut kept, mut later) = Default::default();
    order(&mut later, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    let mut wanted = later.clone();
    order(&mut wanted, Orderer::Operator, Command::DropWriteSets(40));
    order(&mut later, Orderer::Operator, Command::DropWriteSets(90));
    let mut decrees = later.decrees(LogId::default());
    decrees.thin_at_most(40);
    order(&mut kept, Orderer::Operator, Command::Reinstate(decrees.into()));
    assert_eq!(kept.archives(), wanted.archives());
}

/// Calls' numbers repeat after a forced start, and a second may go back to the history that the first gave up.
#[test]
fn a_bar_is_given_again_though_the_kept_history_has_another_call_with_its_number() {
    let barred = [Raw(Address::repeat_byte(2))];
    for (is_raised, allows) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
        let mut kept = ClusterState::default();
        if is_raised {
            order(&mut kept, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
        }
        bar(&mut kept, 1);
        let mut later = kept.clone();
        let (accounts, granted) = (vec![Raw(Address::ZERO)], Right::Send as u8);
        let allow = SystemCall { accounts, granted, ..Default::default() };
        (0..allows).for_each(|_| call(&mut kept, allow.clone()));
        bar(&mut later, 2);
        let decrees = later.decrees(LogId { term: 1 << 25, index: later.last_decree() });
        reinstate(&mut kept, &decrees);
        let again = next_call(&kept).expect("the bar is dropped");
        assert_eq!(again.accounts, barred);
        call(&mut kept, again);
        assert_eq!(next_call(&kept), None);
    }
}

#[test]
fn later_rules_hold_though_the_kept_history_has_other_revisions_with_their_numbers() {
    let (senders, deployers) = (Allowed::Anyone, Allowed::Anyone);
    let genesis = Rules {
        revision: 0,
        fork: Fork::Cancun,
        base_fee: 0,
        block_gas_limit: 1 << 30,
        senders,
        deployers,
    };
    // Each change is followed by a block, whose rules it returns.
    let set_fee = |state: &mut ClusterState, rules, fee| {
        let change = forewarn_cluster::RuleChange { base_fee: Some(fee), ..Default::default() };
        let command = Command::ChangeRules(change, None, Head { time_ms: 0, rules });
        order(state, Orderer::Operator, command);
        state.rulebook().for_block(Some(rules), 0).unwrap()
    };
    let after = |fees: &[u64]| {
        let mut state = ClusterState::default();
        order(&mut state, Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
        let head = fees.iter().fold(genesis, |rules, fee| set_fee(&mut state, rules, *fee));
        (state, head)
    };
    let all: [(&[u64], &[u64]); 4] =
        [(&[1], &[1, 2]), (&[1], &[2]), (&[1, 3, 4], &[1, 2]), (&[2, 3], &[2])];
    for (kept, later) in all {
        let ((mut state, head), decrees) = (after(kept), after(later).0.decrees(LogId::default()));
        order(&mut state, Orderer::Operator, Command::Reinstate(decrees.into()));
        let next = state.rulebook().for_block(Some(head), 0).unwrap();
        assert_eq!(next.base_fee, 2, "{kept:?}, {later:?}");
        assert!(state.rulebook().permits(Some(genesis), 0, Some(head)));
        assert_eq!(set_fee(&mut state, next, 9).base_fee, 9);
    }
}

#[test]
fn the_members_of_all_heads_are_asked_but_for_those_that_any_knows_as_removed() {
    let head = |index, members: &[NodeId], removed: &[NodeId]| {
        let mut it = ClusterState::default().decrees(LogId { term: 1, index });
        let member = |id: &NodeId| forewarn_types::Member::new(*id, "h:1".into());
        it.members = Some(forewarn_types::Members(members.iter().map(member).collect()));
        it.removed.extend(removed);
        it
    };
    let both = Decrees::latest([head(1, &[0, 1, 5], &[2]), head(2, &[0, 2, 6], &[1])]).unwrap();
    assert_eq!(Vec::from_iter(both.staying_members().ids()), [0, 5, 6]);
}

#[test]
fn later_rules_of_another_history_hold_before_the_upgrade_too() {
    let (fork, senders, deployers) = (Fork::Cancun, Allowed::Anyone, Allowed::Anyone);
    let rules =
        Rules { revision: 0, fork, base_fee: 0, block_gas_limit: 1 << 30, senders, deployers };
    let [(mut kept, head), (later, wanted)] = [1, 2].map(|fee| {
        let mut state = ClusterState::default();
        let change = forewarn_cluster::RuleChange { base_fee: Some(fee), ..Default::default() };
        let command = Command::ChangeRules(change, None, Head { time_ms: 0, rules });
        order(&mut state, Orderer::Operator, command);
        let head = state.rulebook().for_block(Some(rules), 0).unwrap();
        (state, head)
    });
    assert_eq!((head.revision, head.base_fee, wanted.base_fee), (wanted.revision, 1, 2));
    reinstate(&mut kept, &later.decrees(LogId::default()));
    assert_eq!(kept.rulebook().for_block(Some(head), 0).unwrap().base_fee, 2);
}

#[test]
fn an_old_cluster_rises_only_once_every_member_runs_this_release() {
    let mut state = ClusterState::default();
    let voters = (0..3).map(|id| forewarn_types::Member::new(id, "h:1".into())).collect();
    let voters = forewarn_types::Members(voters);
    state.set_nodes(forewarn_cluster::Nodes { founded_at: 0, voters });
    let decrees = state.decrees(LogId::default());
    order(&mut state, Orderer::Node(1), Command::Announce(Versions { oldest: 5, newest: 6 }));
    for id in 0..3 {
        assert_eq!(state.old_members(), Vec::from_iter(id..3));
        assert_eq!((state.opening_order(true), decrees.reinstatement(&state)), (None, None));
        order(&mut state, Orderer::Node(id), Command::Announce(Versions::SUPPORTED));
    }
    for command in [state.opening_order(false), decrees.reinstatement(&state)] {
        let mut state = state.clone();
        order(&mut state, Orderer::Operator, command.unwrap());
        assert_eq!((state.version(), state.opening_order(false)), (Versions::SIXTH, None));
        assert_eq!(state.opening_order(true), Some(Command::EndForcedStart));
    }
}
