//! The real leader on random contracts, with a tiny cache, a short memory of its own writes, late
//! reads, late applies, and witnesses from a follower that lags. Each block must be revm's.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::{SignableTransaction, Signed, TxEip7702, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, Signature, TxKind, U256, hex};
use forewarn_conformance::registers::{Plan, World};
use forewarn_evm::{Checks, Machine, Programs};
use forewarn_leader::testing::{Desk, Rig};
use forewarn_leader::{Cut, Options};
use forewarn_protocol::cost::{Function, Tier};
use forewarn_protocol::{Forward, Hint, Hinting, Reply, Round, Upward};
use forewarn_state::{Backing, State};
use forewarn_types::{BlockEnv, Fork, Key, Position, Refusal, Transaction, Write};
use forewarn_warm::{Lessons, Order, Warmer};
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};

use crate::try_seeds;

const SENDERS: usize = 24;
const CALLS: u64 = 400;
const UNDECIDED_MAX: u64 = 150;
const TICKS_MAX: usize = 1500;

fn key(sender: usize) -> SecretKey {
    SecretKey::from_secret_bytes(U256::from(sender + 1).to_be_bytes()).unwrap()
}

pub fn address(sender: usize) -> Address {
    Address::from_raw_public_key(
        &PublicKey::from_secret_key(&key(sender)).serialize_uncompressed()[1..],
    )
}

fn sign(sender: usize, hash: B256) -> Signature {
    let signed =
        RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(hash.0), &key(sender));
    let (parity, bytes) = signed.serialize_compact();
    Signature::from_bytes_and_parity(&bytes, parity.to_u8() == 1)
}

pub fn signed<T: SignableTransaction<Signature>>(sender: usize, call: T) -> Transaction
where
    TxEnvelope: From<Signed<T>>,
{
    let signature = sign(sender, call.signature_hash());
    Transaction::decode(TxEnvelope::from(call.into_signed(signature)).encoded_2718().into())
        .unwrap()
}

/// Node 0's gateway. It sends again whatever is refused for the time being.
#[derive(Default)]
struct Gateway {
    /// By ticket.
    sent: Vec<(Address, Arc<Transaction>)>,
    refused: Vec<u64>,
    forwards: Vec<Forward>,
    hints: Vec<(u64, Hint)>,
    sequence: u64,
}

impl Gateway {
    fn forward(&mut self, ticket: u64, hint: Hint) {
        let (sender, call) = &self.sent[ticket as usize];
        let (sender, nonce, function, raw) =
            (*sender, call.nonce(), Function::of(call), call.raw.clone());
        let (proof, hinting) = (None, Hinting::Begun);
        self.forwards.push(Forward {
            ticket,
            sender,
            nonce,
            function,
            proof,
            hinting,
            tag: None,
            raw,
        });
        self.hints.push((ticket, hint));
    }

    fn send_again(&mut self) {
        take(&mut self.refused)
            .into_iter()
            .for_each(|ticket| self.forward(ticket, Hint::default()));
    }

    /// Hands over what it has forwarded, and takes the leader's replies.
    fn exchange(&mut self, desk: &mut Desk<impl Backing>) {
        if !self.forwards.is_empty() {
            let (round, forwards) =
                (Round { term: 1, boot: 1, number: 1 }, take(&mut self.forwards));
            let (sequence, hints) = (self.sequence, take(&mut self.hints));
            let message = Upward { round, sequence, forwards, hints, ..Upward::default() };
            desk.arrivals.push_back((0, message));
            self.sequence += 1;
        }
        for (ticket, reply) in desk.sent.drain(..).flat_map(|(_, message)| message.replies) {
            if let Reply::Dropped(_) | Reply::Judged(Refusal::NonceTooHigh { .. }, _) = reply {
                self.refused.push(ticket);
            }
        }
    }
}

/// Mostly the plan's call. Now and then it is a creation, a bare payment or a delegation.
fn next_call(world: &mut World, plan: &Plan, nonce: &mut u64) -> Transaction {
    let World { dice, spec, codes, .. } = world;
    let mut call = plan.call(*nonce);
    *nonce += 1;
    // A refusal would leave a gap in the sender's nonces.
    let least = if call.input.len() > 1000 { 200_000 } else { 60_000 };
    call.gas_limit = call.gas_limit.max(least) + 10_000 * call.access_list.len() as u64;
    if dice.one_in(12) {
        call.gas_limit = 8_000_000;
    }
    if dice.one_in(60) {
        let code = &codes[dice.below(codes.len())];
        let length = (code.len() as u16).to_be_bytes();
        // Returns what follows it.
        call.input = [&hex!("61")[..], &length, &hex!("80 600a 5f 39 5f f3"), code].concat().into();
        (call.to, call.gas_limit) = (TxKind::Create, 5_000_000);
    } else if dice.one_in(10) {
        (call.to, call.value) = (dice.address().into(), U256::from(dice.below(3)));
        call.input.clear();
    }
    let Some(&to) =
        call.to.to().filter(|_| spec.first_rules().fork != Fork::Cancun && dice.one_in(30))
    else {
        return signed(plan.sender, call);
    };
    let address = if dice.one_in(4) { Address::ZERO } else { dice.address() };
    let authorization = Authorization { chain_id: U256::ZERO, address, nonce: *nonce };
    *nonce += 1;
    let signature = sign(plan.sender, authorization.signature_hash());
    let delegating = TxEip7702 {
        chain_id: call.chain_id,
        nonce: call.nonce,
        gas_limit: call.gas_limit + 30_000,
        max_fee_per_gas: call.max_fee_per_gas,
        max_priority_fee_per_gas: call.max_priority_fee_per_gas,
        to,
        value: call.value,
        access_list: call.access_list,
        authorization_list: vec![authorization.into_signed(signature)],
        input: call.input,
    };
    signed(plan.sender, delegating)
}

/// Executes the block on the world's state. Returns its write set.
fn judge(world: &mut World, machine: &mut Machine, cut: Cut) -> Vec<Write> {
    let mut net = BTreeMap::<Key, Write>::new();
    for included in &cut.transactions {
        let (call, view) = (Transaction::decode(included.raw.clone()).unwrap(), &mut &world.state);
        let truth = machine.execute(view, &cut.env, &call, included.sender, Checks::All).unwrap();
        assert_eq!(included.outcome, truth.outcome, "in block {}", cut.env.number);
        world.state.apply(&truth.writes);
        for write in truth.writes {
            net.entry(write.key).and_modify(|net| net.new = write.new.clone()).or_insert(write);
        }
    }
    let (mut claimed, changes) = (cut.changes.writes(), |write: &Write| write.old != write.new);
    claimed.retain(changes);
    claimed.sort_by_key(|write| write.key);
    assert_eq!(claimed, net.into_values().filter(changes).collect::<Vec<_>>());
    claimed
}

/// Returns how many calls were sent, how many were in a block, and how many of those a preparer ran.
/// If it `runs_ahead`, it has no programs, and its preparers never give a function up.
fn try_leader(seed: u64, runs_ahead: bool) -> (u64, u64, u64) {
    let mut world = World::new(seed, (0..SENDERS).map(address).collect(), !seed.is_multiple_of(3));
    let World { dice, spec, state: genesis, .. } = &mut world;
    genesis.0.retain(|_, value| !value.is_absent());
    let (bits, cache_bytes) = (dice.pick(&[3, 6, 9]), dice.pick(&[8 << 10, 40 << 10, 1 << 20]));
    let leaders = State::simulated(genesis.0.clone(), cache_bytes, bits, seed);
    let followers = State::simulated(genesis.0.clone(), 40 << 10, bits, seed + 1);
    let mut follower =
        Warmer::new(Tier::Large, spec, &Lessons::new(Programs::new(spec)), followers.clone());
    let (env, committed) = (BlockEnv { number: 1, timestamp: 1000, rules: None }, leaders.clone());
    let load = move |key: &Key| Some(committed.store().value(key));
    let keys_max = dice.pick(&[0, 10, 100, 100_000]);
    let adjust = |options: &mut Options, lessons: &mut Lessons| {
        options.remembered_keys_max = keys_max;
        if runs_ahead {
            lessons.programs = Programs::never(spec);
        }
    };
    let mut rig = Rig::adjusted(adjust, spec, env, leaders.clone(), load);
    rig.desk.cpu_tick = Duration::from_micros(dice.pick(&[1, 20, 150, 3000, 9000]));
    if runs_ahead {
        rig.desk.cpu_tick /= 200;
    }
    rig.desk.rehearsal_time = dice.one_in(3).then(|| Duration::from_millis(dice.pick(&[0, 3, 30])));
    // Each happens at one chance in so many.
    let [read, apply, follow] = [[1, 4, 40], [1, 3, 12], [1, 3, 20]].map(|odds| dice.pick(&odds));
    let (burst, mut machine) = (dice.pick(&[2, 6, 30]), Machine::new(spec));

    let (mut model, mut nonces) = (Plan::new(&mut world), [0; SENDERS]);
    let (mut unapplied, mut unfollowed) = (VecDeque::new(), VecDeque::new());
    let (mut gateway, mut sent, mut included) = (Gateway::default(), 0, 0);
    for _ in 0..TICKS_MAX {
        let room = (CALLS - sent).min(UNDECIDED_MAX + included - sent);
        for _ in 0..room.min(world.dice.below(burst) as u64) {
            let mut plan = model.varied(&mut world);
            plan.sender = world.dice.below(SENDERS);
            let transaction = Arc::new(next_call(&mut world, &plan, &mut nonces[plan.sender]));
            let (sender, hint) = (world.senders[plan.sender], Hint::default());
            gateway.sent.push((sender, transaction.clone()));
            if world.dice.one_in(5) {
                gateway.forward(sent, hint);
            } else {
                let (heeds_funds, testify) = (true, Some(bits));
                follower.start(Order {
                    tag: sent,
                    transaction,
                    sender,
                    hint,
                    heeds_funds,
                    reads_much_code: true,
                    testify,
                });
            }
            sent += 1;
            if world.dice.one_in(50) {
                model = plan;
            }
        }
        followers.store().end_reads(|| true);
        follower.turn(&rig.desk, |mut warmed| gateway.forward(warmed.tag, warmed.hint()));
        if world.dice.one_in(20) {
            gateway.send_again();
        }
        gateway.exchange(&mut rig.desk);
        if runs_ahead {
            rig.lessons.falls.reset(true);
        }

        let dice = &mut world.dice;
        let millis = if dice.one_in(100) { 400 } else { dice.pick(&[0, 1, 1, 1, 3]) };
        rig.desk.now += Duration::from_millis(millis);
        rig.desk.unix_ms += millis * dice.pick(&[1, 1, 40]);
        for _ in 0..=dice.below(3) {
            rig.step();
            if dice.one_in(300) {
                leaders.store().spoil_reads();
            }
            leaders.store().end_reads(|| dice.one_in(read));
        }
        if take(&mut rig.desk.wants_confirmation) {
            rig.leader.confirmed();
        }

        while let Some(cut) = rig.desk.cuts.pop_front() {
            included += cut.transactions.len() as u64;
            let position = Position { block: cut.env.number, ..Position::default() };
            let writes = judge(&mut world, &mut machine, cut);
            unapplied.push_back((position, writes.clone()));
            unfollowed.push_back((position, writes));
        }
        while let Some((position, writes)) = unapplied.pop_front_if(|_| world.dice.one_in(apply)) {
            leaders.apply(position, &writes).unwrap();
            // The executor may run between the apply and its news.
            if world.dice.one_in(2) {
                rig.step();
            }
            rig.leader.applied(position.block);
        }
        while let Some((position, writes)) = unfollowed.pop_front_if(|_| world.dice.one_in(follow))
        {
            followers.apply(position, &writes).unwrap();
        }
        if included == CALLS {
            break;
        }
    }
    (sent, included, rig.leader.run_ahead())
}

#[test]
fn a_leader_under_strain_makes_revms_blocks() {
    let (sent, included) = try_seeds(600, |seed| {
        let (sent, included, _) = try_leader(seed, false);
        (sent, included)
    });
    eprintln!("{included} of {sent} were in a block");
    assert!(included * 2 > sent, "too few were executed to show anything");
}

#[test]
fn so_does_one_whose_preparers_run_all_that_they_can() {
    let (included, ahead) = try_seeds(300, |seed| {
        let (_, included, ahead) = try_leader(seed, true);
        (included, ahead)
    });
    eprintln!("{ahead} of {included} were run by a preparer");
    assert!(ahead * 12 > included, "too few were run by a preparer to show anything");
}
