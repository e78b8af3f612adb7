//! When `init` or `restore` made the cluster. It tells a first start from one on folders that were
//! deployed again long after. A missing file says "long ago".
//!
//! ```text
//! magic "FWMADE\0", version 1;  u64 Unix seconds, u32 CRC of both (little-endian)
//! ```

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::{Log, LogReader, format, read_number};

pub const MADE_FILE: (&str, &[u8; 8]) = ("made", b"FWMADE\0\x01");

impl Log {
    /// Notes that the log in `dir` is that of a cluster made at `time`.
    pub fn note_made(dir: &Path, time: SystemTime) -> io::Result<()> {
        let (name, magic) = MADE_FILE;
        let mut file = File::create(dir.join(name))?;
        file.write_all(&format::encode_number(magic, unix_s(time)))?;
        file.sync_all()
    }

    /// Makes the log in `dir`, if there is one, look as if it was made long ago.
    pub fn forget_made(dir: &Path) -> io::Result<()> {
        match std::fs::remove_file(dir.join(MADE_FILE.0)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

impl LogReader {
    /// How far this machine's clock is from the time at which the cluster was made.
    pub fn cluster_age(&self) -> Duration {
        let made_s = read_number(&self.shared.dir, MADE_FILE).unwrap_or(0);
        Duration::from_secs(unix_s(SystemTime::now()).abs_diff(made_s))
    }
}

fn unix_s(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}
