//! The state part-way through a block, for those who execute one in order: the audit, replay and
//! tests.

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_evm::{StateView, Unavailable};
use forewarn_types::{Key, Value, Write};

/// A read of the past searches every block since, and most transactions read the same few keys. So
/// a read is kept as a write that changes nothing, while there are fewer writes than this.
const READS_KEPT_MAX: usize = 32_768;
/// Of code among those reads. One block can read hundreds of megabytes of it.
const CODE_KEPT_BYTES_MAX: usize = 4 << 20;

/// The writes of a block's transactions so far, over the state before the block.
pub struct Overlay<V> {
    base: V,
    writes: HashMap<Key, Write>,
    code_room: usize,
}

impl<V: StateView> Overlay<V> {
    pub fn new(base: V) -> Self {
        Self { base, writes: HashMap::default(), code_room: CODE_KEPT_BYTES_MAX }
    }

    pub fn apply(&mut self, writes: Vec<Write>) {
        for write in writes {
            match self.writes.get_mut(&write.key) {
                Some(earlier) => earlier.new = write.new,
                None => drop(self.writes.insert(write.key, write)),
            }
        }
    }

    /// The net changes, in ascending order of key, as a block holds them.
    pub fn into_writes(self) -> Vec<Write> {
        let mut writes: Vec<_> =
            self.writes.into_values().filter(|write| write.old != write.new).collect();
        writes.sort_unstable_by_key(|write| write.key);
        writes
    }
}

impl<V: StateView> StateView for Overlay<V> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        match self.writes.get(key) {
            Some(write) => Ok(write.new.clone()),
            None => {
                let value = self.base.get(key)?;
                let code = if let Value::Code(code) = &value { code.len() } else { 0 };
                if self.writes.len() < READS_KEPT_MAX && code <= self.code_room {
                    self.code_room -= code;
                    self.writes
                        .insert(*key, Write { key: *key, old: value.clone(), new: value.clone() });
                }
                Ok(value)
            }
        }
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.base.block_hash(number)
    }
}

#[test]
fn only_so_much_of_the_code_that_is_read_is_kept() {
    const CODE_BYTES: usize = 16 << 10;
    struct Codes;
    impl StateView for Codes {
        fn get(&mut self, _: &Key) -> Result<Value, Unavailable> {
            Ok(Value::code(vec![0; CODE_BYTES].into()))
        }

        fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
            Err(Unavailable)
        }
    }
    let mut state = Overlay::new(Codes);
    for hash in (0..1000).map(alloy_primitives::U256::from) {
        assert!(matches!(state.get(&Key::Code(hash.into())), Ok(Value::Code(_))));
    }
    assert_eq!(state.writes.len(), CODE_KEPT_BYTES_MAX / CODE_BYTES);
}

#[test]
#[should_panic(expected = "known bug flipped-bit-in-work-under-way")]
fn a_bit_that_flips_between_two_calls_of_a_trace_gives_the_second_no_wrong_value() {
    use crate::testing::{TestChain, register_slot};

    let (key, word) = (register_slot(1), alloy_primitives::U256::from);
    let chain = TestChain::new([(key, Value::slot(word(6)))], TestChain::OPTIONS);
    let mut state = Overlay::new(chain.ledger.at(0).unwrap());
    let first = state.get(&key).unwrap();
    state.writes.get_mut(&key).unwrap().new = Value::slot(word(6 ^ 1));
    assert!(
        state.get(&key).is_err() || state.get(&key) == Ok(first),
        "known bug flipped-bit-in-work-under-way"
    );
}
