//! The check of one transaction of a block.

use std::cell::RefCell;
use std::sync::Arc;

use alloy_primitives::{Address, B256};
use forewarn_block::{Block, Included, Trail};
use forewarn_evm::differences::{check_outcome, check_writes};
use forewarn_evm::{Checks, Executed, Machine, Preimages, Rehearsal, StateView, Unavailable};
use forewarn_types::{Key, Outcome, Refusal, Transaction, Value, planted, prefetch};

use crate::claims::Hashed;
use crate::foresight::foresee;
use crate::{Difference, Finding, Lineage, Reads, check_old};

/// The leader and its followers find senders and hashes with the same arithmetic, which is our own. So one
/// transaction in so many is put to the libraries alone, which takes as long as all the rest of a check.
const LIBRARY_ONE_IN: u8 = 32;

/// What a node has computed itself of a transaction that it forwarded. No other node's word is in it.
pub struct Groundwork {
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub reads: Option<Reads>,
    /// A run under plain revm, on any values. It stands for the check's own run if those were right.
    pub rehearsal: Option<Box<Rehearsal>>,
    /// It is likely to take far longer than a payment.
    pub is_costly: bool,
}

impl Groundwork {
    fn prefetch(&self) {
        prefetch(&*self.transaction);
        self.reads.iter().for_each(Reads::prefetch);
    }
}

/// A transaction of a block, whose sender is known to be the one that the block names.
pub struct Subject {
    index: usize,
    transaction: Arc<Transaction>,
    reads: Option<Reads>,
    /// Taken by the first check.
    rehearsal: RefCell<Option<Box<Rehearsal>>>,
}

impl Subject {
    /// Checks the senders and deadlines of the transactions at these indexes of the lineage's block.
    pub fn identify(
        chain_id: u64,
        lineage: &Lineage,
        wanted: impl IntoIterator<Item = (usize, Option<Groundwork>)>,
    ) -> Result<Vec<Self>, Difference> {
        let (block, mut subjects, mut unknown) = (lineage.block(), Vec::new(), Vec::new());
        // Other cores made all this, and the runs will need it.
        let wanted = Vec::from_iter(wanted);
        for (index, groundwork) in &wanted {
            prefetch(&block.transactions[*index]);
            groundwork.iter().for_each(Groundwork::prefetch);
        }
        wanted.iter().for_each(|(index, _)| block.transactions[*index].prefetch_bytes());
        for (index, groundwork) in wanted {
            let Included { raw, hash, .. } = &block.transactions[index];
            let mut groundwork = groundwork.filter(|it| it.transaction.hash == *hash);
            let mut reads = groundwork.as_mut().and_then(|it| it.reads.take());
            let rehearsal = groundwork.as_mut().and_then(|it| it.rehearsal.take()).into();
            // By the block's hash too, which the transaction's sender could not choose.
            let is_sampled = (block.hash[31] ^ hash[31]).is_multiple_of(LIBRARY_ONE_IN);
            let transaction = match groundwork.filter(|_| !is_sampled) {
                Some(Groundwork { transaction, sender, .. }) => {
                    check_sender(block, index, Ok(sender)).map(|()| transaction)?
                }
                None => {
                    let transaction = Transaction::decode_submitted(raw.clone(), chain_id);
                    let transaction = transaction.map_err(|why| invalid(block, index, why))?;
                    if is_sampled {
                        reads.iter_mut().for_each(|it| it.preimages = Preimages::default());
                        check_sender(block, index, transaction.recover_sender())?;
                        transaction.recover_authorities_singly();
                    } else {
                        unknown.push(subjects.len());
                    }
                    Arc::new(transaction)
                }
            };
            check_deadline(block, &transaction).map_err(|why| invalid(block, index, why))?;
            let reads = reads.filter(|reads| reads.serve(lineage));
            subjects.push(Self { index, transaction, reads, rehearsal });
        }
        let signed = Vec::from_iter(unknown.iter().map(|at| &*subjects[*at].transaction));
        for (at, sender) in unknown.iter().zip(Transaction::recover_senders(&signed)) {
            check_sender(block, subjects[*at].index, sender)?;
        }
        foresee(lineage, subjects.iter().flat_map(Self::hinted_keys));
        Preimages::hash_all(
            subjects.iter_mut().filter_map(|it: &mut Self| Some(&mut it.reads.as_mut()?.preimages)),
        );
        Ok(subjects)
    }

    /// As [`foresee`] takes them.
    fn hinted_keys(&self) -> impl Iterator<Item = (&Key, usize, u64)> {
        self.reads
            .iter()
            .flat_map(|reads| reads.first().iter().map(|(key, _)| (key, self.index, reads.since)))
    }

    pub fn index(&self) -> usize {
        self.index
    }

    pub fn transaction(&self) -> &Arc<Transaction> {
        &self.transaction
    }

    /// Whether nothing says what it reads.
    pub fn is_cold(&self) -> bool {
        self.reads.is_none() && self.rehearsal.borrow().is_none()
    }

    /// The state at its turn, as [`Self::check`] sees it.
    pub fn view<'a, S: StateView>(
        &'a self,
        lineage: &'a Lineage,
        state: (u64, &'a mut S),
    ) -> Result<impl StateView + use<'a, S>, Difference> {
        self.at_its_turn(lineage, state)
    }

    fn at_its_turn<'a, S>(
        &'a self,
        lineage: &'a Lineage,
        (applied, state): (u64, &'a mut S),
    ) -> Result<AtItsTurn<'a, S>, Difference> {
        assert!(applied >= lineage.floor(), "blocks are missing between the state and the lineage");
        let trail = lineage.claims().trail()?;
        Ok(AtItsTurn { subject: self, lineage, trail, applied, state, wrong_old: None })
    }

    /// What it will probably ask its state for: all that its rehearsal read, or else the keys that its block says it
    /// is the first to write, and that its hint did not read. They can be read together, before its first run,
    /// even where one's value picks the next.
    pub fn likely_reads(&self, lineage: &Lineage) -> Vec<Key> {
        if let Some(rehearsal) = &*self.rehearsal.borrow() {
            return rehearsal.reads().iter().map(|(key, _)| *key).collect();
        }
        let (block, Ok(trail)) = (lineage.block(), lineage.claims().trail()) else {
            return Vec::new();
        };
        trail.written_by(self.index).for_each(|place| prefetch(trail.net(block, place)));
        (trail.written_by(self.index))
            .filter(|place| trail.left_before(block, *place, self.index).is_none())
            .map(|place| trail.net(block, place).key)
            .filter(|key| self.reads.as_ref().is_none_or(|reads| reads.get(key).is_none()))
            .collect()
    }

    /// Executes it, and compares all that its block claims of it. `machine` should be plain revm.
    ///
    /// `state` gives a key's committed value at any block from `applied` to the parent, and `applied` is
    /// not below the lineage's [floor](Lineage::floor). If it fails a read or guesses, the result says
    /// nothing, so ask it first.
    pub fn check(
        &self,
        lineage: &Lineage,
        machine: &mut Machine,
        (applied, state): (u64, &mut impl StateView),
    ) -> Result<(), Finding> {
        let (block, index, trail) = (lineage.block(), self.index, lineage.claims().trail()?);
        let included = &block.transactions[index];
        let mut view = self.at_its_turn(lineage, (applied, state))?;
        assert!(
            !(planted("fatal-check") && included.raw.windows(20).any(|it| it == [0x77; 20])),
            "a planted bug"
        );
        let env = block.env();
        let executed = match self.rehearsal.take().and_then(|mut it| it.confirm(&mut view, &env)) {
            Some(executed) => Ok(executed),
            None => {
                machine.execute(&mut view, &env, &self.transaction, included.sender, Checks::All)
            }
        };
        // First, since a second checker that believed that value would find nothing else.
        view.wrong_old.map_or(Ok(()), Err)?;
        let Executed { outcome, writes } = executed.map_err(|why| invalid(block, index, why))?;
        let differs = |what| Difference::of_transaction(block, index, what);
        if !is_recorded(included, &outcome) {
            check_outcome("the block", &included.to_unsealed().outcome, &outcome)
                .map_err(differs)?;
        }
        Ok(check_writes("the block", &trail.writes_of(block, index), &writes).map_err(differs)?)
    }
}

/// A block without shares is from a release that had no deadlines.
pub fn check_deadline(block: &Block, transaction: &Transaction) -> Result<(), Refusal> {
    if block.shares.is_some() { transaction.check_deadline(block.timestamp_ms) } else { Ok(()) }
}

fn invalid(block: &Block, index: usize, why: impl std::fmt::Display) -> Difference {
    Difference::of_transaction(block, index, format_args!("it cannot be executed: {why}"))
}

fn check_sender(
    block: &Block,
    index: usize,
    signer: Result<Address, Refusal>,
) -> Result<(), Difference> {
    let named = block.transactions[index].sender;
    match signer.map_err(|why| invalid(block, index, why))? {
        signer if signer == named => Ok(()),
        signer => {
            let what = format!("the block names the sender {named}, but {signer} signed");
            Err(Difference::of_transaction(block, index, what))
        }
    }
}

/// Compares in place, since a copy of the logs would take several allocations.
fn is_recorded(Included { outcome: recorded, .. }: &Included, outcome: &Outcome) -> bool {
    let logs = outcome.logs.iter().map(|log| (&log.address, log.topics(), &log.data.data[..]));
    (recorded.success, recorded.gas_used) == (outcome.success, outcome.gas_used)
        && recorded.logs.iter().map(|log| (log.address, log.topics, log.data)).eq(logs)
}

/// The state just before one transaction of a block.
struct AtItsTurn<'a, S> {
    subject: &'a Subject,
    lineage: &'a Lineage,
    trail: &'a Trail,
    applied: u64,
    state: &'a mut S,
    wrong_old: Option<Finding>,
}

impl<S: StateView> StateView for AtItsTurn<'_, S> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let (lineage, trail, Subject { index, reads, .. }) =
            (self.lineage, self.trail, self.subject);
        let (block, hashed) = (lineage.block(), Hashed::new(key));
        let written = lineage.claims().place(hashed);
        let place = written.or_else(|| trail.place_of_restored(block, key));
        if let Some(left) = place.and_then(|place| trail.left_before(block, place, *index)) {
            return Ok(left.clone());
        }
        let read = reads.as_ref().and_then(|reads| Some((reads.since, reads.get(key)?)));
        let (since, read) = read.unzip();
        let held =
            match lineage.written_after(since.unwrap_or(self.applied), hashed, written).or(read) {
                Some(held) => held.clone(),
                None => self.state.get(key)?,
            };
        if let Some(place) = place.filter(|_| self.wrong_old.is_none()) {
            let wrong = check_old(block, trail.net(block, place), &held).err();
            self.wrong_old = wrong.map(|difference| Finding { difference, doubted: Some(*key) });
        }
        Ok(held)
    }

    fn hash_of(&self, input: &[u8]) -> Option<B256> {
        self.subject.reads.as_ref()?.preimages.hash_of(input)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.lineage.get(number).map_or_else(|| self.state.block_hash(number), |it| Ok(it.hash))
    }
}
