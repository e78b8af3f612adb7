//! Learns how many reads a second the real device gives, so that its load can be a share of that.
//!
//! The reads in flight say little: they stay few until the device is nearly full. But while it
//! holds a deep queue, those that end do so as fast as they can.

use crate::load::Load;

/// Latency × IOPS of the fastest cloud volume, and ten times that of a local NVMe drive.
const DEPTH: u64 = 128;
/// Lower, because a read's last moments, after the last look that found it unfinished, are not seen.
const DEPTH_FULL: u64 = 96;
/// Long enough that every busy thread has looked at its reads.
const STRETCH_NS: u64 = 2_000_000;

/// The time with reads waiting that makes one measurement.
const SAMPLE_NS: u64 = 20_000_000;
/// Short waits come of reads that arrive together. A measurement that takes longer than this to
/// gather is of a device with time to spare, and is dropped.
const GATHERING_NS_MAX: u64 = 100_000_000;
/// One stall must not pass for the device's speed.
const SLOWING_MAX: f32 = 1.1;
/// A merge takes part of the device for a second and will be back, so good news is believed slowly.
const QUICKENING_WEIGHT: f32 = 1.0 / 16.0;
/// With no measurement the device is taken to be 5% faster each second, until reads wait again.
const HOPE: f32 = 0.995;

/// Adds up what all threads see of the device. Only reads that were seen unfinished count as held
/// by it, so a thread that is slow to look does not pass for a slow device.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    capacity: Capacity,
    load: Load,
    since_ns: u64,
    reads: usize,
    held_ns: u64,
}

impl Meter {
    /// Takes one look's news: `reads` have ended, and the unfinished ones have been with the device
    /// for `held_ns` more in all. Now and then it returns the load.
    pub fn add(&mut self, now_ns: u64, reads: usize, held_ns: u64) -> Option<f32> {
        self.reads += reads;
        self.held_ns += held_ns;
        let stretch_ns = now_ns.saturating_sub(self.since_ns);
        if stretch_ns < STRETCH_NS {
            return None;
        }
        let full = self.held_ns >= DEPTH_FULL * stretch_ns;
        let used_ns = self.capacity.used_ns(stretch_ns, self.reads, full);
        let deep_ns = if full { stretch_ns } else { self.held_ns / DEPTH };
        self.load.add(now_ns, used_ns.max(deep_ns));
        (self.since_ns, self.reads, self.held_ns) = (now_ns, 0, 0);
        Some(self.load(now_ns))
    }

    pub fn load(&mut self, now_ns: u64) -> f32 {
        self.load.share(now_ns)
    }
}

#[derive(Debug, Default)]
struct Capacity {
    /// The device's time for one read. Zero until it has been measured.
    read_ns: f32,
    gathering_ns: u64,
    full_ns: u64,
    full_reads: usize,
}

impl Capacity {
    /// Takes a stretch of time in which `reads` ended, and whether others waited throughout.
    /// Returns how much of the device's time that used.
    fn used_ns(&mut self, stretch_ns: u64, reads: usize, full: bool) -> u64 {
        self.gathering_ns += stretch_ns;
        if full {
            self.full_ns += stretch_ns;
            self.full_reads += reads;
        }
        if self.full_ns >= SAMPLE_NS && self.full_reads > 0 {
            let (old, new) = (self.read_ns, self.full_ns as f32 / self.full_reads as f32);
            let read_ns = match old {
                0.0 => new,
                _ if new > old => new.min(old * SLOWING_MAX),
                _ => old + (new - old) * QUICKENING_WEIGHT,
            };
            *self = Self { read_ns, ..Self::default() };
        } else if self.gathering_ns >= GATHERING_NS_MAX {
            *self = Self { read_ns: self.read_ns * HOPE, ..Self::default() };
        }
        (self.read_ns * reads as f32) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    /// The load in the last of `milliseconds` that each ended `reads`.
    fn load(capacity: &mut Capacity, milliseconds: u32, reads: usize, full: bool) -> f32 {
        (1..milliseconds).for_each(|_| _ = capacity.used_ns(MILLISECOND, reads, full));
        capacity.used_ns(MILLISECOND, reads, full) as f32 / MILLISECOND as f32
    }

    #[test]
    fn load_is_a_share_of_the_rate_seen_while_reads_waited() {
        let capacity = &mut Capacity::default();
        assert_eq!(load(capacity, 1000, 50, false), 0.0);
        assert_eq!(load(capacity, 100, 100, true), 1.0);
        assert_eq!(load(capacity, 10, 50, false), 0.5);
        assert!(load(capacity, 300, 40, true) > 0.99, "the device has slowed");
        assert!(load(capacity, 30_000, 40, false) < 0.3, "it may have recovered");
    }

    #[test]
    fn the_meter_adds_up_threads_and_takes_no_slow_thread_for_a_full_device() {
        let (mut meter, mut now_ns) = (Meter::default(), 0);
        // Four threads each look once a millisecond.
        let mut load = |reads_each, unfinished_each: u64| {
            for _ in 0..4 * 300 {
                now_ns += MILLISECOND / 4;
                meter.add(now_ns, reads_each, unfinished_each * MILLISECOND);
            }
            meter.load(now_ns)
        };
        assert!(load(10, 0) < 0.01);
        assert!(load(25, 40) > 0.97);
        assert!((0.37..0.43).contains(&load(10, 1)));
    }

    #[test]
    fn neither_a_stall_nor_a_short_wait_passes_for_a_slow_device() {
        let capacity = &mut Capacity::default();
        load(capacity, 100, 100, true);
        capacity.used_ns(500 * MILLISECOND, 128, true);
        for _ in 0..20 {
            load(capacity, 1, 10, true);
            load(capacity, 9, 50, false);
        }
        assert!(load(capacity, 1, 50, false) < 0.56);
    }
}
