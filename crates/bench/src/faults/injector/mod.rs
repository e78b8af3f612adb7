//! Draws faults and does them, overlapping, to fewer than half the nodes at once.
//!
//! A node counts as faulty from its fault until it serves again. The seed fixes the draws, but who
//! leads and who is back depend on timing, so a seed repeats a run only roughly.

mod access;
mod forks;
mod keys;
mod members;
mod promotions;
mod replicas;
mod restores;
mod rules;
mod sites;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};

pub(super) use self::forks::write_oldest_genesis;
pub(super) use self::members::spare_seats;
use self::members::{Change, Effect};
pub(super) use self::sites::first_sites;
use super::COMEBACK;
use super::nodes::Node;
use super::ports::{Ports, RETRY};
use super::record::{Event, Rules};
use crate::cluster::Role;
use crate::network::{Cut, Network};
use crate::world::name_of;

/// One fails the run, which still goes on to see what else breaks.
const DEATHS_MAX: u32 = 4;
const STATUS_TIMEOUT: Duration = Duration::from_millis(200);
/// Longer than the judge takes a fault to last after its end.
const CALM: Duration = Duration::from_secs(6);
const YEAR: i64 = 365 * 86_400;
/// In seconds, either way. The least is within what the nodes tolerate.
const SHIFTS: [i64; 6] = [1, 4, 60, 3600, YEAR, 54 * YEAR];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Kind {
    /// SIGKILL.
    Kill,
    /// SIGTERM.
    Stop,
    /// SIGSTOP for about an election timeout.
    Stall,
    /// SIGSTOP for seconds.
    Pause,
    /// Cut off from the other nodes, both ways.
    Partition,
    /// Heard by nobody.
    Mute,
    /// Hears nobody.
    Deafen,
    /// Cut off from some nodes only.
    Bridge,
    /// Killed, and started on an old copy of its data.
    RollBack,
    /// Killed, and started with no data.
    Empty,
    /// Bits flipped in its files, running or not.
    Flip,
    /// All killed together. Up to four lose their data, or get an old copy.
    Blackout,
    /// A bare majority commits; one of it loses its data and joins the minority, still cut off.
    Amnesia,
    /// Their wall clocks step together, by a second to decades, and later step back.
    Clock,
    /// Killed, and started with such a clock.
    BootClock,
    /// A member is added or removed. Then some get disks from before that.
    Resize,
    /// A member is replaced. Then some get disks from before that.
    Replace,
    /// Every node gets a new key. Then some get disks from before that.
    RenewKeys,
    /// An operator gets a certificate, or it is revoked. Then the same.
    Operator,
    /// The certificate authority is replaced. Then the same.
    ReplaceAuthority,
    /// The base fee, the gas limit, the restrictions or the allowlist change. Then the same.
    Rules,
    /// A whole site, of three, is killed, emptied, paused or cut off.
    LoseSite,
    /// A site is named again and preferred, and the lead goes there. Then some get disks from before that.
    PreferSite,
    /// The next fork is scheduled, on a chain that began with the oldest. Then the same.
    Fork,
    /// A replica is added, and one is made a member. Then the same.
    Promote,
    /// A majority is destroyed, and a forced start puts replicas and new nodes in its place. Then the same.
    LoseMajority,
    /// A client's key is ended, on a cluster that is closed. Then the same.
    RemoveClient,
}

enum Health {
    Serving,
    Struck {
        until: Instant,
        cuts: Vec<Cut>,
        stopping: bool,
    },
    Returning,
    /// No member has this seat.
    Vacant,
}

pub(super) struct Injector {
    pub nodes: Vec<Node>,
    health: Vec<Health>,
    leader: Option<usize>,
    /// How many members there were at the start.
    founders: usize,
    change: Option<Change>,
    /// A change is done, and no disk has been rolled back since.
    owes_old_disks: bool,
    /// The last old disks came in a blackout.
    was_blackout: bool,
    /// The operator that [`Kind::Operator`] adds has not been revoked since.
    has_visitor: bool,
    /// The commands of [`Kind::Rules`], the next one first, each with the rules after it.
    rule_changes: Vec<(String, Rules)>,
    /// How many guests' keys have been ended.
    dismissed: usize,
    /// Every node served when they were last looked at.
    was_whole: bool,
    /// How many forks have been ordered.
    fork: usize,
    /// Processes that ended with no cause from us.
    deaths: u32,
    /// Its own, so that asking for status does not queue behind the clients.
    ports: Ports,
    network: Arc<Network>,
    random: SmallRng,
}

impl Injector {
    /// Starts the nodes, and waits until all serve.
    pub async fn start(
        nodes: Vec<Node>,
        ports: Ports,
        network: Arc<Network>,
        seed: u64,
    ) -> Result<Self> {
        let founders = nodes.iter().filter(|node| !node.vacant.load(Relaxed)).count();
        let health = nodes.iter().map(|_| Health::Vacant).collect();
        let random = SmallRng::seed_from_u64(!seed);
        let mut injector = Self {
            nodes,
            health,
            leader: None,
            founders,
            change: None,
            owes_old_disks: false,
            was_blackout: seed.is_multiple_of(2),
            has_visitor: false,
            rule_changes: Vec::new(),
            dismissed: 0,
            was_whole: false,
            fork: 0,
            deaths: 0,
            ports,
            network,
            random,
        };
        injector.start_founders().await?;
        injector.add_replicas().await?;
        Ok(injector)
    }

    async fn start_founders(&mut self) -> Result<()> {
        self.nodes[..self.founders].iter_mut().try_for_each(Node::resume)?;
        self.health[..self.founders].fill_with(|| Health::Returning);
        // Four nodes wait for the operator's word. Whether they start is judged below.
        if self.founders == 4 {
            let mut word = self.nodes[0].operate(&["resume".into()])?;
            tokio::task::spawn_blocking(move || word.wait()).await??;
        }
        self.await_room(self.tolerated()).await
    }

    /// Ends with every fault undone and every node serving, or fails.
    pub async fn run(&mut self, count: u32, kinds: &[Kind]) -> Result<()> {
        let mut deck = Vec::new();
        for _ in 0..count {
            let gap = self.random.random_range(100..1_200);
            self.pass(Duration::from_millis(gap)).await?;
            if deck.is_empty() {
                deck = kinds.to_vec();
                deck.shuffle(&mut self.random);
            }
            self.bring_old_disks().await?;
            self.strike(deck.pop().expect("just filled")).await?;
        }
        self.finish_change().await?;
        self.await_room(self.tolerated()).await?;
        self.await_fork().await
    }

    /// With no fault under way: every node must give a receipt again. Then the clients have some time of calm.
    pub async fn calm_down(&mut self, has_paid: impl Fn(usize) -> bool) -> Result<()> {
        let deadline = Instant::now() + COMEBACK;
        while let Some(at) = self.ports.seated().into_iter().find(|&at| !has_paid(at)) {
            ensure!(Instant::now() < deadline, "node {at} takes no payment at the end");
            self.tend().await?;
        }
        self.pass(CALM).await
    }

    fn tolerated(&self) -> usize {
        let members = self.change.as_ref().map_or(self.all_but(&[]).len(), |it| it.members_min);
        (members - 1) / 2
    }

    fn serving(&self) -> Vec<usize> {
        self.all_but(&[])
            .into_iter()
            .filter(|&at| matches!(self.health[at], Health::Serving))
            .collect()
    }

    /// How many more nodes may fail.
    fn room(&self) -> usize {
        self.tolerated().saturating_sub(self.all_but(&self.serving()).len())
    }

    async fn strike(&mut self, kind: Kind) -> Result<()> {
        match kind {
            Kind::LoseSite => return self.lose_site().await,
            Kind::PreferSite => return self.change_sites().await,
            Kind::Promote => return self.begin_promotion().await,
            Kind::LoseMajority => return self.lose_majority().await,
            _ => {}
        }
        if matches!(
            kind,
            Kind::RenewKeys
                | Kind::Operator
                | Kind::ReplaceAuthority
                | Kind::Rules
                | Kind::Fork
                | Kind::RemoveClient
        ) {
            self.finish_change().await?;
            self.announce(kind, &[], Duration::ZERO);
            return match kind {
                Kind::Rules => self.begin_rule_change(),
                Kind::Fork => self.begin_fork(),
                Kind::RemoveClient => self.begin_dismissal(),
                _ => self.begin_rotation(kind),
            };
        }
        if matches!(kind, Kind::Resize | Kind::Replace | Kind::Amnesia) {
            self.finish_change().await?;
        }
        if matches!(kind, Kind::Resize | Kind::Replace) {
            self.await_room(1).await?;
            let seats = self.begin_change(kind)?;
            self.announce(kind, &seats, Duration::ZERO);
            return Ok(());
        }
        let count = match kind {
            Kind::Amnesia => self.tolerated(),
            _ => [1, 1, 1, 2, 2, 3, 4, 4][self.random.random_range(0..8)].min(self.tolerated()),
        };
        self.await_room(count).await?;
        let victims = self.choose(kind, count);
        let held = Duration::from_millis(self.random.random_range(match kind {
            Kind::Stall => 20..600,
            Kind::Kill | Kind::Stop | Kind::RollBack | Kind::Empty | Kind::Flip => 0..1_500,
            Kind::Blackout => 0..500,
            Kind::Amnesia => 2_000..4_000,
            Kind::Clock | Kind::BootClock => 2_000..6_000,
            _ => 500..5_000,
        }));
        self.announce(kind, &victims, held);
        match kind {
            Kind::Blackout => self.black_out(&victims, held),
            Kind::Amnesia => self.amnesia(&victims, held).await,
            Kind::Clock | Kind::BootClock => self.shift_clocks(kind, &victims, held),
            _ => self.hit(kind, &victims, held),
        }
    }

    fn announce(&self, kind: Kind, victims: &[usize], held: Duration) {
        let (at, name, held_ms) = (self.ports.recorder.now(), name_of(&kind), held.as_millis());
        let leader = self.leader.map_or("nobody".into(), |id| id.to_string());
        eprintln!("{:7.1} s  {name} {victims:?} for {held_ms} ms; {leader} led", at as f64 / 1e6);
        let fault =
            Event::Fault { at, kind: name, nodes: victims.to_vec(), held_ms: held_ms as u64 };
        self.ports.recorder.put(fault);
    }

    /// Members that serve, and some replicas. Half the time, the leader is among them.
    fn choose(&mut self, kind: Kind, count: usize) -> Vec<usize> {
        let mut victims = self.serving();
        victims.shuffle(&mut self.random);
        let leader_first = kind != Kind::Amnesia && self.random.random();
        victims.sort_by_key(|&at| (Some(at) == self.leader) != leader_first);
        if kind == Kind::Flip {
            // Damage can lie unnoticed for the rest of the run, so only a minority ever gets any.
            victims.retain(|&at| at < (self.founders - 1) / 2);
        }
        victims.truncate(count);
        victims.extend(self.some_replicas());
        victims
    }

    fn hit(&mut self, kind: Kind, victims: &[usize], held: Duration) -> Result<()> {
        let others =
            Vec::from_iter(self.ports.seated().into_iter().filter(|at| !victims.contains(at)));
        if matches!(kind, Kind::Kill | Kind::RollBack | Kind::Empty) {
            victims.iter().for_each(|&at| self.nodes[at].begin_kill());
        }
        for &at in victims {
            let (node, mut cuts) = (&mut self.nodes[at], Vec::new());
            match kind {
                Kind::Kill => {
                    node.kill();
                    node.keep_old_copy()?;
                }
                Kind::Stop => node.signal(libc::SIGTERM),
                Kind::Stall | Kind::Pause => node.pause(held),
                Kind::Partition => cuts = both_ways(at, &others),
                Kind::Mute => cuts = others.iter().map(|&other| (at, other)).collect(),
                Kind::Deafen => cuts = others.iter().map(|&other| (other, at)).collect(),
                Kind::Bridge => {
                    let count = self.random.random_range(1..others.len());
                    let some: Vec<_> = others.sample(&mut self.random, count).copied().collect();
                    cuts = both_ways(at, &some);
                }
                Kind::RollBack => node.roll_back()?,
                Kind::Empty => node.empty()?,
                Kind::Flip => {
                    if self.random.random() {
                        node.kill();
                    }
                    node.flip_bits(&mut self.random)?;
                }
                _ => unreachable!("these are made of the others"),
            }
            let (until, stopping) = (Instant::now() + held, kind == Kind::Stop);
            self.health[at] = Health::Struck { until, cuts, stopping };
        }
        self.apply_cuts();
        Ok(())
    }

    /// All by the same amount, so that they bear one another out.
    fn shift_clocks(&mut self, kind: Kind, victims: &[usize], held: Duration) -> Result<()> {
        let size = SHIFTS.choose(&mut self.random).expect("there are shifts");
        let seconds = if self.random.random() { *size } else { -size };
        for &at in victims {
            self.nodes[at].shift_clock(seconds, held)?;
            self.health[at] = Health::Returning;
        }
        if kind == Kind::BootClock { self.hit(Kind::Kill, victims, Duration::ZERO) } else { Ok(()) }
    }

    fn black_out(&mut self, losers: &[usize], held: Duration) -> Result<()> {
        self.nodes.iter_mut().for_each(Node::begin_kill);
        self.nodes.iter_mut().for_each(Node::kill);
        for health in self.health.iter_mut().filter(|it| !matches!(it, Health::Vacant)) {
            let until = Instant::now() + held.mul_f64(self.random.random());
            *health = Health::Struck { until, cuts: Vec::new(), stopping: false };
        }
        losers.iter().try_for_each(|&at| {
            let kind = [Kind::Kill, Kind::RollBack, Kind::Empty][self.random.random_range(0..3)];
            self.hit(kind, &[at], held)
        })
    }

    /// If the node that forgot were to vote, the stale side would have a majority.
    async fn amnesia(&mut self, stale: &[usize], held: Duration) -> Result<()> {
        let mut fresh = self.all_but(stale);
        self.hit(Kind::Partition, stale, COMEBACK)?;
        self.pass(held / 3).await?;
        let forgetful = fresh.swap_remove(self.random.random_range(0..fresh.len()));
        let kind = if self.random.random() { Kind::RollBack } else { Kind::Empty };
        self.hit(kind, &[forgetful], Duration::ZERO)?;
        stale.iter().for_each(|&at| self.health[at] = Health::Returning);
        self.hit(Kind::Partition, &fresh, held)
    }

    /// Of the members.
    fn all_but(&self, some: &[usize]) -> Vec<usize> {
        self.ports
            .seated()
            .into_iter()
            .filter(|at| !some.contains(at) && !self.nodes[*at].is_replica)
            .collect()
    }

    fn apply_cuts(&self) {
        let cuts = self.health.iter().flat_map(|health| match health {
            Health::Struck { cuts, .. } => &cuts[..],
            _ => &[],
        });
        self.network.cut(cuts.copied().collect());
    }

    async fn pass(&mut self, time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        while Instant::now() < end {
            self.tend().await?;
        }
        Ok(())
    }

    async fn await_room(&mut self, count: usize) -> Result<()> {
        let deadline = Instant::now() + COMEBACK;
        while self.room() < count {
            if Instant::now() > deadline {
                let absent = self.all_but(&self.serving());
                bail!("nodes {absent:?} did not come back within {} s", COMEBACK.as_secs());
            }
            self.tend().await?;
        }
        Ok(())
    }

    /// A node may restart by itself while no fault is being injected.
    pub async fn record_restarts_until(&mut self, is_done: impl Fn() -> bool) -> Result<()> {
        loop {
            let is_last = is_done();
            sleep(Duration::from_millis(50)).await;
            self.nodes.iter_mut().try_for_each(|node| node.read_log())?;
            if is_last {
                return Ok(());
            }
        }
    }

    /// Undoes the faults whose time is up, and sees who serves and who leads.
    async fn tend(&mut self) -> Result<()> {
        #[derive(Deserialize)]
        struct Status {
            role: Role,
        }
        self.tend_change()?;
        for (id, (node, health)) in self.nodes.iter_mut().zip(&mut self.health).enumerate() {
            node.tend_clock()?;
            node.read_log()?;
            let stopping = matches!(health, Health::Struck { stopping: true, .. });
            if let Some(status) = node.reap().filter(|status| !(stopping && status.success())) {
                let words = node.last_words();
                self.ports.recorder.outage(format!("node {id} ended with {status}: {words}"));
                self.deaths += 1;
                ensure!(self.deaths < DEATHS_MAX, "nodes keep dying, so the run ends here");
                let until = Instant::now() + Duration::from_secs(2);
                *health = Health::Struck { until, cuts: Vec::new(), stopping: false };
            } else if matches!(health, Health::Struck { until, .. } if *until <= Instant::now())
                && !(stopping && node.is_running())
            {
                node.resume()?;
                *health = Health::Returning;
            }
        }
        self.apply_cuts();
        let call = [("forewarn_status", json!([]))];
        let role = async |at: usize| {
            if matches!(self.health[at], Health::Struck { .. } | Health::Vacant) {
                return None;
            }
            let status = timeout(STATUS_TIMEOUT, self.ports.results::<Status>(at, &call)).await;
            Some(status.ok()??.1[0].role)
        };
        let roles = join_all((0..self.nodes.len()).map(role)).await;
        self.leader = roles.iter().position(|&role| role == Some(Role::Leader));
        for ((health, role), node) in self.health.iter_mut().zip(roles).zip(&self.nodes) {
            match role {
                Some(_) if node.may_have_wrong_clock() => *health = Health::Returning,
                // Its promotion has yet to restart it.
                Some(Role::Replica) if !node.is_replica => *health = Health::Returning,
                Some(Role::Recovering) => *health = Health::Returning,
                Some(_) => *health = Health::Serving,
                None => {}
            }
        }
        let is_whole = self.health.iter().all(|it| matches!(it, Health::Serving | Health::Vacant));
        if !std::mem::replace(&mut self.was_whole, is_whole) && is_whole {
            self.ports.recorder.put(Event::Whole { at: self.ports.recorder.now() });
        }
        sleep(RETRY).await;
        Ok(())
    }

    /// Stops the nodes as an operator would, and has each checked: by replay one that has had no bit
    /// flipped, and the rest by verify.
    pub async fn stop_and_audit(&mut self) -> Result<()> {
        self.nodes.iter().for_each(|node| node.signal(libc::SIGTERM));
        let deadline = Instant::now() + COMEBACK;
        for (id, node) in self.nodes.iter_mut().enumerate() {
            while node.is_running() && node.reap().is_none() {
                if Instant::now() > deadline {
                    self.ports.recorder.outage(format!("node {id} does not stop on SIGTERM"));
                    node.kill();
                }
                sleep(RETRY).await;
            }
        }
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(|node| !node.vacant.load(Relaxed)));
        nodes.sort_by_key(|node| !node.flipped);
        let (last, rest) = nodes.split_last().expect("a cluster has nodes");
        ensure!(!last.flipped, "every node has had bits flipped, so none can be replayed");
        std::thread::scope(|scope| {
            let replay = scope.spawn(|| last.audit("replay"));
            rest.iter().try_for_each(|node| node.audit("verify"))?;
            replay.join().expect("an audit does not panic")
        })
    }
}

fn both_ways(node: usize, others: &[usize]) -> Vec<Cut> {
    others.iter().flat_map(|&other| [(node, other), (other, node)]).collect()
}
