//! What a node measures of its machine, and what it tells the others.
//!
//! ```text
//! report   varint for each vital, in order; varint pages; varint pages wanted; byte handovers;
//!          byte 0, or 1 + the vital for which it has just handed over
//! ```

use std::ops::{Index, IndexMut};

use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

/// A measure of the machine, not of its work. Higher is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Vital {
    /// The time that a second of work would take on all the cores that the node may use.
    Cores,
    /// The time that one core takes for a fixed sum.
    Speed,
    /// The most that an urgent thread was woken late.
    Pause,
    /// How long a write to the log, or a read, waits for the device.
    Disk,
    /// The round trip to a majority.
    Network,
}

impl Vital {
    pub const ALL: [Self; 5] = [Self::Cores, Self::Speed, Self::Pause, Self::Disk, Self::Network];

    pub fn name(self) -> &'static str {
        ["cores", "speed", "pause", "disk", "network"][self as usize]
    }

    pub fn describe(self, level_us: u64) -> String {
        let ms = level_us as f64 / 1000.0;
        match self {
            Self::Cores => format!("the node may use {:.0} of the cores", 1000.0 / ms),
            Self::Speed => format!("a core takes {level_us} µs for a fixed sum"),
            Self::Pause => format!("the node is paused for {ms:.0} ms at a time"),
            Self::Disk => format!("the disk takes {ms:.1} ms"),
            Self::Network => format!("a majority is {ms:.0} ms away"),
        }
    }

    /// Below this, a move would gain less than the cold cache costs, however good the others are.
    pub fn bad_us(self) -> u64 {
        match self {
            // Two cores.
            Self::Cores => 500_000,
            // About 1 GHz.
            Self::Speed => 80,
            // A shared host takes a core away for tens of milliseconds.
            Self::Pause => 75_000,
            Self::Disk => 15_000,
            Self::Network => 50_000,
        }
    }
}

/// Microseconds, for each vital.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Levels(pub [u64; Vital::ALL.len()]);

impl Index<Vital> for Levels {
    type Output = u64;

    fn index(&self, vital: Vital) -> &u64 {
        &self.0[vital as usize]
    }
}

impl IndexMut<Vital> for Levels {
    fn index_mut(&mut self, vital: Vital) -> &mut u64 {
        &mut self.0[vital as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Report {
    /// What several of the latest periods reached.
    pub levels: Levels,
    /// The 4 KiB pages that its disk moved in a typical one of them.
    pub pages: u64,
    /// From a leader whose disk waits: the others should move this many in each period.
    pub pages_wanted: u64,
    /// Its own, that still count against the cluster's limit.
    pub handovers: u8,
    pub just_left_for: Option<Vital>,
}

impl Wire for Report {
    fn encode(&self, out: &mut Vec<u8>) {
        for number in self.levels.0.into_iter().chain([self.pages, self.pages_wanted]) {
            put_varint(out, number);
        }
        out.extend([self.handovers, self.just_left_for.map_or(0, |vital| 1 + vital as u8)]);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut levels = Levels::default();
        for vital in Vital::ALL {
            levels[vital] = reader.varint()?;
        }
        let (pages, pages_wanted, handovers) = (reader.varint()?, reader.varint()?, reader.byte()?);
        let vital = |at: u8| Vital::ALL.get(usize::from(at)).ok_or(DecodeError("unknown vital"));
        let just_left_for = reader.byte()?.checked_sub(1).map(vital).transpose()?.copied();
        Ok(Self { levels, pages, pages_wanted, handovers, just_left_for })
    }
}
