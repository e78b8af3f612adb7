//! The schedule of the chain's rules, and the system call that is due.
//!
//! A leader gives each block the rules that [`Rulebook::for_block`] has for its time, and the block names
//! them. So the schedule only has to say what a *new* block may name.
//!
//! A leader goes on making blocks while an order commits, by the schedule as it was. So no revision is
//! ever taken back: a later one takes its place, and a block may name either.

use std::fmt;

use forewarn_types::{Allowed, Fork, Rules, SystemCall};

use crate::{Bars, Outcome};

const SCHEDULED_MAX: usize = 8;
/// Far more than the orders that can commit while one block waits for its check.
const REVISIONS_MAX: usize = 256;

/// What is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct RuleChange {
    #[n(0)]
    pub fork: Option<Fork>,
    #[n(1)]
    pub base_fee: Option<u64>,
    #[n(2)]
    pub block_gas_limit: Option<u64>,
    #[n(3)]
    pub senders: Option<Allowed>,
    #[n(4)]
    pub deployers: Option<Allowed>,
}

/// The chain's head when an order was given. The state knows neither the genesis nor the blocks, and an
/// order's own time is by one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Head {
    #[n(0)]
    pub time_ms: u64,
    #[n(1)]
    pub rules: Rules,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode, serde::Serialize,
)]
pub struct Revision {
    /// The earliest time of a block that has these rules.
    #[n(0)]
    #[serde(rename = "fromMillis")]
    pub from_ms: u64,
    #[n(1)]
    #[serde(flatten)]
    pub rules: Rules,
    /// It is made again on top of any change that is later put before it.
    #[n(2)]
    #[serde(skip)]
    pub change: RuleChange,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Rulebook {
    /// By number.
    #[n(0)]
    pub(crate) revisions: Vec<Revision>,
    #[n(1)]
    system_call: Option<SystemCall>,
    /// The entry that ordered it.
    #[n(2)]
    pub(crate) called_at: u64,
    /// From version 6 on.
    #[n(3)]
    bars: Option<Bars>,
}

impl Rulebook {
    /// The rules of a new block with this time, whose parent has `parent`.
    pub fn for_block(&self, parent: Option<Rules>, time_ms: u64) -> Option<Rules> {
        self.at(time_ms).and_then(|it| it.after(parent)).or(parent)
    }

    /// Whether [`Self::for_block`] can have given `named`, after any of the orders so far.
    pub fn permits(&self, parent: Option<Rules>, time_ms: u64, named: Option<Rules>) -> bool {
        let mut due = self.revisions.iter().filter(|it| it.from_ms <= time_ms);
        named == parent || named.is_some() && due.any(|it| it.after(parent) == named)
    }

    /// The changes that are to come after that time, soonest first.
    pub fn scheduled_after(&self, time_ms: u64) -> Vec<Revision> {
        let mut scheduled = Vec::<Revision>::new();
        for revision in &self.revisions {
            scheduled.retain(|earlier| earlier.from_ms < revision.from_ms);
            scheduled.extend((revision.from_ms > time_ms).then_some(revision));
        }
        scheduled
    }

    pub(crate) fn system_call_after(&self, index: u64) -> Option<&SystemCall> {
        self.system_call.as_ref().filter(|_| self.called_at > index)
    }

    /// How many system calls have been ordered.
    pub fn calls(&self) -> u64 {
        self.system_call.as_ref().map_or(0, |it| it.number)
    }

    pub fn bars(&self) -> Option<&Bars> {
        self.bars.as_ref()
    }

    /// Whether any revision heeds the allowlist.
    pub fn has_lists(&self) -> bool {
        self.revisions.iter().any(Revision::has_lists)
    }

    pub(crate) fn known_bars(&self) -> Bars {
        self.bars
            .clone()
            .unwrap_or_else(|| Bars::of_last(self.system_call.as_ref(), self.called_at))
    }

    pub(crate) fn keep_bars(&mut self) {
        self.bars = Some(self.known_bars());
    }

    /// Owes the rights that `later` has seen taken, and this has not.
    pub(crate) fn owe(&mut self, later: &Bars) {
        let mut bars = self.known_bars();
        bars.owe_missed(later);
        if bars.next_call().is_some() {
            self.bars = Some(bars);
        }
    }

    /// Takes the revisions of a `later` state. If that is of another history, their numbers may be taken, and a block
    /// heeds only a number above its parent's. They then follow those here, which blocks may still name.
    pub(crate) fn go_on_with(&mut self, mut later: Vec<Revision>) {
        if let Some(last) = self.revisions.last().filter(|it| !later.contains(it)) {
            let mut number = last.rules.revision;
            for Revision { rules, .. } in &mut later {
                number = number.saturating_add(1);
                rules.revision = number;
            }
            let room = REVISIONS_MAX.saturating_sub(later.len());
            later.splice(..0, self.revisions.drain(self.revisions.len().saturating_sub(room)..));
        }
        self.revisions = later;
    }

    /// For a chain that has gone back to `head` from a block time that was ahead of the clock's `now_ms`. What was
    /// in force `then_ms` holds at once, and only what was still to come stays scheduled.
    pub(crate) fn bring_forward(&mut self, then_ms: u64, now_ms: u64, head: Head) {
        let is_early = |it: &&Revision| it.from_ms > now_ms.max(head.time_ms);
        if let Some(&Revision { rules, .. }) = self.at(then_ms).filter(is_early) {
            let later = self.scheduled_after(then_ms);
            self.push(head.time_ms, rules.into(), head);
            later.into_iter().for_each(|it| self.push(it.from_ms, it.change, head));
        }
    }

    fn at(&self, time_ms: u64) -> Option<&Revision> {
        self.revisions.iter().rfind(|it| it.from_ms <= time_ms)
    }

    pub(crate) fn change(&mut self, change: RuleChange, at_ms: Option<u64>, head: Head) -> Outcome {
        let from_ms = at_ms.unwrap_or(0).max(head.time_ms);
        let before = self.at(from_ms).map_or(head.rules, |it| it.rules);
        let before = Rules { fork: before.fork.max(head.rules.fork), ..before };
        if change.fork.is_some_and(|fork| fork < before.fork) {
            return Err(format!("the fork cannot go back from {:?}", before.fork));
        } else if change.applied_to(before) == before {
            return Ok(());
        } else if at_ms.is_some_and(|at_ms| at_ms <= head.time_ms) {
            return Err("that time has passed. Leave it out to make the change now".into());
        } else if change.block_gas_limit.is_some_and(|limit| limit < SystemCall::GAS) {
            return Err(format!("no transaction needs under {} gas", SystemCall::GAS));
        }
        let simultaneous = self.at(from_ms).filter(|it| it.from_ms == from_ms);
        self.insert(from_ms, simultaneous.map_or(change, |it| change.or(it.change)), head);
        if self.scheduled_after(head.time_ms).len() > SCHEDULED_MAX {
            return Err(format!("{SCHEDULED_MAX} changes are scheduled already"));
        }
        Ok(())
    }

    pub(crate) fn cancel_scheduled(&mut self, head: Head) {
        if !self.scheduled_after(head.time_ms).is_empty() {
            self.push(head.time_ms, RuleChange::default(), head);
        }
    }

    pub(crate) fn order_call(&mut self, call: &SystemCall, head: Head, index: u64) -> Outcome {
        call.check()?;
        // Only a block that names its rules can hold one.
        if self.at(head.time_ms).is_none() {
            self.insert(head.time_ms, RuleChange::default(), head);
        }
        let call = SystemCall { number: self.calls() + 1, ..call.clone() };
        self.bars.iter_mut().for_each(|it| it.note(&call, index));
        self.system_call = Some(call);
        self.called_at = index;
        Ok(())
    }

    /// For the last system call.
    pub(crate) fn date_call(&mut self, at_ms: u64) {
        let number = self.calls();
        self.bars.iter_mut().for_each(|it| it.date(number, at_ms));
    }

    /// Later changes still come, on top of it.
    fn insert(&mut self, from_ms: u64, change: RuleChange, head: Head) {
        let later = self.scheduled_after(from_ms);
        self.push(from_ms, change, head);
        later.into_iter().for_each(|it| self.push(it.from_ms, it.change, head));
    }

    /// It takes the place of all from that time on.
    fn push(&mut self, from_ms: u64, change: RuleChange, head: Head) {
        let before = self.at(from_ms).map_or(head.rules, |it| it.rules);
        let last = self.revisions.last().map_or(head.rules, |it| it.rules);
        let rules =
            Rules { revision: last.revision.saturating_add(1), ..change.applied_to(before) };
        self.revisions.push(Revision { from_ms, rules, change });
        if self.revisions.len() > REVISIONS_MAX {
            let mut needed = self.scheduled_after(head.time_ms);
            needed.extend(self.at(head.time_ms));
            let oldest = self.revisions.iter().position(|it| !needed.contains(it));
            self.revisions.remove(oldest.expect("few are scheduled"));
        }
    }
}

impl Revision {
    pub(crate) fn has_lists(&self) -> bool {
        [self.rules.senders, self.rules.deployers].contains(&Allowed::Listed)
    }

    /// Its rules for a child of a block that has `parent`, unless those are newer. A cancellation can
    /// come just too late for a fork, and the state may by then hold what no earlier fork can read.
    fn after(&self, parent: Option<Rules>) -> Option<Rules> {
        let Some(parent) = parent else { return Some(self.rules) };
        let rules = Rules { fork: self.rules.fork.max(parent.fork), ..self.rules };
        (rules.revision > parent.revision).then_some(rules)
    }
}

impl RuleChange {
    pub fn applied_to(self, rules: Rules) -> Rules {
        Rules {
            revision: rules.revision,
            fork: self.fork.map_or(rules.fork, |fork| fork.max(rules.fork)),
            base_fee: self.base_fee.unwrap_or(rules.base_fee),
            block_gas_limit: self.block_gas_limit.unwrap_or(rules.block_gas_limit),
            senders: self.senders.unwrap_or(rules.senders),
            deployers: self.deployers.unwrap_or(rules.deployers),
        }
    }

    /// With what `other` sets and this does not.
    pub fn or(self, other: Self) -> Self {
        Self {
            fork: self.fork.or(other.fork),
            base_fee: self.base_fee.or(other.base_fee),
            block_gas_limit: self.block_gas_limit.or(other.block_gas_limit),
            senders: self.senders.or(other.senders),
            deployers: self.deployers.or(other.deployers),
        }
    }
}

impl From<Rules> for RuleChange {
    fn from(rules: Rules) -> Self {
        Self {
            fork: Some(rules.fork),
            base_fee: Some(rules.base_fee),
            block_gas_limit: Some(rules.block_gas_limit),
            senders: Some(rules.senders),
            deployers: Some(rules.deployers),
        }
    }
}

impl fmt::Display for RuleChange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let parts = [
            self.fork.map(|it| format!("fork {it:?}")),
            self.base_fee.map(|it| format!("base fee {it} wei")),
            self.block_gas_limit.map(|it| format!("gas limit {it}")),
            self.senders.map(|it| format!("senders {it}")),
            self.deployers.map(|it| format!("deployers {it}")),
        ];
        out.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(", "))
    }
}
