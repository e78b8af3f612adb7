//! One run's results, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Instant;

use bytesize::ByteSize;
use serde::Serialize;

use crate::budget::Budget;
use crate::check::Checked;
use crate::costs::Costs;
use crate::hardship::Response;
use crate::latency::{Aftermath, Failover, Outcomes};
use crate::load::Timed;
use crate::reads::Tally;
use crate::transfers::{Heard, Pages};
use crate::workload::Kind;
use crate::world::{Recipe, name_of};

const SEND_DELAY_NOTED_MS: f64 = 10.0;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Report {
    pub name: String,
    pub state: Recipe,
    pub state_bytes: Option<u64>,
    pub devnet_flags: Option<String>,
    pub seed: u64,
    /// One for each second, the warm-up's included, if they were asked for.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub series: Vec<Span>,
    /// The last warm-up, which has the onset of the load.
    pub onset: Option<Outcomes>,
    /// The measured phases, or the steps of a search or sweep.
    pub phases: Vec<Span>,
    pub failover: Option<Failover>,
    /// From the end of `--overload`, or from `--kill-at` or `--pause-at`.
    pub aftermath: Option<Aftermath>,
    /// How long some node was away in an `--outage`. `failover` is from when all were back.
    pub outage_ms: Option<f64>,
    /// From emptying a follower until it served again, if it did so under the load.
    pub rejoin_seconds: Option<u64>,
    pub errors: BTreeMap<String, u64>,
    pub checked: Checked,
    /// Whether `replay` and `verify` were run. A failure counts among the wrong answers.
    pub replayed: bool,
    /// How much one follower's folder grew, over all the payments applied.
    pub stored_bytes_per_payment: Option<f64>,
    /// The highest of any node.
    pub resident_peak_bytes: Option<u64>,
    pub cache_bytes: Option<u64>,
    /// How far the term rose, apart from handovers to a fitter machine.
    pub elections: f64,
    pub fitter_handovers: f64,
    /// Whether another node led at the end than at the start.
    pub leader_moved: bool,
    /// The highest rate offered that kept p99 within 100 ms.
    pub highest_rate: Option<f64>,
    /// Of the last phase, or of the highest rate in a search or sweep. They come last, for tools
    /// that keep only the end of the output.
    pub receipts_per_second: f64,
    pub p99_ms: f64,
}

/// A phase, a step or a second.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Span {
    pub name: String,
    pub workload: Kind,
    pub rate: f64,
    pub seconds: u64,
    #[serde(flatten)]
    pub main: Outcomes,
    /// Each of `mix`'s.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub parts: BTreeMap<Kind, Outcomes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beside: Option<Outcomes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lookups: Option<Timed>,
    /// Those of `--client`, by method.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub calls: BTreeMap<&'static str, Timed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reads: Option<Tally>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statements: Option<Pages>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heard: Option<Heard>,
    #[serde(skip)]
    pub time: Range<Instant>,
    pub costs: Option<Costs>,
    #[serde(flatten)]
    pub response: Response,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub budget: Option<Budget>,
}

impl fmt::Display for Outcomes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { receipts_per_second, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(
            out,
            "{receipts_per_second:.0} receipts/s; ms: p50 {p50_ms:.1}, p99 {p99_ms:.1}, \
             p99.9 {p999_ms:.1}, max {max_ms:.1}"
        )?;
        let Self { offered, refused, lost, unsent, resubmitted, receipted_p99_ms, .. } = self;
        let Self { refused_p50_ms, refused_p99_ms, resent, .. } = self;
        if let Some(alone_p99_ms) = self.alone_p99_ms {
            write!(out, "; alone, p99 {alone_p99_ms:.1}")?;
        }
        if self.send_delay_p99_ms > SEND_DELAY_NOTED_MS {
            write!(out, "; the generator sent late, p99 {:.1}", self.send_delay_p99_ms)?;
        }
        if self.reverted > 0 {
            write!(out, "; {:.1}% reverted", 100.0 * self.reverted as f64 / self.receipted as f64)?;
        }
        if self.declined > 0 {
            write!(out, "; {} more declined by their estimates", self.declined)?;
        }
        if refused + lost + unsent + resubmitted > 0 {
            write!(
                out,
                "; of {offered}: {refused} refused (after p50 {refused_p50_ms:.1}, p99 \
                 {refused_p99_ms:.1}), {lost} lost, {unsent} unsent, {resubmitted} resubmitted, \
                 {resent} more tries; receipted p99 {receipted_p99_ms:.1}; of {:.0} tries/s, {} timed \
                 out and {} were given up",
                self.tries_per_second, self.timed_out, self.abandoned,
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Span {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Self { name, rate, seconds, main, .. }, workload) = (self, name_of(&self.workload));
        writeln!(out, "{name}, {workload} at {rate:.0}/s for {seconds} s: {main}")?;
        for (kind, part) in &self.parts {
            writeln!(out, "    its {}: {part}", name_of(kind))?;
        }
        if let Some(beside) = &self.beside {
            writeln!(out, "    beside it: {beside}")?;
        }
        if let Some(lookups) = &self.lookups {
            writeln!(out, "    look-ups: {lookups}")?;
        }
        for (method, calls) in &self.calls {
            writeln!(out, "    {method}: {calls}")?;
        }
        if let Some(Tally { answered, refused, bytes }) = self.reads {
            let bytes = ByteSize(bytes);
            writeln!(out, "    heavy reads: {answered} answered, {refused} refused, {bytes}")?;
        }
        if let Some(pages) = &self.statements {
            writeln!(out, "    statements: {pages}")?;
        }
        if let Some(heard) = &self.heard {
            writeln!(out, "    subscribers: {heard}")?;
        }
        if let Some(second) = self.response.new_leader_second {
            writeln!(out, "    another node led from second {second}")?;
        }
        if let Some(second) = self.response.unhealthy_second() {
            let (count, Outcomes { worst_node_p99_ms, others_p99_ms, .. }) =
                (self.response.unhealthy_max(), main);
            writeln!(
                out,
                "    up to {count} failed /health, from second {second}; p99 \
                 {worst_node_p99_ms:.1} on the worst follower, {others_p99_ms:.1} on the others"
            )?;
        }
        if let Some(budget) = &self.budget {
            return write!(out, "{budget}");
        }
        let Some(costs) = &self.costs else { return Ok(()) };
        let percent = |share: f64| match share.is_finite() {
            true => format!("{:.1}%", 100.0 * share),
            false => "n/a".to_owned(),
        };
        writeln!(
            out,
            "    {:.2} cold reads a payment, {} of the disk's ceiling; \
             cache {} full, {} hits; hints {} accurate",
            costs.cold_reads_per_payment,
            percent(costs.ceiling_share),
            percent(costs.cache_fill),
            percent(costs.cache_hit_rate),
            percent(costs.hint_accuracy),
        )?;
        writeln!(
            out,
            "    CPU µs a payment: leader {:.0}, each follower {:.0}, generator {:.1}; \
             {:.1} cores busy, {:.1} with other work{}",
            costs.leader_cpu_us_per_payment,
            costs.follower_cpu_us_per_payment,
            costs.generator_cpu_us_per_payment,
            costs.busy_cores,
            costs.foreign_cores,
            if costs.leader_changed { "; the leader changed" } else { "" },
        )
    }
}

/// What is known only once the run is over. The phases are printed as they finish.
impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for second in &self.series {
            writeln!(out, "  second {}, {:.0}/s: {}", second.name, second.rate, second.main)?;
        }
        if let Some(onset) = self.onset.as_ref().filter(|it| it.receipted < it.offered) {
            writeln!(
                out,
                "  in the warm-up: {onset}; the longest wait {:.0}",
                onset.verdict_max_ms
            )?;
        }
        if let Some(Failover { pause_ms, shut_out_ms, recovery_ms }) = self.failover {
            let event = self.outage_ms.map_or("the kill".into(), |it| format!("{it:.0} ms away"));
            writeln!(
                out,
                "  after {event}: a pause of {pause_ms:.0} ms, new payments shut out for \
                 {shut_out_ms:.0} ms, p99 back in {recovery_ms:.0} ms"
            )?;
        }
        if let Some(Aftermath { usual_p99_ms, usual_again_ms, backlog, slow_seconds }) =
            self.aftermath
        {
            writeln!(
                out,
                "  afterwards: about the usual p99 of {usual_p99_ms:.0} ms again in {usual_again_ms:.0} \
                 ms, {slow_seconds} seconds with p99 over 250 ms, a backlog of {backlog}"
            )?;
        }
        if let Some(seconds) = self.rejoin_seconds {
            writeln!(out, "  the emptied follower served again within {seconds} s")?;
        }
        if let Some(rate) = self.highest_rate {
            writeln!(out, "  highest rate offered with p99 within 100 ms: {rate:.0}/s")?;
        }
        if self.fitter_handovers > 0.0 {
            writeln!(out, "  {} handovers to a fitter machine", self.fitter_handovers)?;
        }
        if self.elections > 0.0 {
            writeln!(out, "  {} elections", self.elections)?;
        }
        for (message, count) in &self.errors {
            writeln!(out, "  {count} errors: {message}")?;
        }
        if let Some(peak) = self.resident_peak_bytes {
            let stored = self.stored_bytes_per_payment;
            let stored = stored.map(|bytes| format!("{bytes:.0} bytes stored a payment; "));
            writeln!(out, "  {}peak memory {}", stored.unwrap_or_default(), ByteSize(peak))?;
        }
        if let count @ 1.. = self.checked.short_estimates {
            writeln!(out, "  {count} payments ran out of the gas that was estimated for them")?;
        }
        let Checked { receipts, values_read, values_written, nodes_read, block, wrong, .. } =
            &self.checked;
        writeln!(
            out,
            "  checked {receipts} receipts, and {values_read} values ({values_written} were written) \
             on {nodes_read} nodes at block {block}{}{}: {} wrong",
            if self.checked.against_model { "" } else { ", nonces only" },
            if self.replayed { ", then replay and verify" } else { "" },
            wrong.count,
        )?;
        wrong.examples.iter().try_for_each(|example| writeln!(out, "    WRONG: {example}"))
    }
}
