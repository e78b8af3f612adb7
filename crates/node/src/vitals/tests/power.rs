//! What a machine's power makes of each kind of loss, and of the node's own traffic.

use std::time::Duration;

use crate::vitals::power::{Power, Probe, Spell, time_sum};

/// Eight cores, of which the node uses `own` and other programs `foreign`, for a quarter second.
pub(super) fn spell(own: f64, foreign: f64) -> Spell {
    let (length, used) = (0.25, own + foreign);
    let (own, used) = (own * length, used * length);
    Spell { length, cores: 8.0, allowed: 8.0, task_ns: 60_000, used, own, stolen: 0.0, frozen: 0.0 }
}

/// The host takes this `share` of the time that the machine wants.
pub(super) fn robbed(spell: Spell, share: f64) -> Spell {
    let (stolen, frozen) = (spell.used * share / (1.0 - share), spell.length * share / 2.0);
    Spell { stolen, frozen, ..spell }
}

fn times_slower(it: Spell) -> f64 {
    let [it, idle] = [(1, it), (2, spell(0.0, 0.0))].map(|(at, it)| Power::of(at, [it].iter()));
    (it.times_slower(&idle) * 10.0).round() / 10.0
}

#[test]
fn each_way_to_lose_half_the_speed_counts_as_half() {
    let well = spell(3.0, 0.0);
    for halved in [
        Spell { task_ns: 120_000, ..well },
        Spell { cores: 4.0, allowed: 4.0, ..well },
        Spell { allowed: 4.0, ..well },
        Spell { frozen: 0.125, ..well },
        robbed(well, 0.5),
        spell(4.0, 4.0),
    ] {
        assert_eq!(times_slower(halved), 2.0, "{halved:?}");
    }
    assert_eq!(times_slower(spell(2.0, 6.0)), 4.0);
}

#[test]
fn traffic_costs_nothing_nor_does_a_tunnel_that_grows_with_it() {
    for own in [0.1, 2.0, 5.4] {
        assert_eq!(times_slower(spell(own, own * 0.48)), 1.0);
    }
    assert_eq!(times_slower(spell(8.0, 0.0)), 1.0);
}

#[test]
fn a_crowd_does_not_matter_while_it_leaves_the_whole_quota() {
    assert_eq!(times_slower(Spell { cores: 64.0, ..spell(2.0, 40.0) }), 1.0);
}

#[test]
fn nodes_on_the_same_cores_differ_only_by_being_frozen() {
    let power = |spell| Power::of(1, [spell].iter());
    assert_eq!(power(spell(1.0, 7.0)).times_slower(&power(spell(7.0, 1.0))), 1.0);
    let frozen = Spell { frozen: 0.125, ..spell(1.0, 7.0) };
    assert_eq!(power(frozen).times_slower(&power(spell(7.0, 1.0))), 2.0);
}

#[test]
fn the_probe_reads_this_machine() {
    let mut probe = Probe::new();
    let began = forewarn_types::thread_cpu_time();
    while forewarn_types::thread_cpu_time() < began + Duration::from_millis(200) {}
    let tick = Duration::from_secs(100);
    [Duration::ZERO, tick / 2, tick * 3 / 2].into_iter().for_each(|late| probe.woke(late, tick));
    let spell = probe.take(time_sum(), 1);
    assert!(spell.own >= 0.2 && spell.used >= 0.1 && spell.task_ns > 0, "{spell:?}");
    assert_eq!(spell.frozen, 300.0);
    assert_ne!(probe.place("a", 1), probe.place("b", 1));
}
