//! How much work a machine could do for the node, whatever the node is doing now.
//!
//! It is one core's speed at a fixed task, times the cores that the node may use, less what other
//! programs, the host and pauses take. Each part is measured so that traffic does not reach it.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use forewarn_types::process_cpu_time;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use rustix::thread::{CpuSet, sched_getaffinity};

use super::median;

/// Of four cycles each.
const SUM_STEPS: u64 = 20_000;
/// They take about as long as the sum, since a leader waits for memory about half its time.
const MISSES: usize = 256;
/// A page and a line, so that no prefetcher follows.
const STRIDE_WORDS: usize = (4096 + 64) / size_of::<usize>();
/// A leader has no use for more.
const CORES_MAX: f64 = 32.0;
/// Of the cores. Proxies and tunnels use more as traffic grows, so this much is not held against it.
const CROWD_FREE: f64 = 1.0 / 3.0;
/// Other programs take all that the node leaves, so its use understates what it could have.
const ROOM_MIN: f64 = 0.25;
/// In cores. What a host takes from a nearly idle machine is only the cost of waking it.
const WANTED_MIN: f64 = 0.5;
/// A thread that wakes later than this, without having waited for a core, was frozen.
const FROZEN_MIN: Duration = Duration::from_millis(1);
const SHARE_MIN: f64 = 0.01;
/// `/proc` counts hundredths of a second on every architecture.
const TICKS_PER_SECOND: f64 = 100.0;

/// One period's measurements. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spell {
    pub length: f64,
    /// The cores that the node may run on, and the number that its quota allows.
    pub cores: f64,
    pub allowed: f64,
    pub task_ns: u64,
    /// Summed over those cores: used by all programs, by the node, and taken by the host.
    pub used: f64,
    pub own: f64,
    pub stolen: f64,
    /// For which the process could not run.
    pub frozen: f64,
}

/// Over some periods.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Power {
    /// Equal for nodes that share the same cores of one machine.
    pub place: u64,
    /// The time for the task, divided by the cores' worth that the node can have.
    pub task_ns: u64,
    /// Thousandths of the time for which the process is not frozen, beyond what the host takes.
    pub awake: u64,
}

impl Power {
    pub(super) fn of<'a>(place: u64, spells: impl Iterator<Item = &'a Spell> + Clone) -> Self {
        let sum = |part: fn(&Spell) -> f64| spells.clone().map(part).sum::<f64>();
        let (length, core_time) = (sum(|it| it.length), sum(|it| it.length * it.cores));
        // A host can take only time that the machine wants, so a busy one loses more.
        let wanted = sum(|it| it.used + it.stolen).max(WANTED_MIN * length);
        let kept = (1.0 - sum(|it| it.stolen) / wanted).max(SHARE_MIN);
        let crowd = sum(|it| it.used - it.own) / (core_time - sum(|it| it.stolen)).max(length);
        // Steeper at first, so that a crowd of a half leaves a half.
        let room = (1.0 - 3.0 * (crowd - CROWD_FREE)).max(1.0 - crowd).clamp(ROOM_MIN, 1.0);
        let cores = (room * core_time).min(sum(|it| it.length * it.allowed)) / length;
        let awake = ((1.0 - sum(|it| it.frozen) / length) / kept).clamp(SHARE_MIN, 1.0);
        let task_ns = median(spells.map(|it| it.task_ns)) as f64 / (cores.min(CORES_MAX) * kept);
        Self { place, task_ns: task_ns as u64, awake: (1000.0 * awake) as u64 }
    }

    /// The time for the task, in nanoseconds.
    pub(super) fn work_ns(&self) -> f64 {
        1000.0 * self.task_ns.max(1) as f64 / self.awake.max(1) as f64
    }

    /// How many times longer work takes here. Nodes on the same cores crowd each other, and so
    /// measure different things, but would have the same as leader.
    pub(super) fn times_slower(&self, other: &Self) -> f64 {
        let task_ns = if self.place == other.place { self.task_ns } else { other.task_ns };
        self.work_ns() / Self { task_ns, ..*other }.work_ns()
    }
}

impl Wire for Power {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.place, self.task_ns, self.awake].into_iter().for_each(|it| put_varint(out, it));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { place: reader.varint()?, task_ns: reader.varint()?, awake: reader.varint()? })
    }
}

/// It belongs to the thread that made it. What the kernel does not report counts as nothing lost.
pub(super) struct Probe {
    /// Each visited word names the next.
    maze: Vec<usize>,
    schedule: Option<File>,
    queued: Option<Duration>,
    frozen: Duration,
    began: Instant,
    own: Duration,
    /// Used and stolen so far, by core.
    times: Vec<(usize, f64, f64)>,
    boot: String,
}

impl Probe {
    pub fn new() -> Self {
        let mut maze = vec![0; MISSES * STRIDE_WORDS];
        (0..MISSES).for_each(|at| maze[at * STRIDE_WORDS] = (5 * at + 1) % MISSES * STRIDE_WORDS);
        Self {
            maze,
            schedule: File::open("/proc/thread-self/schedstat").ok(),
            queued: None,
            frozen: Duration::ZERO,
            began: Instant::now(),
            own: process_cpu_time(),
            times: core_times(),
            boot: crate::machine::boot_id(),
        }
    }

    /// The thread has woken `late` for one of a row of moments that are a `tick` apart. Each moment
    /// that it was frozen for stands for a tick. Waiting behind the node's own threads is not that.
    pub fn woke(&mut self, late: Duration, tick: Duration) {
        let queued = self.queued();
        if let Some((before, now)) = std::mem::replace(&mut self.queued, queued).zip(queued) {
            let frozen = late.saturating_sub(now.saturating_sub(before));
            if frozen >= FROZEN_MIN {
                self.frozen += tick * (1 + frozen.div_duration_f64(tick) as u32);
            }
        }
    }

    /// All the time that this thread has waited for a core.
    fn queued(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedule.as_ref()?.read_at(&mut text, 0).ok()?;
        let ns = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?;
        ns.parse().ok().map(Duration::from_nanos)
    }

    /// Ends a period. `sum` is what [`time_sum`] took, and `allowed` the cores by the quota.
    pub fn take(&mut self, sum: Duration, allowed: u32) -> Spell {
        let own_cores = sched_getaffinity(None).unwrap_or_default();
        let before = std::mem::replace(&mut self.times, core_times());
        let moved = (self.times.iter().zip(before))
            .filter(|(now, before)| now.0 == before.0 && now.0 < CpuSet::MAX_CPU)
            .filter(|(now, _)| own_cores.is_set(now.0));
        let (used, stolen) = moved.fold((0.0, 0.0), |(used, stolen), (now, before)| {
            (used + now.1 - before.1, stolen + (now.2 - before.2).max(0.0))
        });
        let began = std::mem::replace(&mut self.began, Instant::now());
        let own = std::mem::replace(&mut self.own, process_cpu_time());
        Spell {
            length: (self.began - began).as_secs_f64(),
            cores: own_cores.count().max(allowed).into(),
            allowed: allowed.into(),
            // The first also loads the page tables, which a busy node's caches would not hold.
            task_ns: (sum + self.time_misses().min(self.time_misses())).as_nanos() as u64,
            used,
            own: (self.own - own).as_secs_f64(),
            stolen,
            frozen: std::mem::take(&mut self.frozen).as_secs_f64(),
        }
    }

    /// See [`Power::place`]. Machines that are cloned while they run have one boot, but not one `host`.
    pub fn place(&self, host: &str, allowed: u32) -> u64 {
        let mut hasher = DefaultHasher::new();
        (&self.boot, host, allowed, sched_getaffinity(None).ok()).hash(&mut hasher);
        hasher.finish()
    }

    /// Every line is evicted first, or an idle node would find them in its caches.
    fn time_misses(&self) -> Duration {
        evict(self.maze.iter().step_by(STRIDE_WORDS));
        let began = Instant::now();
        black_box((0..MISSES).fold(black_box(0), |at, _| self.maze[at]));
        began.elapsed()
    }
}

/// Each step waits for the one before and touches no memory, so a busy sibling thread or a cold
/// cache hardly slows it.
pub(super) fn time_sum() -> Duration {
    let (began, mut sum) = (Instant::now(), black_box(3u64));
    for step in 0..SUM_STEPS {
        sum = sum.wrapping_mul(sum) ^ step;
    }
    black_box(sum);
    began.elapsed()
}

#[cfg(target_arch = "x86_64")]
fn evict<'a>(words: impl Iterator<Item = &'a usize>) {
    use std::arch::x86_64::{_mm_clflush, _mm_mfence};
    // SAFETY: every x86-64 has both, each address is a live word's, and no contents change.
    unsafe {
        words.for_each(|word| _mm_clflush(std::ptr::from_ref(word).cast()));
        _mm_mfence();
    }
}

#[cfg(target_arch = "aarch64")]
fn evict<'a>(words: impl Iterator<Item = &'a usize>) {
    use std::arch::asm;
    // SAFETY: Linux allows both, each address is a live word's, and no contents change.
    unsafe {
        words.for_each(|word| asm!("dc civac, {}", in(reg) std::ptr::from_ref(word)));
        asm!("dsb ish");
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn evict<'a>(_: impl Iterator<Item = &'a usize>) {}

/// Interrupts are left out, since they follow the traffic.
fn core_times() -> Vec<(usize, f64, f64)> {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let core = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        let core = words.next()?.parse().ok()?;
        let times = Vec::from_iter(words.flat_map(str::parse::<f64>));
        let [user, nice, system, _, _, _, _, stolen, ..] = times[..] else { return None };
        Some((core, (user + nice + system) / TICKS_PER_SECOND, stolen / TICKS_PER_SECOND))
    };
    stat.lines().filter_map(core).collect()
}
