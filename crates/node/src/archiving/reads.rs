//! Lets the ledger read from the archives what this node has dropped or lost.

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::{Error, History, Objects};
use forewarn_ledger::Leave;
use metrics::counter;

use super::Archiver;

pub fn serve(archiver: &Arc<Archiver>) {
    let (own, history) = (archiver.clone(), History::default());
    archiver.own.ledger.read_archive_with(move |number| {
        let archives = Vec::from_iter(own.reached.lock().iter().flatten().map(|it| it.1.clone()));
        let block = history.block(own.own.ledger.cluster().archives(), &archives, number);
        if Leave::current() != Leave::None {
            let outcome = if block.is_ok() { "read" } else { "failed" };
            counter!("forewarn_archive_blocks_total", "outcome" => outcome).increment(1);
        }
        block.map_err(|error| match error {
            Error::Io(error) => error,
            Error::NotHeld(_) => io::Error::new(ErrorKind::NotFound, error),
            _ => io::Error::other(error),
        })
    });
}

/// Storage that can only be read, and only by a thread that has [`Leave`].
pub struct ByLeave(pub Arc<dyn Objects>);

impl Objects for ByLeave {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        Leave::check()?;
        counter!("forewarn_archive_history_requests_total").increment(1);
        self.0.get(name, range)
    }

    fn put_if_absent(&self, _: &str, _: Bytes) -> io::Result<bool> {
        Err(ErrorKind::Unsupported.into())
    }

    fn replace(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn list(&self, _: &str) -> io::Result<Vec<String>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.folders(folder)
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl fmt::Display for ByLeave {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}
