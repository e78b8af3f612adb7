//! A budget as tables.

use std::fmt;

use super::machines::Machine;
use super::stages::Level;
use super::{Budget, Hardware, Slowest, Threads};

/// Cheaper kinds of thread are printed as one.
const CPU_SHOWN_US_MIN: f64 = 0.5;

impl fmt::Display for Budget {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.write_waits(out)?;
        self.write_stages(out)?;
        self.write_machines(out)?;
        self.write_the_last(out)?;
        let Self { leader_disk_reads, leader_sent_bytes, generator_cpu_us, .. } = self;
        writeln!(
            out,
            "    leader: {leader_disk_reads:.2} disk reads, {leader_sent_bytes:.0} bytes sent, \
             CPU µs {}",
            self.leader_cpu_us
        )?;
        writeln!(out, "    each follower: CPU µs {}", self.follower_cpu_us)?;
        writeln!(out, "    generator: CPU µs {generator_cpu_us:.1}")
    }
}

impl Budget {
    fn write_waits(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Hardware { round_trip_ms, disk_ms, between_sites_ms } = self.hardware;
        writeln!(
            out,
            "    the limit is {:.1} ms, for round trips of {round_trip_ms:.2}, a disk of \
             {disk_ms:.1}, and {between_sites_ms:.0} between sites; p50 is {:.1} times that",
            self.limit_ms,
            self.waits.parts[0].p50_ms / self.limit_ms,
        )?;
        row(out, "a payment's ms", ["mean", "p50", "p99", "slowest 1%"].map(String::from))?;
        for (at, it) in self.waits.parts.iter().enumerate() {
            let name = format!("{}{}", if at == 0 { "" } else { "  " }, it.name);
            row(out, &name, [it.mean_ms, it.p50_ms, it.p99_ms, it.in_slowest_ms].map(number))?;
        }
        let ([p50, p90, p99], [half, most, all]) =
            (self.nodes_ms, self.waits.followers_answered_ms);
        writeln!(
            out,
            "    at the nodes p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}; after a block's first answer, \
             half of its followers had one in {half:.1}, 90% in {most:.1}, the last in {all:.1}"
        )
    }

    fn write_stages(&self, out: &mut fmt::Formatter) -> fmt::Result {
        row(out, "", ["", "", "by second:", "", "", "by node:"].map(String::from))?;
        let worst = format!("second {}", self.slowest.second);
        let titles = ["mean", "limit", "median", "p99", &worst, "median", "90%", "last"];
        row(out, "a stage's ms", titles.map(String::from))?;
        for it in &self.stages {
            let name = match it.level {
                Level::Whole => it.name.clone(),
                Level::Stage => format!("  {}", it.name),
                Level::Check => format!("    {}", it.name),
                Level::Meanwhile => format!("meanwhile {}", it.name),
            };
            let cells = [it.mean_ms, it.limit_ms].into_iter().chain(it.seconds_ms);
            let cells =
                cells.chain([it.worst_second_ms]).chain(it.machines_ms.into_iter().flatten());
            row(out, &name, cells.map(number))?;
        }
        Ok(())
    }

    fn write_machines(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let titles = "cores,computing,sending,others,disk,stolen,idle,paused,queued,disk load,\
                      disk MB/s,sent MB/s";
        row(out, "a machine's time", titles.split(',').map(String::from))?;
        for it in &self.machines {
            let cores = match it.cores.is_finite() {
                true => format!("{:.2} of {}", it.busy_cores, it.cores),
                false => format!("{:.2}", it.busy_cores),
            };
            let shares =
                [it.computing, it.sending, it.others, it.disk, it.stolen, it.idle, it.paused];
            let cells = [cores].into_iter().chain(shares.map(percent));
            let cells = cells.chain([number(it.queued_threads), percent(it.disk_load)]);
            let rates = [it.device_mb_per_second, it.sent_mb_per_second].map(number);
            row(out, &it.name, cells.chain(rates))?;
        }
        Ok(())
    }

    fn write_the_last(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Slowest { node, node_share, second, second_share, machines } = &self.slowest;
        let parts = self.waits.parts[1..].iter();
        if let Some(part) = parts.max_by(|a, b| a.in_slowest_ms.total_cmp(&b.in_slowest_ms)) {
            writeln!(
                out,
                "    the slowest 1%: {} of their wait was `{}`; {} went through {node}; {} fell due \
                 in second {second}",
                percent(part.in_slowest_ms / self.waits.parts[0].in_slowest_ms),
                part.name,
                percent(*node_share),
                percent(*second_share),
            )?;
        }
        let most = |what: &str, of: fn(&Machine) -> f64, shown: fn(f64) -> String| {
            let known = machines.iter().filter(|it| of(it) > 0.0);
            let most = known.max_by(|a, b| of(a).total_cmp(&of(b)))?;
            Some(format!("{what} {} ({})", shown(of(most)), most.name))
        };
        let worst = [
            most("stolen", |it| it.stolen, percent),
            most("paused", |it| it.paused, percent),
            most("not idle", |it| 1.0 - it.idle, percent),
            most("threads queued", |it| it.queued_threads, number),
            most("cores busy", |it| it.busy_cores, number),
            most("disk load", |it| it.disk_load, percent),
        ];
        writeln!(out, "    the most in that second: {}", join(worst.into_iter().flatten()))?;
        if !self.last_node_shares.is_empty() {
            let share = |name: &str, share: f64| format!("{name} {}", percent(share));
            writeln!(
                out,
                "    the last checks were {}; on node {}; checks without hints {}",
                join(self.last_piece_shares.iter().map(|(piece, it)| share(piece, *it))),
                join(self.last_node_shares.iter().map(|(id, it)| share(&format!("{id}:"), *it))),
                percent(self.unhinted_checks),
            )?;
        }
        let followers = self.followers_ms.iter().map(|(p50, p99)| format!("{p50:.0}/{p99:.0}"));
        writeln!(
            out,
            "    p50/p99 by follower: {}; hints {:.1}% late, {:.1}% skipped",
            Vec::from_iter(followers).join(" "),
            100.0 * self.hints_late_share,
            100.0 * self.hints_skipped_share,
        )
    }
}

fn row(
    out: &mut fmt::Formatter,
    name: &str,
    cells: impl IntoIterator<Item = String>,
) -> fmt::Result {
    write!(out, "      {name:<21}")?;
    cells.into_iter().try_for_each(|cell| write!(out, " {cell:>10}"))?;
    writeln!(out)
}

fn number(value: f64) -> String {
    if value.is_finite() { format!("{value:.1}") } else { "-".to_owned() }
}

fn percent(share: f64) -> String {
    if share.is_finite() { format!("{:.0}%", 100.0 * share) } else { "-".to_owned() }
}

fn join(texts: impl Iterator<Item = String>) -> String {
    Vec::from_iter(texts).join(", ")
}

impl fmt::Display for Threads {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut shown = Vec::from_iter(self.0.iter().filter(|(_, us)| **us >= CPU_SHOWN_US_MIN));
        shown.sort_by(|a, b| b.1.total_cmp(a.1));
        let total: f64 = self.0.values().sum();
        write!(out, "{total:.1} = ")?;
        shown.iter().try_for_each(|(kind, us)| write!(out, "{kind} {us:.1}, "))?;
        let others = self.0.values().filter(|us| **us < CPU_SHOWN_US_MIN);
        write!(out, "others {:.1}", others.fold(0.0, |sum, us| sum + us))
    }
}
