//! Frees the space of large files a little at a time.
//!
//! Whoever closes a removed file last waits while all its blocks are freed, and where the device is
//! told of each, so does the log's fsync. Here the last to close it is a thread that first cuts it
//! down in steps.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;

use crate::volume::{Access, Volume};

const STEP_BYTES: u64 = 4 << 20;
const STEP_PAUSE: Duration = Duration::from_millis(4);
const READERS_POLL: Duration = Duration::from_millis(100);
/// Each holds a descriptor. Any more are freed all at once.
const FILES_MAX: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Freeing(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    files: Vec<File>,
    has_thread: bool,
}

impl Freeing {
    pub fn after(
        &self,
        volume: &dyn Volume,
        path: &Path,
        unlink: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let open = || {
            volume.stat_link(path).ok()?.filter(|found| found.bytes > STEP_BYTES)?;
            let file = volume.open(path, Access::Write).ok()?.real()?.try_clone().ok()?;
            (file.metadata().ok()?.nlink() == 1).then_some(file)
        };
        let file = open();
        unlink()?;
        let mut queue = self.0.lock();
        if queue.files.len() < FILES_MAX
            && let Some(file) = file
        {
            queue.files.push(file);
            let (freeing, thread) = (self.clone(), thread::Builder::new().name("free".into()));
            queue.has_thread = queue.has_thread || thread.spawn(move || freeing.run()).is_ok();
        }
        Ok(())
    }

    fn run(&self) {
        loop {
            let mut queue = self.0.lock();
            queue.has_thread = !queue.files.is_empty();
            if !queue.has_thread {
                return;
            }
            let mut files = std::mem::take(&mut queue.files);
            drop(queue);
            // After any other failure, closing the file frees what is left.
            files.retain(|file| cut(file).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock));
            self.0.lock().files.append(&mut files);
            thread::sleep(READERS_POLL);
        }
    }
}

/// Empties the file if it has no name. Fails with `WouldBlock` while anyone else has it open, in
/// any process, which is when the kernel refuses a lease.
fn cut(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() > 0 {
        return Ok(());
    }
    for lease in [libc::F_WRLCK, libc::F_UNLCK] {
        // SAFETY: the call takes no memory, and the descriptor is open.
        if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, lease) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    for step in (0..metadata.len().div_ceil(STEP_BYTES)).rev() {
        file.set_len(step * STEP_BYTES)?;
        thread::sleep(STEP_PAUSE);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_cut_only_once_it_has_no_name_and_no_reader() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("large");
        let file = File::create(&path).unwrap();
        file.set_len(3 * STEP_BYTES + 1).unwrap();
        let length = || file.metadata().unwrap().len();
        cut(&file).unwrap();
        let reader = File::open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        assert!(cut(&file).is_err());
        assert_eq!(length(), 3 * STEP_BYTES + 1);
        drop(reader);
        // Some file systems have no leases.
        assert!(cut(&file).is_err() || length() == 0);
    }
}
