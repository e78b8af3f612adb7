//! Memory, call data and return data, a symbolic byte at a time.

use alloy_primitives::U256;
use revm::bytecode::opcode::{AND, OR, SHL, SHR};

use super::Tracer;
use super::graph::{Bits, Blob, Id, Node, ZERO};
use crate::program::call::Input;
use crate::program::word::ones;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Byte {
    Constant(u8),
    /// Of the transaction's data. Data that is copied about stays one input, however it is aligned.
    Data(u16),
    /// Of a word, counted from its top.
    Of(Id, u8),
}

impl Byte {
    pub const ZERO: Self = Self::Constant(0);

    fn precedes(self, next: Self) -> bool {
        match (self, next) {
            (Self::Constant(_), Self::Constant(_)) => true,
            (Self::Data(offset), Self::Data(next)) => offset + 1 == next,
            (Self::Of(id, at), Self::Of(next_id, next)) => id == next_id && at + 1 == next,
            _ => false,
        }
    }
}

/// `bytes` of `source` from `offset`, with zeros past its end.
pub fn padded(source: &[Byte], offset: usize, bytes: usize) -> Vec<Byte> {
    let present = source.iter().skip(offset).copied();
    present.chain(std::iter::repeat(Byte::ZERO)).take(bytes).collect()
}

impl Tracer<'_> {
    pub(super) fn split(&self, id: Id) -> [Byte; 32] {
        let id = self.graph.resolve(id);
        match *self.graph.node(id) {
            Node::Constant(value) => value.to_be_bytes().map(Byte::Constant),
            Node::Input(Input::Data { offset, bytes, at }) => {
                std::array::from_fn(|index| match (index as u8).checked_sub(at) {
                    Some(index) if index < bytes => Byte::Data(offset + u16::from(index)),
                    _ => Byte::ZERO,
                })
            }
            _ => std::array::from_fn(|index| Byte::Of(id, index as u8)),
        }
    }

    /// The word that starts with up to 32 `bytes`, and has zeros after them.
    pub(super) fn join(&mut self, bytes: &[Byte]) -> Id {
        let (mut word, mut constant, mut at) = (ZERO, [0; 32], 0);
        for piece in bytes.chunk_by(|a, b| a.precedes(*b)) {
            let mask = ones(8 * piece.len()) << (8 * (32 - at - piece.len()));
            let part = match piece[0] {
                Byte::Constant(_) => {
                    for (out, byte) in constant[at..].iter_mut().zip(piece) {
                        *out = if let Byte::Constant(byte) = byte { *byte } else { 0 };
                    }
                    ZERO
                }
                Byte::Data(offset) => {
                    let input = Input::Data { offset, bytes: piece.len() as u8, at: at as u8 };
                    self.input(input, Bits::within(mask))
                }
                Byte::Of(id, _) if piece.len() == 32 => id,
                Byte::Of(id, from) => {
                    let from = usize::from(from);
                    let distance = self.graph.number(8 * at.abs_diff(from));
                    let moved = self.graph.apply(if at > from { SHR } else { SHL }, distance, id);
                    let mask = self.graph.constant(mask);
                    self.graph.apply(AND, moved, mask)
                }
            };
            if part != ZERO {
                word = self.graph.apply(OR, word, part);
            }
            self.steps += usize::from(piece.len() < 32);
            at += piece.len();
        }
        let constant = self.graph.constant(U256::from_be_bytes(constant));
        self.graph.apply(OR, word, constant)
    }

    pub(super) fn blob(&mut self, bytes: &[Byte]) -> Blob {
        Blob { words: bytes.chunks(32).map(|word| self.join(word)).collect(), bytes: bytes.len() }
    }
}
