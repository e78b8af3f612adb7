//! Has a [`Warmer`] read the values that this node's hints did not, a level at a time.
//!
//! It only chooses what is read early. So its mistakes cost time, and cannot change a verdict.

use std::cell::RefCell;
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_check::{Lineage, Subject};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Programs, StateView, Unavailable};
use forewarn_ledger::Ledger;
use forewarn_protocol::Hint;
use forewarn_protocol::cost::Tier;
use forewarn_state::Reader;
use forewarn_store::Store;
use forewarn_types::{Key, Value};
use forewarn_warm::{Chain, Lessons, Order, Purpose, Setting, Warmer};

use super::lane::Lane;
use crate::Result;
use crate::live::before::{Before, NAP};

/// A run on guesses may take this for each unit of gas that its transaction used, since nobody has paid for its way.
const NANOS_PER_GAS: u64 = 20;
const TIME_MIN: Duration = Duration::from_millis(1);

pub(super) struct Warming {
    ledger: Ledger,
    /// Its tags are places among the subjects that it is given.
    warmer: Warmer<usize, Store>,
}

impl Warming {
    pub fn new(ledger: &Ledger, programs: &Programs, lane: Lane) -> Self {
        let lessons = Lessons { machine: Machine::new, ..Lessons::new(programs.clone()) };
        let warmer = Warmer::new(Tier::Large, ledger.spec(), &lessons, ledger.state().clone());
        // A node that makes no hints has no other way to learn programs.
        let purpose = Purpose::Check { priority: Priority::Needed, teaches: lane == Lane::Reading };
        Self { ledger: ledger.clone(), warmer: warmer.for_purpose(purpose) }
    }

    /// Gives `before` what `subjects` read at their turns, and has `reader` read its own misses meanwhile.
    /// See [`Setting::scouts`]. Returns how many runs under revm that took.
    pub fn warm(
        &mut self,
        (subjects, scouts): (&[&Subject], bool),
        lineage: &Lineage,
        (applied, before): (u64, &mut Before),
        reader: &mut Reader,
    ) -> Result<u32> {
        let block = lineage.block();
        for (tag, subject) in subjects.iter().enumerate() {
            let included = &block.transactions[subject.index()];
            let paid =
                Duration::from_nanos(included.outcome.gas_used.saturating_mul(NANOS_PER_GAS));
            let order = Order {
                tag,
                transaction: subject.transaction().clone(),
                sender: included.sender,
                hint: Hint::default(),
                heeds_funds: false,
                reads_much_code: true,
                testify: None,
            };
            self.warmer
                .start_in(Setting { env: block.env(), scouts, time: paid.max(TIME_MIN) }, order);
        }
        let (before, chain) =
            (RefCell::new(before), Chain { ledger: &self.ledger, old_state: None });
        let given = |at: &usize, key: &Key| {
            let known = &mut Known(&mut before.borrow_mut());
            subjects[*at].view(lineage, (applied, known)).ok()?.get(key).ok()
        };
        let (mut packs, mut outcome, mut passes) = (Vec::new(), None, 0);
        while outcome.is_none() || self.warmer.in_hand() > 0 {
            if outcome.is_some() {
                thread::sleep(NAP);
            }
            self.warmer.turn_on(&chain, &given, |warmed| {
                passes += warmed.tally.passes;
                packs.push((warmed.tag, warmed.pack));
            });
            // The warmer must end empty, whatever comes of this.
            outcome.get_or_insert_with(|| before.borrow_mut().read_misses(reader));
        }
        outcome.transpose()?;
        for (at, pack) in packs {
            for (key, newest) in pack.into_values() {
                if given(&at, &key).is_none() {
                    before.borrow_mut().keep(&key, newest)?;
                }
            }
        }
        Ok(passes)
    }
}

struct Known<'a, 'b>(&'a mut Before<'b>);

impl StateView for Known<'_, '_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.leave_unless_known(key).ok_or(Unavailable)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, U256, hex};
    use forewarn_block::{Alone, Body, Changes, Shares};
    use forewarn_disk::Priority;
    use forewarn_ledger::testing::{SPEC, TestChain, Wallet, contract};
    use forewarn_types::{BlockEnv, thread_cpu_time};

    use super::*;

    const LIST: Address = Address::repeat_byte(7);

    /// A follower, and a block with one call of `code`, whose slots 1 to 100 are set.
    fn one_call(code: &[u8]) -> (TestChain, Lineage) {
        let slots =
            (1..=100).map(|it| (Key::Slot(LIST, U256::from(it).into()), Value::slot(U256::ONE)));
        let state = contract(LIST, code).into_iter().chain(slots);
        let [mut leader, follower] =
            [(); 2].map(|()| TestChain::new(state.clone(), TestChain::OPTIONS));
        let mut wallet = Wallet::new(0);
        wallet.gas_limit = 1 << 24;
        let (calls, writes) = leader.execute([wallet.sign(LIST.into(), U256::ZERO, &[])]);
        let (env, shares) =
            (BlockEnv { number: 1, timestamp: 1, rules: None }, Shares::deal(1, 0, vec![1], &[1]));
        let body = Body::shared(env, 1000, calls, vec![0], shares, Changes::of([writes]), &Alone);
        (follower, Lineage::alone(leader.tip.seal(body).0))
    }

    /// Warms the call, which must then pass its check on what was read. Returns the CPU that the warming took, and
    /// its runs.
    fn warm_and_check(code: &[u8]) -> (Duration, usize) {
        let (follower, lineage) = one_call(code);
        let (ledger, machine) = (&follower.ledger, &mut Machine::for_checks(&SPEC));
        let subject = &Subject::identify(SPEC.chain_id, &lineage, [(0, None)]).unwrap()[0];
        let mut warming = Warming::new(ledger, &Programs::never(&SPEC), Lane::StandIn);
        let before = &mut Before::new(ledger, &lineage, Priority::Needed);
        before.may_guess = true;
        subject.check(&lineage, machine, (0, before)).unwrap_err();
        assert!(!before.was_exact().unwrap());

        let (start, reader) = (thread_cpu_time(), &mut ledger.state().reader());
        let passes = warming.warm((&[subject], true), &lineage, (0, before), reader).unwrap();
        let took = thread_cpu_time() - start;
        assert!(
            subject.check(&lineage, machine, (0, before)).is_ok() && before.was_exact().unwrap()
        );
        (took, passes as usize)
    }

    #[test]
    fn a_guess_does_not_make_a_cheap_call_dear() {
        // Only if slot 1 were empty would it recover signatures until its gas ended.
        let code = hex!(
            "601b602052 6001604052 6001606052 600154 602757 5b 5a5f52 5f5f60805f 6001 5afa 50 601556 00 5b"
        );
        let took = (0..3).map(|_| warm_and_check(&code).0).min().unwrap();
        assert!(took < Duration::from_millis(10), "{took:?}");
    }

    #[test]
    fn a_list_whose_every_entry_is_guarded_takes_one_round_of_reads() {
        // Each reads its slots from the last down to 1, and reverts at an empty one.
        let passes = |last: u8| {
            warm_and_check(
                &[&[0x60, last][..], &hex!("5b 8054 600b57 5f5ffd 5b 60019003 80 600257 00")]
                    .concat(),
            )
            .1
        };
        assert_eq!(passes(100), passes(1));
    }
}
