//! The rule on nine simulated machines, whose reports go through their wire form.

use forewarn_types::wire::Wire;
use forewarn_types::{Member, Members, NodeId};
use proptest::prelude::*;

use crate::vitals::report::{Levels, Report, Vital};
use crate::vitals::rule::{Reading, Rule};

const PERIOD_MS: u64 = 250;
const HOUR_MS: u64 = 3_600_000;
/// Eight cores at 3 GHz, with a local disk and network.
const WELL: Reading = Reading {
    levels: Levels([125_000, 27, 200, 1000, 1000]),
    is_busy: false,
    pages_read: 100,
    pages_written: 600,
};
/// One core, 400 MHz, frozen by turns, 256 reads queued at 2,000 a second, and 100 ms away.
const ILL: Levels = Levels([1_000_000, 200, 110_000, 128_000, 101_000]);

/// What a machine's reading may depend on.
#[derive(Clone, Copy)]
struct Seen {
    id: NodeId,
    now_ms: u64,
    leads: bool,
    pages_wanted: u64,
}

impl Seen {
    /// With a disk that does whatever the leader asks.
    fn well(self) -> Reading {
        Reading { pages_read: WELL.pages_read.max(self.pages_wanted), ..WELL }
    }

    fn ill_if(self, is_ill: bool, vital: Vital) -> Reading {
        let mut reading = self.well();
        if is_ill {
            reading.levels[vital] = ILL[vital];
        }
        reading
    }
}

struct Cluster {
    rules: Vec<Rule>,
    members: Members,
    leader: NodeId,
    now_ms: u64,
    silent: Vec<NodeId>,
}

impl Cluster {
    /// Node 0 leads, and all have been well for a while.
    fn new() -> Self {
        let members = Members((0..9).map(|id| Member::new(id, String::new())).collect());
        let rules = members.ids().map(Rule::new).collect();
        let mut cluster = Self { rules, members, leader: 0, now_ms: 0, silent: Vec::new() };
        assert_eq!(cluster.run(5000, Seen::well), []);
        cluster
    }

    /// Returns each handover: how long after this call, and to whom.
    fn run(&mut self, ms: u64, mut read: impl FnMut(Seen) -> Reading) -> Vec<(u64, NodeId)> {
        let (began_ms, mut moves) = (self.now_ms, Vec::new());
        while self.now_ms < began_ms + ms {
            self.now_ms += PERIOD_MS;
            let (now_ms, leader, mut reports) = (self.now_ms, self.leader, Vec::new());
            for (id, rule) in (0..).zip(&mut self.rules) {
                // A report is a period old when it is used.
                reports.extend(rule.report(now_ms).map(|report| (id, report.to_bytes())));
                let (leads, pages_wanted) = (id == leader, rule.pages_wanted(now_ms));
                let reading = read(Seen { id, now_ms, leads, pages_wanted });
                if let Some(finding) = rule.step(now_ms, reading, &self.members, leads) {
                    rule.handed_over(now_ms, finding.vital);
                    self.leader = finding.successors[0];
                    moves.push((now_ms - began_ms, self.leader));
                }
            }
            for (from, bytes) in reports.iter().filter(|(id, _)| !self.silent.contains(id)) {
                let others = (0..).zip(&mut self.rules).filter(|(id, _)| id != from);
                let report = Report::from_bytes(bytes).unwrap();
                others.for_each(|(_, rule)| rule.hear(now_ms, *from, report));
            }
        }
        moves
    }
}

#[test]
fn an_ill_leader_hands_over_to_its_heir_once_after_two_to_four_seconds() {
    for vital in Vital::ALL {
        let moves = Cluster::new().run(HOUR_MS / 6, |it| it.ill_if(it.id == 0, vital));
        assert!(matches!(moves[..], [(2000..=4000, 1)]), "{vital:?}: {moves:?}");
    }
}

#[test]
fn a_stray_good_period_does_not_save_it_and_a_short_illness_does_not_unseat_it() {
    let ill_for = |ms: u64, of_ms: u64| {
        let is_ill = move |it: Seen| it.id == 0 && it.now_ms % of_ms < ms;
        Cluster::new().run(60_000, |it| it.ill_if(is_ill(it), Vital::Pause)).len()
    };
    assert_eq!(ill_for(1000, 1250), 1);
    assert_eq!(ill_for(1750, 3000), 0);
}

#[test]
fn a_new_leader_is_judged_only_by_an_illness_that_goes_on() {
    let moves = |ill_for_ms: u64| {
        let mut cluster = Cluster::new();
        let ends_ms = cluster.now_ms + 4000 + ill_for_ms;
        let read = |it: Seen| it.ill_if(it.id == 3 && it.now_ms <= ends_ms, Vital::Network);
        assert_eq!(cluster.run(4000, read), []);
        cluster.leader = 3;
        cluster.run(20_000, read)
    };
    assert_eq!([moves(0), moves(1000)], [[], []]);
    assert!(matches!(moves(20_000)[..], [(2000, 4)]));
}

#[test]
fn a_slowness_that_all_share_moves_nothing_however_it_comes_and_goes() {
    for vital in Vital::ALL {
        for half_ms in [500, 1250, 2000, 3000, 20_000] {
            // The leader meets it a period early, and is rid of it a period late.
            let is_ill = |it: Seen| {
                let at = |ms: u64| ms / half_ms % 2 == 1;
                at(it.now_ms)
                    || it.leads && (at(it.now_ms + PERIOD_MS) || at(it.now_ms - PERIOD_MS))
            };
            let mut cluster = Cluster::new();
            let after = cluster.now_ms.next_multiple_of(2 * half_ms) - cluster.now_ms;
            cluster.run(after, Seen::well);
            let moves = cluster.run(120_000, |it| it.ill_if(is_ill(it), vital));
            assert_eq!(moves, [], "{vital:?}, {half_ms} ms");
        }
    }
}

#[test]
fn a_leader_that_is_far_worse_but_not_bad_stays() {
    let worse = Reading { levels: Levels(Vital::ALL.map(|it| it.bad_us() - 1)), ..WELL };
    assert_eq!(Cluster::new().run(60_000, |it| if it.leads { worse } else { it.well() }), []);
}

#[test]
fn waits_that_come_of_its_own_busy_cores_are_not_held_against_it() {
    let busy = |vital| {
        let read = |it: Seen| Reading { is_busy: it.leads, ..it.ill_if(it.id == 0, vital) };
        Cluster::new().run(60_000, read).len()
    };
    assert_eq!(Vital::ALL.map(busy), [1, 1, 0, 0, 1]);
}

#[test]
fn a_full_disk_is_slow_only_beside_disks_that_are_seen_to_do_more() {
    // The leader's gives 500 reads a period. The others' are idle, and quick, until they are asked.
    let moves = |their_reads: u64| {
        Cluster::new().run(60_000, |it| match it.leads && it.id == 0 {
            true => Reading { pages_read: 500, ..it.ill_if(true, Vital::Disk) },
            false => Reading { pages_read: it.well().pages_read.min(their_reads), ..WELL },
        })
    };
    assert_eq!(moves(500), []);
    assert_eq!(moves(950), []);
    assert!(matches!(moves(20_000)[..], [(..=4000, 1)]));
}

#[test]
fn nobody_is_asked_to_load_its_disk_for_a_well_leader_or_an_ill_follower() {
    Cluster::new().run(60_000, |it| {
        assert_eq!(it.pages_wanted, 0);
        it.ill_if(it.id == 3, Vital::Disk)
    });
}

#[test]
fn an_illness_that_comes_with_the_office_moves_it_once() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.run(HOUR_MS, |it| it.ill_if(it.leads, Vital::Network)).len(), 1);
    assert_eq!(cluster.run(61_000, Seen::well), []);
    let moves = cluster.run(5000, |it| it.ill_if(it.id == 1, Vital::Network));
    assert!(matches!(moves[..], [(_, 2)]), "the excuse has ended: {moves:?}");
}

#[test]
fn the_successor_is_well_in_every_way_and_has_not_just_been_ill() {
    let mut cluster = Cluster::new();
    cluster.silent = vec![3];
    let read = |it: Seen| match it.id {
        0 | 1 => it.ill_if(true, Vital::Cores),
        _ => it.ill_if(it.id == 2, Vital::Disk),
    };
    assert!(matches!(cluster.run(20_000, read)[..], [(_, 4)]));
    cluster.run(5000, Seen::well);
    cluster.leader = 8;
    assert!(matches!(cluster.run(20_000, |it| it.ill_if(it.id == 8, Vital::Pause))[..], [(_, 1)]));
}

#[test]
fn half_the_members_must_be_heard_to_be_fitter() {
    let moves = |silent: &[NodeId], ill: NodeId| {
        let mut cluster = Cluster::new();
        cluster.silent = silent.into();
        cluster.run(20_000, |it| it.ill_if(it.id < ill, Vital::Cores)).len()
    };
    assert_eq!([moves(&[], 5), moves(&[], 6)], [1, 0]);
    assert_eq!([moves(&[1, 2, 3, 4], 1), moves(&[1, 2, 3, 4, 5], 1)], [1, 0]);
}

#[test]
fn leadership_moves_at_most_four_times_in_half_an_hour() {
    // Each leader has been well for long enough that nothing is excused.
    let is_ill = |it: Seen| it.leads && it.now_ms % 20_000 < 3000;
    let moves = Cluster::new().run(2 * HOUR_MS, |it| it.ill_if(is_ill(it), Vital::Pause));
    assert!(moves.len() > 8, "{moves:?}");
    assert!(moves.windows(5).all(|five| five[4].0 - five[0].0 >= HOUR_MS / 2), "{moves:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Machines of any one kind, good or bad, that differ by two, each with outliers of any size.
    #[test]
    fn the_noise_of_shared_machines_moves_nothing(
        kind in 1..200u64,
        percents in prop::array::uniform9(100..=200u64),
        noise in prop::collection::vec((100..=140u64, 1..1000u64), 997),
    ) {
        let mut noise = noise.iter().cycle();
        let moves = Cluster::new().run(120_000, |it| {
            let (percent, outlier) = noise.next().unwrap();
            let outlier = if (it.now_ms / PERIOD_MS + u64::from(it.id)).is_multiple_of(5) { *outlier } else { 1 };
            let slower = match it.now_ms {
                ..10_000 => 10_000,
                _ => percents[usize::from(it.id)] * percent * outlier,
            };
            Reading { levels: Levels(WELL.levels.0.map(|us| us * kind * slower / 10_000)), ..it.well() }
        });
        prop_assert_eq!(moves, []);
    }

    #[test]
    fn no_report_panics_the_rule(numbers: [u64; 7], handovers: u8, bytes: Vec<u8>) {
        let [levels @ .., pages, pages_wanted] = numbers;
        let report = Report { levels: Levels(levels), pages, pages_wanted, handovers, just_left_for: None };
        prop_assert_eq!(Report::from_bytes(&report.to_bytes()), Ok(report));
        let _ = Report::from_bytes(&bytes.into());
        let Cluster { mut rules, members, now_ms, .. } = Cluster::new();
        (1..9).for_each(|from| rules[0].hear(now_ms, from, report));
        for _ in 0..10 {
            rules[0].step(now_ms, Reading { levels: ILL, ..WELL }, &members, true);
        }
    }
}
