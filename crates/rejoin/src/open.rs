//! The real [`Host`] of a start: sockets, sleeps and the store's files. `forewarn-recovery` decides what
//! is done with them.

mod any_donor;
mod copy;
mod spares;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use forewarn_block::Genesis;
use forewarn_ledger::{self as ledger, Ledger, check_seam_past, read_genesis};
use forewarn_log::LogReader;
use forewarn_peers::{Channel, REDIAL_DELAY_MAX};
use forewarn_recovery::{
    Failure, Host, Opened, Order, Reach, Result, Settings, Setup, Source, Standing, StoreView,
    Survey, ensure,
};
use forewarn_store::Checkpoint;
use forewarn_types::{LogId, Members, Moment, NodeId, Position};

use self::any_donor::AnyDonor;
use self::spares::Spares;
use crate::base::blocks_before;
use crate::donor::{self, blocking};
use crate::failures::{of_ledger, of_ledger_on, of_store};
use crate::protocol::Part;
use crate::serve::serve_log;
use crate::unreadable::parts::Suspects;
use crate::{History, Places, Report, Site, folder, log, pool};

/// Copying and indexing this much takes a moment, and spares a young cluster's clients any error.
const SHORT_LOG_BYTES: u64 = 16 << 20;
/// Several times the longest pause between a peer's calls.
const DIALLED_WITHIN: Duration = REDIAL_DELAY_MAX.saturating_mul(4);

struct Start<'a> {
    site: &'a Site,
    began: Instant,
    options: &'a ledger::Options,
    order: &'a dyn Fn() -> Option<Order>,
    places: &'a dyn Fn() -> Places,
    /// How often each archive has been asked for a checkpoint.
    checkpoints_tried: RefCell<BTreeMap<NodeId, usize>>,
    /// As the last survey found them.
    own: RefCell<OwnFiles>,
    /// The parts of the checkpoint being copied that only its donor has.
    donors_own: RefCell<Vec<Part>>,
    /// A copy has failed its check. If it was a graft, the fault may be in the parts that it kept.
    was_rejected: Cell<bool>,
    /// A copy has had a wrong state root. Any file in it may be the cause, the node's own too.
    had_wrong_root: Cell<bool>,
    suspects: RefCell<Suspects>,
    spares: RefCell<Spares>,
    report: RefCell<Report>,
}

#[derive(Default)]
struct OwnFiles {
    has_genesis_record: bool,
    genesis_is_whole: bool,
    /// `None` if the store's manifest is lost.
    lacking: Option<Vec<Part>>,
}

impl Site {
    /// Blocks until the data is whole: see [`forewarn_recovery::start`]. `remembered` is an entry that the
    /// node once applied.
    pub fn recover(
        &self,
        options: &ledger::Options,
        remembered: LogId,
        order: &dyn Fn() -> Option<Order>,
        places: &dyn Fn() -> Places,
    ) -> Result<Opened<Ledger>> {
        let host = Start {
            site: self,
            began: Instant::now(),
            options,
            order,
            places,
            checkpoints_tried: RefCell::default(),
            own: RefCell::default(),
            donors_own: RefCell::default(),
            was_rejected: Cell::default(),
            had_wrong_root: Cell::default(),
            suspects: Suspects::noted(self).into(),
            spares: RefCell::default(),
            report: Report::new("", "entries", 0).into(),
        };
        let (id, members) = (self.peers.id(), self.peers.members());
        let (segment_bytes, blocks_before) = (self.upkeep.segment.as_u64(), blocks_before());
        let short_log_bytes = SHORT_LOG_BYTES;
        let has_archives = !self.upkeep.archive.is_empty();
        let settings = Settings {
            id,
            members,
            remembered,
            segment_bytes,
            blocks_before,
            short_log_bytes,
            has_archives,
        };
        let manifests =
            [&self.folders.genesis, &self.folders.store].map(|it| it.join(folder::MANIFEST));
        let setup = Setup { settings, manifests: manifests.into() };
        blocking(forewarn_recovery::start(&host, &self.recovery, setup))
    }

    fn own_genesis(&self, genesis: Genesis) -> Result<Genesis> {
        let (found, configured) = (genesis.identity(), self.genesis);
        ensure!(
            found == configured,
            "the data is of another genesis, {found}; the configuration names {configured}"
        );
        Ok(genesis)
    }
}

impl Start<'_> {
    /// The members that a node knows may all have left, and it learns of the others only once they dial it. If
    /// it searched sooner, it would find no donor, and each restart for a copy would do the same.
    fn await_unknown_members(&self) {
        let peers = &self.site.peers;
        let reaches_majority = || {
            let members = peers.members();
            let is_reached =
                |id: &_| *id == peers.id() || peers.is_connected(*id, Channel::Control);
            members.ids().filter(is_reached).count() >= members.majority()
        };
        while !peers.is_replica() && self.began.elapsed() < DIALLED_WITHIN && !reaches_majority() {
            std::thread::sleep(DIALLED_WITHIN / 100);
        }
    }
}

impl Host for Start<'_> {
    type Peer = AnyDonor;
    type Store = Ledger;

    fn now_ms(&self) -> u64 {
        Moment::now().steady_ms
    }

    fn order(&self) -> Option<Order> {
        (self.order)()
    }

    async fn sleep(&self, ms: u64) {
        std::thread::sleep(Duration::from_millis(ms));
    }

    async fn search(&self, applied: u64, worst: Standing, reach: Reach) -> Vec<AnyDonor> {
        self.await_unknown_members();
        let found = donor::search(self.site, applied, worst, reach);
        found.into_iter().map(|it| AnyDonor::Node(it.into())).collect()
    }

    async fn archives(&self, log: &LogReader) -> Vec<Result<(AnyDonor, LogId)>> {
        let offer = |history: History| {
            let (tried, last) =
                (self.checkpoints_tried.borrow().get(&history.id).copied(), history.last);
            Ok((AnyDonor::Archive(history.into_donor(tried.unwrap_or(0))?.into()), last))
        };
        let lost = self.order().map(|it| it.force.lost).unwrap_or_default();
        (self.places)()
            .histories(&lost, Some(log))
            .into_iter()
            .map(|(_, it)| it.and_then(offer))
            .collect()
    }

    fn set_members(&self, members: Members) {
        self.site.peers.set_members(members);
    }

    fn serve_log(&self, source: Source) {
        self.site.peers.serve(move |_, call| serve_log(&source, call));
    }

    fn tidy(&self) -> Result<()> {
        let _ = folder::remove_rebuilds(&self.site.disk, &self.site.folders.log);
        folder::remove_all(&self.site.disk, &self.site.offers())
    }

    fn survey(&self) -> Result<Survey> {
        let site @ Site { folders, .. } = self.site;
        let record = read_genesis(&site.data).ok().map(|it| site.own_genesis(it)).transpose()?;
        let has_genesis_record = record.is_some();
        let genesis_is_whole =
            look_at(&folders.genesis)?.is_some_and(|(it, _)| it.is_whole) && has_genesis_record;
        let (store, lacking) = look_at(&folders.store)?.unzip();
        self.own.replace(OwnFiles { has_genesis_record, genesis_is_whole, lacking });
        let candidate = look_at(&site.candidate()).unwrap_or(None).map(|it| it.0);
        let parts = self.donors_own.borrow();
        let held = parts.iter().map(|it| pool::gathered_bytes(&site.pool(), it));
        let sunk_ms = held.sum::<u64>() / site.upkeep.copy_rate.as_u64().div_ceil(1_000).max(1);
        Ok(Survey { genesis_is_whole, store, candidate, sunk_ms, ..Survey::default() })
    }

    fn check_seam(&self, log: &LogReader) -> Result<()> {
        check_seam_past(0, log).map_err(of_ledger)
    }

    fn check_parts(&self) -> Vec<String> {
        self.suspects.borrow_mut().confirm(self.site).iter().map(|it| it.name.clone()).collect()
    }

    async fn fetch_state(
        &self,
        donor: &mut AnyDonor,
        keeps_store: bool,
    ) -> Result<Option<Position>> {
        match donor {
            AnyDonor::Node(donor) => self.fetch_parts(donor, keeps_store),
            AnyDonor::Archive(donor) => self.import_checkpoint(donor).map(Some),
        }
    }

    fn progress(&self, work: &'static str, done: u64, total: u64) {
        let report = &mut *self.report.borrow_mut();
        (report.work, report.total) = (work, total);
        report.show(done);
    }

    fn install(&self, log: &LogReader) -> Result<()> {
        let Err(failure) = self.site.install_candidate(log, self.options.sums_bytes_max) else {
            return Ok(());
        };
        self.was_rejected.set(true);
        if failure.alarm().code() == forewarn_types::alarm::Code::CopyRejected {
            self.had_wrong_root.set(true);
            folder::remove_all(&self.site.disk, &self.site.pool())?;
        }
        Err(failure)
    }

    fn make_room(&self) {
        self.site.make_room(self.suspects.borrow().parts());
    }

    fn link_genesis(&self) -> Result<Option<Position>> {
        let (genesis, candidate) = (&self.site.folders.genesis, self.site.candidate());
        if !forewarn_audit::is_genesis_state(genesis) {
            return Ok(None);
        }
        folder::remove_all(&self.site.disk, &candidate)?;
        Ok(Some(Checkpoint::link(genesis, &candidate).map_err(of_store)?.position))
    }

    fn take_back_parts(&self) -> Result<()> {
        self.spares.borrow_mut().take_back(self.site)
    }

    fn open_store(&self, log: &LogReader) -> Result<Ledger> {
        Ledger::open(&self.site.data, self.site.disk.clone(), log.clone(), self.options.clone())
            .map_err(|error| of_ledger_on(log, error))
    }

    async fn repair_entry(&self, log: &LogReader, index: u64) -> Result<()> {
        log::repair(self.site, log, index).map_err(Failure::other)
    }

    fn discard(&self, file: &Path, damage: &Failure) -> Result<()> {
        self.site.discard(file, damage)
    }

    fn finish(&self) -> Result<()> {
        folder::remove_all(&self.site.disk, &self.site.staging())?;
        folder::remove_all(&self.site.disk, &self.site.set_aside())?;
        self.suspects.borrow().settle(self.site)
    }
}

/// The closed store in `dir`, and the parts that it lacks. `None` if its manifest is missing or damaged.
/// Any other failure says nothing of the store, which is kept.
fn look_at(dir: &Path) -> Result<Option<(StoreView, Vec<Part>)>> {
    let checkpoint = match Checkpoint::read(dir) {
        Err(forewarn_store::Error::Damaged { .. }) => return Ok(None),
        Err(forewarn_store::Error::Io(error)) if error.kind() == ErrorKind::NotFound => {
            return Ok(None);
        }
        read => read.map_err(of_store)?,
    };
    let (position, parts) = (checkpoint.position, folder::parts(checkpoint));
    let (bytes, lacking) =
        (parts.iter().map(|part| part.bytes).sum(), folder::lacking(dir, &parts));
    Ok(Some((StoreView { position, bytes, is_whole: lacking.is_empty() }, lacking)))
}
