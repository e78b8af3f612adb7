//! Storage whose requests a test sees first, and may hold up.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;

use super::Verb;
use crate::Objects;

pub struct Watched<F>(pub Arc<dyn Objects>, pub F);

impl<F: Fn(Verb, &str)> Watched<F> {
    fn after(&self, verb: Verb, name: &str) -> &dyn Objects {
        self.1(verb, name);
        &*self.0
    }
}

impl<F: Fn(Verb, &str) + Send + Sync> Objects for Watched<F> {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.after(Verb::Get, name).get(name, range)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.after(Verb::Put, name).put_if_absent(name, bytes)
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.after(Verb::Put, name).replace(name, bytes)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.after(Verb::List, folder).list(folder)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.after(Verb::List, folder).folders(folder)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.after(Verb::Delete, name).delete(name)
    }
}

impl<F> fmt::Display for Watched<F> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}
