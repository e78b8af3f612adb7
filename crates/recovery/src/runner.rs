//! Carries out the machine's actions. It decides nothing, and has no thread, clock or randomness of its own.

mod blank;
mod repair;

use std::path::PathBuf;

use forewarn_log::{Log, LogReader, LogWriter, Remains};
use forewarn_types::{NodeId, planted};

use self::repair::{Holder, OpenLog};
use crate::{
    Action, Cause, Context, Failure, Finding, Host, Input, Loss, Peer, Reach, Recovery, Result,
    Settings, Shared, Standing, Survey, copy_back, copy_log, is_archive,
};

#[derive(Clone, Debug)]
pub struct Setup {
    pub settings: Settings,
    /// The files outside the log without which [`Host::survey`] fails.
    pub manifests: Vec<PathBuf>,
}

pub struct Opened<Store> {
    pub writer: LogWriter,
    pub reader: LogReader,
    pub store: Store,
}

struct Runner<'a, H: Host> {
    host: &'a H,
    shared: &'a Shared,
    setup: Setup,
    log: Option<OpenLog>,
    store: Option<H::Store>,
    /// From the last [`Action::Search`].
    donors: Vec<H::Peer>,
    /// From the last [`Action::AskLogs`].
    holders: Vec<Holder<H::Peer>>,
}

/// Ends once the data is whole, however long the peers take to appear, or on what no peer can put right.
/// It may be dropped at any point, as by a crash.
pub async fn start<H: Host>(host: &H, shared: &Shared, setup: Setup) -> Result<Opened<H::Store>> {
    let mut machine = Recovery::new(host.now_ms(), setup.settings.clone());
    let mut members = machine.members.clone();
    let (donors, holders) = (Vec::new(), Vec::new());
    let mut runner = Runner { host, shared, setup, log: None, store: None, donors, holders };
    loop {
        let outcome = match machine.action().clone() {
            Action::Finish => return runner.finish(),
            Action::Fail(failure) => return Err(failure),
            action => runner.carry_out(action).await,
        };
        let (now_ms, log) = (host.now_ms(), runner.log.as_ref());
        let view = log.map(OpenLog::view).unwrap_or_default();
        machine.step(now_ms, Input { outcome, log: view, order: host.order() });
        if log.is_some_and(|it| it.own.log.ends_in_a_bad_sector()) {
            // Only the opening of a log gets past that.
            runner.hang_up();
            (runner.log, machine) = (None, Recovery::new(now_ms, runner.setup.settings.clone()));
        }
        shared.publish(&machine.outlook, runner.log.as_ref().map(|it| &it.own.log));
        if members != machine.members {
            members = machine.members.clone();
            host.set_members(members.clone());
        }
    }
}

impl<H: Host> Runner<'_, H> {
    async fn carry_out(&mut self, action: Action) -> Result<Finding> {
        let Self { host, shared, .. } = *self;
        match action {
            Action::Tidy => {
                host.tidy()?;
                blank::remove_drafts(shared);
                shared.adopt_record()?;
            }
            Action::Survey => {
                return Ok(Finding::Survey(Survey {
                    archived: shared.archived(),
                    ..host.survey()?
                }));
            }
            Action::OpenLog { applied_block } => self.log = Some(self.open_log(applied_block)?),
            Action::Mark(loss) => shared.mark(loss)?,
            Action::ReadInPlace => {
                let (term, claim) = Log::claim_in_place(&shared.log_dir, &shared.disk)?;
                return Ok(Finding::InPlace { term, claim });
            }
            Action::FindBadFile { of_log } => {
                let file = blank::find(shared, of_log, &self.setup.manifests);
                return Ok(file.map_or(Finding::Nothing, Finding::BadFile));
            }
            Action::Blank(file) => blank::replace(shared, &file)?,
            Action::AskLogs => {
                self.hang_up();
                for peer in host.search(u64::MAX, Standing::Opening, Reach::All).await {
                    // One that fails any question counts as absent.
                    self.holders.extend(Holder::ask(peer).await);
                }
                self.holders.sort_by_key(|it| it.peer.description().rank());
                return Ok(Finding::Logs(self.holders.iter().map(|it| it.log.clone()).collect()));
            }
            Action::CheckParts => {
                self.hang_up();
                return Ok(Finding::Unreadable(host.check_parts()));
            }
            Action::Search { applied, reach } => {
                self.holders.clear();
                self.donors = host.search(applied, Standing::Recovering, reach).await;
                self.donors.sort_by_key(|it| it.description().rank());
                let all = self.donors.iter().map(|it| (it.id(), it.description()));
                return Ok(Finding::Donors(all.collect()));
            }
            Action::FetchState { donor, keeps_store } => {
                let made = host.fetch_state(only(&mut self.donors, donor)?, keeps_store).await?;
                return Ok(made.map_or(Finding::Nothing, Finding::Candidate));
            }
            Action::AskBase { peer, block } => {
                let mut all =
                    self.holders.iter_mut().map(|it| &mut it.peer).chain(&mut self.donors);
                let peer = all.find(|it| it.id() == peer).expect("it has answered");
                return Ok(Finding::Base(peer.base_before(block).await?.into()));
            }
            Action::LinkGenesis => {
                return Ok(host.link_genesis()?.map_or(Finding::Nothing, Finding::Candidate));
            }
            Action::MakeRoom => host.make_room(),
            Action::Discard(file, damage) => host.discard(&file, &damage)?,
            Action::Sleep { ms } => {
                self.hang_up();
                host.sleep(ms).await;
            }
            action => return self.carry_out_on_log(action).await,
        }
        Ok(Finding::Nothing)
    }

    async fn carry_out_on_log(&mut self, action: Action) -> Result<Finding> {
        let Self { host, shared, ref mut holders, .. } = *self;
        let log = self.log.as_mut().expect("the log has been opened");
        let reader = &log.own.log.clone();
        match action {
            Action::ServeLog => host.serve_log(log.own.clone()),
            Action::Reread => log.reread(shared)?,
            Action::RepairLog { claim, applied, with_peers } => {
                let holders = if with_peers { &mut holders[..] } else { &mut [] };
                log.repair(host, claim, applied, holders).await?;
            }
            Action::Refute { newest } => return log.refute(shared, newest, holders).await,
            Action::RepairUnbroken => log.repair_unbroken(host, holders).await?,
            Action::GiveUp(claim) => log.give_up(shared, claim, holders)?,
            Action::DropRemains => log.drop_remains(shared)?,
            Action::Rebase(base) => {
                if reader.shape().is_unused(log.writer.term())
                    && !planted("a-new-base-hides-an-unused-disk")
                {
                    shared.mark(Loss::Unused)?;
                }
                log.writer.rebase(&base).step("cannot begin the log anew")?;
                tracing::info!(block = base.after.block, "the log begins anew");
            }
            Action::AskArchives => {
                self.hang_up();
                let mut keep = |(archive, last): (H::Peer, _)| {
                    let found = (archive.id(), archive.description(), last);
                    self.donors.push(archive);
                    found
                };
                let all = host.archives(reader).await.into_iter();
                return Ok(Finding::Archives(all.map(|it| it.map(&mut keep)).collect()));
            }
            Action::CopyBack { donor } => copy_back(only(&mut self.donors, donor)?, reader).await?,
            Action::CopyLog { donor, applied } => {
                let term = log.writer.term();
                // No leader may be left to say that these are committed.
                let mark = |index| match is_archive(donor) && index > 1 {
                    true => reader.set_commit_mark(index),
                    false => Ok(()),
                };
                let copied = |donor: &mut H::Peer, index| {
                    host.progress("copying the log", index, donor.description().position.index);
                    // Only now is it known that the cluster has run, whatever the donor said when it was found.
                    let is_unused =
                        reader.shape().is_unused(term) && !planted("copying-hides-an-old-disk");
                    if is_unused {
                        shared.mark(Loss::Unused)?;
                    }
                    Ok(mark(index)?)
                };
                let donor = only(&mut self.donors, donor)?;
                let end = copy_log(donor, &mut log.writer, reader, applied, copied).await?;
                mark(end)?;
                return Ok(Finding::Copied(end));
            }
            Action::Install => {
                self.hang_up();
                host.install(reader)?;
            }
            Action::TakeBackParts => {
                // A repair of the last segment may be waiting for this, and asks again if it fails.
                let _ = log.writer.seal_if_asked();
                self.hang_up();
                host.take_back_parts()?;
            }
            Action::OpenStore => self.store = Some(host.open_store(reader)?),
            Action::RepairEntry(index) => host.repair_entry(reader, index).await?,
            action => unreachable!("{action:?} needs no open log"),
        }
        Ok(Finding::Nothing)
    }

    fn open_log(&self, applied_block: u64) -> Result<OpenLog> {
        let Shared { disk, log_dir: dir, .. } = self.shared;
        let opened = match Log::salvage(dir, disk.clone()) {
            Err(forewarn_log::Error::Missing(_)) => {
                Log::create_on(dir, disk, None).and_then(|()| Log::salvage(dir, disk.clone()))
            }
            opened => opened,
        };
        let (mut writer, reader) = opened.step("cannot open the log")?;
        // Before any peer can repair its log by this one. Any other failure is met again later.
        if let Err(seam @ Failure { cause: Cause::Seam(number), .. }) =
            self.host.check_seam(&reader)
        {
            if reader.clone().set_aside_if_stale()? {
                tracing::error!(
                    "block {number} does not follow the one before; both segments will be rebuilt"
                );
                return self.open_log(applied_block);
            }
            if number - 1 > applied_block {
                return Err(seam);
            }
        }
        let remains = Remains::open(&reader).step("cannot read the log's remains")?;
        writer.set_segment_bytes(self.setup.settings.segment_bytes);
        Ok(OpenLog::new(writer, self.shared.source_with(&reader, remains)))
    }

    /// Ending a call lets the donor free its checkpoint.
    fn hang_up(&mut self) {
        self.donors.clear();
        self.holders.clear();
    }

    fn finish(self) -> Result<Opened<H::Store>> {
        let (OpenLog { writer, own, .. }, store) = self.log.zip(self.store).expect("both are open");
        self.host.finish()?;
        self.shared.forget_archived();
        self.shared.disk.volume().check_in_place()?;
        Ok(Opened { writer, reader: own.log, store })
    }
}

/// Ends the calls to the others.
fn only<P: Peer>(donors: &mut Vec<P>, id: NodeId) -> Result<&mut P> {
    donors.retain(|it| it.id() == id);
    donors.first_mut().ok_or_else(|| Failure::other("a pause has ended the call"))
}
