//! A leader makes blocks of clashing transactions, with and without mistakes. Three followers check
//! their shares from values of every age, on states that lag by several blocks.

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use forewarn_block::{Alone, Block, Body, Changes, Shares, Tip, Unsealed};
use forewarn_check::{Finding, Groundwork, Reads, Subject, Window};
use forewarn_evm::{Checks, Executed, Machine, MemoryState, Rehearser, StateView, Unavailable};
use forewarn_ledger::testing::{REGISTER, SPEC, TestChain, Wallet, register_slot};
use forewarn_types::{Account, BlockEnv, Key, NodeId, Transaction, Value, Write};
use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{RngExt, SeedableRng};

const FOLLOWERS: [NodeId; 3] = [1, 2, 3];
const BLOCK_TRANSACTIONS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    StaleRead,
    LostUpdate,
    WrongRead,
    WrongWrite,
    MissingWrite,
    AddedWrite,
    /// It claims a write that changes nothing, of a value that the key never had.
    IdleWrite,
    WrongGas,
    WrongStatus,
    WrongLog,
    WrongSender,
}

struct Through<F>(F);

impl<F: FnMut(&Key) -> Value> StateView for Through<F> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.0(key))
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

fn value(state: &MemoryState, key: &Key) -> Value {
    state.0.get(key).cloned().unwrap_or_default()
}

fn one_more(key: &Key, value: &Value) -> Value {
    let account = value.account();
    match key {
        Key::Account(_) => {
            Value::Account(Account { balance: account.balance + U256::ONE, ..account })
        }
        _ => Value::slot(value.word() + U256::ONE),
    }
}

#[derive(Clone)]
struct Chain {
    tip: Tip,
    wallets: Vec<Wallet>,
    /// From block 0 on, each with the state after it.
    blocks: Vec<(Arc<Block>, MemoryState)>,
}

impl Chain {
    fn new(rng: &mut SmallRng) -> Self {
        let (chain, wallets) = (TestChain::default(), Vec::from_iter((0..8).map(Wallet::new)));
        let genesis = |key: Key| (key, chain.ledger.at(0).unwrap().value(&key).unwrap());
        let code = Key::Code(genesis(Key::Account(REGISTER)).1.account().code_hash);
        let accounts = wallets.iter().map(|it| it.address).chain([REGISTER]).map(Key::Account);
        let state = MemoryState(accounts.chain([code]).map(genesis).collect());
        let mut chain =
            Self { tip: chain.tip.clone(), wallets, blocks: vec![(chain.ledger.head(), state)] };
        (0..6).for_each(|_| chain.grow(rng));
        chain
    }

    fn grow(&mut self, rng: &mut SmallRng) {
        let transactions = self.sign(rng);
        let results = self.execute(&transactions, None, rng).unwrap();
        self.seal(results, rng);
    }

    /// Few slots and values, so that keys are often overwritten, and often end as they began.
    fn sign(&mut self, rng: &mut SmallRng) -> Vec<Transaction> {
        let sign = |_| {
            let payee = self.wallets.choose(rng).unwrap().address;
            let wallet = self.wallets.choose_mut(rng).unwrap();
            Transaction::decode(match rng.random_ratio(1, 3) {
                true => wallet.pay(payee, rng.random_range(0..1000)),
                false => wallet.register(rng.random_range(0..12), rng.random_range(0..3)),
            })
        };
        (0..BLOCK_TRANSACTIONS).map(sign).collect::<Result<_, _>>().unwrap()
    }

    fn env(&self) -> BlockEnv {
        BlockEnv { number: self.blocks.len() as u64, timestamp: 1, rules: None }
    }

    /// The leader goes on consistently from its mistake. `None` if that makes it refuse a transaction.
    fn execute(
        &self,
        transactions: &[Transaction],
        mistake: Option<Mistake>,
        rng: &mut SmallRng,
    ) -> Option<Vec<(Unsealed, Vec<Write>)>> {
        let [parent, stale] =
            [1, 4].map(|age| &self.blocks[self.blocks.len().saturating_sub(age)].1);
        let (mut state, victim) = (parent.clone(), rng.random_range(0..transactions.len()));
        let mut machine = Machine::new(&SPEC);
        let results = transactions.iter().enumerate().map(|(index, transaction)| {
            let (mistake, mut sender) =
                (mistake.filter(|_| index == victim), transaction.recover_sender().ok()?);
            let misreads_slots = rng.random::<bool>();
            let mut view = Through(|key: &Key| match (mistake, key) {
                (Some(Mistake::StaleRead), Key::Slot(..)) => value(stale, key),
                (Some(Mistake::LostUpdate), _) if *key != Key::Account(sender) => {
                    value(parent, key)
                }
                (Some(Mistake::WrongRead), Key::Slot(..)) if misreads_slots => {
                    one_more(key, &value(&state, key))
                }
                (Some(Mistake::WrongRead), Key::Account(_)) if !misreads_slots => {
                    one_more(key, &value(&state, key))
                }
                _ => value(&state, key),
            });
            let Executed { mut outcome, mut writes } =
                machine.execute(&mut view, &self.env(), transaction, sender, Checks::All).ok()?;
            let (any, key) = (rng.random_range(0..writes.len()), register_slot(99));
            let new = one_more(&key, &Value::Absent);
            match mistake {
                Some(Mistake::WrongWrite) => {
                    writes[any].new = one_more(&writes[any].key, &writes[any].new)
                }
                Some(Mistake::MissingWrite) => drop(writes.remove(any)),
                Some(Mistake::AddedWrite) => writes.push(Write { key, old: Value::Absent, new }),
                Some(Mistake::IdleWrite) => writes.push(Write { key, old: new.clone(), new }),
                Some(Mistake::WrongGas) => outcome.gas_used += 1,
                Some(Mistake::WrongStatus) => outcome.success ^= true,
                Some(Mistake::WrongLog) => outcome.logs.first_mut()?.data.data = [9; 32].into(),
                Some(Mistake::WrongSender) => sender = Wallet::new(9).address,
                _ => {}
            }
            state.apply(&writes);
            Some((
                Unsealed { raw: transaction.raw.clone(), hash: transaction.hash, sender, outcome },
                writes,
            ))
        });
        results.collect()
    }

    fn seal(&mut self, results: Vec<(Unsealed, Vec<Write>)>, rng: &mut SmallRng) {
        let origins = Vec::from_iter(results.iter().map(|_| rng.random_range(0..=3)));
        let gateways = origins.iter().map(|it| u64::from(*it)).collect();
        let shares = Shares::deal(self.env().number, 0, origins, &FOLLOWERS);
        let (transactions, writes): (_, Vec<_>) = results.into_iter().unzip();
        let body = Body::shared(
            self.env(),
            0,
            transactions,
            gateways,
            shares,
            Changes::of(writes),
            &Alone,
        );
        let block = Block::decode(&SPEC, &self.tip.seal(body).1).unwrap();
        let mut state = self.blocks.last().unwrap().1.clone();
        state.apply(&block.writes);
        self.blocks.push((block.into(), state));
    }

    /// Missing, without values, or with values of several ages, some from before the window.
    fn groundwork(&self, transaction: Transaction, rng: &mut SmallRng) -> Option<Groundwork> {
        let (parent, sender) = (self.blocks.len() - 2, transaction.recover_sender().unwrap());
        let (since, mut values) = (rng.random_range(0..=parent), Vec::new());
        let mut view = Through(|key: &Key| {
            let value = value(&self.blocks[rng.random_range(since..=parent)].1, key);
            values.push((*key, value.clone()));
            value
        });
        Machine::new(&SPEC)
            .execute(&mut view, &self.env(), &transaction, sender, Checks::Speculative)
            .unwrap();
        let mut read =
            |key: &Key| Some(value(&self.blocks[rng.random_range(parent - 1..=parent)].1, key));
        let rehearsal =
            Rehearser::new(&SPEC).rehearse(&mut read, 1, &transaction, sender).map(Box::new);
        let reads =
            rng.random_ratio(7, 8).then(|| Reads::new(since as u64, values, Default::default()));
        rng.random_ratio(7, 8).then(|| Groundwork {
            transaction: transaction.into(),
            sender,
            reads,
            rehearsal: rehearsal.filter(|_| rng.random()),
            is_costly: false,
        })
    }

    /// What the followers find in the last block, which none of them has committed.
    fn check(&self, rng: &mut SmallRng) -> Result<(), Finding> {
        let (block, parent) = (&self.blocks.last().unwrap().0, self.blocks.len() - 2);
        let shares = block.shares.as_ref().unwrap();
        assert!(shares.all().iter().all(|checker| FOLLOWERS.contains(checker)));
        FOLLOWERS.into_iter().try_for_each(|follower| {
            let first = rng.random_range(0..=parent);
            let mut window = Window::new(self.blocks[first].0.clone());
            assert!(self.blocks[first + 1..].iter().all(|(block, _)| window.append(block)));
            let lineage = window.lineage(block.number(), block.hash).unwrap();
            let wanted = shares.transactions_of(follower).map(|index| {
                (
                    index,
                    self.groundwork(
                        Transaction::decode(block.transactions[index].raw.clone()).unwrap(),
                        rng,
                    ),
                )
            });
            let subjects = Subject::identify(SPEC.chain_id, &lineage, wanted)?;
            let mut state =
                Through(|key: &Key| value(&self.blocks[rng.random_range(first..=parent)].1, key));
            let mut machine = Machine::new(&SPEC);
            subjects
                .iter()
                .try_for_each(|it| it.check(&lineage, &mut machine, (first as u64, &mut state)))
        })
    }
}

#[test]
fn sound_blocks_pass_whatever_the_age_of_their_checkers_values() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let start = Chain::new(rng);
    for _ in 0..30 {
        let mut chain = start.clone();
        for _ in 0..8 {
            chain.grow(rng);
            assert_eq!(chain.check(rng), Ok(()));
        }
    }
}

#[test]
fn every_mistake_of_the_leader_is_found_in_some_share() {
    use Mistake::*;
    let rng = &mut SmallRng::seed_from_u64(2);
    let start = Chain::new(rng);
    let reads = [StaleRead, LostUpdate, WrongRead];
    let writes = [WrongWrite, MissingWrite, AddedWrite, IdleWrite];
    for mistake in
        reads.into_iter().chain(writes).chain([WrongGas, WrongStatus, WrongLog, WrongSender])
    {
        let mut planted = 0;
        while planted < 100 {
            let mut chain = start.clone();
            let transactions = chain.sign(rng);
            let dealing = rng.random();
            let [sound, wrong] = [None, Some(mistake)].map(|mistake| {
                let (results, mut chain) =
                    (chain.execute(&transactions, mistake, rng)?, chain.clone());
                chain.seal(results, &mut SmallRng::seed_from_u64(dealing));
                Some(chain)
            });
            // Some mistakes leave no mark on the block.
            if let Some(chain) = wrong.filter(|wrong| wrong.tip.hash != sound.unwrap().tip.hash) {
                assert!(chain.check(rng).is_err(), "{mistake:?} passed");
                planted += 1;
            }
        }
    }
}

#[test]
fn a_wrong_old_value_is_named_though_the_rest_of_the_block_is_right() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let mut chain = Chain::new(rng);
    let transactions = chain.sign(rng);
    let mut results = chain.execute(&transactions, None, rng).unwrap();
    let Write { key, ref mut old, .. } = results[0].1[0];
    *old = one_more(&key, old);
    chain.seal(results, rng);
    assert_eq!(chain.check(rng).unwrap_err().doubted, Some(key));
}

#[test]
fn a_window_follows_the_log_through_a_change_of_leader_and_lets_old_blocks_go() {
    let rng = &mut SmallRng::seed_from_u64(4);
    let mut kept = Chain::new(rng);
    let mut lost = kept.clone();
    (0..2).for_each(|_| lost.grow(rng));
    (0..300).for_each(|_| kept.seal(Vec::new(), rng));
    let [kept, lost] = [kept, lost].map(|it| Vec::from_iter(it.blocks.into_iter().map(|it| it.0)));
    let mut window = Window::new(kept[6].clone());
    assert!(!window.append(&lost[8]) && window.append(&lost[7]) && window.append(&lost[8]));
    assert!(window.append(&kept[7]) && !window.commit(&kept[7]) && !window.append(&lost[7]));
    assert!(window.lineage(8, lost[8].hash).is_none());
    assert!(kept[8..].iter().all(|block| window.commit(block)));
    let floor = |window: &Window| window.lineage(306, kept[306].hash).unwrap().floor();
    assert_eq!(floor(&window), 5, "a block that is not applied must stay");
    window.applied(300);
    assert_eq!(floor(&window), 43);
}
