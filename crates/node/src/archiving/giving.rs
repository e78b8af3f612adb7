//! This node as a backup's donor. The asker sets the pace, and reads queue behind the node's own work.

use std::any::Any;
use std::io::{self, Error};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use forewarn_archive::backup::{Description, Donor, give};
use forewarn_archive::{Result, Saved, Source, Stored};
use forewarn_ledger::Folders;
use forewarn_peers::Connection;
use forewarn_rejoin::Pins;
use forewarn_store::{Scratch, Snapshot};
use forewarn_types::{Key, Niceness, Value};
use parking_lot::Mutex;

use super::{Archiver, InReach, Own};

/// For the asker to take one object, at its rate and onto its volume.
const PATIENCE: Duration = Duration::from_secs(600);
/// Longer than the asker takes to give up on a silent call.
const KEPT_FOR: Duration = Duration::from_secs(90);

/// The state that is being given, or whose call has just broken, with the folder that it is of.
static GIVEN: Mutex<Option<(PathBuf, Arc<Given>)>> = Mutex::new(None);

struct Given {
    snapshot: Snapshot,
    _log: Box<dyn Any + Send + Sync>,
}

/// Lets go of it, unless another call has gone on with it.
fn release(given: &Weak<Given>) {
    let is_idle = |it: &Arc<Given>| Arc::as_ptr(it) == given.as_ptr() && Arc::strong_count(it) == 1;
    let _closed_later = GIVEN.lock().take_if(|it| is_idle(&it.1));
}

pub struct Giver<'a> {
    pub own: &'a Own,
    pub archives: &'a dyn InReach,
    pub log_pins: &'a Pins,
    pub data: PathBuf,
}

impl Archiver {
    pub fn serve_backup(&self, data: PathBuf, call: &mut Connection) -> io::Result<()> {
        Niceness::LargeMerge.set();
        let question = call.receive()?;
        call.set_timeout(PATIENCE)?;
        let giver = Giver { own: &self.own, archives: self, log_pins: &self.log_pins, data };
        give(&giver, &question, |gift| call.send(&[gift]))
    }
}

impl Donor for Giver<'_> {
    fn source(&self) -> &dyn Source {
        self.own
    }

    fn archives(&self) -> Vec<Saved> {
        self.archives.sound_periods()
    }

    fn is_lost(&self, period: u64) -> bool {
        self.own.ledger.cluster().archives().lost().contains(&period)
    }

    fn pin_log(&self) -> Box<dyn Any> {
        Box::new(self.log_pins.add(self.own.log.base()))
    }

    fn describe(&self, is_leaderless: bool) -> io::Result<Description> {
        let (ledger, log) = (&self.own.ledger, &self.own.log);
        let archived = self.archives().iter().map(Saved::periods).max().unwrap_or(0);
        let (periods, applied) = (archived.max(ledger.index().periods()), ledger.position().index);
        // A node that is still starting has applied less than it knows to be committed. But if others
        // lead without it, a forced start may have given that up.
        let released = is_leaderless.then(|| forewarn_recovery::last_released(log, applied));
        let has_gaps = !ledger.cluster().archives().is_whole();
        Ok(Description {
            has_gaps,
            beginning: ledger.cluster().archives().beginning(),
            last_index: released.transpose().map_err(Error::other)?.unwrap_or(0).max(applied),
            periods,
            has_genesis: !has_gaps
                && forewarn_audit::is_genesis_state(&Folders::new(&self.data).genesis),
            ancestors: ledger.cluster().archives().ancestors().into(),
        })
    }

    fn hash(&self, block: u64) -> io::Result<Option<[u8; 32]>> {
        let (own, Some(before)) = (self.own, block.checked_sub(1)) else {
            return Ok(Some(self.own.ledger.genesis().block().hash.0));
        };
        let archived = |saved: &Saved| {
            let mut entries = saved.entries_after(before).map_while(Result::ok).flatten();
            match entries.find(|it| it.block().is_some())?.entry.payload {
                forewarn_types::Payload::Block { bytes, .. } => Some(bytes),
                _ => None,
            }
        };
        let bytes = match own.log.block(block) {
            Err(forewarn_log::Error::NoBlock(_)) => return Ok(None),
            read => read.or_else(|why| {
                self.archives().iter().find_map(archived).ok_or(Error::other(why))
            })?,
        };
        Ok(Some(own.ledger.decode(block, &bytes).map_err(Error::other)?.hash.0))
    }

    fn scan_state(
        &self,
        goes_on: bool,
        take: &mut dyn FnMut(&Key, &Value) -> Result<()>,
    ) -> Result<Stored> {
        let kept = GIVEN.lock().clone().filter(|it| goes_on && it.0 == self.data);
        let given = match kept {
            Some((_, given)) => given,
            None => {
                let _log = Box::new(self.log_pins.add(self.own.log.base()));
                Arc::new(Given {
                    snapshot: self.own.ledger.store().snapshot().map_err(Error::other)?,
                    _log,
                })
            }
        };
        *GIVEN.lock() = Some((self.data.clone(), given.clone()));
        let (scanned, weak) = (super::source::scan(&given.snapshot, take), Arc::downgrade(&given));
        drop(given);
        let later = weak.clone();
        let wait = move || {
            thread::sleep(KEPT_FOR);
            release(&later);
        };
        if scanned.is_ok() || thread::Builder::new().name("archive".into()).spawn(wait).is_err() {
            release(&weak);
        }
        scanned
    }

    fn scan_genesis(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        let links = self.data.join(format!("offers/genesis-{:08x}", rand::random::<u32>()));
        let copy = Scratch::small(&Folders::new(&self.data).genesis, links, &self.own.disk);
        let scanned = copy.and_then(|it| it.store.snapshot()?.try_for_each(take));
        scanned.map_err(Error::other)?.map(|()| Stored::default())
    }
}
