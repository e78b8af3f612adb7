//! The packing list of a new node's folder, which lasts until its node first starts.
//!
//! A copy over an older node's folder replaces the files of the same name, and leaves the rest. The
//! node would take those for its own: later segments of the log, a commit mark, a halt, a removal.
//! The list lies in `data/`, so a later copy of only the settings does not bring it back.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use crate::folder::failed;
use crate::{ConfigError, NodeFolder, replace_file};

/// A store's manifest names its own files, so those need no listing.
const LISTED: [&str; 2] = ["data", "data/log"];
const LEFTOVERS_NAMED_MAX: usize = 5;

impl NodeFolder {
    /// Notes what the folder holds, before it goes to its host.
    pub fn pack(&self) -> Result<(), ConfigError> {
        // The first line tells this list from any other.
        let stamp = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let lines = self.contents()?.into_iter().map(|name| name + "\n");
        replace_file(&self.packing_list(), &format!("{stamp}\n{}", lines.collect::<String>()))
    }

    /// Checks the list and puts it away. Comes before anything is written in the folder.
    pub fn unpack(&self) -> Result<(), ConfigError> {
        let Some(list) = self.check_packing()? else { return Ok(()) };
        replace_file(&self.unpacked_list(), &list)?;
        fs::remove_file(self.packing_list()).map_err(failed(&self.packing_list()))
    }

    /// Fails if the folder was packed, and now holds more. Returns its list, if it has one.
    pub fn check_packing(&self) -> Result<Option<String>, ConfigError> {
        let path = self.packing_list();
        let list = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            list => list.map_err(failed(&path))?,
        };
        let packed: BTreeSet<String> = list.lines().skip(1).map(String::from).collect();
        // The node's own first folder, copied again. What that replaced is mended, as on an old disk.
        if fs::read_to_string(self.unpacked_list()).is_ok_and(|it| it == list) {
            return Ok(Some(list));
        }
        let found = self.contents()?;
        let leftovers = found.difference(&packed).take(LEFTOVERS_NAMED_MAX);
        let leftovers = leftovers.map(String::as_str).collect::<Vec<_>>().join(", ");
        if !leftovers.is_empty() {
            return Err(ConfigError::Leftovers { dir: self.dir().into(), leftovers });
        }
        Ok(Some(list))
    }

    fn contents(&self) -> Result<BTreeSet<String>, ConfigError> {
        let mut paths = Vec::from_iter(self.is_removed()?.then(|| self.removal_mark()));
        for dir in LISTED.map(|it| self.dir().join(it)).into_iter().filter(|dir| dir.exists()) {
            for entry in fs::read_dir(&dir).map_err(failed(&dir))? {
                paths.push(entry.map_err(failed(&dir))?.path());
            }
        }
        let name = |path: &Path| Some(path.strip_prefix(self.dir()).ok()?.display().to_string());
        Ok(paths
            .iter()
            .filter(|it| !holds_nothing(it) && **it != self.packing_list())
            .filter_map(|it| name(it))
            .collect())
    }

    fn packing_list(&self) -> PathBuf {
        self.data().join("packing-list")
    }

    fn unpacked_list(&self) -> PathBuf {
        self.dir().join("unpacked")
    }
}

/// A new volume, or its own folder for lost files.
fn holds_nothing(path: &Path) -> bool {
    let is_volumes_own = |path: &Path| path.ends_with("lost+found");
    let is_empty =
        |mut dir: fs::ReadDir| dir.all(|it| it.is_ok_and(|it| is_volumes_own(&it.path())));
    is_volumes_own(path) || fs::read_dir(path).is_ok_and(is_empty)
}
