//! The values that many transactions of one turn read, such as their contracts' accounts and settings.
//! Most reads are of those, and each is taken from the cache only once in a turn.
//!
//! Every transaction of a turn began before it. So a value that was read during the turn is as new as
//! any of them needs.

use forewarn_types::{Key, KeyHash, Value};

const PLACES: usize = 1024;

struct Known {
    turn: u64,
    key: Key,
    /// `None` if the cache lacked it.
    value: Option<Value>,
}

pub(crate) struct Common {
    turn: u64,
    /// By hash: the last key that was asked for, and the last that was asked for twice running.
    asked: Box<[KeyHash; PLACES]>,
    known: Box<[Option<Known>]>,
    /// The values that it has given without asking the cache.
    pub hits: u64,
}

impl Common {
    pub fn new() -> Self {
        let asked = Box::new([KeyHash::default(); PLACES]);
        Self { turn: 0, asked, known: (0..PLACES).map(|_| None).collect(), hits: 0 }
    }

    pub fn begin_turn(&mut self) {
        self.turn += 1;
    }

    /// `None` if the key is not common, or is cold.
    #[inline]
    pub fn get(
        &mut self,
        key: &Key,
        hash: KeyHash,
        resident: impl FnOnce() -> Option<Value>,
    ) -> Option<&Value> {
        let place = hash.0 as usize % PLACES;
        (std::mem::replace(&mut self.asked[place], hash) == hash).then_some(())?;
        let known = &mut self.known[place];
        match known {
            Some(it) if it.turn == self.turn && it.key == *key => {
                self.hits += u64::from(it.value.is_some());
            }
            _ => *known = Some(Known { turn: self.turn, key: *key, value: resident() }),
        }
        known.as_ref()?.value.as_ref()
    }
}

#[test]
fn a_value_serves_only_its_own_key_and_its_own_turn() {
    use alloy_primitives::{Address, U256};
    let mut common = Common::new();
    let mut get = |is_new_turn: bool, address: u8, cached: u8| {
        is_new_turn.then(|| common.begin_turn());
        let key = Key::Account(Address::with_last_byte(address));
        let value = common.get(&key, KeyHash(7), || Some(Value::slot(U256::from(cached))));
        value.map(|value| value.word().to::<u8>())
    };
    let given = [get(true, 1, 10), get(false, 1, 11), get(false, 1, 12), get(true, 1, 13)];
    assert_eq!(given, [None, Some(11), Some(11), Some(13)]);
    assert_eq!(get(false, 2, 14), Some(14));
}
