//! Recent transfers by account, so that a page takes one read for each table, and not one for each row.
//!
//! They are a cache, which only a node that is asked for many pages keeps: each page buys the [filer] some
//! time, and once that has run out the tables go. So payments cost nothing for them anywhere else.
//! The files have no names, and are gone with the process. A read that fails has all of them made anew.

mod filer;
mod merge;
mod row;
mod search;
mod table;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_disk::Disk;
use forewarn_types::Niceness;
use metrics::{Gauge, gauge};
use parking_lot::{Mutex, RwLock};

use self::filer::Filer;
#[cfg(feature = "testing")]
pub use self::row::read_rows;
pub(crate) use self::search::Search;
use self::table::Table;
use crate::Ledger;
use crate::ledger::Shared;

/// What a page buys. At ten a second, decoding their blocks costs more than filing every block of a busy chain.
const TIME_PER_PAGE: Duration = Duration::from_millis(100);
/// The filer starts once pages have bought this much, and then gets more, so that it does not stop and start.
const TIME_TO_START: Duration = Duration::from_secs(10);
const TIME_AT_START: Duration = Duration::from_secs(60);
const TIME_MAX: Duration = Duration::from_secs(600);
const REST: Duration = Duration::from_millis(50);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub(crate) struct Accounts {
    disk: Disk,
    path: PathBuf,
    /// Ascending, with no gap.
    tables: RwLock<Arc<[Arc<Table>]>>,
    serials: AtomicU32,
    is_spoilt: AtomicBool,
    demand: Mutex<Demand>,
    bytes: Gauge,
}

struct Demand {
    paid_until: Instant,
    has_filer: bool,
}

impl Accounts {
    pub fn new(disk: Disk, data_dir: &Path) -> Self {
        let (tables, serials, is_spoilt) = Default::default();
        let demand = Mutex::new(Demand { paid_until: Instant::now(), has_filer: false });
        let (path, bytes) =
            (data_dir.join("accounts.tmp"), gauge!("forewarn_account_tables_bytes"));
        Self { disk, path, tables, serials, is_spoilt, demand, bytes }
    }

    fn publish(&self, tables: &[Arc<Table>]) {
        self.bytes.set(tables.iter().map(|it| it.bytes).sum::<u64>() as f64);
        let _old = std::mem::replace(&mut *self.tables.write(), tables.into());
    }
}

fn note_page(ledger: &Ledger) {
    let (mut demand, now) = (ledger.0.accounts.demand.lock(), Instant::now());
    demand.paid_until = (demand.paid_until.max(now) + TIME_PER_PAGE).min(now + TIME_MAX);
    if !demand.has_filer && demand.paid_until >= now + TIME_TO_START {
        let (ledger, thread) =
            (Arc::downgrade(&ledger.0), thread::Builder::new().name("filer".into()));
        let has_filer = thread.spawn(move || file(&ledger)).is_ok();
        *demand = Demand { paid_until: now + TIME_AT_START, has_filer };
    }
}

/// Until its time runs out, or the ledger is closed.
fn file(ledger: &Weak<Shared>) {
    Niceness::Spare.set();
    let mut filer = None;
    while let Some(ledger) = ledger.upgrade().map(Ledger) {
        let own = &ledger.0.accounts;
        if own.demand.lock().paid_until < Instant::now() {
            own.publish(&[]);
            own.demand.lock().has_filer = false;
            return;
        }
        let stepped = match own.is_spoilt.load(Relaxed) {
            true => Err(io::Error::other("one could not be read")),
            false => filer.get_or_insert_with(|| Filer::new(&ledger)).step(&ledger),
        };
        let rest = match stepped {
            Ok(true) => continue,
            Ok(false) => REST,
            Err(error) => {
                tracing::warn!(
                    "the tables for statements are dropped, and will be made again: {error}"
                );
                own.publish(&[]);
                own.is_spoilt.store(false, Relaxed);
                filer = None;
                REST_AFTER_FAILURE
            }
        };
        drop(ledger);
        thread::sleep(rest);
    }
}
