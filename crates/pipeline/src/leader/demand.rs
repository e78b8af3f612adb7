//! The share of transactions that should come with witnesses.

/// A witness costs the cluster more than the read that it saves, so the leader's own disk does as
/// much as it comfortably can.
const LOAD_WANTED: f32 = 0.8;
/// At this load there is a queue, and only what is not served tells how far demand exceeds the disk.
const LOAD_SATURATED: f32 = 0.92;
const UNWITNESSED_MIN: f32 = 1.0 / 64.0;
const FACTOR_MIN: f32 = 0.25;
const GROWTH_MAX: f32 = 1.1;

/// The leader's reads are roughly proportional to the unwitnessed share, so it is steered by ratios.
pub(super) struct Demand {
    unwitnessed: f32,
}

impl Demand {
    /// Goes on from the last leader's `share`, since the load is the same.
    pub fn new(share: u8) -> Self {
        Self { unwitnessed: 1.0 - f32::from(share) / 255.0 }
    }

    /// Takes the disk's load and the share of offered work that was served, about ten times a
    /// second. Returns the share to witness, in 255ths.
    pub fn steer(&mut self, load: f32, served: f32) -> u8 {
        let factor = if is_saturated(load) {
            (served * LOAD_WANTED / load).max(FACTOR_MIN)
        } else {
            // The root damps it, since the load is an average over the last period.
            (LOAD_WANTED / load).cbrt().min(GROWTH_MAX)
        };
        self.unwitnessed = (self.unwitnessed * factor).clamp(UNWITNESSED_MIN, 1.0);
        ((1.0 - self.unwitnessed) * 255.0) as u8
    }
}

pub(super) fn is_saturated(load: f32) -> bool {
    load >= LOAD_SATURATED
}

#[test]
fn witnesses_are_asked_for_only_while_the_disk_needs_them() {
    let (mut demand, mut share) = (Demand::new(0), 0);
    // The loads seen while execution needs `needed` times what the disk can do.
    let mut run = |needed: f32| -> Vec<_> {
        let tick = |_| {
            let wanted = needed * (1.0 - f32::from(share) / 255.0);
            share = demand.steer(wanted.min(1.0), 1.0 / wanted.max(1.0));
            (wanted.min(1.0), share)
        };
        (0..100).map(tick).collect()
    };
    assert!(run(0.7).iter().all(|(_, share)| *share == 0));
    assert!(run(1.05).iter().all(|(load, _)| *load > 0.75));
    let burst = run(4.0);
    assert!(burst[2..].iter().all(|(load, _)| (0.75..0.85).contains(load)));
    assert_eq!(run(0.0)[20].1, 0);
}

#[test]
fn a_new_leader_goes_on_from_the_last_share() {
    assert!(Demand::new(200).steer(LOAD_WANTED, 1.0).abs_diff(200) <= 1);
}
