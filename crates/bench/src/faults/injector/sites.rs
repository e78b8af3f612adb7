//! Spreads the nodes over three sites, loses whole ones, and moves the preferred one with the operator's own
//! commands.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Health, Injector, Kind};
use crate::faults::COMEBACK;

const SITES: [&str; 3] = ["a", "b", "c"];
/// About when a leader hands over, after a member of the preferred site has become fit.
const RETURN_MS: std::ops::Range<u64> = 9_000..11_000;

/// The flags for a devnet of so many nodes.
pub(in crate::faults) fn first_sites(count: usize) -> [String; 2] {
    let sites = Vec::from_iter((0..count).map(site_of)).join(",");
    [format!("--sites={sites}"), format!("--prefer-site={}", site_of(0))]
}

pub(super) fn site_of(seat: usize) -> &'static str {
    SITES[seat % SITES.len()]
}

impl Injector {
    fn in_site(&self, site: &str) -> Vec<usize> {
        self.ports.seated().into_iter().filter(|&at| site_of(at) == site).collect()
    }

    /// Half the time, the leader's. Changes of members can give a site more than may fail: those are spared.
    pub(super) async fn lose_site(&mut self) -> Result<()> {
        self.await_room(self.tolerated()).await?;
        let any = self.random.random_range(0..SITES.len());
        let seat = self.leader.filter(|_| self.random.random()).unwrap_or(any);
        let (mut replicas, mut victims): (Vec<_>, Vec<_>) =
            self.in_site(site_of(seat)).into_iter().partition(|&at| self.nodes[at].is_replica);
        victims.truncate(self.tolerated());
        replicas.retain(|&at| !matches!(self.health[at], Health::Struck { .. }));
        victims.extend(replicas);
        let ways = [Kind::Kill, Kind::Empty, Kind::Pause, Kind::Partition];
        let way = *ways.choose(&mut self.random).expect("there are ways");
        let held = Duration::from_millis(self.random.random_range(2_000..8_000));
        self.announce(Kind::LoseSite, &victims, held);
        self.hit(way, &victims, held)
    }

    /// Names a site's nodes again or prefers it, and then lets other faults meet the handover, or waits for it.
    pub(super) async fn change_sites(&mut self) -> Result<()> {
        self.finish_change().await?;
        let seat = *self.all_but(&[]).choose(&mut self.random).expect("a cluster has nodes");
        let (site, seats) = (site_of(seat), self.in_site(site_of(seat)));
        self.announce(Kind::PreferSite, &seats, Duration::ZERO);
        let ids = self.ids(&seats);
        for line in [
            format!("set-site {ids} --none"),
            format!("set-site {ids} {site}"),
            format!("prefer-site {site}"),
        ] {
            self.begin_command(line.split(' ').map(String::from).collect())?;
            self.await_change().await?;
        }
        if self.random.random() {
            let wait = Duration::from_millis(self.random.random_range(RETURN_MS));
            return self.pass(wait).await;
        }
        self.await_room(self.tolerated()).await?;
        let deadline = Instant::now() + COMEBACK;
        while self.leader.is_none_or(|at| site_of(at) != site) {
            ensure!(Instant::now() < deadline, "the lead did not go to the preferred site, {site}");
            self.tend().await?;
        }
        Ok(())
    }
}
