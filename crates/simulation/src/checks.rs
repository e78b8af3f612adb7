//! Each node checks its shares as blocks are appended, on what its real gateway and hinter have kept, and
//! the leader's real tally passes or withdraws them. Machines can be made to compute wrong results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_check::{
    Finding, Groundwork, Lineage, Mark, Report, Ruling, Subject, Tally, Task, Verdict, Vote, Window,
};
use forewarn_evm::{Machine, StateView, Unavailable};
use forewarn_ledger::testing::SPEC;
use forewarn_types::{Key, NodeId, PLANTED_HERE, Value};
use rand::RngExt;

use crate::checkers::{Checked, Promise, require};
use crate::node::{Input, Process};
use crate::payments::{Replica, WORKLOAD};
use crate::world::World;

const TICK_MS: u64 = 20;

/// A way in which node [`Fault::MACHINE`] computes wrong results, unless something else is said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    StaleFill,
    WrongPath,
    /// From before its sums were built, so that only other machines can tell.
    WrongStore,
    /// The same slot, and a balance, from after that.
    RottenStore,
    /// In a result that any leader is about to seal, now and then.
    FlippedBit,
    /// Any checker now and then calls a right share wrong, even one that it has passed before.
    FalseAlarms,
}

impl Fault {
    pub const MACHINE: NodeId = 0;

    /// Does node `id`'s `work` with the planted bug that the fault needs, if any.
    pub fn afflict<T>(fault: Option<Self>, id: NodeId, work: impl FnOnce() -> T) -> T {
        let bug = match fault.filter(|_| id == Self::MACHINE) {
            Some(Self::StaleFill) => "no-lease-check",
            Some(Self::WrongPath) => "often-wrong-program",
            _ => return work(),
        };
        let (usual, result) = (PLANTED_HERE.replace(bug), work());
        PLANTED_HERE.set(usual);
        result
    }
}

pub enum Letter {
    Tick,
    /// A check has ended.
    Checked(Vote),
    Report(NodeId, Report),
    StandIn(Task),
}

pub struct Checks {
    pub window: Window,
    pub tally: Tally,
    machine: Machine,
    /// The first block whose share it takes, once it has caught up.
    first: Option<u64>,
    report_at_ms: u64,
    findings: BTreeMap<Mark, Finding>,
    cleared: u64,
}

struct Applied<'a>(&'a Replica);

impl StateView for Applied<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.0.value(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.0.hash(number)
    }
}

impl Default for Checks {
    fn default() -> Self {
        let (window, machine) =
            (Window::new(WORKLOAD.genesis.block().into()), Machine::for_checks(&SPEC));
        let (tally, first, report_at_ms, findings, cleared) = Default::default();
        Self { window, tally, machine, first, report_at_ms, findings, cleared }
    }
}

impl Checks {
    pub fn caught_up(&mut self) {
        self.first.get_or_insert(self.window.last() + 1);
        self.report_at_ms = 0;
    }

    pub fn follow(&mut self) {
        self.tally.leave_office();
        self.report_at_ms = 0;
    }

    /// A sound machine finds no difference in a right block, whatever hints were lost, late or spoiled.
    pub fn check_no_alarm(&self, passed: &Block) -> Checked {
        let found = self.findings.get(&Mark::of(passed));
        require(found.is_none(), Promise::Replayable, || format!("a follower found {found:?}"))
    }

    fn check(
        &mut self,
        lineage: &Lineage,
        wanted: impl Iterator<Item = (usize, Option<Groundwork>)>,
        replica: &Replica,
    ) -> Result<(), Finding> {
        let subjects = Subject::identify(SPEC.chain_id, lineage, wanted)?;
        subjects.iter().try_for_each(|it| {
            it.check(lineage, &mut self.machine, (replica.head().number(), &mut Applied(replica)))
        })
    }
}

impl World {
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    /// `take` puts the block in the node's window, and says whether it is new there.
    pub fn meet_block(
        &mut self,
        id: NodeId,
        block: &Arc<Block>,
        take: fn(&mut Window, &Arc<Block>) -> bool,
    ) {
        let Process { checks, replica, .. } = self.process(id).expect("it runs");
        checks.window.applied(replica.head().number());
        let has_share = block.shares.iter().any(|it| it.maker != id && it.all().contains(&id));
        if take(&mut checks.window, block) && checks.first.is_some() && has_share {
            self.check(id, Task { block: Mark::of(block), share: id });
        }
    }

    fn check(&mut self, id: NodeId, task @ Task { block, share }: Task) {
        let Process { checks, replica, station, .. } = self.process(id).expect("it runs");
        let lineage = checks.window.lineage(block.number, block.hash);
        let mut verdict = match lineage.filter(|_| block.number > replica.head().number()) {
            Some(lineage) => {
                let shares = lineage.block().shares.iter();
                let indexes = Vec::from_iter(shares.flat_map(|it| it.transactions_of(share)));
                let own = if share == id { &indexes[..] } else { &[] };
                let mut groundwork = station.groundwork(lineage.block(), own).into_iter();
                let wanted = indexes.iter().map(|index| (*index, groundwork.next().flatten()));
                match checks.check(&lineage, wanted, replica) {
                    Ok(()) => Verdict::Passed,
                    Err(finding) => {
                        checks.findings.insert(block, finding);
                        Verdict::Differed
                    }
                }
            }
            _ => Verdict::Declined,
        };
        if self.setup.fault == Some(Fault::FalseAlarms) && self.rng.random_ratio(1, 10) {
            verdict = Verdict::Differed;
        }
        let at_ms = self.now_ms + self.rng.random_range(0..=self.weather.flush_ms_max);
        self.schedule(at_ms, id, Input::Checks(Letter::Checked(Vote { task, verdict })));
    }

    pub fn take_letter(&mut self, id: NodeId, letter: Letter) -> Checked {
        let (now, now_ms) = (self.now(), self.now_ms);
        let is_rare = matches!(self.setup.fault, Some(Fault::StaleFill | Fault::WrongPath));
        let Process { checks, core, .. } = self.process(id).expect("it runs");
        match letter {
            Letter::Tick => {
                if is_rare {
                    // These faults show only in a long term.
                    let _ = core.transfer_leadership(now_ms, Some(Fault::MACHINE));
                }
                if now_ms >= checks.report_at_ms {
                    self.report(id, Vec::new());
                }
                self.schedule(now_ms + TICK_MS, id, Input::Checks(Letter::Tick));
            }
            Letter::Checked(vote) => self.report(id, vec![vote]),
            Letter::Report(from, report) => checks.tally.hear(from, report, now),
            Letter::StandIn(task) => self.check(id, task),
        }
        self.rule(id)
    }

    pub fn report(&mut self, id: NodeId, votes: Vec<Vote>) {
        let now_ms = self.now_ms;
        let Process { checks, core, .. } = self.process(id).expect("it runs");
        checks.report_at_ms = now_ms + Tally::REPORT_INTERVAL.as_millis() as u64;
        if let Some((first, leader)) = checks.first.zip(core.status().leader) {
            let report = Report { first, last: checks.window.last(), votes };
            self.post_letter(id, leader, || Letter::Report(id, report.clone()));
        }
    }

    pub fn rule(&mut self, id: NodeId) -> Checked {
        let (now, now_ms, overridden) = (self.now(), self.now_ms, self.overridden);
        let Process { checks, core, .. } = self.process(id).expect("it runs");
        if !checks.tally.is_waiting() {
            return Ok(());
        }
        let (members, mut orders) = (Vec::from_iter(core.status().members.ids()), Vec::new());
        for ruling in checks.tally.rule(&members, checks.cleared, now) {
            match ruling {
                Ruling::Pass { term, through } => core.pass(now_ms, term, through),
                Ruling::Withdraw { term, kept, were_own, .. } => {
                    core.withdraw(now_ms, term, kept, were_own)
                }
                Ruling::Halt { wrong } => {
                    require(overridden, Promise::Live, || {
                        format!("block {wrong} halts the cluster")
                    })?;
                    // The operator is prompt.
                    checks.cleared = wrong;
                }
                Ruling::StandIn { node, task } => orders.push((node, task)),
            }
        }
        orders
            .into_iter()
            .for_each(|(to, task)| self.post_letter(id, to, || Letter::StandIn(task)));
        Ok(())
    }

    fn post_letter(&mut self, from: NodeId, to: NodeId, letter: impl Fn() -> Letter) {
        for at_ms in self.arrivals(from, to, false) {
            self.schedule(at_ms, to, Input::Checks(letter()));
        }
    }
}
