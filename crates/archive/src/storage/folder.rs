//! Objects as files. Each call opens the root, works through that descriptor, and fails if the root's path has
//! come to lead elsewhere. So the root is never made, and a folder that is away never passes for an empty one.
//! Nothing stays open between calls, so its volume can be unmounted.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Component, Path};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use forewarn_disk::{Access, Disk, Fault, FileId, Kind, Volume};

use super::{Backend, Storage};
use crate::Objects;

/// A file is written as `NAME#NUMBER` first.
const DRAFT_MARK: char = '#';
/// Far longer than any deadline.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(3600);

#[derive(Clone)]
struct Folder {
    root: Arc<Path>,
    /// See [`Objects::bound`]. With when it was made, since a removed folder's id is used again.
    bound_to: Option<Arc<OnceLock<(FileId, u64)>>>,
    disk: Disk,
}

/// The objects under `root`, which is absolute. No call takes longer than `deadline`.
pub fn folder(root: &Path, deadline: Duration) -> io::Result<Arc<dyn Objects>> {
    let folder = Folder { root: root.into(), bound_to: None, disk: Disk::plain() };
    Storage::start(root.display().to_string(), folder, deadline)
}

/// systemd applies `ReadWritePaths` only when it starts the unit, and only to folders that exist then.
pub fn with_advice(error: io::Error) -> io::Error {
    if error.kind() != ErrorKind::ReadOnlyFilesystem {
        return error;
    }
    io::Error::other(format!(
        "it cannot be written (under systemd, list it in ReadWritePaths, and run `systemctl restart \
         forewarn` once it exists): {error}"
    ))
}

fn unless<T>(kind: ErrorKind, outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == kind { Ok(None) } else { Err(error) })
}

impl Folder {
    /// Gives `work` the path of `name`, which a peer may have sent.
    async fn at<T: Send + 'static>(
        self,
        name: String,
        work: impl FnOnce(&dyn Volume, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if !Path::new(&name).components().all(|it| matches!(it, Component::Normal(_))) {
            return Err(io::Error::other("that is no object's name"));
        }
        let run = move || {
            let volume = self.disk.volume().pinned(&self.root)?;
            let root = volume.stat(&self.root)?.ok_or(ErrorKind::NotFound)?;
            let found = (root.id, root.born_ns);
            if self.bound_to.is_some_and(|it| *it.get_or_init(|| found) != found) {
                return Err(io::Error::other("it has been unmounted, or another folder is there"));
            }
            let outcome = work(&*volume, &self.root.join(name));
            volume.check_in_place().and(outcome)
        };
        tokio::task::spawn_blocking(run).await?.map_err(with_advice)
    }
}

/// Durably. Other users cannot enter those in a home, unless an operator lets them. But another user's cluster
/// in the same place must read the heads, which hold no payment.
fn make_folder(volume: &dyn Volume, root: &Path, dir: &Path) -> io::Result<()> {
    let (false, Some(parent)) = (volume.exists(dir)?, dir.parent()) else { return Ok(()) };
    make_folder(volume, root, parent)?;
    let is_private = parent.parent() == Some(root) && !dir.ends_with("heads");
    if unless(ErrorKind::AlreadyExists, volume.create_dir(dir))?.is_some() && is_private {
        // Some file systems have no modes.
        let closed = dir.metadata().map(|it| Permissions::from_mode(it.mode() & !0o007));
        let _ = closed.and_then(|it| fs::set_permissions(dir, it));
    }
    volume.sync_dir(parent)
}

impl Backend for Folder {
    const IS_FOLDER: bool = true;

    fn may_pass(error: &io::Error) -> bool {
        matches!(Fault::of(error), Some(Fault::Unreadable | Fault::Hung))
            || matches!(error.kind(), ErrorKind::StaleNetworkFileHandle | ErrorKind::Interrupted)
    }

    async fn get(self, name: String, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let read = move |volume: &dyn Volume, path: &Path| {
            let Some(file) = unless(ErrorKind::NotFound, volume.open(path, Access::Read))? else {
                return Ok(None);
            };
            let length = range.end.min(file.stat()?.bytes).saturating_sub(range.start);
            let mut bytes = vec![0; length as usize];
            file.read_exact_at(&mut bytes, range.start).map(|()| Some(bytes.into()))
        };
        self.at(name, read).await
    }

    async fn put(self, name: String, bytes: Bytes, replaces: bool) -> io::Result<bool> {
        let root = self.root.clone();
        let draft = root.join(format!("{name}{DRAFT_MARK}{}", rand::random::<u64>()));
        let write = move |volume: &dyn Volume, path: &Path| {
            let dir = path.parent().expect("it is in the root");
            make_folder(volume, &root, dir)?;
            let file = volume.open(&draft, Access::Create)?;
            let written = file.write_all_at(&bytes, 0).and_then(|()| file.sync());
            drop(file);
            let placed = written.and_then(|()| match replaces {
                true => volume.rename(&draft, path).map(Some),
                false => unless(ErrorKind::AlreadyExists, volume.hard_link(&draft, path)),
            });
            let _ = volume.remove_file(&draft);
            // Even if it was there, since its writer may have been killed just then.
            placed.and_then(|it| volume.sync_dir(dir).map(|()| it.is_some()))
        };
        self.at(name, write).await
    }

    async fn list(self, folder: String, of_folders: bool) -> io::Result<Vec<String>> {
        let list = move |volume: &dyn Volume, dir: &Path| {
            let all = unless(ErrorKind::NotFound, volume.list(dir))?.unwrap_or_default();
            // One that cannot be looked at is in both listings. Whoever needs it meets the error.
            let is_wanted = |name: &String| match volume.stat(&dir.join(name)) {
                Ok(Some(found)) => (found.kind == Kind::Folder) == of_folders,
                Ok(None) | Err(_) => true,
            };
            let names = all.into_iter().filter_map(|it| it.into_string().ok());
            Ok(names.filter(|it| !it.contains(DRAFT_MARK)).filter(is_wanted).collect())
        };
        self.at(folder, list).await
    }

    async fn delete(self, name: String) -> io::Result<()> {
        self.at(name, |volume, path| volume.remove_file(path)).await
    }

    async fn tidy(self, folder: String) -> io::Result<()> {
        let sweep = |volume: &dyn Volume, dir: &Path| {
            for name in volume.list(dir).unwrap_or_default() {
                let path = dir.join(&name);
                let age = || path.symlink_metadata().ok()?.modified().ok()?.elapsed().ok();
                if name.to_string_lossy().contains(DRAFT_MARK) && age() > Some(DRAFT_AGE_MAX) {
                    let _ = volume.remove_file(&path);
                }
            }
            Ok(())
        };
        self.at(folder, sweep).await
    }

    fn bound(&self) -> Option<Self> {
        Some(Self { bound_to: Some(Arc::default()), ..self.clone() })
    }
}
