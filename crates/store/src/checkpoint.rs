//! Copies of a store that cost no space, because parts never change and can be hard-linked.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use forewarn_disk::{Disk, DiskModel};
use forewarn_types::Position;
use forewarn_types::wire::DecodeError;

use crate::manifest::{self, Manifest};
use crate::page::{PageFile, PageReader, page_bytes};
use crate::{Error, Result};

/// The files of a closed store. Copied to any folder, they open as that store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub position: Position,
    /// See [`Self::hollow`].
    pub is_hollow: bool,
    /// Names and sizes. The manifest is last. The rest have random names and never change, so a
    /// file of the same name on another node need not be copied again.
    pub files: Vec<(String, u64)>,
}

impl Checkpoint {
    /// Lists the closed store in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(Self::of(&Manifest::read(dir)?))
    }

    /// Makes `to` a durable copy of the closed store in `from`, which is only read. Parts are
    /// hard-linked, or copied if `to` is on another file system or they are another user's.
    pub fn link(from: &Path, to: &Path) -> Result<Self> {
        Self::write(&Disk::new(DiskModel::None)?, &Manifest::read(from)?, from, to)
    }

    /// Makes `dir` a *hollow* store, and removes any parts from it. That is listed and copied like any
    /// other, but cannot be opened. After a crash, call it again.
    pub fn hollow(dir: &Path) -> Result<()> {
        let manifest = Manifest { position: manifest::HOLLOW, ..Manifest::default() };
        if !Self::read(dir).is_ok_and(|it| it.is_hollow) {
            fs::create_dir_all(dir).map_err(Error::io(dir))?;
            manifest.write_first(&Disk::cached()?, dir)?;
        }
        manifest.remove_garbage(dir)
    }

    pub(crate) fn write(disk: &Disk, manifest: &Manifest, from: &Path, to: &Path) -> Result<Self> {
        Manifest::prepare(to)?;
        // An earlier attempt may have been cut short.
        Manifest::default().remove_garbage(to)?;
        for (name, _) in manifest.files() {
            let (source, copy) = (from.join(&name), to.join(&name));
            match fs::hard_link(&source, &copy) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::CrossesDevices | ErrorKind::PermissionDenied
                    ) =>
                {
                    fs::copy(&source, &copy)
                        .and_then(|_| File::open(&copy)?.sync_all())
                        .map_err(Error::io(&copy))?
                }
                linked => linked.map_err(Error::io(&source))?,
            }
        }
        manifest.write_first(disk, to)?;
        Ok(Self::of(manifest))
    }

    pub(crate) fn of(manifest: &Manifest) -> Self {
        let itself = (manifest::FILE_NAME.into(), manifest.encode().len() as u64);
        let (position, files) = (manifest.position, manifest.files().chain([itself]).collect());
        Self { position, is_hollow: position == manifest::HOLLOW, files }
    }
}

/// Checks every page of one part, whose file's name must still start with its id. `pace` is told
/// each page's length.
pub fn check_part(disk: &Disk, path: &Path, mut pace: impl FnMut(u64)) -> Result<()> {
    const CHUNK_BYTES: usize = 1 << 20;
    let id = path.file_prefix().and_then(|id| u64::from_str_radix(id.to_str()?, 16).ok());
    let id = id.ok_or(DecodeError("not the name of a part")).map_err(Error::damaged(path, 0))?;
    let file = PageFile { id, file: disk.open(path)? };
    let mut pages = PageReader::new(0..file.file.size()?);
    while pages.advance(disk, &file, CHUNK_BYTES)? {
        pace(page_bytes(pages.payload().len()) as u64);
    }
    Ok(())
}
