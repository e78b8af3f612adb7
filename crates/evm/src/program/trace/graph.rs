//! The words of a trace, as a graph of pure functions, and the guards that the trace relies on.
//!
//! What is known of a node holds for all inputs that pass the guards so far. Nothing may depend on a
//! node's value in this one trace, except a guard's outcome.

use alloy_primitives::U256;
use alloy_primitives::map::{HashMap, HashSet};
use revm::bytecode::opcode::*;

use crate::program::call::Input;
use crate::program::digest::Digest;
use crate::program::path::Test;
use crate::program::word::{apply_modular, ones};

pub type Id = u32;
pub const ZERO: Id = 0;

/// Users choose how long chains of nodes are, so none is followed further than this.
pub const CHAIN_MAX: u8 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    Constant(U256),
    Input(Input),
    Apply(u8, [Id; 2]),
    /// A word and a constant mask, as for [`masked`](crate::program::word::masked).
    Masked(i16, [Id; 2]),
    Modular(u8, [Id; 3]),
    /// The second if the first is not zero, and else the third.
    Select([Id; 3]),
    Digest(Digest, Blob),
    /// Of the place with this index, before the transaction: its word or balance, or another field.
    Read(usize),
    CodeHash(usize),
    Nonce(usize),
    GasLeft {
        events: usize,
        fixed: u32,
    },
}

/// The first `bytes` of some words.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Blob {
    pub words: Vec<Id>,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Guard(Test, [Id; 2], bool),
    /// Which earlier place, if any, has the same key as the place with this index.
    Place(usize),
}

/// What is certain of a word: it has no bit outside `may`, and every bit in `must`.
#[derive(Clone, Copy)]
pub struct Bits {
    pub may: U256,
    pub must: U256,
}

impl Bits {
    pub const ANY: Self = Self::within(U256::MAX);

    pub const fn within(may: U256) -> Self {
        Self { may, must: U256::ZERO }
    }
}

struct Entry {
    node: Node,
    value: U256,
    bits: Bits,
    /// An earlier node or a constant that a guard has shown to be equal, or itself.
    same: Id,
    /// The longest chain of nodes that resolve to it.
    height: u8,
}

pub struct Graph {
    entries: Vec<Entry>,
    ids: HashMap<Node, Id>,
    pub decisions: Vec<Decision>,
    /// Steps that rewriting has taken, until the tracer counts them.
    pub steps: usize,
    decided: HashSet<Decision>,
}

impl Graph {
    pub fn new() -> Self {
        let (ids, decided) = Default::default();
        let mut graph = Self { entries: Vec::new(), ids, decisions: Vec::new(), steps: 0, decided };
        graph.constant(U256::ZERO);
        graph
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn node(&self, id: Id) -> &Node {
        &self.entries[id as usize].node
    }

    /// In this trace.
    pub fn value(&self, id: Id) -> U256 {
        self.entries[id as usize].value
    }

    pub fn resolve(&self, mut id: Id) -> Id {
        while self.entries[id as usize].same != id {
            id = self.entries[id as usize].same;
        }
        id
    }

    pub fn as_constant(&self, id: Id) -> Option<U256> {
        if let Node::Constant(value) = self.node(self.resolve(id)) { Some(*value) } else { None }
    }

    pub fn bits(&self, id: Id) -> Bits {
        self.entries[id as usize].bits
    }

    pub fn add(&mut self, node: Node, value: U256, bits: Bits) -> Id {
        if let Some(&id) = self.ids.get(&node) {
            return self.resolve(id);
        }
        let id = self.entries.len() as Id;
        self.ids.insert(node.clone(), id);
        self.entries.push(Entry { node, value, bits, same: id, height: 0 });
        id
    }

    pub fn constant(&mut self, value: U256) -> Id {
        self.add(Node::Constant(value), value, Bits { may: value, must: value })
    }

    pub fn number(&mut self, value: usize) -> Id {
        self.constant(U256::from(value))
    }

    pub fn modular(&mut self, opcode: u8, operands: [Id; 3]) -> Id {
        let [a, b, modulus] = operands.map(|id| self.value(id));
        let value = apply_modular(opcode, &a, &b, &modulus);
        self.function(Node::Modular(opcode, operands), &operands, value, Bits::ANY)
    }

    pub fn digest(&mut self, digest: Digest, input: &Blob) -> Id {
        let bytes = input.words.iter().flat_map(|&id| self.value(id).to_be_bytes::<32>());
        let value = digest.of(&bytes.take(input.bytes).collect::<Vec<_>>());
        let bits = Bits::within(ones(if digest == Digest::Recover { 160 } else { 256 }));
        self.function(Node::Digest(digest, input.clone()), &input.words, value, bits)
    }

    fn function(&mut self, node: Node, operands: &[Id], value: U256, bits: Bits) -> Id {
        if operands.iter().all(|&id| self.as_constant(id).is_some()) {
            return self.constant(value);
        }
        self.add(node, value, bits)
    }

    /// Whether a guard has shown that `a` is at least `b`.
    pub fn is_at_least(&self, a: Id, b: Id) -> bool {
        self.decided.contains(&Decision::Guard(Test::Less, [a, b], false))
    }

    /// A test whose outcome settles whether `id` is zero.
    fn test_of(&self, id: Id) -> (Test, Id, Id) {
        let mut tested = self.resolve(id);
        for _ in 0..CHAIN_MAX {
            let Node::Apply(EQ, [inner, ZERO]) = *self.node(tested) else { break };
            tested = self.resolve(inner);
        }
        match *self.node(tested) {
            Node::Apply(EQ | SUB | XOR, [a, b]) => (Test::Equal, a, b),
            Node::Apply(LT, [a, b]) => (Test::Less, a, b),
            _ => (Test::Equal, tested, ZERO),
        }
    }

    /// Whether the guards so far settle whether `id` is zero.
    pub fn is_decided(&self, id: Id) -> bool {
        let (test, a, b) = self.test_of(id);
        self.decision(test, a, b).is_none_or(|decision| self.decided.contains(&decision))
    }

    /// Whether `id` is not zero, with a guard that it stays so.
    pub fn branch(&mut self, id: Id) -> bool {
        let (test, a, b) = self.test_of(id);
        self.guard(test, a, b);
        !self.value(id).is_zero()
    }

    /// The value of `id`, with a guard that it keeps it.
    pub fn fix(&mut self, id: Id) -> U256 {
        let value = self.value(id);
        let constant = self.constant(value);
        self.guard(Test::Fixed, id, constant);
        value
    }

    fn outcome(&self, test: Test, a: Id, b: Id) -> bool {
        let (x, y) = (self.value(a), self.value(b));
        if test == Test::Less { x < y } else { x == y }
    }

    /// The guard that a test needs, if it needs one. Of two equal words, the one to keep is second.
    fn decision(&self, test: Test, a: Id, b: Id) -> Option<Decision> {
        let (a, b) = (self.resolve(a), self.resolve(b));
        let fixed = |id| self.as_constant(id).is_some();
        let swaps = test != Test::Less && (!fixed(a), a) < (!fixed(b), b);
        let operands = if swaps { [b, a] } else { [a, b] };
        (a != b && !(fixed(a) && fixed(b)))
            .then(|| Decision::Guard(test, operands, self.outcome(test, a, b)))
    }

    /// The outcome of a test, with a guard that it stays the same.
    pub fn guard(&mut self, test: Test, a: Id, b: Id) -> bool {
        let Some(decision @ Decision::Guard(_, [a, b], outcome)) = self.decision(test, a, b) else {
            return self.outcome(test, a, b);
        };
        let (dropped, kept) = (a, b);
        if self.decided.insert(decision) {
            self.decisions.push(decision);
        }
        if test == Test::Less {
            let (lesser, greater) = if outcome { (a, b) } else { (b, a) };
            let bound = ones(self.bits(greater).may.bit_len());
            self.entries[lesser as usize].bits.may &= bound;
        } else if outcome && self.entries[dropped as usize].height < CHAIN_MAX {
            let known = self.bits(dropped);
            let bits = &mut self.entries[kept as usize].bits;
            *bits = Bits { may: bits.may & known.may, must: bits.must | known.must };
            self.entries[dropped as usize].same = kept;
            let height = self.entries[dropped as usize].height + 1;
            let kept = &mut self.entries[kept as usize];
            kept.height = kept.height.max(height);
        }
        outcome
    }
}
