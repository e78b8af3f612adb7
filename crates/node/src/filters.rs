//! The files by which clients' filters outlast a restart: this node's own, and its notes of the others'.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::note_file;

/// Between a stop and the next start.
const LEFT_FILE: &str = "filters";
/// A line for each handover at another node, with the run that took it.
const TAKEN_FILE: &str = "filters-taken";
/// More restarts than fit in the ten minutes that a handover is good for.
const TAKEN_MAX: usize = 1024;

pub(crate) fn leave(dir: &Path, filters: &[u8]) {
    // Not synced: a file that a power cut has torn is not read, and its filters are not found.
    if let Err(error) = fs::write(dir.join(LEFT_FILE), filters) {
        tracing::warn!(%error, "cannot keep the clients' filters for the next start");
    }
}

pub(crate) fn take(dir: &Path) -> Option<Vec<u8>> {
    let path = dir.join(LEFT_FILE);
    let filters = fs::read(&path);
    fs::remove_file(&path).and_then(|()| File::open(dir)?.sync_all()).and(filters).ok()
}

/// See [`forewarn_rpc::Backend::arbitrate_filters`].
pub(crate) fn arbitrate(dir: &Path, handover: u64, run: u64) -> io::Result<bool> {
    let (path, name) = (dir.join(TAKEN_FILE), format!("{handover:016x} "));
    let (text, own) = (note_file::read(&path)?, format!("{name}{run:016x}\n"));
    let mut lines = Vec::from_iter(text.split_inclusive('\n').filter(|it| it.len() == own.len()));
    match lines.iter().find(|line| line.starts_with(&name)) {
        Some(line) if *line != own => return Ok(false),
        Some(_) => {}
        None => lines.push(&own),
    }
    let newest = &lines[lines.len().saturating_sub(TAKEN_MAX)..];
    note_file::overwrite(&path, &newest.concat())?.sync_data()?;
    File::open(dir)?.sync_all().map(|()| true)
}

#[test]
fn an_arbiter_knows_the_first_run_of_each_recent_handover() {
    let dir = tempfile::tempdir().unwrap();
    let arbitrate = |handover, run| arbitrate(dir.path(), handover, run).unwrap();
    fs::write(dir.path().join(TAKEN_FILE), b"\xffdamage").unwrap();
    let count = TAKEN_MAX as u64 + 3;
    assert!((0..count).all(|handover| arbitrate(handover, 1)));
    for handover in [3, count - 1] {
        assert_eq!([2, 1, 2].map(|run| arbitrate(handover, run)), [false, true, false]);
    }
}
