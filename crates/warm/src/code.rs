//! Code is most of the bytes that a transaction reads, so no draft or pack keeps it.
//! The state has the code that was read last, and warmers read only a little at a time, so
//! that it is still there when it is run. For the same reason a transaction with much cold code
//! is put off until its turn is near, and then warmed apart from payments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use forewarn_protocol::cost::Tier;
use forewarn_state::{Backing, Loaded, Source, Use};
use forewarn_types::{Key, Value};

use super::Warmer;

/// Cold code that one warmer's drafts may have under way: 3 MiB of the largest.
const UNDER_WAY_MAX: usize = 128;

/// What a byte of cold code takes to read, check and analyse.
const BYTE_TIME: Duration = Duration::from_nanos(4);

/// The same for a code of the largest size, since its size is not known until it is read.
const CODE_TIME: Duration = BYTE_TIME.saturating_mul(24 << 10);

/// Shared by the drafts that have begun to read one cold code, until the last is done.
pub(crate) type Permit = Arc<()>;

#[derive(Default)]
pub(crate) struct Gate {
    under_way: HashMap<Key, Permit>,
    /// Drafts whose level has cold code.
    waiting: VecDeque<usize>,
}

impl Gate {
    fn is_open(&self) -> bool {
        self.under_way.len() < UNDER_WAY_MAX
    }
}

/// Whether loading so many codes could take longer than a payment may.
pub fn are_many(codes: u32) -> bool {
    CODE_TIME * codes > Tier::Ordinary.time()
}

impl<T, B: Backing> Warmer<T, B> {
    /// Whether a draft must end here, because its level has more cold code than it may read.
    pub(crate) fn is_put_off(&self, slot: usize) -> bool {
        let draft = &self.drafts[slot];
        let is_much = |codes: usize| {
            codes > 0 && draft.took[1] + CODE_TIME * codes as u32 > Tier::Ordinary.time()
        };
        let codes = draft.level.iter().filter(|key| is_code(key));
        let is_cold = |key: &&Key| self.state.resident(key, Use::Speculative).is_none();
        !draft.order.reads_much_code
            && is_much(codes.clone().count())
            && is_much(codes.filter(is_cold).count())
    }

    /// Whether a draft may read its level now. If not, it waits. One that has begun never does.
    pub(crate) fn may_read(&mut self, slot: usize, is_first_in_line: bool) -> bool {
        let (draft, gate) = (&mut self.drafts[slot], &mut self.gate);
        let is_cold =
            |key: &&Key| is_code(key) && self.state.resident(key, Use::Speculative).is_none();
        let cold: Vec<_> = draft.level.iter().filter(is_cold).collect();
        let is_new = cold.iter().any(|key| !gate.under_way.contains_key(*key));
        let has_turn = is_first_in_line || gate.is_open() && gate.waiting.is_empty();
        if is_new && draft.permits.is_empty() && !has_turn {
            gate.waiting.push_back(slot);
            return false;
        }
        draft
            .permits
            .extend(cold.iter().map(|key| gate.under_way.entry(**key).or_default().clone()));
        true
    }

    /// The waiting drafts that may now read their levels.
    pub(crate) fn open_gate(&mut self) -> Vec<usize> {
        if !self.gate.under_way.is_empty() {
            self.gate.under_way.retain(|_, permit| Arc::strong_count(permit) > 1);
        }
        let mut slots = Vec::new();
        while self.gate.is_open()
            && let Some(slot) = self.gate.waiting.pop_front()
        {
            slots.extend(self.may_read(slot, true).then_some(slot));
        }
        slots
    }
}

pub fn is_code(key: &Key) -> bool {
    matches!(key, Key::Code(_))
}

/// Part of a transaction's cost, so that one with much cold code is warmed apart from payments.
pub(crate) fn loading_time(loaded: &Loaded) -> Duration {
    match &loaded.value {
        Ok(Value::Code(code)) if loaded.source == Source::Disk => BYTE_TIME * code.len() as u32,
        _ => Duration::ZERO,
    }
}

/// Adds a value to a draft's. Code is only listed as read.
pub(crate) fn note(values: &mut HashMap<Key, Value>, key: Key, value: &Value) {
    values.insert(key, if is_code(&key) { Value::Absent } else { value.clone() });
}

/// Takes the code's keys out of `values`, and counts those that belong to an account among them.
pub(crate) fn forget(values: &mut HashMap<Key, Value>) -> u32 {
    let mut codes: HashSet<_> = values.extract_if(|key, _| is_code(key)).map(|it| it.0).collect();
    let owned = values.values().filter(|value| match value {
        Value::Account(account) => codes.remove(&Key::Code(account.code_hash)),
        _ => false,
    });
    owned.count() as u32
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, B256, U256};
    use forewarn_evm::Programs;
    use forewarn_ledger::testing::{SPEC, Wallet, contract};
    use forewarn_state::State;
    use forewarn_types::{BlockEnv, Transaction};

    use super::*;
    use crate::{Lessons, Order, Surroundings, Warmth};
    use forewarn_protocol::Hint;

    struct Still;

    impl Surroundings for Still {
        fn env(&self) -> BlockEnv {
            BlockEnv::default()
        }

        fn block_hash(&self, _: u64) -> Option<B256> {
            None
        }

        fn cpu_time(&self) -> Duration {
            Duration::ZERO
        }
    }

    #[test]
    fn no_pass_holds_the_code_of_a_call_that_touches_very_much() {
        for (count, warmth) in [(300u16, Warmth::Whole), (700, Warmth::OutOfTime)] {
            // Asks for the size of the code of the accounts 1000 + `count` down to 1001.
            let asks = alloy_primitives::hex!("5b 80 6103e8 01 3b 50 6001 90 03 80 6003 57");
            let (to, survey) =
                (Address::repeat_byte(7), [&[0x61][..], &count.to_be_bytes(), &asks].concat());
            let large = |at: u16| {
                let code = [&at.to_be_bytes()[..], &[0; 24_000]].concat();
                contract(Address::from_word(U256::from(1000 + at).into()), &code)
            };
            let entries = (1..=count).flat_map(large).chain(contract(to, &survey));
            let state = State::simulated(entries, 1 << 20, 8, 0);
            let lessons = Lessons::new(Programs::new(&SPEC));
            let mut warmer = Warmer::new(Tier::Large, &SPEC, &lessons, state.clone());
            let mut wallet = Wallet::new(0);
            let raw = wallet.sign(to.into(), U256::ZERO, &[]);
            warmer.start(Order {
                tag: (),
                transaction: Arc::new(Transaction::decode(raw).unwrap()),
                sender: wallet.address,
                hint: Hint::default(),
                heeds_funds: false,
                reads_much_code: true,
                testify: None,
            });
            while warmer.in_hand() > 0 {
                warmer.turn(&Still, |it| assert_eq!(it.warmth, warmth));
                state.store().end_reads(|| true);
            }
        }
    }

    #[test]
    fn cold_code_is_read_a_little_at_a_time_and_kept_by_the_state_alone() {
        const CALLS: usize = 3 * UNDER_WAY_MAX;
        let address = |number: usize| Address::from_word(U256::from(1000 + number).into());
        // Each stops at once. Together they are ten times the cache.
        let code = |number: usize| [&[0][..], &number.to_be_bytes(), &[0; 24_000]].concat();
        let contracts = Vec::from_iter((0..CALLS).map(|at| contract(address(at), &code(at))));
        let state = State::simulated(contracts.concat(), 1 << 20, 8, 0);
        let lessons = Lessons::new(Programs::new(&SPEC));
        let mut warmer = Warmer::new(Tier::Ordinary, &SPEC, &lessons, state.clone());
        let mut wallet = Wallet::new(0);
        for (tag, entries) in contracts.iter().enumerate() {
            let account = entries.iter().find(|(key, _)| !is_code(key)).unwrap().0;
            state.load_blocking(account, forewarn_disk::Priority::Needed).unwrap();
            let raw = wallet.sign(address(tag).into(), U256::ZERO, &[]);
            let (transaction, sender) =
                (Arc::new(Transaction::decode(raw).unwrap()), wallet.address);
            let hint = Hint::default();
            warmer.start(Order {
                tag,
                transaction,
                sender,
                hint,
                heeds_funds: false,
                reads_much_code: false,
                testify: None,
            });
        }
        let (mut warmed, mut most_at_once) = (Vec::new(), 0);
        for _ in 0..20 {
            let before = warmed.len();
            warmer.turn(&Still, |it| warmed.push(it));
            most_at_once = most_at_once.max(warmed.len() - before);
            state.store().end_reads(|| true);
        }
        assert_eq!((warmed.len(), most_at_once), (CALLS, UNDER_WAY_MAX));
        for it in warmed {
            let (key, code) = contracts[it.tag].iter().find(|(key, _)| is_code(key)).unwrap();
            assert_eq!((it.warmth, it.pack.get(key)), (Warmth::Whole, None));
            assert_eq!(state.resident(key, Use::Speculative).as_ref(), Some(code));
            assert!(it.cost > forewarn_protocol::cost::Cost::PAYMENT);
        }
    }
}
