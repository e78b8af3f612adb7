//! Files and folders, and the changes to names that a power cut may undo.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;

use super::contents::Contents;
use crate::{FileId, Kind, Stat};

const LINKS_MAX: usize = 8;

pub type Node = Arc<Inode>;
type Names = BTreeMap<OsString, Node>;

pub struct Inode {
    pub id: FileId,
    pub born_ns: u64,
    pub body: Body,
}

pub enum Body {
    File(Mutex<Contents>),
    Folder(Mutex<Folder>),
    Link(PathBuf),
}

#[derive(Default)]
pub struct Folder {
    pub names: Names,
    pub durable: Names,
    /// The root of the volume that hides this folder.
    pub mounted: Option<Node>,
    pub is_removed: bool,
}

/// A name in a folder, and what it now leads to.
pub type Edit = (Node, OsString, Option<Node>);

/// The changes to names that are not durable yet, oldest first. Each is atomic. One never outlasts an
/// earlier one of the same name, but otherwise they reach the device in any order.
#[derive(Default)]
pub struct Unsynced(Vec<Vec<Edit>>);

impl Inode {
    pub fn stat(&self) -> Stat {
        let (kind, bytes) = match &self.body {
            Body::File(contents) => (Kind::File, contents.lock().len() as u64),
            Body::Folder(_) => (Kind::Folder, 0),
            Body::Link(_) => (Kind::Link, 0),
        };
        Stat { kind, bytes, id: self.id, born_ns: self.born_ns }
    }

    pub fn folder(&self) -> io::Result<MutexGuard<'_, Folder>> {
        if let Body::Folder(it) = &self.body { Ok(it.lock()) } else { Err(Errno::NOTDIR.into()) }
    }

    pub fn file(&self) -> io::Result<MutexGuard<'_, Contents>> {
        if let Body::File(it) = &self.body { Ok(it.lock()) } else { Err(Errno::ISDIR.into()) }
    }

    pub fn child(&self, name: &OsStr) -> io::Result<Option<Node>> {
        Ok(self.folder()?.names.get(name).cloned())
    }

    /// Visits this and all below it, hidden or not, once each. A folder comes before what is in it.
    pub fn visit(self: &Node, visit: &mut impl FnMut(&Node)) {
        let (mut left, mut seen) = (vec![self.clone()], BTreeSet::new());
        while let Some(node) = left.pop() {
            if seen.insert(node.id) {
                visit(&node);
            }
            if let Body::Folder(folder) = &node.body {
                let folder = folder.lock();
                left.extend(folder.names.values().chain(&folder.mounted).cloned());
            }
        }
    }

    /// Itself, unless a volume is mounted over it.
    pub fn visible(self: Node) -> Node {
        let Body::Folder(folder) = &self.body else { return self };
        let mounted = folder.lock().mounted.clone();
        mounted.map_or(self, Inode::visible)
    }

    /// What is durable of this and all below it. `make` gives each new body its inode.
    pub fn copy(
        &self,
        copies: &mut BTreeMap<FileId, Node>,
        make: &mut impl FnMut(&Self, Body) -> Node,
    ) -> Node {
        if let Some(copy) = copies.get(&self.id) {
            return copy.clone();
        }
        let body = match &self.body {
            Body::File(contents) => Body::File(contents.lock().durable().into()),
            Body::Link(target) => Body::Link(target.clone()),
            Body::Folder(folder) => {
                let mut names = folder.lock().durable.clone();
                names.values_mut().for_each(|it| *it = it.clone().visible().copy(copies, make));
                Body::Folder(Folder { durable: names.clone(), names, ..Folder::default() }.into())
            }
        };
        copies.entry(self.id).or_insert(make(self, body)).clone()
    }
}

/// What `path` leads to from the folder `start`, through any link.
pub fn walk(root: &Node, start: &Node, path: &Path) -> io::Result<Node> {
    let mut way = vec![start.clone()];
    walk_on(root, &mut way, path, LINKS_MAX)?;
    Ok(way.pop().expect("the way has a start"))
}

fn walk_on(root: &Node, way: &mut Vec<Node>, path: &Path, links: usize) -> io::Result<()> {
    for part in path.components() {
        match part {
            Component::RootDir => *way = vec![root.clone()],
            Component::ParentDir => way.truncate(1.max(way.len() - 1)),
            Component::Normal(name) => {
                let node = way[way.len() - 1].child(name)?.ok_or(Errno::NOENT)?;
                match &node.body {
                    Body::Link(to) => {
                        walk_on(root, way, to, links.checked_sub(1).ok_or(Errno::LOOP)?)?
                    }
                    _ => way.push(node.visible()),
                }
            }
            Component::CurDir | Component::Prefix(_) => {}
        }
    }
    Ok(())
}

impl Unsynced {
    /// Makes a change, as far as the page cache.
    pub fn make(&mut self, change: Vec<Edit>) {
        apply(&change, |folder| &mut folder.names);
        self.0.push(change);
    }

    pub fn sync(&mut self, is_synced: impl Fn(&Edit) -> bool) {
        let (mut names, mut synced) = (BTreeSet::new(), Vec::new());
        for at in (0..self.0.len()).rev() {
            if self.0[at].iter().any(|it| is_synced(it) || names.contains(&name(it))) {
                names.extend(self.0[at].iter().map(name));
                synced.push(self.0.remove(at));
            }
        }
        synced.iter().rev().for_each(|change| apply(change, |folder| &mut folder.durable));
    }

    /// Makes durable those that it `keeps`, and forgets the rest.
    pub fn cut_power(&mut self, mut keeps: impl FnMut() -> bool) {
        let mut lost = BTreeSet::new();
        for change in self.0.drain(..) {
            if keeps() && change.iter().all(|it| !lost.contains(&name(it))) {
                apply(&change, |folder| &mut folder.durable);
            } else {
                lost.extend(change.iter().map(name));
            }
        }
    }
}

fn name((folder, name, _): &Edit) -> (FileId, OsString) {
    (folder.id, name.clone())
}

fn apply(change: &[Edit], names: fn(&mut Folder) -> &mut Names) {
    for (folder, name, node) in change {
        let mut folder = folder.folder().expect("names are in folders");
        match node {
            Some(node) => names(&mut folder).insert(name.clone(), node.clone()),
            None => names(&mut folder).remove(name),
        };
    }
}
