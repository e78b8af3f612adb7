//! Looking at, and completing, a closed store's folder.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use forewarn_disk::{Disk, Volume};
use forewarn_recovery::{Context, Result};
use forewarn_store::Checkpoint;

use crate::failures::of_store;
use crate::protocol::{Listing, Part};

pub const MANIFEST: &str = "manifest";

pub fn parts(checkpoint: Checkpoint) -> Vec<Part> {
    let parts = checkpoint.files.into_iter().filter(|(name, _)| name != MANIFEST);
    parts.map(|(name, bytes)| Part { name, bytes }).collect()
}

pub fn listing(dir: &Path) -> Result<Listing> {
    let parts = parts(Checkpoint::read(dir).map_err(of_store)?);
    Ok(Listing { manifest: fs::read(dir.join(MANIFEST))?.into(), parts })
}

pub fn holds(dir: &Path, part: &Part) -> bool {
    fs::metadata(dir.join(&part.name)).is_ok_and(|file| file.len() == part.bytes)
}

pub fn lacking(dir: &Path, parts: &[Part]) -> Vec<Part> {
    parts.iter().filter(|part| !holds(dir, part)).cloned().collect()
}

/// Durably gives `dir` hard links to the `parts` in `from`. Another file of that name may be unsound,
/// or the last copy, so it is replaced in one step.
pub fn link(disk: &Disk, from: &Path, dir: &Path, parts: &[Part]) -> Result<()> {
    fs::create_dir_all(dir).context(format_args!("cannot create {}", dir.display()))?;
    let draft = dir.join("link.tmp");
    for Part { name, .. } in parts {
        let (source, path) = (from.join(name), dir.join(name));
        if !is_same_file(&source, &path) {
            remove(disk, &draft)?;
            fs::hard_link(source, &draft)
                .and_then(|()| fs::rename(&draft, &path))
                .context(format_args!("cannot link {}", path.display()))?;
        }
    }
    // A rename onto the same file leaves it, and not every volume can tell that beforehand.
    remove(disk, &draft)?;
    disk.sync_dir(dir)?;
    Ok(disk.sync_dir(dir.join(".."))?)
}

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    let id = |path: &Path| path.metadata().map(|file| (file.dev(), file.ino())).ok();
    id(one).is_some_and(|one| Some(one) == id(other))
}

/// Makes `dir` the listed store. The manifest goes last, so it never names a part that is absent.
pub fn assemble(disk: &Disk, from: &Path, dir: &Path, listing: &Listing) -> Result<()> {
    link(disk, from, dir, &listing.parts)?;
    Ok(disk.replace(dir.join(MANIFEST), &listing.manifest)?)
}

/// Removes a file, if it is there.
pub fn remove(disk: &Disk, path: &Path) -> Result<()> {
    in_place(disk, path, Volume::remove_file)
}

/// Removes the files in `dir` but the `kept`. Folders stay: one that a second copy by root has left
/// could not be removed.
pub fn remove_files(disk: &Disk, dir: &Path, kept: &[&str]) -> Result<()> {
    let entries = fs::create_dir_all(dir).and_then(|()| fs::read_dir(dir));
    for entry in entries.context(format_args!("cannot list {}", dir.display()))? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() && !kept.iter().any(|name| entry.file_name() == **name) {
            remove(disk, &entry.path())?;
        }
    }
    Ok(())
}

/// Removes a folder, if it is there.
pub fn remove_all(disk: &Disk, dir: &Path) -> Result<()> {
    in_place(disk, dir, Volume::remove_dir_all)
}

/// Removes the folders in which segments were being written anew. A run
/// that ends meanwhile leaves one, and the next may have no cause to write that segment.
pub fn remove_rebuilds(disk: &Disk, dir: &Path) -> Result<()> {
    for file in fs::read_dir(dir)? {
        let file = file?;
        if file.file_name().to_str().is_some_and(|it| it.ends_with(".log.new")) {
            remove_all(disk, &file.path())?;
        }
    }
    Ok(())
}

/// The caller may have judged `path` by what it found there in another folder.
fn in_place<'a>(
    disk: &'a Disk,
    path: &Path,
    remove: fn(&(dyn Volume + 'a), &Path) -> std::io::Result<()>,
) -> Result<()> {
    let volume = disk.volume();
    volume.check_in_place().and_then(|()| remove(volume, path)).context("cannot remove a file")
}
