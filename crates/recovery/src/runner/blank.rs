//! Files with bad sectors, without which a start cannot even tell what it lacks. Each gives way to a copy
//! with zeros for those sectors, which is repaired like any damage.
//!
//! Nothing here shows that a peer has what they held. So a segment stays among the log's remains, and is
//! read again, until the node has caught up.

use std::path::{Path, PathBuf};

use forewarn_disk::{Access, FailedRead, Priority};
use forewarn_log::{BadSectors, Log};

use crate::{Context, Loss, Result, Shared};

const READ_BYTES: u64 = 1 << 20;
const DRAFT_EXTENSION: &str = "blanked";

pub fn find(shared: &Shared, of_log: bool, manifests: &[PathBuf]) -> Option<PathBuf> {
    let (dir, volume) = (&shared.log_dir, shared.disk.volume());
    let is_unreadable =
        |path: &PathBuf| volume.open(path, Access::Read).is_ok() && volume.read(path).is_err();
    if !of_log {
        return manifests.iter().find(|it| is_unreadable(it)).cloned();
    }
    let is_in_use = |it: &FailedRead| it.path().starts_with(dir) && !Log::is_kept_unread(it.path());
    let segment = shared.disk.failing_reads(is_in_use).next().map(|read| read.path().into());
    let file = segment.or([dir.join("term"), Log::base_file(dir)].into_iter().find(is_unreadable));
    file.inspect(|_| shared.note_unread(true))
}

/// Does nothing if the file can be read again by the time that its copy is whole.
pub fn replace(shared: &Shared, file: &Path) -> Result<()> {
    let draft = file.with_added_extension(DRAFT_EXTENSION);
    replace_by(shared, file, &draft)
        .inspect_err(|_| drop(shared.disk.volume().remove_file(&draft)))
        .context(format_args!("cannot replace {}", file.display()))
}

fn replace_by(shared: &Shared, path: &Path, draft: &Path) -> Result<()> {
    let disk = &shared.disk;
    let (old, new) = (disk.open(path)?, disk.create(draft, Priority::Needed)?);
    let (size, copy) = (old.size()?, disk.open(draft)?);
    for offset in (0..size).step_by(READ_BYTES as usize) {
        let length = READ_BYTES.min(size - offset) as usize;
        let bytes = BadSectors::default().read_around(disk, &old, offset, length)?;
        new.write_all_at(&bytes, offset)?;
        new.sync()?;
        // On a device that fails every read, the old file is as good as any.
        disk.read_blocking(&copy, offset, length, Priority::Background)?;
    }
    // Asking the peers may have taken seconds, and a mark lasts until the node has caught up.
    if find(shared, path.starts_with(&shared.log_dir), &[path.into()]).as_deref() != Some(path) {
        return Ok(disk.volume().remove_file(draft)?);
    }
    shared.mark(Loss::BadSectors)?;
    Log::keep_unread(&shared.log_dir, disk, path)?;
    tracing::error!("{} has bad sectors; what they held will be copied from peers", path.display());
    disk.volume().rename(draft, path)?;
    Ok(disk.sync_dir(path.with_file_name("."))?)
}

/// Frees the room of copies that an earlier run began.
pub fn remove_drafts(Shared { disk, log_dir, .. }: &Shared) {
    let names = disk.volume().list(log_dir).unwrap_or_default();
    for file in names.iter().map(|name| log_dir.join(name)) {
        if file.extension().is_some_and(|it| it == DRAFT_EXTENSION) {
            let _ = disk.volume().remove_file(&file);
        }
    }
}

#[test]
fn a_file_whose_sectors_have_healed_meanwhile_is_not_blanked() {
    for heals in [false, true] {
        let (memory, dir) = (forewarn_disk::simulated::Memory::new(0), Path::new("/log"));
        let shared = Shared::new(memory.disk(), dir);
        Log::create_on(dir, &shared.disk, None).unwrap();
        let segment = dir.join(&shared.disk.volume().list(dir).unwrap()[0]);
        memory.spoil_sector(&segment, 0);
        assert!(Log::salvage(dir, shared.disk.clone()).is_err());
        assert_eq!(find(&shared, true, &[]).as_ref(), Some(&segment));
        if heals {
            memory.heal_sectors();
        }
        replace(&shared, &segment).unwrap();
        assert_eq!(shared.is_emptied(), !heals);
    }
}
