//! Times the rival of programs, as `crates/conformance/examples/programs.rs` times programs.
//!
//! A worker runs each transaction under revm and logs what depends on storage. The executor redoes
//! the part of the log that has changed, or runs revm if a guard fails. Every result is checked.

mod taint;

use std::time::Instant;

use alloy_consensus::Transaction as _;
use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, B256, LogData, U256};
use clap::ValueEnum;
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Sent, State};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Checks, Executed, Machine, StateView, Unavailable};
use forewarn_types::{Account, BlockEnv, Key, Outcome, Value, Write};
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::*;
use revm::context::TxEnv;
use revm::primitives::hardfork::SpecId;
use revm::state::AccountInfo;
use revm::{Context, Database, InspectEvm, MainBuilder, MainContext};

use crate::taint::{Guard, Log, Source, Taint};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH: usize = 256;
const BATCHES: u64 = 300;

/// The state, and what the batch has written to it so far.
struct Block {
    state: State,
    written: HashMap<Key, Value>,
}

impl StateView for Block {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.written.get(key).cloned().unwrap_or_else(|| self.state.value(key)))
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

impl Database for Block {
    type Error = Unavailable;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Unavailable> {
        let Value::Account(it) = self.get(&Key::Account(address))? else { return Ok(None) };
        let Account { nonce, balance, code_hash } = it;
        Ok(Some(AccountInfo { balance, nonce, code_hash, account_id: None, code: None }))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Unavailable> {
        if let Value::Code(code) = self.get(&Key::Code(hash))? {
            Ok(code)
        } else {
            Err(Unavailable)
        }
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Unavailable> {
        Ok(self.get(&Key::Slot(address, slot.into()))?.word())
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

struct Rehearsed {
    log: Log,
    outcome: Outcome,
    /// Each account that it loaded, before and after.
    accounts: Vec<(Address, Account, Account)>,
}

fn apply(opcode: u8, a: U256, b: U256) -> U256 {
    match opcode {
        ADD => a.wrapping_add(b),
        MUL => a.wrapping_mul(b),
        SUB => a.wrapping_sub(b),
        DIV => a.checked_div(b).unwrap_or_default(),
        MOD => a.checked_rem(b).unwrap_or_default(),
        LT => U256::from(a < b),
        GT => U256::from(a > b),
        EQ => U256::from(a == b),
        AND => a & b,
        OR => a | b,
        XOR => a ^ b,
        SHL => b << a.saturating_to::<usize>().min(256),
        SHR => b >> a.saturating_to::<usize>().min(256),
        ISZERO => U256::from(a.is_zero()),
        _ => !a,
    }
}

/// `None` if a guard fails. `changed` is working space.
fn redo(
    run: Rehearsed,
    written: &HashMap<Key, Value>,
    env: &BlockEnv,
    changed: &mut Vec<Option<U256>>,
) -> Option<Executed> {
    let Rehearsed { log, mut outcome, accounts } = run;
    (!log.opaque).then_some(())?;
    changed.clear();
    changed.resize(log.words.len(), None);
    for &(key, first, _) in &log.slots {
        changed[usize::from(first)] = written.get(&key).map(Value::word);
    }
    let old = |id: u16| log.words[usize::from(id)];
    for (at, source) in log.sources.iter().enumerate() {
        let word = match *source {
            Source::Time => U256::from(env.timestamp),
            Source::Apply(opcode, [a, b]) => match [a, b].map(|id| changed[usize::from(id)]) {
                [None, None] => continue,
                [x, y] => apply(opcode, x.unwrap_or_else(|| old(a)), y.unwrap_or_else(|| old(b))),
            },
            Source::Nothing | Source::Slot => continue,
        };
        changed[at] = Some(word).filter(|word| *word != log.words[at]);
    }
    let new = |id: u16| changed[usize::from(id)].unwrap_or_else(|| old(id));
    let pattern =
        |[a, b, c]: [U256; 3]| [a == b, b == c, a == c, a.is_zero(), b.is_zero(), c.is_zero()];
    let holds = |guard: &Guard| match *guard {
        Guard::Pinned(id) => new(id) == old(id),
        Guard::Branch(id) => new(id).is_zero() == old(id).is_zero(),
        Guard::Store(ids) => {
            ids.iter().all(|&id| changed[usize::from(id)].is_none())
                || pattern(ids.map(new)) == pattern(ids.map(old))
        }
    };
    log.guards.iter().all(holds).then_some(())?;

    let mut writes = Vec::with_capacity(log.slots.len() + 2);
    let stored = |it| if it == Account::default() { Value::Absent } else { Value::Account(it) };
    for (address, before, after) in accounts {
        let key = Key::Account(address);
        let now = written.get(&key).map_or(before, Value::account);
        (now.code_hash == before.code_hash).then_some(())?;
        if after != before {
            let balance = (now.balance + after.balance).checked_sub(before.balance)?;
            let next = Account { balance, nonce: now.nonce + after.nonce - before.nonce, ..now };
            writes.push(Write { key, old: stored(now), new: stored(next) });
        }
    }
    if outcome.success {
        for &(key, first, last) in log.slots.iter().filter(|it| new(it.1) != new(it.2)) {
            writes.push(Write { key, old: Value::slot(new(first)), new: Value::slot(new(last)) });
        }
        for &(index, offset, id) in log.patches.iter().filter(|it| new(it.2) != old(it.2)) {
            let (topics, data) = std::mem::take(&mut outcome.logs[index].data).split();
            let mut data = data.to_vec();
            data[offset..offset + 32].copy_from_slice(&new(id).to_be_bytes::<32>());
            outcome.logs[index].data = LogData::new_unchecked(topics, data.into());
        }
    }
    writes.sort_unstable_by_key(|write| write.key);
    Some(Executed { outcome, writes })
}

/// The share that was redone, and the medians of revm, the worker and the executor.
fn measure(kind: Kind) -> (f64, [f64; 3]) {
    let (mut traffic, state) = Traffic::new(kind, 20_000, 1);
    let mut evm = Context::mainnet()
        .with_db(Block { state, written: HashMap::default() })
        .modify_cfg_chained(|cfg| {
            cfg.set_spec_and_mainnet_gas_params(SpecId::OSAKA);
            (cfg.chain_id, cfg.disable_nonce_check) = (SPEC.chain_id, true);
        })
        .modify_block_chained(|it| {
            (it.basefee, it.beneficiary) = (SPEC.first_rules().base_fee, SPEC.coinbase)
        })
        .build_mainnet_with_inspector(Taint::default());
    evm.inspector.take();
    let (mut machine, mut env) =
        (Machine::new(&SPEC), BlockEnv { number: 1, timestamp: 1_800_000_000, rules: None });
    let (mut samples, mut redone, mut changed) = ([const { Vec::new() }; 3], 0, Vec::new());
    for round in 0..BATCHES {
        let batch: Vec<_> = traffic.by_ref().take(BATCH).collect();
        // This brings the values into the processor's cache, since programs' look-ups are not timed.
        let block = &mut evm.ctx.journaled_state.database;
        let mut run = |block: &mut Block, env: &BlockEnv, sent: &Sent, checks| {
            machine.execute(block, env, &sent.transaction, sent.sender, checks).unwrap()
        };
        batch.iter().for_each(|sent| _ = run(block, &env, sent, Checks::Speculative));

        evm.ctx.block.timestamp = U256::from(env.timestamp);
        let began = Instant::now();
        let rehearse = |sent: &Sent| {
            let envelope = &sent.transaction.envelope;
            let tx = TxEnv {
                tx_type: 2,
                caller: sent.sender,
                gas_limit: envelope.gas_limit(),
                gas_price: envelope.max_fee_per_gas(),
                gas_priority_fee: envelope.max_priority_fee_per_gas(),
                kind: envelope.kind(),
                value: envelope.value(),
                data: envelope.input().clone(),
                chain_id: envelope.chain_id(),
                ..TxEnv::default()
            };
            let ran = evm.inspect_tx(tx).unwrap();
            let mut log = evm.inspector.take();
            for &(key, first, _) in &log.slots {
                let Key::Slot(address, slot) = key else { unreachable!("they are slots") };
                let slot = &ran.state[&address].storage[&U256::from_be_bytes(slot.0)];
                log.words[usize::from(first)] = slot.original_value;
            }
            let account = |it: &AccountInfo| Account {
                nonce: it.nonce,
                balance: it.balance,
                code_hash: it.code_hash,
            };
            let accounts = ran
                .state
                .iter()
                .map(|(at, it)| (*at, account(&it.original_info()), account(&it.info)));
            let (success, gas_used) = (ran.result.is_success(), ran.result.tx_gas_used());
            let logs = if success { ran.result.into_logs() } else { Vec::new() };
            Rehearsed {
                log,
                outcome: Outcome { success, gas_used, logs },
                accounts: accounts.collect(),
            }
        };
        let runs: Vec<_> = batch.iter().map(rehearse).collect();
        let mut spent = [0.0, began.elapsed().as_secs_f64(), 0.0];
        env = BlockEnv {
            number: env.number + 1,
            timestamp: env.timestamp + round / 99 % 2,
            rules: None,
        };

        let (block, mut results) = (&mut evm.ctx.journaled_state.database, Vec::new());
        for (rehearsed, sent) in runs.into_iter().zip(&batch) {
            let began = Instant::now();
            let executed = redo(rehearsed, &block.written, &env, &mut changed);
            redone += u32::from(executed.is_some());
            let executed = executed.unwrap_or_else(|| run(block, &env, sent, Checks::All));
            spent[2] += began.elapsed().as_secs_f64();
            block.written.extend(executed.writes.iter().map(|it| (it.key, it.new.clone())));
            results.push(Executed { writes: executed.writes.clone(), outcome: executed.outcome });
        }
        block.written.clear();
        for (executed, sent) in results.iter().zip(&batch) {
            let began = Instant::now();
            let truth = run(block, &env, sent, Checks::All);
            spent[0] += began.elapsed().as_secs_f64();
            assert_eq!(&truth, executed);
            block.written.extend(truth.writes.into_iter().map(|it| (it.key, it.new)));
        }
        block.state.0.extend(block.written.drain());
        (samples.iter_mut().zip(spent))
            .for_each(|(samples, it)| samples.push(it * 1e6 / BATCH as f64));
    }
    let median = |mut samples: Vec<f64>| {
        samples.sort_by(f64::total_cmp);
        samples[samples.len() / 2]
    };
    (100.0 * f64::from(redone) / (BATCHES as f64 * BATCH as f64), samples.map(median))
}

fn main() {
    println!("workload     redone     revm   worker executor    whole");
    for name in std::env::args().skip(1) {
        let (redone, [revm, worker, executor]) = measure(Kind::from_str(&name, false).unwrap());
        let whole = worker + executor;
        println!("{name:10} {redone:7.2}% {revm:8.2} {worker:8.2} {executor:8.2} {whole:8.2}");
    }
}
