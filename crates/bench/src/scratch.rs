//! The benchmark's temporary folder. Its owner holds a lock on it, so that one left by a killed
//! benchmark, which can be tens of gigabytes, is recognised and removed by the next.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;

const PREFIX: &str = "forewarn-bench-";
const LOCK: &str = "in-use";

pub struct Scratch {
    dir: TempDir,
    _lock: File,
}

impl Scratch {
    pub fn new(home: &Path) -> Result<Self> {
        let make = || {
            fs::create_dir_all(home)?;
            for entry in fs::read_dir(home)?.flatten() {
                let ours = entry.file_name().to_string_lossy().starts_with(PREFIX);
                if ours && File::open(entry.path().join(LOCK)).is_ok_and(|it| it.try_lock().is_ok())
                {
                    let _ = fs::remove_dir_all(entry.path());
                }
            }
            let dir = tempfile::Builder::new().prefix(PREFIX).tempdir_in(home)?;
            // Locked before it has its name, or another benchmark could take it for abandoned.
            let lock = tempfile::NamedTempFile::new_in(&dir)?;
            lock.as_file().lock()?;
            anyhow::Ok(Self { _lock: lock.persist(dir.path().join(LOCK))?, dir })
        };
        make().with_context(|| format!("cannot make a folder in {}", home.display()))
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Leaves the folder for good.
    pub fn keep(self) -> PathBuf {
        let _ = fs::remove_file(self.path().join(LOCK));
        self.dir.keep()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_abandoned_folder_is_removed() {
        let home = tempfile::tempdir().unwrap();
        let [live, kept, killed] = [(); 3].map(|()| Scratch::new(home.path()).unwrap());
        let (kept, abandoned) = (kept.keep(), killed.dir.keep());
        drop(killed._lock);
        Scratch::new(home.path()).unwrap();
        assert!(live.path().exists() && kept.exists() && !abandoned.exists());
    }
}
