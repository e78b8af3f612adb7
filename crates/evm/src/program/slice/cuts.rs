//! Which slice of a path is in use. It is loosened when runs often leave it, and is tight again once
//! nothing has needed that for long. No result depends on the choice.
//!
//! The executor counts, and the next worker that packs a kit cuts.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use super::cut::{Cut, Slack};
use crate::program::library::Apart;
use crate::program::path::{Path, Register};
use crate::program::set::Set;

/// An exit outweighs so many turns that stay, so a slice is kept while under one in so many leaves it.
const EXIT_WEIGHT: u32 = 128;
const TROUBLE_MAX: u32 = 4 * EXIT_WEIGHT;
/// Turns in a row that a tight slice would have served. Going back wrongly costs an exit for each
/// kit that is under way, which may be thousands.
const CALM_TURNS: u32 = 1 << 18;
/// The first results of each cut are compared with revm's.
const PROBATION: u32 = 2;

/// Why a run left its slice, if a looser one would have kept it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A watched read.
    Changed(u16),
    /// A register of the path.
    Pin(Register),
}

#[derive(Debug, Default)]
pub struct Cuts {
    current: Apart<RwLock<Option<Cut>>>,
    is_due: Apart<AtomicBool>,
    wear: Wear,
}

/// Of the current cut. Only the executor counts, so nothing here needs a locked instruction.
#[derive(Debug, Default)]
struct Wear {
    number: AtomicU32,
    is_loose: AtomicBool,
    trouble: AtomicU32,
    calm: AtomicU32,
    compared: AtomicU32,
    /// Since there was last no trouble.
    causes: Mutex<BTreeSet<Cause>>,
}

impl Cuts {
    /// Shows `pack` a cut that picks the reads which a worker has left `unread`.
    pub fn with<T>(&self, path: &Path, unread: Set, pack: impl FnOnce(&Cut) -> T) -> T {
        let serves = |cut: &&Cut| !self.is_due.0.load(Relaxed) && cut.picked.covers(&unread);
        if let Some(cut) = self.current.0.read().as_ref().filter(serves) {
            return pack(cut);
        }
        let mut current = self.current.0.write();
        if current.as_ref().filter(serves).is_none() {
            *current = Some(self.cut_again(path, current.as_ref(), unread));
        }
        pack(RwLockWriteGuard::downgrade(current).as_ref().expect("it has been cut"))
    }

    #[cold]
    fn cut_again(&self, path: &Path, old: Option<&Cut>, unread: Set) -> Cut {
        let wear = &self.wear;
        let kept = old.filter(|_| wear.calm.load(Relaxed) < CALM_TURNS);
        let mut slack = kept.map_or_else(Slack::default, |old| old.slack.clone());
        slack.causes.append(&mut wear.causes.lock());
        slack.unread = slack.unread | unread;
        let number = old.map_or(0, |old| old.number.wrapping_add(1));
        wear.number.store(number, Relaxed);
        wear.is_loose.store(slack != Slack::default(), Relaxed);
        [&wear.trouble, &wear.calm, &wear.compared].iter().for_each(|it| it.store(0, Relaxed));
        self.is_due.0.store(false, Relaxed);
        Cut::new(path, slack, number)
    }

    /// Counts a turn on the cut with this number. It `is_stirred` unless a tight slice would have served.
    #[inline]
    pub fn note(&self, number: u32, causes: &[Cause], is_stirred: bool) {
        let wear = &self.wear;
        if wear.number.load(Relaxed) != number {
            return;
        }
        let trouble = wear.trouble.load(Relaxed);
        if !causes.is_empty() {
            self.blame(causes, trouble);
        } else if trouble > 0 {
            wear.trouble.store(trouble - 1, Relaxed);
        }
        if wear.is_loose.load(Relaxed) {
            let calm = if is_stirred { 0 } else { wear.calm.load(Relaxed).saturating_add(1) };
            wear.calm.store(calm, Relaxed);
            if calm == CALM_TURNS {
                wear.causes.lock().clear();
                self.is_due.0.store(true, Relaxed);
            }
        }
    }

    #[cold]
    fn blame(&self, causes: &[Cause], trouble: u32) {
        let mut known = self.wear.causes.lock();
        if trouble == 0 {
            known.clear();
        }
        known.extend(causes);
        self.wear.trouble.store(TROUBLE_MAX.min(trouble + EXIT_WEIGHT), Relaxed);
        if trouble + EXIT_WEIGHT > TROUBLE_MAX {
            self.is_due.0.store(true, Relaxed);
        }
    }

    /// Whether a result of the cut with this number is among its first, which it then counts.
    #[inline]
    pub fn takes_probation(&self, number: u32) -> bool {
        let wear = &self.wear;
        wear.compared.load(Relaxed) < PROBATION
            && wear.number.load(Relaxed) == number
            && wear.compared.fetch_add(1, Relaxed) < PROBATION
    }
}
