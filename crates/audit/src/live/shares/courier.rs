//! The thread that takes this node's verdicts on whole blocks to the leader, and its differences in applied
//! blocks to the dispute. On a leader it also keeps the [`Schedule`] of applied blocks.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use forewarn_check::{Checked, Finding, Mark, Part, Report, Schedule, Task, Timing, Verdict, Vote};
use forewarn_disk::Disk;
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, NodeId, alarm};
use metrics::{counter, gauge};
use tokio::sync::watch;

use super::desk::{Desk, News};
use super::position::Position;
use super::worker::Outcome;
use crate::live::dispute::Event;
use crate::live::message::{Orders, Question};
use crate::live::whole::{count, last_accepted};
use crate::live::{Alarm, Cluster, Message};

/// A message costs more than a payment's check, and no answer waits for these. So they go in batches.
const STEP: Duration = Duration::from_millis(50);
/// Steps between reports that have no votes, and between the leader's words of its position.
const QUIET_STEPS: u64 = 4;
const SECOND_STEPS: u64 = 20;
/// Nodes save at different times. If all crash at once, what came since the last is checked again.
const SAVE_SECONDS: u64 = 10;
/// A share that is left for this long raises the alarm.
const BEHIND_SECONDS: usize = 60;
const TIMING: Timing = Timing {
    silence: Duration::from_secs(1),
    patience: Duration::from_secs(3),
    stand_in_patience: Duration::from_secs(10),
};
/// Any more are dropped, and the schedule's patience makes up for them.
const LETTERS_MAX: usize = 1024;
const VOTES_KEPT_MAX: usize = 1 << 16;
const FINDINGS_MAX: usize = 16;
/// Blocks that a leader reads into its schedule in one step.
const ADDED_MAX: usize = 256;

pub struct Courier {
    desk: Arc<Desk>,
    cluster: Arc<dyn Cluster>,
    alarm: watch::Receiver<Option<Alarm>>,
    events: Sender<Event>,
    letters: Receiver<(NodeId, Message)>,
    position: Position,
    /// This node's verdicts after the position, for a schedule that has not had them.
    cast: BTreeMap<Task, Verdict>,
    unsent: Vec<Vote>,
    /// The schedule that has had them.
    told: Option<u64>,
    /// Those of a block that is not committed mean nothing yet: the state may have followed a rival.
    findings: BTreeMap<Mark, (Box<Finding>, bool)>,
    /// On a leader: its schedule's name, and the schedule once it knows where to begin.
    leading: Option<(u64, Schedule)>,
    /// Until then, the first block of each node that knows of no position.
    beginnings: BTreeMap<NodeId, u64>,
    heads: Heads,
    started: Instant,
    steps: u64,
}

/// This node's head at each of the last seconds, newest first.
#[derive(Default)]
struct Heads(VecDeque<u64>);

impl Heads {
    fn tick(&mut self, head: u64) {
        self.0.push_front(head);
        self.0.truncate(BEHIND_SECONDS + 1);
    }

    fn is_behind(&self, checked: u64) -> bool {
        self.0.get(BEHIND_SECONDS).is_some_and(|then| checked < *then)
    }
}

impl Courier {
    /// Also returns where to put [`Message::Report`] and [`Message::Orders`].
    pub(in crate::live) fn new(
        desk: Arc<Desk>,
        (data_dir, disk): (&Path, Disk),
        cluster: Arc<dyn Cluster>,
        alarm: watch::Receiver<Option<Alarm>>,
        events: Sender<Event>,
    ) -> (Self, Sender<(NodeId, Message)>) {
        let (post, letters) = bounded(LETTERS_MAX);
        let position = Position::open(data_dir, disk, desk.ledger.clone());
        let (cast, unsent, told, findings, leading, beginnings, heads, steps) = Default::default();
        let started = Instant::now();
        let mut courier = Self {
            desk,
            cluster,
            alarm,
            events,
            letters,
            position,
            cast,
            unsent,
            told,
            findings,
            leading,
            beginnings,
            heads,
            started,
            steps,
        };
        courier.publish(false);
        (courier, post)
    }

    pub fn run(mut self, stopped: &Receiver<()>) {
        Niceness::Api.set();
        let mut is_running = true;
        while is_running {
            is_running = stopped.recv_timeout(STEP) == Err(RecvTimeoutError::Timeout);
            // Before that, the ledger may not have reached what the file names.
            let Some(span) = self.desk.span() else { continue };
            let had_none = self.position.known().is_none();
            self.step(span);
            let is_turn =
                (self.steps / SECOND_STEPS + u64::from(self.desk.id)).is_multiple_of(SAVE_SECONDS);
            let is_due =
                self.steps.is_multiple_of(SECOND_STEPS) && (is_turn || !self.position.has_saved());
            // If no node had saved where the checks began, they would begin anew after a crash.
            if is_due || had_none || !is_running {
                self.position.save();
            }
            self.steps += 1;
        }
    }

    fn step(&mut self, (first, last): (u64, u64)) {
        let (id, leader) = (self.desk.id, self.cluster.leader());
        let has_alarm = self.alarm.borrow().is_some();
        let floor = (first == 1).then_some(0).max(last_accepted(&self.desk.ledger));
        if floor > self.position.known().map(|it| it.through.number)
            && let Some(floor) = floor.and_then(|number| self.position.mark(number))
        {
            self.position.learn(Checked::after(floor));
        }
        self.collect();
        let mut reports = Vec::new();
        for letter in Vec::from_iter(self.letters.try_iter().take(LETTERS_MAX)) {
            match letter {
                (from, Message::Report(report)) => reports.push((from, report)),
                (from, Message::Orders(orders)) if Some(from) == leader && !has_alarm => {
                    self.obey(orders)
                }
                _ => {}
            }
        }
        let votes = self.unsent.drain(..self.unsent.len().min(Report::VOTES_MAX)).collect();
        let report = Report { first, last, checked: self.position.known(), votes };
        let is_due = !report.votes.is_empty() || self.steps.is_multiple_of(QUIET_STEPS);
        let leader = leader.filter(|_| !has_alarm);
        self.leading.take_if(|_| leader != Some(id));
        match leader {
            Some(leader) if leader == id => {
                self.lead(reports.into_iter().chain([(id, report)]).collect())
            }
            Some(leader) if is_due => self.cluster.send(leader, Message::Report(report).to_bytes()),
            _ => {}
        }
        self.raise_findings(has_alarm);
        self.publish(has_alarm);
    }

    fn collect(&mut self) {
        for (task, outcome) in self.desk.take_finished() {
            let verdict = outcome.verdict();
            if let Outcome::Differed(finding) = outcome {
                self.findings.entry(task.block).or_insert((finding, false));
            }
            if self.findings.len() > FINDINGS_MAX {
                self.findings.pop_last();
            }
            if task.part != Part::Whole {
                continue;
            }
            self.unsent.push(Vote { task, verdict });
            if verdict != Verdict::Declined && self.cast.len() < VOTES_KEPT_MAX {
                self.cast.insert(task, verdict);
            }
        }
    }

    fn repeat_votes_for(&mut self, schedule: u64) {
        if self.told.replace(schedule) != Some(schedule) {
            self.unsent.retain(|vote| vote.verdict == Verdict::Declined);
            self.unsent.extend(self.cast.iter().map(|(&task, &verdict)| Vote { task, verdict }));
        }
    }

    fn obey(&mut self, Orders { schedule, checked, tasks }: Orders) {
        self.position.learn(checked);
        self.repeat_votes_for(schedule);
        for task in tasks {
            match self.cast.get(&task) {
                Some(&verdict) => self.unsent.push(Vote { task, verdict }),
                None => {
                    counter!("forewarn_audit_late_blocks_total").increment(1);
                    self.desk.stand_in(task);
                }
            }
        }
    }

    /// A restored cluster, or one from before there was an audit, begins at its head. Only a majority
    /// can say that this is one, since an emptied node knows of no position either.
    fn beginning(&mut self, reports: &[(NodeId, Report)]) -> Option<Checked> {
        for (from, report) in reports {
            match report.checked {
                Some(_) => self.beginnings.clear(),
                None => _ = self.beginnings.insert(*from, report.first),
            }
        }
        let has_majority = 2 * self.beginnings.len() > self.cluster.members().len();
        let first = self.beginnings.values().min().filter(|_| has_majority)?;
        self.position.mark(first.saturating_sub(1)).map(Checked::after)
    }

    fn lead(&mut self, reports: Vec<(NodeId, Report)>) {
        let (now, followers) = (self.started.elapsed(), self.cluster.followers());
        reports.iter().filter_map(|(_, it)| it.checked).for_each(|it| self.position.learn(it));
        let Some(known) = self.position.known().or_else(|| self.beginning(&reports)) else {
            return;
        };
        let is_new = self.leading.is_none();
        let (name, schedule) = self.leading.get_or_insert_with(|| {
            let name = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
            (name, Schedule::new(known, TIMING, now))
        });
        schedule.skip_to(known);
        for _ in 0..ADDED_MAX {
            let Some(number) = schedule.wanted() else { break };
            let Ok(Some(block)) = self.desk.ledger.block(number) else { break };
            match (self.desk.is_drawn(&block), &block.shares) {
                (true, Some(_)) => schedule.add_passed(Mark::of(&block)),
                (is_drawn, _) => schedule.add(Mark::of(&block), None, is_drawn, now),
            }
        }
        reports.iter().for_each(|(from, report)| schedule.hear(*from, report, now));
        let (name, checked, orders) = (*name, schedule.checked(), schedule.orders(&followers, now));
        counter!("forewarn_audit_blocks_total", "outcome" => "matched")
            .increment(schedule.take_passed());
        for to in followers {
            let tasks = Vec::from_iter(orders.iter().filter(|it| it.0 == to).map(|it| it.1));
            if !tasks.is_empty() || is_new || self.steps.is_multiple_of(QUIET_STEPS) {
                self.cluster.send(
                    to,
                    Message::Orders(Orders { schedule: name, checked, tasks }).to_bytes(),
                );
            }
        }
        self.position.learn(checked);
        self.repeat_votes_for(name);
    }

    /// The first is raised again each second, until it has led to an alarm.
    fn raise_findings(&mut self, has_alarm: bool) {
        let (head, accepted) = (self.desk.ledger.head_number(), last_accepted(&self.desk.ledger));
        self.findings.retain(|block, _| {
            Some(block.number) > accepted
                && self.position.mark(block.number).is_none_or(|it| it == *block)
        });
        let first =
            self.findings.iter_mut().next().filter(|(it, _)| it.number <= head && !has_alarm);
        let Some((&Mark { number, hash }, (finding, was_raised))) = first else { return };
        if !std::mem::replace(was_raised, true) {
            count("differed");
        } else if !self.steps.is_multiple_of(SECOND_STEPS) {
            return;
        }
        let question = Question { block: number, hash, head, doubted: finding.doubted };
        let _ =
            self.events.try_send(Event::Found { question, difference: finding.difference.clone() });
    }

    fn publish(&mut self, has_alarm: bool) {
        let (checked, head) = (self.position.known(), self.desk.ledger.head_number());
        let through = checked.map_or(0, |it| it.through.number);
        while let Some(vote) = self.cast.first_entry().filter(|it| it.key().block.number <= through)
        {
            vote.remove();
        }
        gauge!("forewarn_audit_checked_block").set(through as f64);
        if self.steps.is_multiple_of(SECOND_STEPS) {
            self.heads.tick(head);
        }
        let is_behind = self.heads.is_behind(through)
            // One with shares has passed, though no leader may have said so.
            && !matches!(self.desk.ledger.block(through + 1), Ok(Some(it)) if it.shares.is_some());
        let warning = (is_behind && !has_alarm && self.desk.is_on()).then(|| {
            alarm!(
                AuditBehind,
                "the audit is over a minute behind: it has checked up to block {} of {}",
                through,
                head
            )
        });
        let news = News { checked, warning: warning.clone() };
        let earlier = std::mem::replace(&mut *self.desk.news.write(), news);
        match (earlier.warning, warning) {
            (None, Some(warning)) => tracing::warn!("{warning}"),
            (Some(_), None) => tracing::info!("the audit is no longer behind"),
            _ => {}
        }
    }
}

#[test]
fn a_block_that_is_left_for_a_minute_raises_the_alarm_until_it_is_checked() {
    let mut heads = Heads::default();
    for second in 0..=60 {
        assert!(!heads.is_behind(6));
        heads.tick(7 + second);
    }
    assert!(heads.is_behind(6) && !heads.is_behind(7));
}
