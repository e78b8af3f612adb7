//! The calls that a process makes of a simulated volume. They fail with the kernel's own codes.

use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use rustix::io::Errno;

use super::tree::{Body, Node, walk};
use super::{Memory, State};
use crate::fault::naming;
use crate::volume::{Pins, unless_absent};
use crate::{Access, Handle, Stat, Volume};

pub struct View(pub Memory, pub Pins<Node>);

struct Open(Memory, Node);

/// A name in a folder, and what it leads to.
pub struct Place {
    pub folder: Node,
    pub name: OsString,
    pub node: Option<Node>,
}

impl State {
    fn check_alive(&self) -> io::Result<()> {
        if self.is_dead { Err(io::Error::other("the process is dead")) } else { Ok(()) }
    }

    /// Comes before each call that changes anything.
    fn begin_change(&mut self) -> io::Result<()> {
        self.is_dead |= self.changes_left == Some(0);
        self.changes_left = self.changes_left.map(|left| left.saturating_sub(1));
        self.check_alive()?;
        if self.faults.is_read_only { Err(Errno::ROFS.into()) } else { Ok(()) }
    }

    /// Returns how many of `bytes` there was room for.
    fn take_room(&mut self, bytes: usize) -> usize {
        let Some(room) = &mut self.faults.room_bytes else { return bytes };
        let taken = bytes.min(*room);
        *room -= taken;
        taken
    }

    fn add(&mut self, place: Place, node: impl FnOnce(&mut Self) -> Node) -> io::Result<Node> {
        if place.node.is_some() {
            return Err(Errno::EXIST.into());
        }
        self.begin_change()?;
        if self.faults.room_bytes == Some(0) {
            return Err(Errno::NOSPC.into());
        }
        let node = node(self);
        self.unsynced.make(vec![(place.folder, place.name, Some(node.clone()))]);
        Ok(node)
    }

    fn create(&mut self, place: Place, body: Body) -> io::Result<Node> {
        let device = place.folder.id.device;
        self.add(place, |state| state.inode(device, None, body))
    }
}

impl View {
    pub(super) fn find(&self, state: &State, path: &Path) -> io::Result<Node> {
        let (start, rest) = self.1.find(path).unwrap_or((&state.root, path));
        walk(&state.root, start, rest)
    }

    pub(super) fn place(&self, state: &State, path: &Path) -> io::Result<Place> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::EXIST)?;
        let folder = self.find(state, parent)?;
        if folder.folder()?.is_removed {
            return Err(Errno::NOENT.into());
        }
        Ok(Place { node: folder.child(name)?, folder, name: name.into() })
    }

    fn call<T>(
        &self,
        path: &Path,
        call: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.0.0.lock();
        state.check_alive().and_then(|()| call(&mut state)).map_err(naming(path))
    }

    /// What `from` leads to, and both places, which must be on one volume.
    fn ends(&self, state: &State, from: &Path, to: &Path) -> io::Result<(Node, Place, Place)> {
        let (from, to) = (self.place(state, from)?, self.place(state, to)?);
        let node = from.node.clone().ok_or(Errno::NOENT)?;
        if node.id.device == to.folder.id.device {
            Ok((node, from, to))
        } else {
            Err(Errno::XDEV.into())
        }
    }

    fn remove(&self, path: &Path, is_folder: bool) -> io::Result<()> {
        self.call(path, |state| {
            let Place { folder, name, node } = self.place(state, path)?;
            let node = node.ok_or(Errno::NOENT)?;
            state.begin_change()?;
            displace(&node, is_folder)?;
            state.unsynced.make(vec![(folder, name, None)]);
            Ok(())
        })
    }
}

/// For a `node` that is about to lose its name.
fn displace(node: &Node, is_folder: bool) -> io::Result<()> {
    if !is_folder {
        return node.folder().map_or(Ok(()), |_| Err(Errno::ISDIR.into()));
    }
    let mut folder = node.folder()?;
    folder.is_removed = folder.names.is_empty() && folder.mounted.is_none();
    if folder.is_removed { Ok(()) } else { Err(Errno::NOTEMPTY.into()) }
}

impl Volume for View {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn Handle>> {
        self.call(path, |state| {
            let node = match (unless_absent(self.find(state, path))?, access) {
                (Some(node), Access::Read | Access::ReadDirect) => node,
                (Some(node), _) => {
                    state.begin_change()?;
                    let length = if access == Access::Create { 0 } else { node.file()?.len() };
                    node.file()?.set_len(length);
                    node
                }
                (None, Access::Create | Access::Overwrite) => {
                    state.create(self.place(state, path)?, Body::File(Default::default()))?
                }
                (None, _) => return Err(Errno::NOENT.into()),
            };
            Ok(Box::new(Open(self.0.clone(), node)) as _)
        })
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.call(dir, |state| {
            let id = self.find(state, dir)?.id;
            state.begin_change()?;
            if state.faults.fails_syncs {
                return Err(Errno::IO.into());
            }
            state.unsynced.sync(|(folder, ..)| folder.id == id);
            Ok(())
        })
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<OsString>> {
        self.call(dir, |state| Ok(self.find(state, dir)?.folder()?.names.keys().cloned().collect()))
    }

    fn stat(&self, path: &Path) -> io::Result<Option<Stat>> {
        self.call(path, |state| unless_absent(self.find(state, path).map(|it| it.stat())))
    }

    fn stat_link(&self, path: &Path) -> io::Result<Option<Stat>> {
        self.call(path, |state| match self.place(state, path).ok().and_then(|it| it.node) {
            Some(node) if !matches!(node.body, Body::Folder(_)) => Ok(Some(node.stat())),
            _ => unless_absent(self.find(state, path).map(|it| it.stat())),
        })
    }

    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        self.call(path, |state| match &self.place(state, path)?.node.ok_or(Errno::NOENT)?.body {
            Body::Link(target) => Ok(target.clone()),
            _ => Err(Errno::INVAL.into()),
        })
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        let (view, mut whole) = (self.0.view(), PathBuf::from("/"));
        view.call(path, |state| view.find(state, path))?;
        for part in path.components() {
            if part == Component::ParentDir {
                whole.pop();
            } else if let Ok(target) = view.read_link(&whole.join(part)) {
                whole = view.canonicalize(&whole.join(target))?;
            } else {
                whole.push(part);
            }
        }
        Ok(whole)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let body = Body::Folder(Default::default());
        self.call(dir, |state| state.create(self.place(state, dir)?, body).map(drop))
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(to, |state| {
            let (node, _, to) = self.ends(state, from, to)?;
            state.add(to, |_| node).map(drop)
        })
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        let body = Body::Link(target.into());
        self.call(link, |state| state.create(self.place(state, link)?, body).map(drop))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(to, |state| {
            let (node, from, to) = self.ends(state, from, to)?;
            state.begin_change()?;
            match &to.node {
                Some(old) if old.id == node.id => return Ok(()),
                Some(old) => displace(old, matches!(node.body, Body::Folder(_)))?,
                None => {}
            }
            state
                .unsynced
                .make(vec![(from.folder, from.name, None), (to.folder, to.name, Some(node))]);
            Ok(())
        })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        unless_absent(self.remove(path, false)).map(drop)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.remove(dir, true)
    }

    fn pinned(&self, dir: &Path) -> io::Result<Arc<dyn Volume>> {
        let folder = self.call(dir, |state| self.find(state, dir))?;
        Ok(Arc::new(Self(self.0.clone(), self.1.with(dir, folder.id, folder))))
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.1.check(&self.0.view())
    }
}

impl Handle for Open {
    fn stat(&self) -> io::Result<Stat> {
        self.0.0.lock().check_alive().map(|()| self.1.stat())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let (state, file) = (self.0.0.lock(), self.1.file()?);
        state.check_alive()?;
        let read = file.read(offset as usize, bytes.len()).filter(|_| !state.faults.fails_reads);
        let read = read.ok_or(Errno::IO)?;
        bytes[..read.len()].copy_from_slice(read);
        Ok(read.len())
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let is_whole = self.read_at(bytes, offset)? == bytes.len();
        if is_whole { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// On a full volume, it writes as much as fits.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut state, mut file) = (self.0.0.lock(), self.1.file()?);
        state.begin_change()?;
        let growth = (offset as usize + bytes.len()).saturating_sub(file.len()).min(bytes.len());
        let lacking = growth - state.take_room(growth);
        match file.write(&bytes[..bytes.len() - lacking], offset as usize) {
            false => Err(Errno::IO.into()),
            true if lacking > 0 => Err(Errno::NOSPC.into()),
            true => Ok(()),
        }
    }

    fn set_len(&self, length: u64) -> io::Result<()> {
        let (mut state, mut file) = (self.0.0.lock(), self.1.file()?);
        state.begin_change()?;
        let freed = file.len().saturating_sub(length as usize);
        state.faults.room_bytes.iter_mut().for_each(|room| *room += freed);
        file.set_len(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut state, mut file) = (self.0.0.lock(), self.1.file()?);
        state.begin_change()?;
        if state.faults.fails_syncs {
            file.fail_sync(&mut state.rng);
            return Err(Errno::IO.into());
        }
        file.sync();
        Ok(())
    }

    fn uncache_before(&self, offset: u64) {
        if let Ok(mut file) = self.1.file() {
            file.uncache_before(offset as usize);
        }
    }

    fn real(&self) -> Option<&std::fs::File> {
        None
    }
}

impl fmt::Debug for View {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a simulated volume")
    }
}

impl fmt::Debug for Open {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.1.id.fmt(formatter)
    }
}
