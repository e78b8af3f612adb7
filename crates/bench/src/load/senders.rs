//! One thread's senders and their nonces.
//!
//! A refusal changes nothing, so it frees its nonce, and the sender's next payment takes the lowest
//! free one. A sender with a payment whose outcome is unknown is retired: that payment, and those
//! that wait behind it, might be applied at any time.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::workload::uneven;

/// Tries at finding a free sender, before a payment counts as unsent.
const DRAWS_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Good,
    /// It has left a gap in its nonces, and sends on regardless until the phases end.
    Stranded,
    Retired,
}

#[derive(Clone, Copy)]
struct Sender {
    /// The first that it has not used.
    nonce: u32,
    undecided: u32,
    /// Its refused payments that wait for their next try. Meanwhile it begins no other.
    held: u32,
    /// Of the undecided payments. Two streams never wait on one sender's nonces.
    stream: u8,
    /// It is one of a stream's few busy senders, and so no part of the crowd.
    reserved: bool,
    standing: Standing,
}

/// The wallets `first`, `first + stride`, and so on.
pub(super) struct Roster {
    first: u32,
    stride: u32,
    senders: Vec<Sender>,
    /// By wallet: the free nonces that lie below one in use, each with the record that freed it.
    gaps: HashMap<u32, BTreeMap<u32, usize>>,
}

impl Roster {
    /// `nonces` has every wallet's, or `None` for one that is retired.
    pub fn new(nonces: &[Option<u32>], first: u32, stride: u32) -> Self {
        let sender = |nonce: &Option<u32>| Sender {
            nonce: nonce.unwrap_or(0),
            undecided: 0,
            held: 0,
            stream: 0,
            reserved: false,
            standing: if nonce.is_some() { Standing::Good } else { Standing::Retired },
        };
        let senders = nonces.iter().skip(first as usize).step_by(stride as usize).map(sender);
        Self { first, stride, senders: senders.collect(), gaps: HashMap::default() }
    }

    fn wallet(&self, at: usize) -> u32 {
        self.first + at as u32 * self.stride
    }

    fn sender(&mut self, wallet: u32) -> &mut Sender {
        &mut self.senders[(wallet / self.stride) as usize]
    }

    /// One of the crowd. It is idle, or else busy only with the stream `ahead_in`.
    pub fn draw(&self, ahead_in: Option<u8>, random: &mut SmallRng) -> Option<u32> {
        let mut draws = (0..DRAWS_MAX).map(|_| uneven(self.senders.len() as u64, random) as usize);
        draws.find(|&at| self.senders[at].is_free(ahead_in)).map(|at| self.wallet(at))
    }

    /// Takes any idle wallet out of the crowd, for good.
    pub fn reserve(&mut self, random: &mut SmallRng) -> Option<u32> {
        let mut draws = (0..DRAWS_MAX).map(|_| random.random_range(0..self.senders.len()));
        let at = draws.find(|&at| self.senders[at].is_free(None))?;
        self.senders[at].reserved = true;
        Some(self.wallet(at))
    }

    /// The nonce for a new payment, which is undecided until [`Self::settle`] or [`Self::free`].
    pub fn take_nonce(&mut self, wallet: u32, stream: u8) -> u32 {
        let gap = self.gaps.get_mut(&wallet).and_then(BTreeMap::pop_first);
        let sender = self.sender(wallet);
        (sender.undecided, sender.stream) = (sender.undecided + 1, stream);
        gap.map(|(nonce, _)| nonce).unwrap_or_else(|| {
            sender.nonce += 1;
            sender.nonce - 1
        })
    }

    pub fn has_gap(&self, wallet: u32) -> bool {
        self.gaps.get(&wallet).is_some_and(|gaps| !gaps.is_empty())
    }

    /// Like [`Self::take_nonce`], but leaves `skipped` nonces before it for later payments.
    pub fn take_far_nonce(&mut self, wallet: u32, stream: u8, skipped: u32) -> u32 {
        let first = self.sender(wallet).nonce;
        self.sender(wallet).nonce += skipped;
        let far = self.take_nonce(wallet, stream);
        self.gaps.entry(wallet).or_default().extend((first..far).map(|it| (it, usize::MAX)));
        far
    }

    /// Takes a nonce back for the record that freed it, if it is still a gap.
    pub fn retake(&mut self, wallet: u32, nonce: u32, record: usize) -> bool {
        let gaps = self.gaps.get_mut(&wallet).filter(|gaps| gaps.get(&nonce) == Some(&record));
        let taken = gaps.and_then(|gaps| gaps.remove(&nonce)).is_some();
        self.sender(wallet).undecided += u32::from(taken);
        taken
    }

    /// A payment has used its nonce, or may have.
    pub fn settle(&mut self, wallet: u32) {
        self.sender(wallet).undecided -= 1;
    }

    /// A payment will never use its nonce. Returns whether that leaves a gap.
    pub fn free(&mut self, wallet: u32, nonce: u32, record: usize) -> bool {
        self.settle(wallet);
        let mut gaps = self.gaps.remove(&wallet).unwrap_or_default();
        gaps.insert(nonce, record);
        let next = &mut self.sender(wallet).nonce;
        while gaps.last_key_value().is_some_and(|(&last, _)| last + 1 == *next) {
            gaps.pop_last();
            *next -= 1;
        }
        let is_gap = nonce < *next;
        if !gaps.is_empty() {
            self.gaps.insert(wallet, gaps);
        }
        is_gap
    }

    pub fn hold(&mut self, wallet: u32) {
        self.sender(wallet).held += 1;
    }

    pub fn release(&mut self, wallet: u32) {
        self.sender(wallet).held -= 1;
    }

    pub fn strand(&mut self, wallet: u32) {
        self.sender(wallet).standing = Standing::Stranded;
    }

    pub fn retire(&mut self, wallet: u32) {
        self.sender(wallet).standing = Standing::Retired;
    }

    pub fn retire_stranded(&mut self) {
        let stranded = self.senders.iter_mut().filter(|it| it.standing == Standing::Stranded);
        stranded.for_each(|sender| sender.standing = Standing::Retired);
    }

    pub fn is_retired(&self, wallet: u32) -> bool {
        self.senders[(wallet / self.stride) as usize].standing == Standing::Retired
    }

    pub fn retired(&self) -> impl Iterator<Item = u32> {
        (0..self.senders.len()).map(|at| self.wallet(at)).filter(|&it| self.is_retired(it))
    }
}

impl Sender {
    fn is_free(&self, ahead_in: Option<u8>) -> bool {
        let may_send = self.undecided == 0 || ahead_in == Some(self.stream);
        may_send && self.held == 0 && !self.reserved && self.standing != Standing::Retired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn four_sent() -> Roster {
        let mut roster = Roster::new(&[Some(10)], 0, 1);
        assert_eq!([0; 4].map(|_| roster.take_nonce(0, 0)), [10, 11, 12, 13]);
        roster
    }

    #[test]
    fn the_next_payment_fills_the_lowest_gap_and_the_refused_one_is_not_sent_again() {
        let mut roster = four_sent();
        assert!(roster.free(0, 12, 2) && roster.free(0, 11, 1));
        assert_eq!(roster.take_nonce(0, 0), 11);
        assert!(!roster.retake(0, 11, 1));
        assert!(roster.retake(0, 12, 2));
        assert_eq!(roster.take_nonce(0, 0), 14);
    }

    #[test]
    fn later_payments_take_the_nonces_below_a_far_one_and_then_pass_it() {
        let mut roster = Roster::new(&[Some(10)], 0, 1);
        assert_eq!(roster.take_far_nonce(0, 0, 2), 12);
        assert_eq!([0; 3].map(|_| roster.take_nonce(0, 0)), [10, 11, 13]);
    }

    #[test]
    fn a_gap_that_nothing_waits_behind_is_no_gap() {
        let mut roster = four_sent();
        assert!(roster.free(0, 12, 2));
        assert!(!roster.free(0, 13, 3));
        assert!(!roster.retake(0, 12, 2));
        assert_eq!([0; 2].map(|_| roster.take_nonce(0, 0)), [12, 13]);
    }
}
