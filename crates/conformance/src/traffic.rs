//! The benchmark's workloads, as a state in memory and a stream of transactions.

use std::collections::VecDeque;

use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessList;
use alloy_primitives::{Address, U256, hex};
use forewarn_bench::wallets::{BASE_FEE, CHAIN_ID};
use forewarn_bench::workload::{Kind, Payment, Senders, uneven};
use forewarn_bench::world::{Recipe, WALLET_BALANCE, World};
use forewarn_types::{BlockSpec, ChainSpec, Fork};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rig::{Sent, State};

pub const SPEC: ChainSpec = BlockSpec {
    chain_id: CHAIN_ID,
    fork: Fork::Osaka,
    base_fee: BASE_FEE,
    block_gas_limit: 1 << 32,
    coinbase: Address::repeat_byte(0xc0),
}
.into_chain();
/// How many payments may wait for their answers.
const UNANSWERED_MAX: usize = 300;

pub struct Traffic {
    world: World,
    nonces: Vec<u64>,
    /// For each part: the rest of a sender's turn, and answers that are not due yet.
    queues: Vec<[VecDeque<Payment>; 2]>,
    random: SmallRng,
    /// Every transaction has it.
    pub access_list: AccessList,
}

impl Traffic {
    /// A workload's parts get equal shares.
    pub fn new(kind: Kind, wallets: u32, seed: u64) -> (Self, State) {
        let slots = 20 * u64::from(wallets);
        let world = World::new(Recipe { workloads: kind.parts(), wallets, slots, seed });
        let mut state = State::default();
        for (address, code) in world.contracts() {
            state.install(address, hex::decode(code).expect("it is hexadecimal").into());
        }
        for published in world.published() {
            let install = |address, code: &str| {
                state.install(address, hex::decode(code).expect("it is hexadecimal").into());
                state.edit(address, |it| it.balance = U256::from(published.balance));
                Ok(())
            };
            published.each(install).expect("it is installed");
        }
        for wallet in 0..wallets {
            state.edit(world.wallets.address(wallet), |it| it.balance = U256::from(WALLET_BALANCE));
        }
        for table in world.tables() {
            for row in 0..table.rows {
                let word = U256::from_limbs((table.initial)(row));
                state.set_slot((table.contract)(row), (table.slot)(row), word);
            }
        }
        let (nonces, random) = (vec![0; wallets as usize], SmallRng::seed_from_u64(seed));
        let queues = vec![Default::default(); world.parts.len()];
        (Self { world, nonces, queues, random, access_list: AccessList::default() }, state)
    }

    fn draw(&mut self, part: usize) -> Payment {
        let [turn, answers] = &mut self.queues[part];
        if answers.len() > UNANSWERED_MAX {
            turn.extend(answers.pop_front());
        }
        if let Some(payment) = turn.pop_front() {
            return payment;
        }
        let (workload, random) = (&self.world.parts[part].workload, &mut self.random);
        let (mut sender, mut answerer) = (uneven(self.nonces.len() as u64, random) as u32, 0);
        match workload.senders() {
            Senders::Runs { count, .. } => sender %= count,
            Senders::Answered { count, .. } => answerer = random.random_range(0..count),
            Senders::Waiting | Senders::Crowd => {}
        }
        for step in 0..workload.turn() {
            let amount = random.random_range(1..=10_000);
            let payment = Payment { sender, amount, targets: [0, answerer], ..Payment::default() };
            turn.push_back(workload.draw(payment, step, random));
        }
        if let Senders::Answered { .. } = workload.senders() {
            answers.push_back(workload.answer(&turn[0], random));
        }
        turn.pop_front().expect("a turn has a payment")
    }
}

impl Iterator for Traffic {
    type Item = Sent;

    fn next(&mut self) -> Option<Sent> {
        let parts = self.queues.len();
        let part = if parts == 1 { 0 } else { self.random.random_range(0..parts) };
        let payment = self.draw(part);
        let call = self.world.parts[part].workload.call(&payment);
        let nonce = &mut self.nonces[payment.sender as usize];
        *nonce += 1;
        let transaction = TxEip1559 {
            chain_id: CHAIN_ID,
            nonce: *nonce - 1,
            gas_limit: call.gas,
            max_fee_per_gas: 100 * u128::from(BASE_FEE),
            to: call.to.into(),
            value: U256::from(call.value),
            input: call.input,
            access_list: self.access_list.clone(),
            ..TxEip1559::default()
        };
        Some(Sent::new(self.world.wallets.address(payment.sender), transaction))
    }
}
