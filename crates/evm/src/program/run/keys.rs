//! A run's keys, each once, from all the paths that it has tried, with what was supplied for them.

use forewarn_types::{Key, Value, prefetch};
use smallvec::SmallVec;

use crate::program::limits::RUN_KEYS_MAX;

#[derive(Clone, Debug)]
pub struct Keys {
    pub entries: Vec<(Key, Value)>,
    pub marks: SmallVec<[Mark; 32]>,
    /// How many workers have wanted. The rest came up at the last turn, and hold no value.
    pub wanted: usize,
    /// The first that has no value.
    pub supplied: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Mark {
    print: u16,
    pub supplied: bool,
    pub picks_keys: bool,
}

/// Equal keys have equal prints, and none is zero.
#[inline]
pub fn print(key: &Key) -> u16 {
    let tail = |bytes: &[u8]| u16::from_le_bytes(*bytes.last_chunk().expect("keys are longer"));
    let print = match key {
        Key::Account(address) => tail(&address[..]),
        Key::Slot(address, slot) => tail(&address[..]) ^ !tail(&slot[..]),
        Key::Code(hash) => tail(&hash[..]),
    };
    print.max(1)
}

/// `a < b`, without a call to compare bytes.
#[inline(always)]
pub fn precedes(a: &Key, b: &Key) -> bool {
    let number = |bytes: &[u8]| u128::from_be_bytes(*bytes.first_chunk().expect("keys are longer"));
    match (a, b) {
        (Key::Slot(a, x), Key::Slot(b, y)) if a == b => {
            (number(&x[..]), number(&x[16..])) < (number(&y[..]), number(&y[16..]))
        }
        (Key::Slot(a, _), Key::Slot(b, _)) | (Key::Account(a), Key::Account(b)) => {
            (number(&a[..]), number(&a[4..])) < (number(&b[..]), number(&b[4..]))
        }
        _ => a < b,
    }
}

impl Keys {
    pub fn with_capacity(keys: usize) -> Self {
        Self { entries: Vec::with_capacity(keys), marks: SmallVec::new(), wanted: 0, supplied: 0 }
    }

    pub fn prefetch(&self) {
        prefetch(&self.entries[..]);
    }

    #[inline]
    pub fn find(&self, key: &Key) -> Option<usize> {
        let print = print(key);
        (self.marks.iter().zip(&self.entries))
            .position(|(mark, (known, _))| mark.print == print && known == key)
    }

    /// `None` if there is no room.
    #[inline]
    pub fn find_or_add(&mut self, key: &Key) -> Option<usize> {
        self.find(key).or_else(|| {
            (self.entries.len() < RUN_KEYS_MAX).then(|| {
                self.marks.push(Mark { print: print(key), supplied: false, picks_keys: false });
                self.entries.push((*key, Value::Absent));
                self.entries.len() - 1
            })
        })
    }

    #[inline]
    pub fn supply(&mut self, index: usize, value: Value) {
        let marks = &mut self.marks[..self.wanted];
        if !std::mem::replace(&mut marks[index].supplied, true) {
            self.entries[index].1 = value;
        }
        while marks.get(self.supplied).is_some_and(|mark| mark.supplied) {
            self.supplied += 1;
        }
    }

    /// Drops the keys that came up at the last turn.
    pub fn forget_turn(&mut self) {
        self.entries.truncate(self.wanted);
        self.marks.truncate(self.wanted);
    }
}
