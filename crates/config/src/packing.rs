//! A new node's folder on its way to its host, and what the first start makes of it.
//!
//! A copy replaces the files of the same name, and leaves the rest. So whatever a node will change
//! is shipped under a name that no running node uses, and a second copy destroys nothing.
//!
//! ```text
//! data/packed-for-STAMP   empty; says whose the packed files are, by a name, which cannot be torn
//! data/packed/, data/log/packed/, data/store/packed/
//!                         each goes one folder up, and so stays on its volume
//! data/unpacking          while they do
//! data/unpacked           the stamps of the node's and the cluster's keys, as the data last started
//! ```
//!
//! | Beside packed files, a start finds | It |
//! |---|---|
//! | No data | Unpacks them |
//! | Data that has run with the same keys | Deletes them |
//! | Any other data, which it would take for its own | Fails |
//!
//! It also fails on data that has run in another cluster, since a copy may bring the keys first.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use alloy_primitives::hex;
use forewarn_types::{AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, certificate_stamp};

use crate::folder::failed;
use crate::{ConfigError, NodeFolder, make_folder, replace_file};

/// The genesis never changes, so it is shipped in its place.
const SHIPPED_IN_PLACE: [&str; 3] = ["genesis", "log", "store"];
const PACKED: &str = "packed";
const LABEL: &str = "packed-for-";
const UNPACKING: &str = "unpacking";
const UNPACKED: &str = "unpacked";
const LEFTOVERS_NAMED_MAX: usize = 5;

type Result<T, E = ConfigError> = std::result::Result<T, E>;

enum Packing {
    None,
    ToUnpack,
    CopiedAgain,
}

/// Says which keys the data runs with: those of the start, whatever is copied in later.
#[derive(Debug)]
pub struct KeysNote {
    path: PathBuf,
    /// The node's and the cluster's.
    stamps: [String; 2],
}

impl KeysNote {
    /// Inverted, so that 0.4.0 takes the data for another cluster's. It then refuses `data/` even in a
    /// folder whose lock lets it in, as when a host's system disk has been rolled back.
    fn text(&self) -> String {
        self.stamps.each_ref().map(|it| inverted(it)).join(" ")
    }

    fn is_written(&self) -> bool {
        fs::read_to_string(&self.path).is_ok_and(|it| it == self.text())
    }

    /// The same, or as 0.4.0 wrote it.
    fn is_own(&self) -> bool {
        fs::read_to_string(&self.path)
            .is_ok_and(|it| it == self.text() || it == self.stamps.join(" "))
    }

    /// Both stamps must differ, and be well formed, so that damage to the note does not pass for that.
    fn is_another_clusters(&self) -> bool {
        let noted = fs::read_to_string(&self.path).unwrap_or_default();
        let differs = |noted: &str, own: &String| {
            noted != own
                && noted != inverted(own)
                && noted.len() == own.len()
                && hex::decode(noted).is_ok()
        };
        let [node, cluster] = &self.stamps;
        noted.split_once(' ').is_some_and(|it| differs(it.0, node) && differs(it.1, cluster))
    }

    /// Even if it seems written, since an attempt may have failed only in its last sync.
    pub fn write(&self) -> Result<()> {
        replace_file(&self.path, &self.text())
    }
}

impl NodeFolder {
    /// For a folder that has its keys, and has never run.
    pub fn pack(&self) -> Result<()> {
        for path in self.own_files()? {
            let packed = path.with_file_name(PACKED);
            let name = path.file_name().unwrap_or_default();
            let moved = make_folder(&packed).and_then(|()| fs::rename(&path, packed.join(name)));
            moved.map_err(failed(&path))?;
        }
        crate::lock::reset(self.dir())?;
        self.mark(&self.label()?)
    }

    /// Comes before anything is written in the folder. Returns a note that the disk has not taken yet.
    pub fn unpack(&self) -> Result<Option<KeysNote>> {
        match self.packing()? {
            Packing::None => {}
            Packing::CopiedAgain => drop(self.remove_packaging()),
            Packing::ToUnpack => {
                self.keys_note()?.write()?;
                self.mark(UNPACKING)?;
                for dir in self.homes() {
                    for path in list(&dir.join(PACKED))? {
                        let to = dir.join(path.file_name().unwrap_or_default());
                        fs::rename(&path, to).map_err(failed(&path))?;
                    }
                    sync(&dir)?;
                }
                self.remove_packaging()?;
                remove(&self.data().join(UNPACKING))?;
                sync(&self.data())?;
            }
        }
        // Neither a full disk nor a copy that is still under way may keep the node down.
        Ok(self.keys_note().ok().filter(|it| !it.is_written() && it.write().is_err()))
    }

    /// Fails if [`Self::unpack`] would refuse the folder.
    pub fn check_packing(&self) -> Result<()> {
        self.packing().map(drop)
    }

    /// Where the files of `dir`, which is the log's or the store's, are now.
    pub fn place_of(&self, dir: &Path) -> Result<PathBuf> {
        let packed = dir.join(PACKED);
        Ok(if exists(&packed)? && self.own_files()?.is_empty() { packed } else { dir.into() })
    }

    fn packing(&self) -> Result<Packing> {
        let (labels, is_unpacking) = (self.labels()?, exists(&self.data().join(UNPACKING))?);
        let [log, store, data] = self.homes().map(|dir| exists(&dir.join(PACKED)));
        let is_packed = log? || store? || data?;
        let is_plain = labels.is_empty() && !is_packed && !is_unpacking;
        let is_foreign = || self.keys_note().is_ok_and(|it| it.is_another_clusters());
        if is_plain && (!is_foreign() || self.own_files()?.is_empty()) {
            return Ok(Packing::None);
        }
        let (mut leftovers, own_label) = (self.own_files()?, self.data().join(self.label()?));
        leftovers.extend(self.is_removed()?.then(|| self.removal_mark()));
        if labels.len() > 1 {
            leftovers.extend(labels.into_iter().filter(|it| *it != own_label));
        } else if leftovers.is_empty() || is_unpacking && self.has_run_with_its_keys()? {
            return Ok(Packing::ToUnpack);
        } else if labels.iter().all(|it| *it == own_label) && self.has_run_with_its_keys()? {
            return Ok(Packing::CopiedAgain);
        }
        leftovers.sort();
        let name = |it: &PathBuf| it.strip_prefix(self.dir()).unwrap_or(it).display().to_string();
        let leftovers = Vec::from_iter(leftovers.iter().take(LEFTOVERS_NAMED_MAX).map(name));
        Err(ConfigError::Leftovers { dir: self.dir().into(), leftovers: leftovers.join(", ") })
    }

    fn homes(&self) -> [PathBuf; 3] {
        [self.data().join("log"), self.data().join("store"), self.data()]
    }

    /// What `data/` holds under the names that a running node changes.
    fn own_files(&self) -> Result<Vec<PathBuf>> {
        let is_own = |path: &PathBuf| {
            let is_named = |name: &&str| path.ends_with(name);
            !(SHIPPED_IN_PLACE.iter().chain(&[PACKED, UNPACKING]).chain(&Self::SCRATCH).any(is_named)
                // With its draft.
                || path.with_extension("").ends_with(UNPACKED)
                || is_label(path)
                || holds_nothing(path))
        };
        let mut paths = Vec::new();
        for dir in self.homes() {
            paths.extend(list(&dir)?.into_iter().filter(is_own));
        }
        Ok(paths)
    }

    fn labels(&self) -> Result<Vec<PathBuf>> {
        Ok(list(&self.data())?.into_iter().filter(|it| is_label(it)).collect())
    }

    fn label(&self) -> Result<String> {
        Ok(format!("{LABEL}{}", self.stamp(NODE_CERTIFICATE)?))
    }

    /// No two nodes have the same, whatever their ids and clusters, nor do two clusters.
    fn stamp(&self, certificate: &str) -> Result<String> {
        let path = self.keys().join(certificate);
        Ok(certificate_stamp(&fs::read(&path).map_err(failed(&path))?))
    }

    fn has_run_with_its_keys(&self) -> Result<bool> {
        Ok(self.keys_note()?.is_own())
    }

    fn keys_note(&self) -> Result<KeysNote> {
        let stamps = [self.stamp(NODE_CERTIFICATE)?, self.stamp(AUTHORITY_CERTIFICATE)?];
        Ok(KeysNote { path: self.data().join(UNPACKED), stamps })
    }

    /// Durably makes an empty file in `data/`.
    fn mark(&self, name: &str) -> Result<()> {
        let path = self.data().join(name);
        make_folder(&self.data()).and_then(|()| File::create(&path)).map_err(failed(&path))?;
        sync(&self.data())
    }

    fn remove_packaging(&self) -> Result<()> {
        for packed in self.homes().map(|dir| dir.join(PACKED)) {
            unless_absent(fs::remove_dir_all(&packed), &packed)?;
        }
        self.labels()?.iter().try_for_each(|it| remove(it))
    }
}

fn inverted(stamp: &str) -> String {
    stamp.chars().filter_map(|digit| char::from_digit(15 - digit.to_digit(16)?, 16)).collect()
}

fn is_label(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(LABEL))
}

/// A new volume, or its own folder for lost files.
fn holds_nothing(path: &Path) -> bool {
    let is_volumes_own = |path: &Path| path.ends_with("lost+found");
    let is_empty =
        |mut dir: fs::ReadDir| dir.all(|it| it.is_ok_and(|it| is_volumes_own(&it.path())));
    is_volumes_own(path) || fs::read_dir(path).is_ok_and(is_empty)
}

fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    unless_absent(fs::read_dir(dir).and_then(|all| all.map(|it| Ok(it?.path())).collect()), dir)
}

fn exists(path: &Path) -> Result<bool> {
    path.try_exists().map_err(failed(path))
}

fn remove(path: &Path) -> Result<()> {
    unless_absent(fs::remove_file(path), path)
}

fn sync(dir: &Path) -> Result<()> {
    unless_absent(File::open(dir).and_then(|dir| dir.sync_all()), dir)
}

fn unless_absent<T: Default>(result: io::Result<T>, path: &Path) -> Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result.map_err(failed(path)),
    }
}
