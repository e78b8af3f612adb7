//! The accounts and slots that a trace has used, their present words, and their warmth.

use alloy_primitives::{B256, KECCAK256_EMPTY, U256};
use forewarn_types::{Key, Value};
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::{ADD, AND, EQ, LT, OR, SUB};

use super::graph::{Bits, Decision, Id, Node, ZERO};
use super::{Traced, Tracer};
use crate::program::gas::{self, Charge};
use crate::program::limits::READS_MAX;
use crate::program::path::Test;
use crate::program::word::{from_address, ones, to_address};
use crate::view::StateView;

/// Every precompile's address is below this.
const PRECOMPILES_END: usize = 0x200;

/// One way of naming an account or a slot.
pub struct Place {
    pub address: Id,
    pub slot: Option<Id>,
    /// The first place with the same key in this trace. Only that one's words and warmth are used.
    pub first: usize,
    pub key: Key,
    value: Value,
    /// The slot's word or the account's balance, before the transaction and now.
    pub original: Id,
    pub current: Id,
    pub warm: bool,
}

/// A slot of transient storage.
pub struct Transient {
    address: Id,
    slot: Id,
    pub current: Id,
}

/// What a revert goes back to.
#[derive(Default)]
pub struct Checkpoint {
    places: Vec<(Id, bool)>,
    transients: Vec<Id>,
    logs: usize,
    events: usize,
}

impl Tracer<'_> {
    /// The index of the first place with this key. `address` must have no high bits.
    pub(super) fn place(
        &mut self,
        view: &mut dyn StateView,
        address: Id,
        slot: Option<Id>,
    ) -> Traced<usize> {
        let graph = &mut self.graph;
        let name = |address, slot: Option<Id>| {
            (graph.resolve(address), slot.map(|slot| graph.resolve(slot)))
        };
        let (address, slot) = name(address, slot);
        self.steps += self.places.len() / 16;
        if let Some(place) =
            self.places.iter().find(|it| name(it.address, it.slot) == (address, slot))
        {
            return Ok(place.first);
        }
        let index = self.places.len();
        if index == READS_MAX {
            return Err("too many reads");
        }
        let owner = to_address(&graph.value(address));
        let key = slot.map_or(Key::Account(owner), |it| Key::Slot(owner, graph.value(it).into()));
        let value = view.get(&key).map_err(|_| "state is unavailable")?;
        let word = if slot.is_some() { value.word() } else { value.account().balance };
        let original = graph.add(Node::Read(index), word, Bits::ANY);
        let first = self.places.iter().position(|place| place.key == key).unwrap_or(index);
        graph.decisions.push(Decision::Place(index));
        let (current, warm) = (original, false);
        self.places.push(Place { address, slot, first, key, value, original, current, warm });
        Ok(first)
    }

    /// Charges `gas` for the place, unless it is warm.
    pub(super) fn warm_up(&mut self, index: usize, gas: u32) {
        let Place { address, slot, warm, .. } = self.places[index];
        if !warm {
            self.places[index].warm = true;
            let slot_word = slot.map(|slot| self.graph.value(slot));
            let listed =
                gas::is_listed(self.listed, &self.graph.value(address), slot_word.as_ref());
            self.charge(
                Charge::Cold { address, slot, gas: gas as u16 },
                if listed { 0 } else { gas },
            );
        }
    }

    /// The address in a word from the stack.
    pub(super) fn address(&mut self, word: Id) -> Id {
        let mask = self.graph.constant(ones(160));
        self.graph.apply(AND, word, mask)
    }

    /// Guards the answer, and fixes any address that might be one.
    pub(super) fn is_precompile(&mut self, address: Id) -> bool {
        let end = self.graph.number(PRECOMPILES_END);
        let low = self.graph.apply(LT, address, end);
        self.graph.branch(low) && self.precompiles.contains(&to_address(&self.graph.fix(address)))
    }

    /// An instruction's access to an account, with its gas.
    pub(super) fn access(&mut self, view: &mut dyn StateView, address: Id) -> Traced<usize> {
        let account = self.place(view, address, None)?;
        if !self.is_precompile(address) {
            self.warm_up(account, gas::COLD_ACCOUNT);
        }
        Ok(account)
    }

    /// Fixes the hash of the account's code. Nothing that a trace covers can change it.
    pub(super) fn code_hash(&mut self, account: usize) -> B256 {
        let hash = self.places[account].value.account().code_hash;
        let id = self.graph.add(Node::CodeHash(account), hash.into(), Bits::ANY);
        self.graph.fix(id);
        hash
    }

    pub(super) fn code(&mut self, view: &mut dyn StateView, account: usize) -> Traced<Bytecode> {
        let hash = self.code_hash(account);
        if hash == KECCAK256_EMPTY {
            return Ok(Bytecode::default());
        }
        let Ok(Value::Code(code)) = view.get(&Key::Code(hash)) else {
            return Err("code is unavailable");
        };
        if self.codes.iter().all(|(known, _)| *known != hash) {
            self.codes.push((hash, code.clone()));
        }
        Ok(code)
    }

    /// The address to which the account delegates by EIP-7702.
    pub(super) fn delegate(
        &mut self,
        view: &mut dyn StateView,
        account: usize,
    ) -> Traced<Option<Id>> {
        let delegate = self.code(view, account)?.eip7702_address();
        Ok(delegate.map(|address| self.graph.constant(from_address(address))))
    }

    /// A word that is not zero if the account is empty now.
    pub(super) fn emptiness(&mut self, account: usize) -> Id {
        // The sender's nonce has been raised.
        if account == self.sender || self.code_hash(account) != KECCAK256_EMPTY {
            return ZERO;
        }
        let nonce = U256::from(self.places[account].value.account().nonce);
        let nonce = self.graph.add(Node::Nonce(account), nonce, Bits::within(ones(64)));
        let either = self.graph.apply(OR, nonce, self.places[account].current);
        self.graph.apply(EQ, either, ZERO)
    }

    /// Moves an amount that `from` is known to have.
    pub(super) fn pay(&mut self, from: usize, to: usize, amount: Id) -> Traced {
        if from != to {
            self.places[from].current = self.graph.apply(SUB, self.places[from].current, amount);
            self.places[to].current = self.graph.apply(ADD, self.places[to].current, amount);
            if self.graph.guard(Test::Less, self.places[to].current, amount) {
                return Err("a balance overflows");
            }
        }
        Ok(())
    }

    /// The index of a transient slot, with guards on which others it is equal to.
    pub(super) fn transient(&mut self, address: Id, slot: Id) -> usize {
        self.steps += self.transients.len();
        let graph = &mut self.graph;
        let found = self.transients.iter().position(|known| {
            graph.guard(Test::Equal, known.slot, slot)
                && graph.guard(Test::Equal, known.address, address)
        });
        found.unwrap_or_else(|| {
            self.transients.push(Transient { address, slot, current: ZERO });
            self.transients.len() - 1
        })
    }

    pub(super) fn checkpoint(&mut self) -> Checkpoint {
        self.steps += (self.places.len() + self.transients.len()) / 16;
        Checkpoint {
            places: self.places.iter().map(|place| (place.current, place.warm)).collect(),
            transients: self.transients.iter().map(|slot| slot.current).collect(),
            logs: self.logs.len(),
            events: self.events.len(),
        }
    }

    pub(super) fn revert(&mut self, checkpoint: &Checkpoint) {
        for (index, place) in self.places.iter_mut().enumerate() {
            (place.current, place.warm) =
                checkpoint.places.get(index).copied().unwrap_or((place.original, false));
        }
        for (index, slot) in self.transients.iter_mut().enumerate() {
            slot.current = checkpoint.transients.get(index).copied().unwrap_or(ZERO);
        }
        self.logs.truncate(checkpoint.logs);
        for event in &mut self.events[checkpoint.events..] {
            if let Charge::Store { refunded, .. } = &mut event.charge {
                *refunded = false;
            }
        }
    }
}
