//! The ranking on nine simulated machines, whose standings go through their wire form.

use forewarn_types::wire::Wire;
use forewarn_types::{Member, Members, NodeId};
use proptest::prelude::*;

use super::power::{robbed, spell};
use crate::vitals::power::Spell;
use crate::vitals::ranking::{Period, Ranking};
use crate::vitals::strain::Calls;
use crate::vitals::{Means, Standing};

const PERIOD_MS: u64 = 250;
const MINUTE_MS: u64 = 60_000;
const LATE: Calls = Calls { all: 1000, late: 500 };

/// What a machine's period may depend on.
#[derive(Clone, Copy)]
struct Seen {
    id: NodeId,
    now_ms: u64,
    leads: bool,
}

impl Seen {
    fn slower(self, times: f64) -> Spell {
        let well = if self.leads { spell(4.0, 1.5) } else { spell(1.5, 0.5) };
        Spell { task_ns: (well.task_ns as f64 * times) as u64, ..well }
    }

    fn slower_if(self, is_slower: bool, times: f64) -> Spell {
        self.slower(if is_slower { times } else { 1.0 })
    }
}

#[derive(Default)]
struct Cluster {
    nodes: Vec<Ranking>,
    leader: NodeId,
    now_ms: u64,
    calls: Calls,
    silent: Vec<NodeId>,
    ill: Vec<NodeId>,
    deposed: Vec<NodeId>,
    home: Vec<NodeId>,
    without_sums: Vec<NodeId>,
    without_time: Vec<NodeId>,
    without_room: Vec<NodeId>,
    removing: Option<NodeId>,
    is_overloaded: bool,
    overrun: Vec<NodeId>,
    /// The most that have failed `/health` at once.
    relieved_max: usize,
}

impl Cluster {
    /// Node 0 leads, and all have just started.
    fn new() -> Self {
        Self { nodes: (0..9).map(Ranking::new).collect(), ..Self::default() }
    }

    fn relieved(&self) -> Vec<NodeId> {
        (0..9).filter(|&id| self.nodes[usize::from(id)].is_relieved(self.now_ms)).collect()
    }

    /// All must name the same.
    fn heir(&self) -> Option<NodeId> {
        let heir = self.nodes[0].standing().orders.heir;
        assert!(self.nodes.iter().all(|node| node.standing().orders.heir == heir));
        heir
    }

    /// Returns each handover: how long after this call, and to whom.
    fn run(&mut self, ms: u64, mut take: impl FnMut(Seen) -> Spell) -> Vec<(u64, NodeId)> {
        let members = Members((0..9).map(|id| Member::new(id, String::new())).collect());
        let (began_ms, mut moves) = (self.now_ms, Vec::new());
        while self.now_ms < began_ms + ms {
            self.now_ms += PERIOD_MS;
            let (now_ms, leader, mut said) = (self.now_ms, self.leader, Vec::new());
            for (id, node) in (0..).zip(&mut self.nodes) {
                // A standing is a period old when it is used.
                said.push((id, node.standing().to_bytes()));
                let period = Period {
                    now_ms,
                    spell: take(Seen { id, now_ms, leads: id == leader }),
                    place: id.into(),
                    calls: self.calls,
                    members: &members,
                    leader: Some(leader),
                    has_caught_up: true,
                    has_sums: !self.without_sums.contains(&id),
                    has_index: true,
                    is_overloaded: self.is_overloaded,
                    is_overrun: self.overrun.contains(&id),
                    is_being_removed: self.removing == Some(id),
                    means: Means {
                        is_able: !self.without_time.contains(&id),
                        has_history: true,
                        has_room: !self.without_room.contains(&id),
                    },
                    ill: &self.ill,
                    deposed: &self.deposed,
                    home: &self.home,
                };
                if let Some((to, reason)) = node.step(&period) {
                    node.handed_over(now_ms, reason);
                    self.leader = to;
                    moves.push((now_ms - began_ms, to));
                }
            }
            for (from, bytes) in said.iter().filter(|(id, _)| !self.silent.contains(id)) {
                let standing = Standing::from_bytes(bytes).unwrap();
                let others = (0..).zip(&mut self.nodes).filter(|(id, _)| id != from);
                others.for_each(|(_, node)| node.hear(now_ms, *from, standing.clone()));
            }
            self.relieved_max = self.relieved_max.max(self.relieved().len());
        }
        moves
    }
}

#[test]
fn a_first_leader_of_half_the_speed_hands_over_to_the_fittest_once_within_thirty_seconds() {
    let times = [2.0, 1.1, 1.0, 1.0, 1.0, 0.9, 1.0, 1.0, 1.0];
    let moves = Cluster::new().run(10 * MINUTE_MS, |it| it.slower(times[usize::from(it.id)]));
    assert!(matches!(moves[..], [(..=21_000, 5)]), "{moves:?}");
}

#[test]
fn so_does_one_that_is_robbed_later_but_not_for_a_moment() {
    let robbed_for = |ms: u64| {
        let mut cluster = Cluster::new();
        cluster.run(MINUTE_MS, |it| it.slower(1.0));
        let is_robbed = |it: Seen| it.id == 0 && it.now_ms <= MINUTE_MS + ms;
        cluster.run(MINUTE_MS, |it| robbed(it.slower(1.0), if is_robbed(it) { 0.5 } else { 0.0 }))
    };
    assert!(matches!(robbed_for(MINUTE_MS)[..], [(..=20_000, _)]));
    assert_eq!(robbed_for(5000), []);
}

#[test]
fn one_that_is_a_quarter_slower_goes_only_in_a_lasting_overload_and_only_once() {
    let (mut cluster, slower) = (Cluster::new(), |it: Seen| it.slower_if(it.leads, 1.25));
    for (is_overloaded, ms, moves) in [
        (false, MINUTE_MS, 0),
        (true, 9000, 0),
        (false, 1000, 0),
        (true, 11_000, 1),
        (true, 10 * MINUTE_MS, 0),
    ] {
        cluster.is_overloaded = is_overloaded;
        assert_eq!(cluster.run(ms, slower).len(), moves, "in {ms} ms");
    }
}

#[test]
fn an_heir_that_is_nearly_the_fittest_succeeds() {
    let mut cluster = Cluster::new();
    cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 5, 0.95));
    let times = |it: Seen| [2.0, 1.0, 1.0, 1.0, 1.0, 0.95, 1.0, 1.0, 1.0][usize::from(it.id)];
    assert!(matches!(cluster.run(MINUTE_MS, |it| it.slower(times(it)))[..], [(_, 1)]));
}

#[test]
fn an_heir_that_could_not_lead_gives_way() {
    for (without_time, without_room) in [(vec![1], vec![]), (vec![], vec![1])] {
        let mut cluster = Cluster::new();
        cluster.run(MINUTE_MS, |it| it.slower(1.0));
        assert_eq!(cluster.heir(), Some(1));
        (cluster.without_time, cluster.without_room) = (without_time, without_room);
        let moves = cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 0, 2.0));
        assert!(matches!(moves[..], [(..=21_000, 2..)]), "{moves:?}");
    }
}

#[test]
fn no_traffic_moves_it_nor_a_slowness_that_all_share() {
    let moves = Cluster::new().run(30 * MINUTE_MS, |it| {
        let load = [0.02, 1.0, 0.3, 0.0][(it.now_ms / 40_000 % 4) as usize];
        let own = load * if it.leads { 5.4 } else { 1.5 };
        let task_ns = if it.now_ms / 25_000 % 2 == 0 { 60_000 } else { 180_000 };
        robbed(Spell { task_ns, ..spell(own, own * 0.45) }, 0.2)
    });
    assert_eq!(moves, []);
}

#[test]
fn one_lucky_machine_does_not_take_it_but_is_the_heir() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 6, 0.5)), []);
    assert_eq!(cluster.heir(), Some(6));
}

#[test]
fn a_slow_member_that_is_ready_first_is_not_the_heir() {
    let mut cluster = Cluster::new();
    cluster.run(1_000, |it| it.slower_if(it.id == 1, 2.5));
    (2..9).for_each(|id| cluster.nodes[usize::from(id)] = Ranking::new(id));
    while cluster.nodes[0].standing().orders.heir.is_none() && cluster.now_ms < 12_000 {
        cluster.run(PERIOD_MS, |it| it.slower_if(it.id == 1, 2.5));
    }
    assert_eq!(cluster.nodes[0].standing().orders.heir, Some(2));
}

#[test]
fn a_leader_that_is_being_removed_warms_the_newest_member_that_is_fit() {
    let mut cluster = Cluster::new();
    cluster.run(MINUTE_MS, |it| it.slower(1.0));
    assert_eq!(cluster.heir(), Some(1));
    (cluster.removing, cluster.without_sums) = (Some(0), vec![8]);
    for is_warm in [false, true] {
        cluster.run(3000, |it| it.slower(1.0));
        assert_eq!(cluster.heir(), Some(7));
        assert_eq!(cluster.nodes[0].has_warm_heir(cluster.now_ms), is_warm);
    }
}

#[test]
fn the_heir_is_the_next_by_id_that_is_fit_and_stays_while_it_is() {
    let mut cluster = Cluster::new();
    (cluster.ill, cluster.without_sums) = (vec![2], vec![3]);
    cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 1, 1.4));
    assert_eq!(cluster.heir(), Some(4));
    cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 4, 1.2));
    assert_eq!(cluster.heir(), Some(4));
    cluster.silent = vec![4];
    cluster.run(2500, |it| it.slower(1.0));
    assert_eq!(cluster.heir(), Some(1));
}

#[test]
fn a_weakness_that_comes_with_the_office_moves_it_once() {
    let moves = Cluster::new().run(60 * MINUTE_MS, |it| it.slower_if(it.leads, 2.0));
    assert_eq!(moves.len(), 1);
}

#[test]
fn it_moves_at_most_three_times_in_half_an_hour() {
    let mut cluster = Cluster::new();
    let is_slow = |it: Seen| it.leads && it.now_ms % (2 * MINUTE_MS) < 25_000;
    let moves = cluster.run(90 * MINUTE_MS, |it| it.slower_if(is_slow(it), 2.0));
    assert!(moves.len() > 6, "{moves:?}");
    assert!(moves.windows(4).all(|four| four[3].0 - four[0].0 >= 30 * MINUTE_MS), "{moves:?}");
}

#[test]
fn hosts_that_take_up_to_two_fifths_by_turns_move_it_once_in_half_an_hour() {
    let moves = Cluster::new().run(30 * MINUTE_MS, |it| {
        let turn = (it.now_ms / MINUTE_MS * 7 + u64::from(it.id) * 3) % 5;
        robbed(it.slower(1.0), turn as f64 / 10.0)
    });
    assert_eq!(moves.len(), 1, "{moves:?}");
}

#[test]
fn a_starved_follower_with_late_calls_is_relieved_within_two_seconds_until_it_is_fed() {
    let starved = |it: Seen| if it.id == 4 { spell(2.0, 6.0) } else { it.slower(1.0) };
    let mut cluster = Cluster::new();
    cluster.calls = Calls { all: 1000, late: 0 };
    cluster.run(MINUTE_MS, starved);
    cluster.run(5000, |it| it.slower(1.0));
    cluster.calls = LATE;
    cluster.run(MINUTE_MS, |it| it.slower_if(it.leads, 1.4));
    assert_eq!(cluster.relieved_max, 0, "neither sign is enough alone");
    cluster.run(1500, starved);
    assert_eq!(cluster.relieved(), [4]);
    cluster.calls = Calls::default();
    cluster.run(30_000, starved);
    assert_eq!(cluster.relieved(), [4]);
    cluster.run(1000, |it| it.slower(1.0));
    assert!(cluster.relieved().is_empty());
}

#[test]
fn at_most_two_are_relieved_and_they_keep_their_places_under_a_new_leader() {
    let mut cluster = Cluster::new();
    cluster.calls = LATE;
    let mut starve = |ids: &[NodeId], leader| {
        cluster.leader = leader;
        cluster.run(3000, |it| it.slower_if(ids.contains(&it.id), 4.0));
        (cluster.relieved(), cluster.relieved_max)
    };
    assert_eq!(starve(&[7, 8], 0), (vec![7, 8], 2));
    assert_eq!(starve(&[1, 2, 7, 8], 0), (vec![7, 8], 2));
    assert_eq!(starve(&[1, 2, 7, 8], 3), (vec![7, 8], 2));
    assert_eq!(starve(&[1, 2, 8], 3), (vec![1, 8], 2));
}

#[test]
fn a_follower_that_turns_payments_away_is_relieved_unless_the_others_do_too() {
    let mut cluster = Cluster::new();
    let mut overrun = |ids: &[NodeId], ms| {
        cluster.overrun = ids.into();
        cluster.run(ms, |it| it.slower(1.0));
        cluster.relieved()
    };
    assert!(overrun(&[], MINUTE_MS).is_empty());
    assert_eq!(overrun(&[4], 1000), [4]);
    assert_eq!(overrun(&[4, 6], 1000), [4, 6]);
    assert!(overrun(&[1, 2, 3, 4, 5, 6, 7, 8], 1000).is_empty());
    assert_eq!(overrun(&[4], 4000), [4]);
    assert!(overrun(&[], 4000).is_empty());
}

impl Cluster {
    /// Node 0 has led for a minute, and now the site of nodes 3 to 5 is preferred.
    fn away() -> Self {
        let mut cluster = Self::new();
        cluster.run(MINUTE_MS, |it| it.slower(1.0));
        cluster.home = vec![3, 4, 5];
        cluster
    }
}

#[test]
fn the_lead_goes_to_the_fittest_of_the_preferred_site_and_its_heir_is_there_too() {
    let mut cluster = Cluster::away();
    cluster.home.clear();
    cluster.run(MINUTE_MS, |it| it.slower_if(it.id == 3, 1.4));
    cluster.home = vec![3, 4, 5];
    let moves = cluster.run(60 * MINUTE_MS, |it| it.slower_if(it.id == 3, 1.4));
    assert!(matches!(moves[..], [(10_000..=11_000, 4)]), "{moves:?}");
    assert_eq!(cluster.heir(), Some(5));
}

#[test]
fn a_slow_preferred_site_keeps_the_lead_though_its_own_fittest_may_take_it() {
    for home in [vec![3], vec![3, 4], vec![3, 4, 5]] {
        let mut cluster = Cluster { home, ..Cluster::away() };
        let moves = cluster.run(60 * MINUTE_MS, |it| it.slower_if((3..6).contains(&it.id), 2.5));
        assert!(matches!(moves[..], [(_, 3)]), "{moves:?}");
        assert!(cluster.heir().is_some());
    }
    let mut cluster = Cluster::away();
    cluster.run(MINUTE_MS, |it| it.slower(1.0));
    let moves = cluster.run(60 * MINUTE_MS, |it| it.slower_if(it.id == 3, 2.0));
    assert!(matches!(moves[..], [(_, 4 | 5)]), "{moves:?}");
}

#[test]
fn it_returns_to_none_that_is_unfit_or_has_left_for_an_illness_and_meanwhile_the_fittest_leads() {
    let mut cluster = Cluster::away();
    (cluster.ill, cluster.deposed, cluster.without_room) = (vec![3], vec![4], vec![5]);
    let moves = cluster.run(10 * MINUTE_MS, |it| it.slower_if(it.id == 0, 2.0));
    assert!(matches!(moves[..], [(_, 1)]), "{moves:?}");
    cluster.without_room.clear();
    assert!(matches!(cluster.run(MINUTE_MS, |it| it.slower(1.0))[..], [(..=11_000, 5)]));
}

#[test]
fn a_site_that_comes_and_goes_does_not_get_it() {
    let mut cluster = Cluster::away();
    for _ in 0..100 {
        for (silent, ms) in [(vec![3, 4, 5], 3000), (vec![], 8000)] {
            cluster.silent = silent;
            assert_eq!(cluster.run(ms, |it| it.slower(1.0)), []);
        }
    }
}

#[test]
fn a_site_that_keeps_losing_the_lead_gets_it_at_most_five_times_in_half_an_hour() {
    let (mut cluster, mut returns_ms) = (Cluster::away(), Vec::new());
    while cluster.now_ms < 180 * MINUTE_MS {
        if !cluster.run(PERIOD_MS, |it| it.slower(1.0)).is_empty() {
            returns_ms.push(cluster.now_ms);
            cluster.run(2000, |it| it.slower(1.0));
            // Another node each time, which has only watched.
            cluster.leader = [0, 1, 2, 6, 7, 8][returns_ms.len() % 6];
        }
    }
    assert!(returns_ms.len() > 12, "{returns_ms:?}");
    assert!(returns_ms.windows(6).all(|six| six[5] - six[0] >= 30 * MINUTE_MS), "{returns_ms:?}");
    // An operator's new choice does not wait for that.
    (cluster.leader, cluster.home) = (0, vec![6, 7, 8]);
    assert!(matches!(cluster.run(MINUTE_MS, |it| it.slower(1.0))[..], [(..=11_000, 6..)]));
}

proptest! {
    #[test]
    fn no_standing_panics_the_ranking(bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..40)) {
        let mut cluster = Cluster::new();
        if let Ok(standing) = Standing::decode(&mut forewarn_types::wire::Reader::new(&bytes)) {
            cluster.silent = (1..9).collect();
            cluster.run(10_000, |it| it.slower(1.0));
            (1..9).for_each(|from| cluster.nodes[0].hear(cluster.now_ms, from, standing.clone()));
            cluster.run(1000, |it| it.slower(1.0));
        }
    }
}
