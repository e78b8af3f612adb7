//! Keeps `operator/cluster.toml` in step with the log, which decides who is a member.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use forewarn_admin::{Declined, Encoded, Error, Report, Request};
use forewarn_cluster::{Grant, Holder};
use forewarn_config::{Host, Roster};
use forewarn_types::wire::Wire;
use forewarn_types::{Members, NodeId, Register};

use super::{Cluster, LEADER_PATIENCE, RETRY_DELAY, retry};
use crate::process::say;

/// For a node that answers to learn of a removal.
const SHUT_OUT_PATIENCE: Duration = Duration::from_secs(5);

impl Cluster {
    pub(super) fn change_roster(&mut self, change: impl FnOnce(&mut Roster)) -> Result<()> {
        (self.roster, ()) = self.folder.change_roster(|roster| {
            change(roster);
            anyhow::Ok(())
        })?;
        Ok(())
    }

    pub(super) fn retire(&mut self, id: NodeId) -> Result<()> {
        (self.roster, ()) = self.folder.change_roster(|roster| self.retire_in(roster, id))?;
        Ok(())
    }

    fn retire_in(&self, roster: &mut Roster, id: NodeId) -> Result<()> {
        // The copy that is kept here could be deployed again.
        let kept = self.folder.node(id);
        if kept.keys().is_dir() {
            kept.note_removed()?;
        }
        roster.retire(id);
        Ok(())
    }

    /// Waits until the other nodes refuse the keys of the removed `id`, and names those that do not say so.
    pub(super) fn await_shut_out(&self, id: NodeId) {
        let (mut asked, deadline) = (self.roster.nodes.clone(), Instant::now() + SHUT_OUT_PATIENCE);
        while !asked.is_empty() {
            for (other, answer) in self.ask_each::<Register>(&asked, &Request::Register) {
                match answer {
                    Ok(register) if register.removed.contains(&id) => {}
                    Ok(_) if Instant::now() < deadline => continue,
                    _ if self.part_from_source(other, id).is_some() => {}
                    _ => say(format_args!(
                        "node {other} has not confirmed the removal, and heeds it once it catches up"
                    )),
                }
                asked.retain(|it| it.id != other);
            }
            thread::sleep(RETRY_DELAY / 4);
        }
    }

    /// A replica hears of a removal only from its source. So one that follows the removed node is told to refuse that.
    fn part_from_source(&self, replica: NodeId, removed: NodeId) -> Option<()> {
        let host = self.host(replica).ok().filter(|it| it.is_replica)?;
        self.ask::<Report>(host, &Request::Status).ok().filter(|it| it.source == Some(removed))?;
        let change = self.roots.trust.granting(Holder::Node(removed), Grant::NEVER_AGAIN);
        self.ask(host, &Request::Trust(Encoded(change.to_bytes().into()))).ok()
    }

    /// That of the leader, or of a follower that hears one, and the replicas.
    pub(super) fn register(&self) -> Result<Option<(Register, Members)>> {
        let survey = self.survey();
        for (host, Report { version, replicas, .. }) in
            survey.leader().into_iter().chain(survey.led())
        {
            match self.ask(host, &Request::Register) {
                Ok(register) => return Ok(Some((register, replicas.clone()))),
                // It would add a newcomer without its key, and refuse it after the upgrade.
                Err(Error::Declined(Declined::ForGood(_))) => bail!(
                    "node {} runs version {version}: use that version's executable, or upgrade first",
                    host.id
                ),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// For a command that must reach every member. Returns the leader.
    pub(super) fn list_members(&mut self) -> Result<(Host, Report)> {
        let (leader, report) = self.follow_leader(None)?;
        report.members.ids().try_for_each(|id| self.host(id).map(drop))?;
        Ok((leader, report))
    }

    /// Waits for a leader, and then does [`Self::follow_log`]. Returns the leader.
    pub(super) fn follow_leader(&mut self, leaving: Option<NodeId>) -> Result<(Host, Report)> {
        retry("looking for the leader", LEADER_PATIENCE, || {
            let leader = self.find_leader()?;
            let followed = self.follow_log(leaving).transpose();
            let followed = followed.ok_or(Declined::ForNow("it has lost the lead".into()))?;
            Ok(followed.map(|_| leader))
        })?
    }

    /// Brings the roster up to date, and returns the members, if the cluster runs. The node that is
    /// `leaving` stays listed, since it has yet to be told. Fails, once, if a listed newcomer turns out
    /// to have lost its id, which the command may have meant.
    pub(super) fn follow_log(&mut self, leaving: Option<NodeId>) -> Result<Option<Members>> {
        let mut losers = Vec::new();
        let (roster, members) = self.folder.change_roster(|roster| {
            // Asked only now, or a removal that another command has just noted would be undone.
            let Some((Register { members, removed }, replicas)) = self.register()? else {
                return Ok(None);
            };
            for id in removed {
                let is_to_be_told = Some(id) == leaving && roster.ids().any(|it| it == id);
                if !is_to_be_told && !roster.retired.contains(&id) {
                    self.retire_in(roster, id)?;
                }
            }
            losers.extend(
                roster
                    .nodes
                    .extract_if(.., |host| host.has_rival(&members) || host.has_rival(&replicas)),
            );
            roster.learn_of(&members);
            roster.learn_of_replicas(&replicas);
            anyhow::Ok(Some(members))
        })?;
        self.roster = roster;
        let Some(Host { id, rpc, .. }) = losers.first() else { return Ok(members) };
        bail!(
            "another copy of operator/ has given the id {id} to another machine. The newcomer at \
             {rpc} is no longer listed: stop it, and delete its folder there. `forewarn add-node` \
             makes it a new one"
        )
    }
}
