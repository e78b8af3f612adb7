//! Named sets of runs, each reproducing one way in which hints could hurt, and the conditions that
//! their results must meet.

use std::fmt;

use serde::Serialize;

use crate::report::Report;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Scenario {
    /// A hot value picks the cold slot, beside other traffic.
    Hot,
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
    /// Each run's name and flags.
    pub fn runs(self, _quillmark: bool) -> Vec<(String, String)> {
        let flags = |kind| format!("--workload {kind} --rate 20000 --beside pay:2000");
        ["hot", "hot-chain"].map(|kind| (kind.to_owned(), flags(kind))).into()
    }

    pub fn judge(self, reports: &[Report]) -> Vec<Condition> {
        let condition = |report: &Report| Condition {
            text: format!("{}: p99 is {:.1} ms, at most 100", report.name, report.p99_ms),
            held: report.p99_ms <= 100.0,
        };
        reports.iter().map(condition).collect()
    }
}
