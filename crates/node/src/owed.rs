//! The operators' orders that a forced start gives up with its entries, until they are in the log again.
//!
//! ```text
//! owed-orders   "FWOWED\0" and 1, the `Decrees` in CBOR, CRC-32 of both; absent once the state has them
//! ```
//!
//! Every node that is told to force a start notes them first, since any may come to lead, and after the operator's
//! command has ended. From that start on it serves no client until the leader has ordered them.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forewarn_cluster::{ClusterState, Command, Decrees};
use forewarn_config::{NodeFolder, replace_file};
use forewarn_log::LogReader;
use forewarn_types::{LogId, tagged};
use parking_lot::Mutex;

use crate::orders::Orders;
use crate::replica::Replica;

const MAGIC: &[u8; 8] = b"FWOWED\0\x01";

pub(crate) struct Owed {
    file: PathBuf,
    noted: Mutex<Option<Decrees>>,
    /// Spares each request the lock.
    is_noted: AtomicBool,
}

impl Owed {
    pub fn load(folder: &NodeFolder) -> Arc<Self> {
        let file = folder.dir().join("owed-orders");
        let noted = fs::read(&file).ok().and_then(|it| tagged::unseal(MAGIC, &it).ok());
        Arc::new(Self { file, is_noted: noted.is_some().into(), noted: noted.into() })
    }

    pub fn note(&self, decrees: Decrees) {
        let mut noted = self.noted.lock();
        if noted.as_ref().map(|it| it.last).unwrap_or_default() >= decrees.last {
            return;
        }
        // A full disk must not stop the start.
        if let Err(error) = replace_file(&self.file, &tagged::seal(MAGIC, &decrees)) {
            tracing::warn!(%error, "cannot keep the archives' orders for the next start");
        }
        *noted = Some(decrees);
        self.is_noted.store(true, SeqCst);
    }

    pub fn is_due(&self, Replica { ledger, log, .. }: &Replica) -> bool {
        self.is_noted.load(SeqCst)
            && self.noted.lock().as_ref().is_some_and(|it| is_given_up(it, &ledger.cluster(), log))
    }

    pub fn follow(self: &Arc<Self>, orders: &Arc<Orders>, log: LogReader) {
        let (own, leader) = (self.clone(), orders.clone());
        orders.pursue(move |state| {
            let mut noted = own.noted.lock();
            if noted.take_if(|it| it.last <= last_decree(state, &log)).is_some() {
                own.is_noted.store(false, SeqCst);
                // One that stays is dropped again at the next start.
                let _ = fs::remove_file(&own.file);
            }
            let due = noted.as_ref().filter(|it| is_given_up(it, state, &log))?.clone();
            drop(noted);
            leader.give_for_operator(|state| {
                is_given_up(&due, state, &log).then(|| Command::Reinstate(due.into()))
            });
            None
        });
    }
}

fn is_given_up(decrees: &Decrees, state: &ClusterState, log: &LogReader) -> bool {
    log.shape().last_forced() > Some(decrees.last) && last_decree(state, log) < decrees.last
}

pub(crate) fn last_decree(state: &ClusterState, log: &LogReader) -> LogId {
    log.shape().id_at(state.last_decree())
}
