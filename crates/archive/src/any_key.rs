//! Reads a place that may be under any of several keys. Its heads show which, at the first read, since opening a
//! place must not wait for it.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::{Error, Objects, SecretKey, cipher, encrypted, head};

struct AnyKey {
    plain: Arc<dyn Objects>,
    home: String,
    keys: Vec<io::Result<Option<SecretKey>>>,
    chosen: OnceLock<Arc<dyn Objects>>,
}

/// Storage that cannot be written. `None` among the `keys` stands for no key. One that could not be read matters only
/// if no other fits the heads in `home`.
pub fn under_any_key(
    plain: Arc<dyn Objects>,
    home: &str,
    keys: Vec<io::Result<Option<SecretKey>>>,
) -> Arc<dyn Objects> {
    Arc::new(AnyKey { plain, home: home.into(), keys, chosen: OnceLock::new() })
}

impl AnyKey {
    fn choose(&self) -> io::Result<&Arc<dyn Objects>> {
        if let Some(chosen) = self.chosen.get() {
            return Ok(chosen);
        }
        let mut refusal = None;
        for key in self.keys.iter().flatten() {
            let objects = key.iter().fold(self.plain.clone(), encrypted);
            match head::list(&*objects, &self.home) {
                Err(Error::Io(why)) if cipher::is_refusal(&why) => refusal = refusal.or(Some(why)),
                Err(Error::Io(why)) => return Err(why),
                _ => return Ok(self.chosen.get_or_init(|| objects)),
            }
        }
        let unread = self.keys.iter().find_map(|it| it.as_ref().err());
        let unread = unread.map(|it| io::Error::other(it.to_string()));
        Err(unread.or(refusal).unwrap_or_else(|| ErrorKind::InvalidInput.into()))
    }
}

impl Objects for AnyKey {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.choose()?.get(name, range)
    }

    fn put_if_absent(&self, _: &str, _: Bytes) -> io::Result<bool> {
        Err(ErrorKind::Unsupported.into())
    }

    fn replace(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.plain.list(folder)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.plain.folders(folder)
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Display for AnyKey {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.plain.fmt(out)
    }
}
