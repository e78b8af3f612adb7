//! Makes members of replicas with the operator's own commands: beside the members, or in place of a lost majority.
//! Half the commands are killed on their first run. The run is left with as many replicas as it had.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};

use super::members::GROWTH_MAX;
use super::{Health, Injector, Kind};
use crate::faults::COMEBACK;
use crate::faults::corner::{Header, header_call};

impl Injector {
    pub(super) async fn begin_promotion(&mut self) -> Result<()> {
        self.finish_change().await?;
        if self.all_but(&[]).len() == self.founders + GROWTH_MAX {
            self.await_room(1).await?;
            let seats = self.begin_change(Kind::Resize)?;
            self.announce(Kind::Resize, &seats, Duration::ZERO);
            self.finish_change().await?;
        }
        self.add_replica().await?;
        // The new member counts as faulty until it serves.
        self.await_room(1).await?;
        self.await_replicas().await?;
        let at = *self.replicas().choose(&mut self.random).expect("one was just added");
        self.announce(Kind::Promote, &[at], Duration::ZERO);
        self.begin_command(vec!["promote-node".into(), self.ids(&[at])])?;
        self.count_as_member(at);
        Ok(())
    }

    /// A forced start may give up what only the lost members held. So the last of them goes only once the others
    /// have committed without the rest, and the judge need excuse nothing.
    pub(super) async fn lose_majority(&mut self) -> Result<()> {
        self.finish_change().await?;
        let replicas = self.replicas().len();
        if replicas == 0 {
            self.add_replica().await?;
        }
        self.await_room(self.tolerated()).await?;
        self.await_replicas().await?;
        let mut lost = self.all_but(&[]);
        lost.shuffle(&mut self.random);
        // Those that are left must have a sound copy of every entry.
        lost.sort_by_key(|&at| !self.nodes[at].flipped);
        lost.truncate(self.tolerated() + 1);
        let lost_ids = self.ids(&lost);
        self.announce(Kind::Kill, &lost[1..], Duration::ZERO);
        self.hit(Kind::Kill, &lost[1..], 2 * COMEBACK)?;
        self.await_new_block().await?;
        self.announce(Kind::LoseMajority, &lost, Duration::ZERO);
        for &at in &lost {
            self.nodes[at].dismiss()?;
            self.health[at] = Health::Vacant;
        }

        let (mut promoted, count) = (self.replicas(), self.founders - self.all_but(&[]).len());
        promoted.shuffle(&mut self.random);
        promoted.truncate(count);
        while promoted.len() < count {
            let at = self.vacant_seats().find(|at| !lost.contains(at)).expect("enough are spare");
            self.start_newcomer(at, &mut vec!["add-node".into(), "--replica".into()])?;
            promoted.push(at);
        }
        promoted.iter().for_each(|&at| self.count_as_member(at));
        let line = format!(
            "resume --lost {lost_ids} --lost-are-stopped --promote {}",
            self.ids(&promoted)
        );
        self.begin_command(line.split(' ').map(String::from).collect())?;
        self.await_change().await?;
        self.await_room(self.tolerated()).await?;
        while self.replicas().len() < replicas {
            self.add_replica().await?;
        }
        Ok(())
    }

    pub(super) fn count_as_member(&mut self, at: usize) {
        self.nodes[at].is_replica = false;
        self.health[at] = Health::Returning;
    }

    async fn await_new_block(&mut self) -> Result<()> {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let (call, deadline) = ([header_call("latest")], Instant::now() + COMEBACK);
        loop {
            self.tend().await?;
            if let Some(leader) = self.leader
                && let Some((_, head)) = self.ports.results::<Header>(leader, &call).await
                && head[0].timestamp_millis.is_some_and(|it| it.to::<u64>() > now_ms)
            {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "a bare majority made no block");
        }
    }
}
