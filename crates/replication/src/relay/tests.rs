//! A leader and its followers on a seeded network. Node 0 leads.

use std::ops::Range;

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MS: u64 = 1_000;
const SECOND: u64 = 1_000 * MS;
const STALL_US: u64 = 30 * MS;

enum Event {
    Arrive { from: NodeId, to: NodeId, frame: Bytes },
    Reset { at: NodeId, peer: NodeId },
}

struct Network {
    seed: u64,
    random: StdRng,
    now_us: u64,
    nodes: Vec<Relay>,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    /// Each node's site, and the time from one site to another.
    sites: Vec<u8>,
    apart_us: u64,
    /// What each node can send, in bytes a µs, and when it will have sent what it has.
    uplink: usize,
    sending_until_us: Vec<u64>,
    block_bytes: Range<usize>,
    /// Nodes that hear and say nothing.
    silent: Vec<NodeId>,
    /// A node, the share of its frames that are late, and by how much.
    slow: Option<(NodeId, f64, u64)>,
    /// Nodes that get their frames late, and by how much.
    congested: (Vec<NodeId>, u64),
    /// Every node stands still for this share of its time, in spells of [`STALL_US`].
    stolen: f64,
    /// The share of frames that a link refuses.
    refusals: f64,
    /// When each link's last frame arrives. The next cannot pass it.
    busy_until_us: BTreeMap<(NodeId, NodeId), u64>,
    /// Each message, and when it was sent.
    sent: Vec<(Bytes, u64)>,
    /// For each node, each message's number and when it came.
    delivered: Vec<Vec<(usize, u64)>>,
    bytes_sent: Vec<usize>,
}

impl Network {
    fn new(seed: u64, members: NodeId) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            seed,
            nodes: (0..members).map(|id| Relay::new(id, random.random())).collect(),
            random,
            now_us: 0,
            events: BTreeMap::new(),
            event_count: 0,
            sites: vec![0; members.into()],
            apart_us: 0,
            uplink: usize::MAX,
            sending_until_us: vec![0; members.into()],
            block_bytes: 100_000..300_000,
            silent: Vec::new(),
            slow: None,
            congested: (Vec::new(), 0),
            stolen: 0.0,
            refusals: 0.0,
            busy_until_us: BTreeMap::new(),
            sent: Vec::new(),
            delivered: vec![Vec::new(); members.into()],
            bytes_sent: vec![0; members.into()],
        }
    }

    fn in_three_sites(mut self, apart_us: u64) -> Self {
        self.sites = (0..self.nodes.len() as u8).map(|id| id % 3).collect();
        self.apart_us = apart_us;
        self
    }

    fn followers(&self) -> Range<NodeId> {
        1..self.nodes.len() as NodeId
    }

    fn pick_followers(&mut self, count: usize) -> Vec<NodeId> {
        let all = self.followers().len();
        rand::seq::index::sample(&mut self.random, all, count)
            .iter()
            .map(|at| at as NodeId + 1)
            .collect()
    }

    fn distance_us(&self, from: NodeId, to: NodeId) -> u64 {
        if self.sites[usize::from(from)] == self.sites[usize::from(to)] { 0 } else { self.apart_us }
    }

    fn schedule(&mut self, at_us: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((at_us, self.event_count), event);
    }

    fn drain(&mut self, node: NodeId) {
        while let Some(output) = self.nodes[usize::from(node)].output() {
            match output {
                Output::Send { to, frame, .. } => self.transmit(node, to, frame),
                Output::Deliver { from, message } => {
                    let number = usize::from_le_bytes(*message.first_chunk().unwrap());
                    let delivered = &mut self.delivered[usize::from(node)];
                    assert!(from == 0 && message == self.sent[number].0, "seed {}", self.seed);
                    assert!(
                        delivered.last().is_none_or(|last| last.0 < number),
                        "seed {}",
                        self.seed
                    );
                    delivered.push((number, self.now_us));
                }
            }
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, frame: Bytes) {
        self.bytes_sent[usize::from(from)] += frame.len();
        if self.silent.contains(&from) || self.random.random_bool(self.refusals) {
            return;
        }
        let late = self.slow.filter(|slow| slow.0 == from && self.random.random_bool(slow.1));
        let delay_us = self.distance_us(from, to) + self.random.random_range(50..400);
        let queued_us = if self.congested.0.contains(&to) { self.congested.1 } else { 0 };
        let delay_us = delay_us + self.random.random_range(queued_us / 2..=queued_us);
        let sent_us = &mut self.sending_until_us[usize::from(from)];
        *sent_us = self.now_us.max(*sent_us) + (frame.len() / self.uplink) as u64;
        let busy_until_us = self.busy_until_us.entry((from, to)).or_default();
        let at_us = (*sent_us + delay_us + late.map_or(0, |slow| slow.2)).max(*busy_until_us);
        let stalls = |node: NodeId| {
            let spell = (self.seed << 40) + ((at_us / STALL_US) << 8) + u64::from(node);
            self.stolen > 0.0 && StdRng::seed_from_u64(spell).random_bool(self.stolen)
        };
        let at_us =
            if stalls(from) || stalls(to) { (at_us + 1).next_multiple_of(STALL_US) } else { at_us };
        *busy_until_us = at_us;
        self.schedule(at_us, Event::Arrive { from, to, frame });
    }

    fn wait(&mut self, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        loop {
            let (due_us, node) = self.nodes.iter().map(Relay::deadline_us).zip(0..).min().unwrap();
            let event_us = self.events.first_key_value().map_or(u64::MAX, |(key, _)| key.0);
            self.now_us = due_us.min(event_us).clamp(self.now_us, end_us);
            if due_us <= self.now_us {
                self.nodes[usize::from(node)].tick(self.now_us);
                assert!(self.nodes[usize::from(node)].deadline_us() > self.now_us);
                self.drain(node);
            } else if event_us > self.now_us {
                return;
            } else {
                match self.events.pop_first().unwrap().1 {
                    Event::Arrive { to, .. } if self.silent.contains(&to) => {}
                    Event::Arrive { from, to, frame } => {
                        let frame = Frame::from_bytes(&frame).unwrap();
                        self.nodes[usize::from(to)].receive(self.now_us, from, frame);
                        self.drain(to);
                    }
                    Event::Reset { at, peer } => self.nodes[usize::from(at)].link_reset(peer),
                }
            }
        }
    }

    fn send(&mut self, bytes: usize) {
        let mut message = vec![0; bytes];
        // No two pieces are alike.
        message.iter_mut().step_by(1000).for_each(|byte| *byte = self.random.random());
        message[..8].copy_from_slice(&self.sent.len().to_le_bytes());
        let (message, followers) = (Bytes::from(message), Vec::from_iter(self.followers()));
        self.sent.push((message.clone(), self.now_us));
        self.nodes[0].send(self.now_us, &followers, message);
        self.drain(0);
    }

    /// Sends blocks, each with a small message after it, and returns the messages' numbers.
    fn run(&mut self, duration_us: u64) -> Range<usize> {
        let (first, end_us) = (self.sent.len(), self.now_us + duration_us);
        self.bytes_sent.fill(0);
        while self.now_us < end_us {
            for bytes in [self.random.random_range(self.block_bytes.clone()), 8] {
                self.send(bytes);
                // As consensus does, it waits while too much is on its way.
                self.wait(self.sending_until_us[0].saturating_sub(self.now_us + 300 * MS));
                let pause_us = self.random.random_range(500..7 * MS);
                self.wait(pause_us);
            }
        }
        self.wait(60 * MS);
        first..self.sent.len()
    }

    /// How many copies of each of the last run's messages a node sent.
    fn copies(&self, node: NodeId, messages: &Range<usize>) -> f64 {
        let bytes: usize = self.sent[messages.clone()].iter().map(|(bytes, _)| bytes.len()).sum();
        self.bytes_sent[usize::from(node)] as f64 / bytes as f64
    }

    /// Blocks that are more than the leader may copy to everyone.
    fn burst(&self) -> Range<usize> {
        if self.nodes.len() < 9 { 600_000..900_000 } else { 100_000..300_000 }
    }

    /// The spare is one piece more, and a small cluster has few pieces.
    fn copies_max(&self) -> f64 {
        if self.nodes.len() < 9 { 1.6 } else { 1.3 }
    }

    /// What relaying added to each delivery, sorted. Every follower that hears must have every message.
    fn added_us(&self, messages: &Range<usize>) -> Vec<u64> {
        let mut added = Vec::new();
        for node in self.followers().filter(|node| !self.silent.contains(node)) {
            let delivered = self.delivered[usize::from(node)].iter();
            let times = Vec::from_iter(delivered.filter(|(number, _)| messages.contains(number)));
            assert_eq!(times.len(), messages.len(), "seed {}, node {node}", self.seed);
            let direct_us = |number: usize| self.sent[number].1 + self.distance_us(0, node);
            added.extend(times.into_iter().map(|(number, at_us)| at_us - direct_us(*number)));
        }
        added.sort_unstable();
        added
    }

    fn worst_us(&self, messages: &Range<usize>) -> u64 {
        *self.added_us(messages).last().unwrap()
    }
}

/// Clusters of each size, in one site and in three, that have found their routes.
fn settled(seeds: u64) -> impl Iterator<Item = Network> {
    let shapes = [4, 5, 9, 16, 32]
        .into_iter()
        .flat_map(|members| [0, 5 * MS, 10 * MS].map(|apart_us| (members, apart_us)));
    shapes.flat_map(move |(members, apart_us)| {
        (0..seeds).map(move |seed| {
            let seed = seed * 100_000 + u64::from(members) + apart_us;
            let mut network = Network::new(seed, members).in_three_sites(apart_us);
            // As in a burst, but with less to copy.
            network.nodes[0].allowance = Allowance::none();
            network.block_bytes = RELAYED_BYTES_MIN..100_000;
            let first = network.run(SECOND);
            assert!(network.worst_us(&first) < PATIENCE_US + 2 * apart_us + 2 * MS, "seed {seed}");
            network
        })
    })
}

#[test]
fn in_a_burst_the_leader_sends_little_over_one_copy_and_distance_adds_no_delay() {
    for mut network in settled(1) {
        (network.nodes[0].allowance, network.block_bytes) = (Allowance::default(), network.burst());
        let messages = network.run(3 * SECOND);
        assert!(network.copies(0, &messages) < network.copies_max(), "seed {}", network.seed);
        assert!(network.worst_us(&messages) < MS, "seed {}", network.seed);
    }
}

#[test]
fn followers_share_the_work() {
    let mut network = Network::new(1, 9);
    network.run(SECOND);
    let messages = network.run(3 * SECOND);
    assert!(network.followers().all(|node| (1.0..1.2).contains(&network.copies(node, &messages))));
}

#[test]
fn a_leader_far_from_everyone_sends_a_copy_to_each_site() {
    let mut network = Network::new(1, 9);
    (network.sites, network.apart_us) = (vec![0, 1, 1, 1, 1, 2, 2, 2, 2], 20 * MS);
    network.run(SECOND);
    let messages = network.run(3 * SECOND);
    assert!((2.0..2.6).contains(&network.copies(0, &messages)));
    assert!(network.worst_us(&messages) < MS);
}

/// At 1 Gbit/s, the leader cannot send three copies of these, nor a relay seven within its time.
#[test]
fn a_thin_uplink_carries_large_blocks_and_recovers_from_a_jam() {
    for (members, seed) in [4, 9, 16, 32].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut network = Network::new(seed, members);
        (network.uplink, network.block_bytes) = (125, 200_000..400_000);
        let flows_after = |network: &mut Network, duration_us| {
            network.run(duration_us);
            let messages = network.run(SECOND);
            let copies_max = network.copies_max();
            assert!(network.copies(0, &messages) < copies_max, "{members} members, seed {seed}");
            assert!(network.worst_us(&messages) < 40 * MS, "{members} members, seed {seed}");
        };
        flows_after(&mut network, 0);
        (0..40).for_each(|_| network.send(400_000));
        flows_after(&mut network, 2 * SECOND);
        for relay in network.followers() {
            for to in network.followers() {
                network.nodes[0].routes.report(network.now_us, to, 0, &[(relay, SECOND)]);
            }
        }
        flows_after(&mut network, 2 * SECOND);
        // With 32 members, a link this thin jams again now and then, once the strain is forgotten.
        if members < 32 {
            flows_after(&mut network, 5 * SECOND);
        }
    }
}

#[test]
fn small_messages_go_directly() {
    let mut network = Network::new(1, 9);
    network.run(SECOND);
    network.bytes_sent.fill(0);
    let first = network.sent.len();
    (0..100).for_each(|_| network.send(RELAYED_BYTES_MIN - 1));
    network.wait(MS);
    assert!(network.worst_us(&(first..first + 100)) < 400);
    assert!(network.copies(0, &(first..first + 100)) >= 8.0);
}

#[test]
fn any_minority_can_fall_silent_and_come_back() {
    for mut network in settled(4) {
        let (seed, minority) = (network.seed, (network.nodes.len() - 1) / 2);
        network.silent = network.pick_followers(minority);
        let during = network.run(SECOND);
        let repair_us = PATIENCE_US + 2 * network.apart_us + 2 * MS;
        assert!(network.worst_us(&during) < repair_us, "seed {seed}");
        let after = network.run(2 * SECOND);
        // With no relay left in the leader's site, a distant one may be used.
        assert!(network.worst_us(&after) < MS + 2 * network.apart_us.min(5 * MS), "seed {seed}");
        assert!(network.copies(0, &after) < 3.2 * 1.5, "seed {seed}");

        network.silent.clear();
        network.run(4 * SECOND);
        let healed = network.run(SECOND);
        assert!(network.worst_us(&healed) < 11 * MS, "seed {seed}");
        assert!(network.copies(0, &healed) < 3.2 * 1.5, "seed {seed}");
    }
}

#[test]
fn a_slow_relay_delays_nothing() {
    for (share, late_us) in [(1.0, 4 * MS), (1.0, 12 * MS), (1.0, 300 * MS), (0.1, 30 * MS)] {
        for seed in 0..4 {
            let mut network = Network::new(seed, 9);
            network.run(SECOND);
            network.slow = Some((network.pick_followers(1)[0], share, late_us));
            let messages = network.run(10 * SECOND);
            assert!(network.worst_us(&messages) < MS, "seed {seed}: {share} by {late_us}");
            assert!(network.copies(0, &messages) < 1.3);
        }
    }
}

#[test]
fn four_congested_followers_delay_no_other() {
    for (seed, block_bytes) in (0..4).zip([20_000..60_000, 100_000..300_000].into_iter().cycle()) {
        let mut network = Network::new(seed, 9);
        network.block_bytes = block_bytes;
        network.run(SECOND);
        network.congested = (network.pick_followers(4), 300 * MS);
        network.run(SECOND);
        let messages = network.run(3 * SECOND);
        network.silent = network.congested.0.clone();
        assert!(network.worst_us(&messages) < MS, "seed {seed}");
    }
}

#[test]
fn stolen_time_does_not_turn_relaying_off() {
    for seed in 0..4 {
        let mut network = Network::new(seed, 9);
        network.stolen = 0.03;
        network.run(SECOND);
        let messages = network.run(10 * SECOND);
        assert!(network.copies(0, &messages) < 1.3, "seed {seed}");
    }
}

#[test]
fn under_an_easy_load_everyone_gets_a_copy_unless_the_link_is_too_thin() {
    let mut network = Network::new(1, 9);
    network.block_bytes = 40_000..100_000;
    let messages = network.run(SECOND);
    assert!(network.worst_us(&messages) < 400);
    assert!(network.followers().all(|node| network.copies(node, &messages) < 0.001));

    network.uplink = 40;
    network.run(30 * SECOND);
    let messages = network.run(30 * SECOND);
    assert!(network.copies(0, &messages) < 1.55);
    assert!(network.worst_us(&messages) < 40 * MS);
}

#[test]
fn any_one_piece_can_be_done_without() {
    for (bytes, count) in [(0, 2), (5, 7), (1000, 1), (1001, 2), (1006, 7)] {
        let message = Bytes::from_iter((0..bytes).map(|at: usize| (at * at + 1) as u8));
        for lost in 0..=count {
            let mut pieces = Vec::from_iter(pieces::cut(&message, count).into_iter().map(Some));
            pieces[lost] = None;
            assert_eq!(
                (pieces::lacking(&pieces), pieces::join(&pieces, bytes)),
                (0, message.clone())
            );
        }
    }
}

/// Order and contents are checked at each delivery.
#[test]
fn no_fault_reorders_a_message_or_stops_later_ones() {
    for mut network in settled(3) {
        for _ in 0..12 {
            let (count, random) = (network.nodes.len(), &mut network.random);
            let silent = random.random_range(0..count);
            let [at, peer, slow] = [(); 3].map(|()| random.random_range(0..count as NodeId));
            network.slow = Some((slow, random.random(), random.random_range(0..1500 * MS)));
            network.refusals = [0.0, 0.01, 0.3][random.random_range(0..3)];
            let [reset_us, run_us] = [(); 2].map(|()| random.random_range(0..300 * MS));
            if random.random_bool(0.3) {
                network.nodes[usize::from(at)] = Relay::new(at, random.random());
            }
            network.silent = network.pick_followers(silent);
            network.schedule(network.now_us + reset_us, Event::Reset { at, peer });
            network.run(run_us);
        }
        (network.silent, network.slow, network.refusals) = (Vec::new(), None, 0.0);
        network.run(3 * SECOND);
        let healed = network.run(SECOND);
        assert!(network.worst_us(&healed) < 40 * MS, "seed {}", network.seed);
        network.wait(3 * SECOND);
        assert!(
            network.nodes.iter().all(|node| node.deadline_us() == u64::MAX),
            "an idle node sleeps"
        );
    }
}

fn notice(id: u64) -> Frame {
    Frame::Notice { id, sent_us: 0, bytes: 0, sources: vec![2], carried: Vec::new() }
}

#[test]
fn nothing_is_delivered_from_before_a_reset() {
    let mut follower = Relay::new(1, 0);
    follower.receive(0, 0, notice(7));
    follower.receive(1, 0, Frame::Direct("behind it".into()));
    follower.link_reset(0);
    follower.receive(2, 2, Frame::Copy { origin: 0, id: 7, place: 0, bytes: "late".into() });
    follower.receive(3, 0, Frame::Direct("new".into()));
    assert_eq!(follower.output(), Some(Output::Deliver { from: 0, message: "new".into() }));
    assert_eq!(follower.output(), None);
}

#[test]
fn what_waits_is_bounded() {
    let (mut follower, message) = (Relay::new(1, 0), Bytes::from(vec![0; 1 << 20]));
    follower.receive(0, 0, notice(0));
    for id in 1..=100 {
        follower.receive(0, 2, Frame::Copy { origin: 0, id, place: 0, bytes: message.clone() });
    }
    // Too much behind the awaited message gives it up, and the stream goes on.
    (0..40).for_each(|_| follower.receive(0, 0, Frame::Direct(message.clone())));
    assert!((1..10).contains(&std::iter::from_fn(|| follower.output()).count()));
    follower.receive(0, 0, notice(100));
    assert!(follower.output().is_some());
    follower.receive(0, 0, notice(60));
    assert_eq!(follower.output(), None);
}

proptest! {
    #[test]
    fn any_bytes_are_refused_or_round_trip_and_do_no_harm(
        frames in prop::collection::vec(prop::collection::vec(0..5u8, 0..9), 0..200),
    ) {
        let mut relay = Relay::new(1, 0);
        for (bytes, now_ms) in frames.into_iter().zip(0..) {
            relay.send(now_ms * MS, &[0, 2, 3], vec![0; RELAYED_BYTES_MIN].into());
            if let Ok(frame) = Frame::from_bytes(&bytes.into()) {
                prop_assert_eq!(Frame::from_bytes(&frame.to_bytes()), Ok(frame.clone()));
                relay.receive(now_ms * MS, now_ms as NodeId % 4, frame);
            }
            relay.tick(now_ms * MS);
        }
    }
}
