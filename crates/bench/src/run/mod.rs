//! One run on one chain: its phases, the faults in them, and the check.

mod age;
mod chain;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use self::chain::follower_and_leader;
pub(crate) use self::chain::measure;
use crate::args::Options;
use crate::budget::{Budget, Hardware, Paid};
use crate::check::check;
use crate::client::{Client, Endpoint};
use crate::cluster::{Cluster, Node, Role};
use crate::costs::{Costs, Probe, Sample};
use crate::hardship::{Hardship, Response};
use crate::latency::{Aftermath, Failover, Outcomes, P99_LIMIT_MS, arrivals};
use crate::load::{Confirm, Fate, Load, Pace, Phase, SECOND_US, Stream};
use crate::model::Saved;
use crate::network::SITES;
use crate::outage::{Outage, Watch};
use crate::plan;
use crate::reads::{Readers, Target};
use crate::rejoin::Rejoin;
use crate::report::{Report, Span};
use crate::system::Stutter;
use crate::transfers::{Customers, Statements};
use crate::world::World;

const FILL_STEP_SECONDS: u64 = 5;
const FILL_STEPS_MAX: usize = 60;
/// A search stops when its bounds are this close.
const SEARCH_PRECISION: f64 = 1.05;
const SEARCH_STEPS_MAX: usize = 20;
/// A search gives up below this rate.
const SEARCH_RATE_MIN: f64 = 50.0;
/// After an outage: time to start, to elect a leader, and to work off what has piled up.
const RETURN_SECONDS: u64 = 8;
/// After a follower was starved.
const FED_SECONDS: u64 = 5;
const SWEEP_P99_MAX_MS: f64 = 1_000.0;

struct Run<'a> {
    options: &'a Options,
    world: Arc<World>,
    cluster: Option<&'a mut Cluster>,
    load: Load,
    saved: Option<Saved>,
    probe: Probe,
    phases: Vec<Span>,
    series: Vec<Span>,
    failover: Option<Failover>,
    onset: Option<Outcomes>,
    aftermath: Option<Aftermath>,
    /// Meanwhile no node is killed or paused at a set second.
    is_searching: bool,
    rejoin: Option<Rejoin>,
    outage: Option<&'a Outage>,
    outage_ms: Option<f64>,
    customers: Customers,
    /// The leader too.
    nodes: Vec<Endpoint>,
    /// Those that get the payments.
    paid: Vec<Endpoint>,
    /// With `--budget`, the least time of a call to the nearest node, before any load.
    round_trip_ms: f64,
}

impl<'a> Run<'a> {
    fn new(
        options: &'a Options,
        world: Arc<World>,
        cluster: Option<&'a mut Cluster>,
        outage: Option<&'a Outage>,
    ) -> Result<Self> {
        let nodes: Vec<_> = match &cluster {
            Some(cluster) => cluster.nodes.iter().map(|it| (&it.endpoint, Some(it.pid))).collect(),
            None => options.endpoints.iter().map(|endpoint| (endpoint, None)).collect(),
        };
        let mut probe = Probe::new(nodes.iter().copied());
        let nodes: Vec<_> = nodes.into_iter().map(|(endpoint, _)| endpoint.clone()).collect();
        let mut round_trip_ms = f64::NAN;
        if options.budget {
            round_trip_ms = probe.round_trip_ms();
            probe.read_machines(&nodes, options.sampler_port)?;
        }
        let mut endpoints = nodes.clone();
        let rejoin = cluster.as_deref().zip(options.rejoin_at);
        let rejoin = rejoin
            .map(|(cluster, at)| Rejoin::plan(cluster, options.warm_up.saturating_add(at)))
            .transpose()?;
        if let Some(rejoin) = &rejoin {
            endpoints.remove(rejoin.place);
        }
        let is_leader = |endpoint: &Endpoint| Client::new(endpoint).role() == Some(Role::Leader);
        let endpoints = paid(endpoints, options.balanced, is_leader);
        let follower = endpoints.iter().find(|it| !is_leader(it)).unwrap_or(&endpoints[0]);
        let read = match options.reads_at {
            Target::Follower => vec![follower.clone()],
            Target::Leader => nodes.iter().filter(|it| is_leader(it)).cloned().collect(),
            Target::All => nodes.clone(),
        };
        let customers = Customers::start(options, &world.wallets, &read, &nodes)?;
        let (settings, saved) = plan::settings(options, &world, endpoints.clone())?;
        let load = Load::new(world.clone(), settings)?;
        let (phases, series) = Default::default();
        Ok(Self {
            options,
            world,
            cluster,
            load,
            saved,
            probe,
            phases,
            series,
            failover: None,
            onset: None,
            aftermath: None,
            is_searching: false,
            rejoin,
            outage,
            outage_ms: None,
            customers,
            nodes,
            paid: endpoints,
            round_trip_ms,
        })
    }

    fn drive(mut self, name: &str) -> Result<Report> {
        let (options, seed) = (self.options, self.load.settings().seed);
        println!("{name}: {}, traffic seed {seed}", self.world.recipe.name());
        if let Some(start) = options.start_at {
            let wait = (UNIX_EPOCH + Duration::from_secs(start)).duration_since(SystemTime::now());
            std::thread::sleep(wait.context("--start-at passed before the generator was ready")?);
        }
        let first = self.probe.sample();
        let halved = self.cluster.as_deref().zip(options.halve_leader);
        let halved = halved.map(|(it, half)| Hardship::halve_leader(it, half)).transpose()?;
        if options.fill_cache > 0 {
            self.fill_cache()?;
        }
        options.age.map_or(Ok(()), |minutes| self.age(minutes))?;
        let mut highest_rate = options.capacity.map(f64::from);
        let needs_capacity = options.overload || options.of_capacity.is_some();
        if options.search || needs_capacity && options.capacity.is_none() {
            self.is_searching = true;
            highest_rate = self.search()?;
            self.is_searching = false;
        }
        let rate = match options.of_capacity {
            Some(percent) => {
                let capacity =
                    highest_rate.context("no rate kept p99 within 100 ms: give --capacity")?;
                capacity * f64::from(percent) / 100.0
            }
            None => options.rate.into(),
        };
        if options.overload {
            self.overload(highest_rate.unwrap_or(options.rate.into()))?;
        } else if let Some(seconds) = options.ramp {
            self.ramp(rate, seconds)?;
        } else if options.outage.is_some() {
            let workload = options.workload;
            let phase = |name, seconds| Phase { name, workload, rate, seconds };
            let (away, back) =
                (phase("outage", options.outage_seconds), phase("return", RETURN_SECONDS));
            self.offer(rate, [away, back, phase("recovered", options.seconds)])?;
        } else if options.starve {
            let workload = options.workload;
            let phase = |name, seconds| Phase { name, workload, rate, seconds };
            self.offer(rate, [phase("starved", options.seconds), phase("fed", FED_SECONDS)])?;
        } else if !options.search && options.sweep.is_empty() {
            let burst = options.burst.map(|rate| Phase {
                name: "burst",
                workload: options.workload,
                rate: rate.into(),
                seconds: options.burst_seconds,
            });
            let then = options.then.iter().map(|step| Phase {
                name: "then",
                workload: step.workload,
                rate: step.rate.into(),
                seconds: options.seconds,
            });
            self.offer(rate, burst.into_iter().chain(then))?;
        }
        for &rate in &options.sweep {
            if self.offer(rate.into(), None)? > SWEEP_P99_MAX_MS {
                break;
            }
        }
        drop(halved);

        let nodes = match &self.cluster {
            Some(cluster) => follower_and_leader(cluster)?.map(|node| node.endpoint).into(),
            None => options.endpoints.iter().take(2).cloned().collect::<Vec<_>>(),
        };
        let mut checked = check(
            &self.world,
            &mut self.load,
            &nodes,
            options.check_values,
            !options.other_traffic,
            self.saved.as_ref(),
        )?;
        let last = self.probe.sample();
        self.customers.check(&nodes[0], &mut checked)?;
        for span in self.phases.iter_mut().chain(&mut self.series) {
            span.heard = self.customers.subscribers.as_ref().map(|it| it.heard(span.time.clone()));
        }
        for Span { name, heard, .. } in &self.phases {
            heard.iter().for_each(|heard| println!("  subscribers, {name}: {heard}"));
        }
        let handovers = |at| last.moved(&first, at, "forewarn_unfit_handovers_total", "\"work\"");
        let fitter_handovers = last.answering().map(handovers).sum::<f64>().max(0.0);
        let within = self.phases.iter().filter(|phase| phase.main.p99_ms <= P99_LIMIT_MS);
        let stepped = options.search || !options.sweep.is_empty();
        let best = within.max_by(|a, b| a.rate.total_cmp(&b.rate)).filter(|_| stepped);
        let headline = &best.or(self.phases.last()).expect("a phase was offered").main;
        Ok(Report {
            name: name.to_owned(),
            state: self.world.recipe.clone(),
            state_bytes: None,
            devnet_flags: None,
            seed,
            highest_rate: highest_rate.or(best.map(|phase| phase.rate)),
            receipts_per_second: headline.receipts_per_second,
            p99_ms: headline.p99_ms,
            series: self.series,
            onset: self.onset,
            phases: self.phases,
            failover: self.failover,
            aftermath: self.aftermath,
            outage_ms: self.outage_ms,
            rejoin_seconds: self.rejoin.and_then(|rejoin| rejoin.seconds),
            errors: self.load.errors(),
            checked,
            replayed: false,
            stored_bytes_per_payment: None,
            resident_peak_bytes: last.resident_peak_bytes(),
            cache_bytes: last.cache_bytes(),
            elections: last.term() - first.term() - fitter_handovers,
            fitter_handovers,
            leader_moved: last.leader() != first.leader(),
        })
    }

    /// The store's write buffers count as cache and come and go, so each step's peak is compared.
    fn fill_cache(&mut self) -> Result<()> {
        let step = [Phase {
            name: Phase::FILL,
            workload: self.options.workload,
            rate: self.options.fill_cache.into(),
            seconds: FILL_STEP_SECONDS,
        }];
        let (mut peak, mut steps, mut flat_steps) = (0.0, 0, 0);
        while steps < FILL_STEPS_MAX && flat_steps < 2 {
            let before = peak;
            self.load
                .run(&step, |_| peak = self.probe.sample().cache_fill().unwrap_or(0.0).max(peak))?;
            steps += 1;
            flat_steps = if peak - before < 0.01 { flat_steps + 1 } else { 0 };
        }
        println!(
            "  the cache reached {:.0}% in {} s",
            100.0 * peak,
            steps as u64 * FILL_STEP_SECONDS
        );
        Ok(())
    }

    /// Raises the rate by half until it fails, then bisects. Returns the highest that held.
    fn search(&mut self) -> Result<Option<f64>> {
        let (mut held, mut failed, mut rate) = (None, None, f64::from(self.options.rate));
        for _ in 0..SEARCH_STEPS_MAX {
            *if self.offer(rate, None)? <= P99_LIMIT_MS { &mut held } else { &mut failed } =
                Some(rate);
            rate = match held.zip(failed) {
                Some((low, high)) if high <= low * SEARCH_PRECISION => break,
                Some((low, high)) => (low * high).sqrt(),
                None if held.is_some() => rate * 1.5,
                None if rate < 2.0 * SEARCH_RATE_MIN => break,
                None => rate / 2.0,
            }
            .ceil();
        }
        Ok(held)
    }

    /// Offers several times `capacity`, between two spells of a rate that is easy to carry.
    fn overload(&mut self, capacity: f64) -> Result<()> {
        let Options { workload, seconds, burst_seconds, rate, times, .. } = *self.options;
        let easy = f64::from(rate).min(capacity / 2.0);
        // What was refused last cannot be served before it is sent again.
        let resend_us = self.options.manner.quirks().resend_after_us.unwrap_or(0);
        let settling = 1 + resend_us.div_ceil(SECOND_US);
        let phases = [
            Phase {
                name: "overload",
                workload,
                rate: f64::from(times) * capacity,
                seconds: burst_seconds,
            },
            Phase { name: "settling", workload, rate: easy, seconds: settling },
            Phase { name: "recovered", workload, rate: easy, seconds },
        ];
        self.offer(easy, phases).map(drop)
    }

    /// After a restart, offers a tenth of `peak`, and then more in each of `seconds`.
    fn ramp(&mut self, peak: f64, seconds: u64) -> Result<()> {
        if let Some(cluster) = self.cluster.as_mut() {
            Outage::Restart.begin(cluster)?;
            Outage::Restart.end(cluster)?;
            cluster.leader()?;
            let nodes = cluster.nodes.iter().map(|it| (&it.endpoint, Some(it.pid)));
            self.probe = Probe::new(nodes);
            if self.options.budget {
                self.probe.read_machines(&self.nodes, None)?;
            }
            self.follow_the_lead()?;
        }
        let (workload, low) = (self.options.workload, peak / 10.0);
        let step = |nth: u64| {
            let rate = low + (peak - low) * nth as f64 / (seconds + 1) as f64;
            Phase { name: "ramp", workload, rate, seconds: 1 }
        };
        let top = Phase { name: "peak", workload, rate: peak, seconds: self.options.seconds };
        self.offer(low, (1..=seconds).map(step).chain([top])).map(drop)
    }

    /// The lead often moves to a fitter machine while the cache fills. The old leader then takes the new one's clients.
    fn follow_the_lead(&mut self) -> Result<()> {
        let has_role = |endpoint: &Endpoint, role| Client::new(endpoint).role() == Some(role);
        let is_spare = |it: &&Endpoint| !self.paid.contains(it) && has_role(it, Role::Follower);
        if self.load.settings().confirm != Confirm::Poll
            && let Some(spare) = self.nodes.iter().find(is_spare)
            && let Some(leader) = self.paid.iter_mut().find(|it| has_role(it, Role::Leader))
        {
            *leader = spare.clone();
            self.load.redirect(&self.paid)?;
        }
        Ok(())
    }

    /// Offers a warm-up and a steady phase at `rate`, then `more`. Returns the last phase's p99.
    fn offer(&mut self, rate: f64, more: impl IntoIterator<Item = Phase>) -> Result<f64> {
        if self.cluster.is_none() {
            self.follow_the_lead()?;
        }
        let (options, workload) = (self.options, self.options.workload);
        let mut phases = vec![
            Phase { name: Phase::WARM_UP, workload, rate, seconds: options.warm_up },
            Phase { name: "steady", workload, rate, seconds: options.seconds },
        ];
        phases.extend(more);
        let steady_end = options.warm_up + options.seconds;
        let read_phase = |name| Phase { name, workload, rate, seconds: options.seconds };
        phases.extend(options.reads.iter().map(|read| read_phase(read.name())));
        let readers = self.readers()?;
        let seconds: u64 = phases.iter().map(|phase| phase.seconds).sum();
        let timed = |second: Option<u64>| {
            second.filter(|_| !self.is_searching).map(|it| options.warm_up.saturating_add(it))
        };
        let (kill_second, pause_at) = (timed(options.kill_at), timed(options.pause_at));
        ensure!(
            kill_second.is_none_or(|second| second < seconds),
            "--kill-at is past the load's end"
        );

        let (mut samples, mut killed) = (Vec::new(), Ok(()));
        let slow_second = options.slow_at.map(|second| options.warm_up.saturating_add(second));
        let (mut stutter, mut starved, mut paused) = (None, None, Vec::new());
        let pause_second = if options.pause_at.is_some() { pause_at } else { Some(0) };
        ensure!(pause_second < Some(seconds), "--pause-at is past the load's end");
        let watch = options.outage.map(|_| Watch::start(&self.nodes));
        self.customers.statements.iter_mut().for_each(Statements::start);
        let start_us = self.load.run(&phases, |second| {
            if let Some((outage, cluster)) = self.outage.zip(self.cluster.as_mut()) {
                if second == steady_end {
                    killed = outage.begin(cluster);
                } else if second == steady_end + options.outage_seconds && killed.is_ok() {
                    killed = outage.end(cluster);
                }
            }
            if let Some(cluster) = self.cluster.as_ref().filter(|_| Some(second) == slow_second) {
                killed = cluster.leader().map(|leader| {
                    let [running, frozen] = [60, 140].map(Duration::from_millis);
                    stutter = Some(Stutter::start(cluster.nodes[leader].pid, running, frozen));
                });
            }
            if let Some((pauses, cluster)) = options.pause.zip(self.cluster.as_ref())
                && Some(second) == pause_second
            {
                killed = pauses.start(cluster, &self.probe.paused_us).map(|it| paused = it);
                let frozen = paused.iter().filter(|_| pauses.is_freeze());
                self.probe.frozen = frozen.map(|&(place, _)| place).collect();
            }
            if let Some(cluster) = self.cluster.as_ref().filter(|_| options.starve) {
                if second == steady_end {
                    killed = Hardship::starve_follower(cluster).map(|it| starved = Some(it));
                } else if second == steady_end + options.seconds {
                    starved = None;
                }
            }
            if let Some(cluster) = self.cluster.as_mut().filter(|_| Some(second) == kill_second) {
                killed = kill(cluster, options);
            }
            if let Some((rejoin, cluster)) = self.rejoin.as_mut().zip(self.cluster.as_mut())
                && let Err(error) = rejoin.advance(cluster, second)
            {
                killed = Err(error);
            }
            if let Some(second) = second.checked_sub(steady_end) {
                readers.send(options.reads.get((second / options.seconds) as usize).copied());
            }
            samples.push(self.probe.sample());
        })?;
        let away = watch.and_then(Watch::finish);
        drop((stutter, paused));
        self.probe.frozen.clear();
        self.customers.statements.iter_mut().for_each(Statements::stop);
        killed?;
        let tallies = readers.finish();

        let at_us = |second: u64| start_us + second * SECOND_US;
        let onset_us = Some(start_us..at_us(options.warm_up)).filter(|it| !it.is_empty());
        self.onset = onset_us.map(|span_us| Outcomes::of(&self.load, Stream::is_main, span_us));
        let mut first = 0;
        for (number, phase) in phases.iter().enumerate() {
            let span = |name: String, first: u64, seconds: u64| {
                self.span(
                    name,
                    phase,
                    at_us(first),
                    &samples[first as usize..=(first + seconds) as usize],
                )
            };
            let seconds = (first..first + phase.seconds).filter(|_| options.series);
            let series: Vec<_> =
                seconds.map(|second| span(second.to_string(), second, 1)).collect();
            let reads = tallies.get(phase.name).copied();
            let measured = (number > 0)
                .then(|| Span { reads, ..span(phase.name.to_owned(), first, phase.seconds) });
            measured.iter().for_each(|measured| print!("  {measured}"));
            self.phases.extend(measured);
            self.series.extend(series);
            first += phase.seconds;
        }
        self.outage_ms = away.as_ref().map(|away| (away.end - away.start).as_secs_f64() * 1e3);
        let back_us = away.map(|away| (away.end - self.load.epoch()).as_micros() as u64);
        let from_us = kill_second.map(at_us).or(back_us).filter(|&it| it < at_us(seconds));
        self.failover = from_us.map(|from_us| Failover::of(&self.load, from_us..at_us(seconds)));
        let fault = kill_second.or(pause_at);
        let fall =
            (options.overload && !self.is_searching).then_some(steady_end + options.burst_seconds);
        self.aftermath = fault.or(fall).map(|from| {
            let calm_end = from.min(steady_end);
            let calm_start = if calm_end > options.warm_up { options.warm_up } else { 0 };
            let calm_us = at_us(calm_start)..at_us(calm_end.max(1));
            Aftermath::of(&self.load, calm_us, at_us(from)..at_us(seconds))
        });
        Ok(self.phases.last().expect("just pushed").main.p99_ms)
    }

    fn readers(&self) -> Result<Readers> {
        let mut nodes = Vec::new();
        if let Some(cluster) = self.cluster.as_ref().filter(|_| !self.options.reads.is_empty()) {
            let [follower, leader] = follower_and_leader(cluster)?;
            nodes = match self.options.reads_at {
                Target::Follower => vec![follower],
                Target::Leader => vec![leader],
                Target::All => cluster.nodes.clone(),
            };
        }
        let each = |node: &Node| vec![node.endpoint.clone(); self.options.readers.into()];
        Ok(Readers::start(nodes.iter().flat_map(each), &self.world.wallets))
    }

    fn budget(&self, start_us: u64, samples: &[Sample], clients: &Outcomes) -> Option<Budget> {
        let place = |paid| self.nodes.iter().position(|node| node == paid).expect("it is a node");
        let (places, streams) =
            (Vec::from_iter(self.paid.iter().map(place)), &self.load.settings().streams);
        let due =
            self.load.records_due(start_us..start_us + (samples.len() as u64 - 1) * SECOND_US);
        let paid = due.filter(|it| it.fate == Fate::Receipted && it.earlier_tries == 0);
        let paid = paid.filter(|it| streams[usize::from(it.stream)].is_main()).filter_map(|it| {
            let ((sent, endpoint), block) = (it.sent?, it.inclusion?.block);
            let node = places[usize::from(endpoint)];
            let (due, submitted, answered) = (it.due_us, it.submitted_us()?, it.decided_us);
            Some(Paid { due, sent, submitted, answered, block, node })
        });
        let hardware = Hardware {
            round_trip_ms: self.round_trip_ms,
            disk_ms: self.options.disk.latency_ms(),
            between_sites_ms: self.options.sites.unwrap_or(0).into(),
        };
        Budget::of(samples, start_us, clients, &Vec::from_iter(paid), hardware)
    }

    /// `samples` has one for each second of the span, and one for its end.
    fn span(&self, name: String, phase: &Phase, start_us: u64, samples: &[Sample]) -> Span {
        let seconds = samples.len() as u64 - 1;
        let span_us = start_us..start_us + seconds * SECOND_US;
        let receipts = arrivals(&self.load, span_us.clone()).count();
        let operations = self.options.disk.operations_per_second();
        let of =
            |streams: &dyn Fn(&Stream) -> bool| Outcomes::of(&self.load, streams, span_us.clone());
        let is_part = |stream: &Stream, kind| {
            matches!(stream.pace, Pace::Main { of, .. } if of == phase.workload)
                && self.world.parts[stream.part].kind == kind
        };
        let parts = phase.workload.parts().into_iter().filter(|&kind| kind != phase.workload);
        let (main, first, last) = (of(&Stream::is_main), &samples[0], &samples[seconds as usize]);
        let [start, end] =
            [span_us.start, span_us.end].map(|us| self.load.epoch() + Duration::from_micros(us));
        Span {
            name,
            workload: phase.workload,
            rate: phase.rate,
            seconds,
            budget: self.options.budget.then(|| self.budget(start_us, samples, &main)).flatten(),
            main,
            parts: parts.map(|kind| (kind, of(&|stream| is_part(stream, kind)))).collect(),
            beside: self.options.beside.map(|_| of(&|stream| !stream.is_main())),
            lookups: self.load.looked_up(span_us.clone()),
            calls: self.load.called(span_us.clone()),
            reads: None,
            statements: self.customers.statements.as_ref().map(|it| it.pages(start..end)),
            heard: None,
            time: start..end,
            response: Response::of(samples),
            costs: Costs::between(first, last, receipts, operations),
        }
    }
}

/// The nodes that get the payments. A balancer passes over whichever leads at the time, so it is given
/// them all: the first leader then gets clients once the lead has moved.
fn paid<T>(mut nodes: Vec<T>, is_balanced: bool, is_leader: impl Fn(&T) -> bool) -> Vec<T> {
    if nodes.len() > 1 && !is_balanced {
        nodes.retain(|node| !is_leader(node));
    }
    nodes
}

/// Kills some followers, or the leader, or its site.
fn kill(cluster: &mut Cluster, options: &Options) -> Result<()> {
    let leader = cluster.leader()?;
    let is_victim = |&at: &usize| match options.kill_followers {
        Some(_) => at != leader,
        None if options.kill_site => at % SITES.len() == leader % SITES.len(),
        None => at == leader,
    };
    let places = (0..cluster.nodes.len()).rev().filter(is_victim);
    places.take(options.kill_followers.unwrap_or(usize::MAX)).for_each(|place| cluster.kill(place));
    Ok(())
}

#[test]
fn only_a_balancer_is_given_the_first_leader() {
    let given = [false, true].map(|is_balanced| paid(vec![0, 1, 2], is_balanced, |&it| it == 1));
    assert_eq!(given, [vec![0, 2], vec![0, 1, 2]]);
}
