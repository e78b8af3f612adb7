//! Storage in memory, with faults.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::Objects;

#[derive(Default)]
pub struct Memory(Mutex<Shelf>);

#[derive(Default)]
pub struct Shelf {
    pub objects: BTreeMap<String, Bytes>,
    pub requests: u64,
    pub written_bytes: usize,
    pub is_away: bool,
    pub is_full: bool,
    /// It says that it has stored an object, and has not.
    pub drops_writes: bool,
    /// The request of this number takes effect, and its answer is lost.
    pub fails_at: u64,
    /// How long a get or a put of so many bytes takes.
    pub delay: Option<fn(usize) -> std::time::Duration>,
    /// No request after this one arrives, as when the asker has lost its power.
    pub ends_at: Option<u64>,
    /// Sees each request first, with its object's or folder's name, and the objects as they are.
    pub mishap: Option<Box<Mishaps>>,
}

type Mishaps = dyn FnMut(Verb, &str, &BTreeMap<String, Bytes>) -> Option<Mishap> + Send;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    Put,
    List,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// The request fails, with no effect.
    Refused,
    /// It takes effect, and its answer is lost.
    Unanswered,
    /// It is made again, as after a lost answer, and the second answer comes.
    Repeated,
    /// It is answered as if nothing were stored: a false 404, an empty listing, or a write that is not kept.
    Blank,
}

impl Memory {
    pub fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock()
    }

    fn wait(&self, bytes: usize) {
        let delay = self.shelf().delay;
        delay.into_iter().for_each(|delay| std::thread::sleep(delay(bytes)));
    }

    fn call<T>(
        &self,
        verb: Verb,
        name: &str,
        request: impl Fn(&mut Shelf) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut shelf = self.shelf();
        shelf.requests += 1;
        if shelf.is_away || shelf.ends_at.is_some_and(|last| shelf.requests > last) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let Shelf { mishap, objects, .. } = &mut *shelf;
        let answer = match mishap.as_mut().and_then(|it| it(verb, name, objects)) {
            None => request(&mut shelf),
            Some(Mishap::Refused) => Err(io::Error::other("the request is refused")),
            Some(Mishap::Unanswered) => {
                request(&mut shelf).and(Err(ErrorKind::ConnectionReset.into()))
            }
            Some(Mishap::Repeated) => request(&mut shelf).and_then(|_| request(&mut shelf)),
            Some(Mishap::Blank) => request(&mut Shelf::default()),
        };
        if shelf.requests == shelf.fails_at { Err(ErrorKind::TimedOut.into()) } else { answer }
    }
}

impl Shelf {
    fn put(&mut self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        self.written_bytes += bytes.len();
        self.objects.extend((!self.drops_writes).then(|| (name.into(), bytes)));
        Ok(())
    }
}

impl Objects for Memory {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let cut = |it: &Bytes| {
            it.slice(it.len().min(range.start as usize)..it.len().min(range.end as usize))
        };
        self.call(Verb::Get, name, |shelf| Ok(shelf.objects.get(name).map(cut)))
            .inspect(|it| self.wait(it.as_ref().map_or(0, Bytes::len)))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.wait(bytes.len());
        self.call(Verb::Put, name, |shelf| match shelf.objects.contains_key(name) {
            true => Ok(false),
            false => shelf.put(name, bytes.clone()).map(|()| true),
        })
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.call(Verb::Put, name, |shelf| shelf.put(name, bytes.clone()))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call(Verb::List, folder, |shelf| {
            let names = shelf.objects.keys().filter_map(|it| it.rsplit_once('/'));
            Ok(names.filter(|it| it.0 == folder).map(|it| it.1.into()).collect())
        })
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        self.call(Verb::List, folder, |shelf| {
            let within = shelf.objects.keys().filter_map(|it| it.strip_prefix(&prefix));
            let mut names = Vec::from_iter(within.filter_map(|it| Some(it.split_once('/')?.0)));
            names.dedup();
            Ok(names.into_iter().map(String::from).collect())
        })
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.call(Verb::Delete, name, |shelf| Ok(shelf.objects.remove(name))).map(drop)
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("memory")
    }
}
