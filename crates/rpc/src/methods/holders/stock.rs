//! Whether a member that has started, or has been away, has been given its copies of filters. It fails its health
//! check until then, so that whoever waits for that between faults loses no filter.
//!
//! It fails only on word that a majority has its own, and counts for no other's majority from before it asks. So
//! members that were all away, or that hear nothing, pass.

use std::collections::{HashMap, HashSet};
use std::future::pending;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forewarn_types::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{ANSWER_WAIT, MEMORY, PERIOD};
use crate::api::Api;
use crate::args::Plain;
use crate::error::Result;
use crate::json::Json;
use crate::protocol::Params;

/// Only a node may call it.
pub(in crate::methods) const ASK: &str = "forewarn_askDebt";
const WAIT_MAX: Duration = Duration::from_secs(300);
const LOOK_PERIOD: Duration = Duration::from_millis(10);
/// For a node that is away, or has yet to be answered.
const RETRY_PERIOD: Duration = Duration::from_millis(50);
/// After so long paused or without a leader, the others may have spread their filters without it.
const ABSENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum State {
    #[default]
    Starting,
    /// Too few have answered since it started or returned.
    Unknown,
    Lacking,
    /// So do too many others. If they all failed their checks, too few would be left to take payments.
    Needed,
    Stocked,
}

#[derive(Default)]
pub(crate) struct Stock {
    state: Mutex<State>,
    /// When it was last seen to serve, and to have a leader.
    present: Mutex<Option<Instant>>,
    has_been_stocked: AtomicBool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Debt {
    /// It may have filters left to give the node that asks.
    owes: bool,
    /// It has gone on without that node, and has yet to make up for it.
    has_missed: bool,
    /// The members that have their copies, as far as it knows.
    stocked: Vec<NodeId>,
}

impl Stock {
    /// After a pause, a health check may run before anything else has noticed.
    fn state(&self) -> State {
        let state = *self.state.lock();
        let is_doubted = matches!(state, State::Needed | State::Stocked) && self.has_been_away();
        if is_doubted { State::Unknown } else { state }
    }

    fn has_been_away(&self) -> bool {
        self.present.lock().is_some_and(|at| at.elapsed() > ABSENCE)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.state() == State::Stocked
    }

    /// What a node lacks after an absence is no reason for a balancer to send its clients away.
    pub fn is_awaited(&self, by_balancer: bool) -> bool {
        matches!(self.state(), State::Starting | State::Lacking)
            && !(by_balancer && self.has_been_stocked.load(Relaxed))
    }
}

/// Waits briefly for the first answers, so that a node with nothing to get is healthy as soon as it serves, and one
/// that lacks copies is not.
pub(crate) async fn known(api: &Api, by_balancer: bool) {
    let is_open = || match api.holders.stock.state() {
        State::Starting => api.backend.ledger().is_some(),
        State::Unknown => !by_balancer && is_present(api),
        _ => false,
    };
    let answers = async {
        while is_open() {
            sleep(LOOK_PERIOD).await;
        }
    };
    let _ = timeout(PERIOD, answers).await;
}

fn is_present(api: &Api) -> bool {
    let status = api.backend.status();
    api.backend.ledger().is_some() && status.leader.is_some() && !status.is_unlinked
}

pub(in crate::methods) fn answer(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(node), Plain::<u32>(run)) = (params.required(0)?, params.required(1)?);
    let holders = &api.holders;
    let has_spread = holders.spread_to.lock().get(&node).is_some_and(|it| it.run == run);
    let owes = !has_spread && !api.filters.is_empty() && api.backend.ledger().is_some();
    let has_missed = owes && holders.missed.lock().contains(&node);
    let mut stocked = api.backend.members();
    stocked
        .retain(|&it| if it == api.id { holders.stock.is_whole() } else { holders.is_stocked(it) });
    Ok(Json::of(Debt { owes, has_missed, stocked }))
}

/// Never returns.
pub(super) async fn keep(api: &Api) {
    while api.backend.ledger().is_none() {
        sleep(LOOK_PERIOD).await;
    }
    let (stock, mut is_missed) = (&api.holders.stock, true);
    loop {
        *stock.present.lock() = Some(Instant::now());
        let absence = async {
            while !stock.has_been_away() {
                if is_present(api) {
                    *stock.present.lock() = Some(Instant::now());
                }
                sleep(PERIOD).await;
            }
        };
        let taking = async {
            take(api, &mut is_missed).await;
            (*stock.state.lock(), is_missed) = (State::Stocked, false);
            stock.has_been_stocked.store(true, Relaxed);
            pending().await
        };
        tokio::select! { () = absence => {}, () = taking => {} }
        *stock.state.lock() = State::Unknown;
        while !is_present(api) {
            sleep(RETRY_PERIOD).await;
        }
    }
}

/// Returns once nothing is owed to this node.
async fn take(api: &Api, is_missed: &mut bool) {
    let ask = async |node: NodeId| {
        let answer = api.relay.call(node, ASK, (api.id, api.filters.run), ANSWER_WAIT).await?;
        Some((node, serde_json::from_slice::<Debt>(&answer.ok()?.0).ok()?))
    };
    let (began, state) = (Instant::now(), &api.holders.stock.state);
    let mut inquiry = Inquiry { node: api.id, began, is_missed, debts: HashMap::new() };
    while began.elapsed() < WAIT_MAX {
        let members = api.backend.members();
        if !members.contains(&api.id) {
            return;
        }
        let others = members.iter().filter(|&&it| it != api.id);
        let mut answers = FuturesUnordered::from_iter(others.map(|it| ask(*it)));
        while let Some(answer) = answers.next().await {
            let Some((node, debt)) = answer else { continue };
            inquiry.note(node, debt, Instant::now());
            // An unknown state passes the check, so it does not wait for a silent member.
            let (verdict, mut state) =
                (inquiry.verdict(members.len(), Instant::now()), state.lock());
            if (*state, verdict) == (State::Unknown, State::Lacking) {
                *state = verdict;
            }
        }
        let verdict = inquiry.verdict(members.len(), Instant::now());
        if verdict == State::Stocked {
            return;
        }
        *state.lock() = verdict;
        sleep(if verdict == State::Unknown { RETRY_PERIOD } else { PERIOD }).await;
    }
}

/// What the others have answered since `node` started or returned.
struct Inquiry<'a> {
    node: NodeId,
    began: Instant,
    /// Until then their debts are to others, for they owe everybody while they spread anything.
    is_missed: &'a mut bool,
    debts: HashMap<NodeId, (Debt, Instant)>,
}

impl Inquiry<'_> {
    fn note(&mut self, from: NodeId, debt: Debt, now: Instant) {
        *self.is_missed |= debt.has_missed;
        self.debts.insert(from, (debt, now));
    }

    fn verdict(&self, members: usize, now: Instant) -> State {
        let within = |age| self.debts.iter().filter(move |(_, (_, at))| now - *at < age);
        let fresh: HashMap<_, _> =
            within(2 * ANSWER_WAIT).map(|(&it, debt)| (it, &debt.0)).collect();
        // A member's own word counts before another's.
        let is_stocked = |it: &NodeId| fresh.get(it).is_none_or(|own| own.stocked.contains(it));
        let named = fresh.values().flat_map(|it| &it.stocked).filter(|&&it| it != self.node);
        let stocked: HashSet<_> = named.filter(|it| is_stocked(it)).collect();
        // By then the others have taken over the filters that a silent one was to spread.
        let (patience, is_early) = (2 * MEMORY, now - self.began < 2 * MEMORY);
        // Links come back one by one, so a member that others hear may owe as they did.
        let is_unheard = is_early && stocked.iter().any(|it| !self.debts.contains_key(it));
        let may_be_owed = is_unheard || within(patience).any(|(_, (debt, _))| debt.owes);
        let is_owed = *self.is_missed && may_be_owed;
        match () {
            _ if is_owed && 2 * stocked.len() > members => State::Lacking,
            _ if is_owed => State::Needed,
            _ if is_early && 2 * (self.debts.len() + 1) <= members => State::Unknown,
            _ => State::Stocked,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That of node 4 of five, so many `seconds` after it began to ask and got these `answers`.
    fn verdict(mut is_missed: bool, answers: &[(NodeId, bool, &[NodeId])], seconds: u64) -> State {
        let (began, is_missed) = (Instant::now(), &mut is_missed);
        let mut inquiry = Inquiry { node: 4, began, is_missed, debts: HashMap::new() };
        for &(from, owes, stocked) in answers {
            inquiry.note(from, Debt { owes, has_missed: false, stocked: stocked.into() }, began);
        }
        inquiry.verdict(5, began + Duration::from_secs(seconds))
    }

    #[test]
    fn a_member_fails_only_on_fresh_word_that_a_majority_of_others_is_stocked() {
        assert_eq!(verdict(true, &[(0, true, &[0, 1, 2])], 0), State::Lacking);
        assert_eq!(verdict(true, &[(0, true, &[0, 1, 2])], 2), State::Needed);
        assert_eq!(verdict(true, &[(0, true, &[0, 1, 4])], 0), State::Needed);
        assert_eq!(verdict(true, &[(0, true, &[0, 1, 2]), (2, true, &[0, 1])], 0), State::Needed);
    }

    #[test]
    fn silence_is_not_at_once_taken_to_mean_that_nothing_is_owed() {
        assert_eq!(verdict(true, &[], 5), State::Unknown);
        assert_eq!(verdict(false, &[(3, false, &[])], 5), State::Unknown);
        assert_eq!(verdict(true, &[(0, false, &[0, 1, 2]), (1, false, &[1])], 0), State::Lacking);
        assert_eq!(verdict(true, &[], 6), State::Stocked);
    }

    #[test]
    fn a_member_that_nobody_has_missed_does_not_wait_for_the_copies_of_others() {
        let answers: [(_, _, &[_]); _] = [(0, true, &[0, 1, 2]), (1, true, &[0, 1, 2])];
        assert_eq!(verdict(false, &answers, 0), State::Stocked);
    }
}
