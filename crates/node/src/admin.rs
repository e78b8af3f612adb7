//! The node, as its operator sees it.

mod members;

use std::io;
use std::sync::Arc;

use anyhow::Context;
use forewarn_admin::{Declined, Encoded, Held, LastEntry, Report, Request, Role};
use forewarn_config::NodeConfig;
use forewarn_peers::{Connection, Subject, serve_operators};
use forewarn_recovery::holds;
use forewarn_rejoin::Archived;
use forewarn_rpc::Backend;
use forewarn_types::alarm::{Audience, Code, Effect};
use forewarn_types::wire::Wire;
use forewarn_types::{Moment, Versions};
use serde_json::{Value, json};

use crate::operators::orderer;
use crate::replica::Replica;
use crate::restart::Restart;
use crate::strength::{Absence, spare};
use crate::{Node, workers};

/// Opens the admin port, for the life of the process.
pub(crate) fn start(node: &Arc<Node>) -> anyhow::Result<()> {
    let address = &node.config.listen.admin;
    let listener = forewarn_peers::bind(address)
        .with_context(|| format!("cannot listen for operators on {address}"))?;
    let node = node.clone();
    Ok(serve_operators(listener, node.peers.keyring().clone(), move |call| {
        node.serve_operator(call)
    })?)
}

impl Node {
    fn serve_operator(&self, mut call: Connection) -> io::Result<()> {
        let (who, mut restart) = (call.peer()?, None);
        let granted =
            forewarn_admin::answer(&mut call, |request| self.grant(&who, request, &mut restart));
        match (granted?, self.replica.get()) {
            (Some(Request::Restart { drain, .. }), _) if let Some(restart) = restart => {
                restart.carry_out(drain)
            }
            (Some(Request::Backup), Some(replica)) => {
                replica.archiver.serve_backup(self.folder.data(), &mut call)?
            }
            _ => {}
        }
        Ok(())
    }

    fn grant<'a>(
        &'a self,
        who: &Subject,
        request: &Request,
        restart: &mut Option<Restart<'a>>,
    ) -> Result<Value, Declined> {
        self.authorize(who, request)?;
        let replica = || {
            self.replica
                .get()
                .ok_or_else(|| Declined::ForNow("the node has no data open yet".into()))
        };
        let for_good = |error: anyhow::Error| Declined::ForGood(format!("{error:#}"));
        match request {
            Request::Status => Ok(json!(self.report())),
            Request::Register => {
                let unsure = || Declined::ForNow("the node has not caught up".into());
                Ok(json!(replica()?.replication.register().ok_or_else(unsure)?))
            }
            Request::Head => {
                replica()?.orders.confirm_lead()?;
                let head = replica()?.ledger.head();
                Ok(json!((head.number(), head.hash)))
            }
            Request::Order(_) | Request::FinalizeUpgrade | Request::AcknowledgePrograms
                if self.owed.is_due(replica()?) =>
            {
                let first = "the orders from before a forced start come first";
                Err(Declined::ForNow(
                    replica()?.too_old().map_or(first.into(), |it| it.to_string()),
                ))
            }
            Request::Order(Encoded(command)) => {
                let changed = replica()?.orders.take(orderer(who), &command.clone().into());
                changed.map(Value::from)
            }
            Request::Rules => {
                replica()?.orders.confirm_lead()?;
                let head = replica()?.ledger.head_rules();
                Ok(json!((head.time_ms, head.rules)))
            }
            Request::CodeHashes(addresses) => {
                replica()?.orders.confirm_lead()?;
                crate::rules::code_hashes(&replica()?.ledger, addresses)
            }
            Request::ClusterState => {
                replica()?.orders.confirm_lead()?;
                Ok(json!(Encoded(replica()?.ledger.cluster().to_bytes().into())))
            }
            Request::Trust(Encoded(trust)) => self.learn_trust(who, trust).map(Value::from),
            Request::Trusted => {
                Ok(json!(Encoded(self.peers.keyring().roots().trust.to_bytes().into())))
            }
            Request::MakeKey => {
                let key = self.peers.keyring().make_key().map_err(|it| for_good(it.into()))?;
                Ok(json!(Encoded(key)))
            }
            Request::Install(Encoded(pem)) => {
                self.install_certificate(&String::from_utf8_lossy(pem)).map(Value::from)
            }
            Request::FinalizeUpgrade => {
                self.finalize_upgrade(replica()?, orderer(who)).map(|it| json!(it))
            }
            Request::Restart { executable, able, working, .. } => {
                *restart = Some(Restart::prepare(self, *executable, able, working.as_deref())?);
                Ok(Value::Null)
            }
            Request::Drain(time) => {
                self.restarting.drain_for(*time);
                Ok(Value::Null)
            }
            Request::Spare(id) => {
                spare(replica()?, self.config.id, *id, Absence::Restart).map(Value::from)
            }
            Request::Backup => replica().map(|_| Value::Null),
            Request::SeeVolume(token) => replica()?.archiver.see_volume(*token).map(|it| json!(it)),
            Request::Remnant { before } => {
                let bridge = replica()?.archiver.bridge(*before)?;
                Ok(json!(bridge.map(|it| Encoded(it.to_bytes().into()))))
            }
            Request::Oldest => replica()?.archiver.oldest().map(|it| json!(it)),
            Request::Resume { members } => {
                crate::forced::vouch(&replica()?.replication, members).map(Value::from)
            }
            Request::Force { members, lost, running, archived, promoted, decrees } => {
                decrees.iter().try_for_each(|it| self.note_decrees(it))?;
                self.take_archived_halt(*archived, lost)?;
                self.force(members, lost, running, promoted, *archived).map(Value::from)
            }
            Request::Archived { lost, absent } => self.archived(lost, absent).map(|it| json!(it)),
            Request::LastForced => {
                let log = &replica()?.log;
                let last = log.shape().last_forced();
                crate::forced::kept_by(last, log).map(|it| json!(it)).map_err(for_good)
            }
            Request::ForcedAfter(term) => {
                let log = &replica()?.log;
                let base = log.base().index;
                let first = log.shape().forced().find(|it| it.term > *term && it.index > base);
                let kept = crate::forced::kept_by(first, log);
                kept.map(|it| json!(it)).map_err(|it| Declined::ForNow(it.to_string()))
            }
            Request::Retire => self.retire().map(|()| Value::Null).map_err(for_good),
            Request::Silenced(nodes) => {
                let outgrown = replica()?.replication.note_silenced(nodes).err();
                Ok(json!(outgrown.map(|error| error.to_string())))
            }
            Request::Scan => {
                let scan = replica()?.scan(workers(&self.config));
                scan.map(|scan| json!(scan)).map_err(for_good)
            }
            Request::CorrectRoot(scan) => {
                replica()?.expect_correction(scan).map(Value::from).map_err(for_good)
            }
            Request::HaltForRoot => Ok(replica()?.halt_for_root().into()),
            Request::ClearHalt => {
                let halted = replica()?.auditor.clear_halt();
                halted
                    .map(Value::from)
                    .ok_or_else(|| Declined::ForGood("commits are not halted".into()))
            }
            Request::AcknowledgePrograms => {
                Ok(json!(replica()?.acknowledge_programs(orderer(who))?))
            }
            Request::BackupNotes => {
                let config = self.settings_as_a_member().map_err(for_good)?;
                replica()?.backup_notes(&config).map(|it| json!(it)).map_err(for_good)
            }
            Request::MoveLeader { to } => members::move_leader(replica()?, *to),
            Request::AddMember(member) => members::add(replica()?, member),
            &Request::AddIfFit { ref member, wall_ms, has_room, replaces } => {
                members::add_if_fit(replica()?, self.config.id, member, wall_ms, has_room, replaces)
            }
            Request::RemoveMember(id) => {
                members::remove(replica()?, self.config.id, *id, false, None)
            }
            Request::RemoveLost(id) => members::remove(replica()?, self.config.id, *id, true, None),
            Request::RemoveIfSitesHold { id, is_lost, working } => {
                members::remove(replica()?, self.config.id, *id, *is_lost, Some(working))
            }
        }
    }

    /// A replica runs without the volume that its file names. New nodes, and those of a restore, need that.
    fn settings_as_a_member(&self) -> anyhow::Result<NodeConfig> {
        let mut config = self.config.clone();
        if self.peers.is_replica() && config.upkeep.archive.is_empty() {
            config.upkeep.archive = self.folder.config_to_run()?.upkeep.archive;
        }
        Ok(config)
    }

    fn held(&self) -> Option<Held> {
        let Replica { log, ledger, archiver, .. } = self.serving()?;
        let base = log.base();
        Some(Held {
            base: base.block,
            lacks_through: if holds(base, archiver.cover().stored) { 0 } else { base.block },
            first_period: ledger.index().first_period(),
            archives: self.config.upkeep.archive.len(),
            annexed: archiver.annexed_periods(),
            archives_reached: ledger.cluster().archives().reach_of(self.config.id).len(),
        })
    }

    fn report(&self) -> Report {
        let forewarn_rpc::Status { role, head, term, lag, leader, nodes, is_away, .. } =
            self.status();
        let alarms = self.conditions(Audience::Operator);
        let role = match role {
            // `remove-node` must find it.
            _ if leader == Some(self.config.id) && alarms.get(Code::ClusterTooOld).is_some() => {
                Role::Leader
            }
            forewarn_rpc::Role::Leader => Role::Leader,
            forewarn_rpc::Role::Follower => Role::Follower,
            forewarn_rpc::Role::Replica => Role::Replica,
            forewarn_rpc::Role::Recovering => Role::Recovering,
        };
        let consensus = self.replica.get().map(|replica| replica.replication.status());
        let last = consensus.as_ref().map(|it| (it.last, it.emptied));
        let last = last
            .or_else(|| Some((self.site.recovery.waits_at()?, self.site.recovery.is_emptied())));
        let last_entry =
            last.map(|(id, emptied)| LastEntry { term: id.term, index: id.index, emptied });
        let claimed = self.site.recovery.claimed().filter(|_| consensus.is_none());
        let version = env!("CARGO_PKG_VERSION").into();
        Report {
            role,
            head,
            term,
            lag,
            alarm: alarms.text(Effect::refuses_payments),
            warning: alarms.text(|effect| !effect.refuses_payments()),
            alarms,
            leaderless: leader.is_none(),
            is_replica: self.peers.is_replica(),
            is_restarting: self.restarting.leave.lock().is_some(),
            source: self.tree.followed(),
            replicas: self
                .replica
                .get()
                .map(|it| it.ledger.cluster().replicas().clone())
                .unwrap_or_default(),
            sites: self
                .replica
                .get()
                .map(|it| it.ledger.cluster().sites().clone())
                .unwrap_or_default(),
            is_away,
            unheard: nodes.iter().filter(|it| !it.reachable).map(|it| it.id).collect(),
            members: consensus.map(|it| it.members).unwrap_or_default(),
            last_entry,
            version,
            cluster_version: self.cluster_version(),
            newest_version: Versions::SUPPORTED.newest,
            ignored_settings: self.config.ignored.clone(),
            has_warm_heir: self.replica.get().is_some_and(|it| it.vitals.has_warm_heir()),
            last_order: self
                .replica
                .get()
                .and_then(|it| Some(it.ledger.cluster().records().next_back()?.stamp.index))
                .unwrap_or(0),
            started_ms: self.started_ms,
            wall_ms: Moment::now().wall_ms,
            has_unread: self.site.recovery.has_unread(),
            claimed: claimed.map(|it| (it.term, it.index)),
            known_replicas: self.known_replicas(),
            history: self.held(),
            has_served_here: self.had_served_here || self.serving().is_some(),
            linked: self.peers.linked(),
            has_room: self
                .replica
                .get()
                .is_some_and(|it| it.vitals.means(self.config.id).is_some_and(|it| it.has_room)),
        }
    }
}
