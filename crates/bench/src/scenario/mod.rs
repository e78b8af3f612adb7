//! Named sets of runs, and the conditions that their results must meet.

mod hints;
mod machines;
mod neighbours;
mod peaks;
mod traffic;

use std::fmt;

use serde::Serialize;

use crate::report::{Report, Span};

/// 0.8 GB for each workload, unless `--quillmark` is given.
pub(crate) const COMMON: &str = "--wallets 100000 --slots 15000000 --warm-up 8";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, clap::ValueEnum)]
pub(crate) enum Scenario {
    /// One, four or all followers hint from 100 or 1,000 blocks back; and trust must come back.
    Lagging,
    /// gp3 is offered twice its ceiling.
    Saturated,
    /// 60,000 hints a second, honest or flooding, must not evict the hot set.
    Eviction,
    /// Every hint fault, from one follower or all, steady or toggled, on a saturated disk.
    HintFaults,
    /// A hot value picks the cold slot, beside other traffic.
    Hot,
    /// Speculation reverts early, because the record it needs is still in flight.
    ShortHints,
    /// One sender's 1,000 nonces arrive shuffled over all followers.
    NonceRun,
    /// Transactions with 4,000 cold reads, or a flood from unfunded senders, beside other traffic.
    Greedy,
    /// Each kind of heavy read in turn, at a follower, at the leader, or at every node.
    Reads,
    /// checkout, bulk, banks, auction and mix, each at 20,000 a second.
    Realistic,
    /// Each of those at twice what the cluster can carry, and then at an easy rate again.
    Overload,
    /// Transactions that take up to a second each, by the thousand, beside payments.
    Costly,
    /// Transactions whose keys the block picks, on an idle cluster.
    Idle,
    /// Floods of logs, of heavy reads and of look-ups must fit in the cache plus 1 GiB.
    Memory,
    /// Changes of traffic must not move leadership, and a slow leader must hand over.
    Leadership,
    /// Followers that were cut off return, or every node restarts, under 40,000 a second.
    Outage,
    /// One follower lacks CPU, under checkout, bulk or banks. The others must not feel it.
    Starved,
    /// The first leader has half the cores of the others, or half the time. A fitter one must lead.
    Fittest,
    /// Calm; every node stopped at random for 10 ms in every 50; only the followers; and one, for longer.
    Noisy,
    /// Three sites, 30 ms apart.
    Sites,
    /// Twice the capacity in single calls, and ten times in batches, from senders that try again.
    Surge,
    /// Near the capacity: the leader dies, freezes or slows, a site is lost, a step from idle, one busy key.
    Peak,
    /// Thousands of nonces arrive out of order, over few connections.
    Disorder,
    /// A bank sends again what an overload refused, after a short or a long delay.
    Bank,
    /// One sender floods, with or without a far nonce first.
    Flood,
    /// Unfunded early nonces, authorizations, a serial contract or slow calls, beside payments.
    Neighbours,
    /// Cheap payments whose gas limit is far more than they use.
    Generous,
    /// Now and then a transaction of 100 ms, or of a second, needs what payments keep changing.
    Slow,
}

#[derive(Debug, Serialize)]
pub(crate) struct Condition {
    pub text: String,
    pub held: bool,
}

impl fmt::Display for Condition {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", if self.held { "held:  " } else { "FAILED:" }, self.text)
    }
}

impl Scenario {
    fn is_about_hints(self) -> bool {
        self < Self::Realistic
    }

    fn is_about_machines(self) -> bool {
        matches!(self, Self::Starved | Self::Fittest | Self::Noisy | Self::Sites)
    }

    fn is_about_peaks(self) -> bool {
        matches!(self, Self::Surge | Self::Peak)
    }

    fn is_about_neighbours(self) -> bool {
        self >= Self::Disorder
    }

    /// The traffic's other scenarios share one state, so that one chain can serve them all.
    pub fn state(self, quillmark: bool) -> &'static str {
        match (self.is_about_hints(), quillmark) {
            (true, _) => "",
            // A wallet that waits to try again sends nothing else, so an overload takes many.
            (false, false) if self == Self::Surge => "--size 1GB --wallets 500000",
            (false, false) => "--holding mix,pay,burdens,awkward --size 1GB --wallets 75000",
            (false, true) => "--holding mix,pay,burdens,awkward --size 21GB",
        }
    }

    /// Each run's name and flags.
    pub fn runs(self) -> Vec<(String, String)> {
        let mut runs = Runs(Vec::new());
        match self.is_about_hints() {
            true => hints::add_runs(self, &mut runs),
            false if self.is_about_neighbours() => neighbours::add_runs(self, &mut runs),
            false if self.is_about_machines() => machines::add_runs(self, &mut runs),
            false if self.is_about_peaks() => peaks::add_runs(self, &mut runs),
            false => traffic::add_runs(self, &mut runs),
        }
        runs.0
    }

    /// Only the runs in `hints` mode have conditions.
    pub fn judge(self, reports: &[Report]) -> Vec<Condition> {
        let mut conditions = Vec::new();
        for report in reports.iter().filter(|report| report.name.ends_with("/hints")) {
            let mut judge = Judge { run: &report.name, conditions: &mut conditions };
            match self.is_about_hints() {
                true => hints::judge(self, report, reports, &mut judge),
                false if self.is_about_neighbours() => neighbours::judge(report, &mut judge),
                false if self.is_about_machines() => {
                    machines::judge(self, report, reports, &mut judge)
                }
                false if self.is_about_peaks() => peaks::judge(self, report, reports, &mut judge),
                false => traffic::judge(self, report, &mut judge),
            }
            let unkept = report.checked.successes_not_applied as f64;
            judge.at_most("successes that are not in the chain", unkept, 0.0);
        }
        conditions
    }
}

struct Runs(Vec<(String, String)>);

impl Runs {
    fn add(&mut self, name: &str, flags: &str, modes: &str) {
        for mode in modes.split(' ') {
            self.0.push((format!("{name}/{mode}"), format!("{flags} --warming {mode}")));
        }
    }
}

fn last_phase(report: &Report) -> &Span {
    report.phases.last().expect("a phase was offered")
}

/// The share of the leader's cold reads in `span` that the same payments did without in `calm`. The
/// leader cannot tell which of its reads were needless, so its own count would hide them.
fn wasted_read_share(span: &Span, calm: &Span) -> f64 {
    let reads = |it: &Span| it.costs.as_ref().map_or(f64::NAN, |it| it.cold_reads_per_payment);
    1.0 - reads(calm) / reads(span)
}

struct Judge<'a> {
    run: &'a str,
    conditions: &'a mut Vec<Condition>,
}

impl Judge<'_> {
    fn at_most(&mut self, what: &str, value: f64, limit: f64) {
        self.note(what, value, "at most", limit, value <= limit);
    }

    fn at_least(&mut self, what: &str, value: f64, limit: f64) {
        self.note(what, value, "at least", limit, value >= limit);
    }

    fn note(&mut self, what: &str, value: f64, relation: &str, limit: f64, held: bool) {
        let [value, limit] = [value, limit].map(|number| (number * 1e3).round() / 1e3);
        let text = format!("{}: {what}: {value} ({relation} {limit})", self.run);
        self.conditions.push(Condition { text, held });
    }
}
