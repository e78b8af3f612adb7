//! Changes the members with the operator's own commands, one change at a time, while other faults
//! go on. When a change is done, some nodes get disks from before it.
//!
//! The cluster never has fewer members than it began with. A new node takes a vacant seat's ports.
//! A replica may be replaced too, or promoted while another is left.

use std::os::unix::process::ExitStatusExt;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::access::go_on_with_removal;
use super::forks::postpone;
use super::sites::site_of;
use super::{Health, Injector, Kind};
use crate::faults::COMEBACK;
use crate::faults::record::{Event, Rules};

/// The most members that are added, beyond those at the start.
pub(super) const GROWTH_MAX: usize = 2;
/// The characters of a command that the record keeps.
const COMMAND_SHOWN: usize = 100;

pub(in crate::faults) fn spare_seats(kind: Kind, founders: usize, replicas: usize) -> usize {
    // A replacement joins before its predecessor leaves, and so needs one more.
    let usual = GROWTH_MAX + 1;
    match kind {
        Kind::Resize | Kind::Replace | Kind::Promote => usual,
        // No newcomer can have a lost member's address.
        Kind::LoseMajority => usual.max(((founders + GROWTH_MAX) / 2 + 1).saturating_sub(replicas)),
        _ => 0,
    }
}

pub(super) struct Change {
    pub arguments: Vec<String>,
    pub command: Child,
    /// When the command was first run, and last, by the recorder's clock.
    began: u64,
    rerun: u64,
    pub effect: Option<Effect>,
    /// When the command is to be interrupted.
    pub kill_at: Option<Instant>,
    pub leaving: Option<usize>,
    /// The fewest members that the cluster has before, during or after it.
    pub members_min: usize,
}

/// What clients must see of a command.
#[derive(Clone, Copy)]
pub(super) enum Effect {
    Rules(Rules),
    Dismissal(usize),
}

impl Drop for Change {
    fn drop(&mut self) {
        let _ = self.command.kill().and_then(|()| self.command.wait());
    }
}

impl Injector {
    /// Returns the seats that it concerns. No other change may be under way.
    pub(super) fn begin_change(&mut self, kind: Kind) -> Result<Vec<usize>> {
        let seated = self.all_but(&[]);
        let growth = seated.len() - self.founders;
        let shrinks =
            kind == Kind::Resize && growth > 0 && (growth == GROWTH_MAX || self.random.random());
        let replica = self.some_replicas().pop().filter(|_| !shrinks && self.random.random());
        if let Some(at) = replica.filter(|_| kind == Kind::Resize && self.replicas().len() > 1) {
            self.begin(vec!["promote-node".into(), self.nodes[at].id.to_string()], None, None)?;
            self.count_as_member(at);
            return Ok(vec![at]);
        }
        let leaving = (shrinks || kind == Kind::Replace).then(|| {
            let any = *seated.choose(&mut self.random).expect("a cluster has nodes");
            replica.or(self.leader.filter(|_| self.random.random())).unwrap_or(any)
        });
        let mut arguments = match leaving.map(|at| self.nodes[at].id.to_string()) {
            Some(id) if shrinks => vec!["remove-node".into(), id],
            Some(id) => vec!["replace-node".into(), id],
            None => vec!["add-node".into()],
        };
        if shrinks && self.nodes[0].has_site {
            arguments.push("--ignore-sites".into());
        }
        let joining = self.vacant_seats().next().filter(|_| !shrinks);
        joining.inspect(|&at| self.nodes[at].is_replica = replica.is_some() && replica == leaving);
        self.begin(arguments, joining, leaving)?;
        Ok(leaving.into_iter().chain(joining).collect())
    }

    pub(super) fn begin(
        &mut self,
        mut arguments: Vec<String>,
        joining: Option<usize>,
        leaving: Option<usize>,
    ) -> Result<()> {
        let members_min =
            self.all_but(&[]).len() - usize::from(leaving.is_some() && joining.is_none());
        if let Some(at) = joining {
            self.start_newcomer(at, &mut arguments)?;
        }
        let (began, command) = (self.ports.recorder.now(), self.nodes[0].operate(&arguments)?);
        self.change = Some(Change {
            arguments,
            command,
            began,
            rerun: began,
            effect: None,
            kill_at: None,
            leaving,
            members_min,
        });
        Ok(())
    }

    /// Adds its address to the `arguments` of the command that makes its folder.
    pub(super) fn start_newcomer(&mut self, at: usize, arguments: &mut Vec<String>) -> Result<()> {
        let id = self.nodes.iter().map(|node| node.id).max().unwrap_or_default() + 1;
        arguments.extend(["--host".into(), self.nodes[at].endpoint.address.to_string()]);
        arguments.extend(self.nodes[at].has_site.then(|| format!("--site={}", site_of(at))));
        self.nodes[at].enlist(id, arguments)?;
        self.nodes[at].resume()?;
        self.health[at] = Health::Returning;
        Ok(())
    }

    pub(super) fn vacant_seats(&self) -> impl Iterator<Item = usize> {
        (0..self.health.len()).filter(|&at| matches!(self.health[at], Health::Vacant))
    }

    /// As commands take them.
    pub(super) fn ids(&self, seats: &[usize]) -> String {
        Vec::from_iter(seats.iter().map(|&at| self.nodes[at].id.to_string())).join(",")
    }

    /// Runs a command again if a fault made it fail, as an operator would.
    pub(super) fn tend_change(&mut self) -> Result<()> {
        let Some(change) = &mut self.change else { return Ok(()) };
        if change.kill_at.take_if(|at| *at <= Instant::now()).is_some() {
            change.command.kill()?;
        }
        let (status, command) = (change.command.try_wait()?, change.arguments.join(" "));
        let (recorder, during) = (&self.ports.recorder, change.began..self.ports.recorder.now());
        if status.is_some_and(|status| status.success()) {
            match change.effect {
                Some(Effect::Rules(rules)) => recorder.put(Event::Ruled { during, rules }),
                Some(Effect::Dismissal(guest)) => recorder.put(Event::Dismissed { during, guest }),
                None => {}
            }
            if let Some(at) = change.leaving {
                self.nodes[at].dismiss()?;
                self.health[at] = Health::Vacant;
            }
            (self.change, self.owes_old_disks) = (None, true);
            return Ok(());
        }
        ensure!(
            Duration::from_micros(during.end - during.start) < 2 * COMEBACK,
            "`{command}` does not finish: see operator.log"
        );
        if let Some(status) = status {
            go_on_with_removal(&mut change.arguments, &self.nodes[0].operators_last_words());
            if status.signal().is_none() && change.arguments.join(" ") == command {
                let command = command.chars().take(COMMAND_SHOWN).collect();
                recorder.put(Event::Declined { during: change.rerun..during.end, command });
            }
            postpone(&mut change.arguments);
            change.rerun = during.end;
            change.command = self.nodes[0].operate(&change.arguments)?;
        }
        Ok(())
    }

    pub(super) async fn await_change(&mut self) -> Result<()> {
        while self.change.is_some() {
            self.tend().await?;
        }
        Ok(())
    }

    pub(super) async fn finish_change(&mut self) -> Result<()> {
        self.await_change().await?;
        self.bring_old_disks().await
    }

    /// After a change, rolls back as many nodes as may fail, every other time in a blackout. A copy is
    /// from the node's last kill, and so as a rule from before the change.
    pub(super) async fn bring_old_disks(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.owes_old_disks) {
            return Ok(());
        }
        let count = self.tolerated();
        self.await_room(count).await?;
        let victims = self.choose(Kind::RollBack, count);
        let held = Duration::from_millis(self.random.random_range(0..500));
        self.was_blackout ^= true;
        let kind = if self.was_blackout { Kind::Blackout } else { Kind::RollBack };
        self.announce(kind, &victims, held);
        if kind == Kind::Blackout {
            self.black_out(&[], held)?;
        }
        self.hit(Kind::RollBack, &victims, held)
    }
}
