//! What each machine did with its time.

use serde::Serialize;

use crate::costs::Sample;
use crate::sampler::Reading;

const CPU: &str = "forewarn_cpu_microseconds_total";

/// A node, or the generator. What needs a [`Reading`] is NaN without one.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Machine {
    pub name: String,
    /// The cores that it may use, and how many of them it kept busy.
    pub cores: f64,
    pub busy_cores: f64,
    /// Shares of those cores' time. `sending` is its links' threads and the kernel's interrupts, and
    /// `others` is other programs, such as a tunnel or the nodes that share the cores.
    pub computing: f64,
    pub sending: f64,
    pub others: f64,
    pub disk: f64,
    pub stolen: f64,
    pub idle: f64,
    /// Its threads that were ready to run and had no core, on average.
    pub queued_threads: f64,
    /// The share of the time for which the benchmark stopped it.
    pub paused: f64,
    /// The share in use of its disk's capacity, modelled or real, on average.
    pub disk_load: f64,
    pub device_mb_per_second: f64,
    pub sent_mb_per_second: f64,
}

impl Machine {
    pub fn node(samples: &[Sample], at: usize) -> Self {
        let (first, last) = (&samples[0], &samples[samples.len() - 1]);
        let seconds = last.seconds_since(first);
        let moved = |name, label| last.moved(first, at, name, label);
        let loads = samples.iter().filter_map(|it| it.gauge(at, "forewarn_disk_load"));
        let loads = Vec::from_iter(loads);
        let role = if last.leader() == Some(at) { ", leader" } else { "" };
        let links = moved(CPU, "\"link") / 1e6;
        Self {
            name: format!("{}{role}", last.name(at)),
            busy_cores: moved(CPU, "") / 1e6 / seconds,
            paused: last.paused_seconds(first, at) / seconds,
            disk_load: loads.iter().sum::<f64>() / loads.len() as f64,
            sent_mb_per_second: moved("forewarn_peer_sent_bytes_total", "") / 1e6 / seconds,
            ..Self::of(samples.iter().map(|it| it.reading(at)), links, seconds)
        }
    }

    pub fn generator(samples: &[Sample]) -> Self {
        let seconds = samples[samples.len() - 1].seconds_since(&samples[0]);
        let readings = samples.iter().map(|it| it.generator.as_ref());
        Self { name: "generator".to_owned(), ..Self::of(readings, 0.0, seconds) }
    }

    /// `links` is the CPU time of the threads that send.
    fn of<'a>(
        readings: impl Iterator<Item = Option<&'a Reading>>,
        links: f64,
        seconds: f64,
    ) -> Self {
        let readings = Vec::from_iter(readings.flatten());
        let moved = |of: fn(&Reading) -> f64| match readings[..] {
            [first, .., last] => of(last) - of(first),
            _ => f64::NAN,
        };
        let (total, own) = (moved(Reading::total), moved(|it| it.own));
        let queued = readings.windows(2).map(|pair| pair[1].queued_since(pair[0]));
        Self {
            name: String::new(),
            cores: readings.last().map_or(f64::NAN, |it| it.cores as f64),
            busy_cores: own / seconds,
            computing: (own - links) / total,
            sending: (links + moved(|it| it.interrupts)) / total,
            // The cores' times are sampled at timer ticks, and can come out a little short.
            others: (moved(|it| it.programs) - own).clamp(0.0, f64::MAX) / total,
            disk: moved(|it| it.disk) / total,
            stolen: moved(|it| it.stolen) / total,
            idle: moved(|it| it.idle) / total,
            queued_threads: queued.reduce(|sum, it| sum + it).unwrap_or(f64::NAN) / seconds,
            paused: 0.0,
            disk_load: f64::NAN,
            device_mb_per_second: moved(|it| it.device_bytes as f64) / 1e6 / seconds,
            sent_mb_per_second: f64::NAN,
        }
    }
}
