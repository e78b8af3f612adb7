//! The metrics that say where this node stands: its role, its reach and its room.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_peers::Channel;
use forewarn_rpc::{Backend, Role};
use forewarn_types::Moment;
use forewarn_types::alarm::Code;
use metrics::gauge;
use rustix::fs::{StatVfs, statvfs};

use crate::Node;

const INTERVAL: Duration = Duration::from_millis(500);
/// A member that has not stored what was committed this many intervals ago could not carry payments.
const WORKING_INTERVALS: usize = 10;

/// On a thread of its own, for the life of the process, so that a hung disk cannot hold up a scrape.
pub(crate) fn start(node: Arc<Node>) -> io::Result<()> {
    gauge!("forewarn_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    gauge!("forewarn_start_time_seconds").set(node.started_ms as f64 / 1000.0);
    // They stay so unless there is an archive.
    gauge!("forewarn_archive_free_bytes").set(0);
    gauge!("forewarn_archive_size_bytes").set(0);
    let mut commits = VecDeque::new();
    // So that the first scrape already has them all.
    node.set_gauges(&mut commits);
    thread::Builder::new().name("gauges".into()).spawn(move || {
        loop {
            thread::sleep(INTERVAL);
            node.set_gauges(&mut commits);
        }
    })?;
    Ok(())
}

impl Node {
    /// `commits` has the commit index at each of the last few calls.
    fn set_gauges(&self, commits: &mut VecDeque<u64>) {
        let status = self.status();
        for (role, name) in [
            (Role::Leader, "leader"),
            (Role::Follower, "follower"),
            (Role::Replica, "replica"),
            (Role::Recovering, "recovering"),
        ] {
            gauge!("forewarn_role", "role" => name).set(u8::from(status.role == role));
        }
        let backup = self.replica.get().and_then(|it| it.ledger.cluster().last_backup());
        let age_ms = backup.map(|it| Moment::now().wall_ms.saturating_sub(it.began_ms));
        gauge!("forewarn_backup_age_seconds").set(age_ms.map_or(-1.0, |it| it as f64 / 1000.0));
        gauge!("forewarn_backup_block").set(backup.map_or(0, |it| it.block) as f64);
        for (whose, validity) in self.validities() {
            gauge!("forewarn_certificate_expiry_time_seconds", "certificate" => whose)
                .set(validity.ends as f64);
        }
        gauge!("forewarn_term").set(status.term as f64);
        gauge!("forewarn_lag_entries").set(status.lag as f64);
        gauge!("forewarn_has_leader").set(u8::from(status.leader.is_some()));
        gauge!("forewarn_alarm").set(u8::from(status.alarm.is_some()));
        gauge!("forewarn_refusing_payments").set(u8::from(status.refuses_payments()));
        // Its older name, which users' alerts have.
        gauge!("forewarn_halted").set(u8::from(status.refuses_payments()));
        for &code in Code::ALL {
            let labels = [("code", code.to_string()), ("effect", code.effect().to_string())];
            let since_ms = status.alarms.get(code).map_or(0, |it| it.since);
            gauge!("forewarn_alarm_start_time_seconds", &labels).set(since_ms as f64 / 1000.0);
        }

        let consensus = self.replica.get().map(|replica| replica.replication.status());
        commits.push_back(consensus.as_ref().map_or(0, |it| it.committed));
        commits.drain(..commits.len().saturating_sub(WORKING_INTERVALS + 1));
        let leading = consensus.as_ref().filter(|_| status.role == Role::Leader);
        let working = leading.map_or_else(Vec::new, |it| {
            let voters = it.followers.iter().filter(|follower| it.members.contains(follower.id));
            let working = voters.filter(|it| !it.recovering && it.durable >= commits[0]);
            working.map(|it| it.id).chain([status.id]).collect()
        });
        gauge!("forewarn_members_working").set(working.len() as f64);
        let critical = leading.zip(self.replica.get()).map_or(0, |(it, replica)| {
            let members = Vec::from_iter(it.members.ids());
            replica.ledger.cluster().sites().critical(&members, &working).len()
        });
        gauge!("forewarn_sites_critical").set(critical as f64);

        let members = consensus.map_or_else(|| self.peers.members(), |it| it.members);
        let reaches = |id: &_| *id == status.id || self.peers.is_connected(*id, Channel::Control);
        // A replica has no links, and would pass for a member that is cut off.
        if !self.peers.is_replica() {
            gauge!("forewarn_members").set(members.0.len() as f64);
            gauge!("forewarn_members_reachable").set(members.ids().filter(reaches).count() as f64);
        }

        // Each may be a volume of its own, or be missing.
        let volumes = self.folder.data_folders().into_iter().flat_map(statvfs);
        let free_share = |it: &StatVfs| it.f_bavail as f64 / it.f_blocks as f64;
        let fullest = volumes.min_by(|a, b| free_share(a).total_cmp(&free_share(b)));
        if let Some(volume) = fullest.or_else(|| statvfs(self.folder.dir()).ok()) {
            let bytes = |blocks: u64| blocks as f64 * volume.f_frsize as f64;
            gauge!("forewarn_disk_free_bytes").set(bytes(volume.f_bavail));
            gauge!("forewarn_disk_size_bytes").set(bytes(volume.f_blocks));
        }
    }
}
