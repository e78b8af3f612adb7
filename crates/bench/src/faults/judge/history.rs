//! What the record establishes: the final chain, each value of the corner after each transaction,
//! and how far the chain was known to have got at each moment.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use anyhow::{Context, Result, ensure};
use foldhash::HashMap;

use super::troubles::Troubles;
use super::{Promise, Verdict};
use crate::faults::record::{
    Action, Answer, Block, Event, Item, Log, Opening, Receipt, Sent, Shown, Signed, Span,
    TransactionId, Transfer, Wanted,
};

pub(super) struct History<'a> {
    pub opening: &'a Opening,
    pub blocks: BTreeMap<u64, &'a Block>,
    pub transactions: HashMap<TransactionId, Transaction<'a>>,
    /// In the chain's order, so a block may have several for one item.
    changes: HashMap<Item, Vec<Change>>,
    /// Each fee paid, after its block.
    pub fees: Vec<(u64, u128)>,
    /// What the model logs, in the chain's order.
    logs: Vec<Log>,
    transfers: Vec<Transfer>,
    /// Pairs of a block and a time before which it cannot have been made. Both ascend.
    made_after: Vec<(u64, u64)>,
    /// The newest block in a receipt from any node.
    pub receipted: Progress,
    /// For each node, the newest block in any of its answers.
    served: HashMap<usize, Progress>,
    /// The same for its answers to sends.
    paid: HashMap<usize, Progress>,
    pub troubles: Troubles,
}

pub(super) struct Transaction<'a> {
    pub signed: &'a Signed,
    pub sends: Vec<&'a Sent>,
    pub receipts: Vec<(Span, &'a Receipt)>,
    /// The block, and the index in it.
    pub place: Option<(u64, u64)>,
}

impl Transaction<'_> {
    pub fn first_sent(&self) -> u64 {
        self.sends.iter().map(|sent| sent.span.start).min().unwrap_or(u64::MAX)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub block: u64,
    pub value: u128,
    /// When the transaction that made it was first sent.
    pub not_before: u64,
}

/// Pairs of a time and a block known by then.
#[derive(Default)]
pub(super) struct Progress(pub Vec<(u64, u64)>);

impl Progress {
    /// Sorts by time, and keeps only the advances.
    fn settle(&mut self) {
        self.0.sort_unstable();
        self.0.dedup_by(|later, kept| later.1 <= kept.1);
    }

    /// When `block` was first known to be there.
    pub fn reached(&self, block: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|&(_, known)| known < block)).map(|&(at, _)| at)
    }

    pub fn before(&self, time: u64) -> u64 {
        self.0[..self.0.partition_point(|&(at, _)| at < time)].last().map_or(0, |&(_, block)| block)
    }
}

impl<'a> History<'a> {
    /// Executes the chain's order on a model of the corner, and judges that order as it goes.
    pub fn new(opening: &'a Opening, events: &'a [Event], verdict: &mut Verdict) -> Result<Self> {
        let mut history = Self {
            opening,
            blocks: BTreeMap::new(),
            transactions: HashMap::default(),
            changes: HashMap::default(),
            fees: Vec::new(),
            logs: Vec::new(),
            transfers: Vec::new(),
            made_after: Vec::new(),
            receipted: Progress::default(),
            served: HashMap::default(),
            paid: HashMap::default(),
            troubles: Troubles::new(events),
        };
        for event in events {
            if let Event::Signed(signed) = event {
                let (sends, receipts) = (Vec::new(), Vec::new());
                let transaction = Transaction { signed, sends, receipts, place: None };
                history.transactions.insert(signed.id, transaction);
            }
        }
        events.iter().try_for_each(|event| history.index(event))?;
        let each_nodes = history.served.values_mut().chain(history.paid.values_mut());
        each_nodes.chain([&mut history.receipted]).for_each(Progress::settle);

        let numbers = history.blocks.keys().copied();
        ensure!(
            !history.blocks.is_empty() && numbers.zip(opening.block..).all(|(it, due)| it == due),
            "the record does not hold the whole chain: its run did not finish"
        );
        let blocks: Vec<_> = history.blocks.values().copied().collect();
        for pair in blocks.windows(2) {
            verdict.check(Promise::ExactReads, pair[1].parent == pair[0].hash, || {
                format!("the nodes' block {} does not follow the one before", pair[1].number)
            });
        }
        for block in blocks {
            // Whether the rules allow it is judged apart.
            let gas_price = block.base_fee.map_or(opening.gas_price, u128::from);
            for &(index, id) in &block.ours {
                history.execute(id, (block.number, index), gas_price, verdict)?;
            }
        }
        Ok(history)
    }

    fn transaction(&mut self, id: TransactionId) -> Result<&mut Transaction<'a>> {
        self.transactions.get_mut(&id).with_context(|| format!("the record never signs {id}"))
    }

    fn index(&mut self, event: &'a Event) -> Result<()> {
        let (id, span, receipt) = match event {
            Event::Sent(sent) => {
                self.transaction(sent.id)?.sends.push(sent);
                let Answer::Receipt(receipt) = &sent.answer else { return Ok(()) };
                self.paid.entry(sent.span.node).or_default().0.push((sent.span.end, receipt.block));
                (sent.id, sent.span, receipt)
            }
            Event::LookedUp(looked) => {
                let Some(receipt) = &looked.receipt else { return Ok(()) };
                (looked.id, looked.span, receipt)
            }
            Event::Read(read) => {
                let served = self.served.entry(read.span.node).or_default();
                served.0.extend(read.block.map(|(number, _)| (read.span.end, number)));
                return Ok(());
            }
            Event::Block(block) => {
                self.blocks.insert(block.number, block);
                return Ok(());
            }
            _ => return Ok(()),
        };
        self.transaction(id)?.receipts.push((span, receipt));
        self.receipted.0.push((span.end, receipt.block));
        self.served.entry(span.node).or_default().0.push((span.end, receipt.block));
        Ok(())
    }

    fn execute(
        &mut self,
        id: TransactionId,
        place: (u64, u64),
        gas_price: u128,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let transaction = self.transaction(id)?;
        let earlier = transaction.place;
        transaction.place = earlier.or(Some(place));
        let (signed, not_before) = (transaction.signed, transaction.first_sent());
        let receipts = transaction.receipts.iter().map(|&(_, receipt)| receipt);
        let receipt = receipts.max_by_key(|it| (it.block, it.index) == place);
        let receipt = receipt.with_context(|| format!("the record has no receipt for {id}"))?;
        let Signed { wallet, value, action, .. } = *signed;
        let block = place.0;

        let nonce = self.value(Item::Nonce(wallet), block);
        verdict.check(
            Promise::AtMostOnce,
            earlier.is_none() && nonce == signed.nonce.into(),
            || {
                format!(
                    "{signed:?} is at {place:?}, at nonce {nonce}; before, it was at {earlier:?}"
                )
            },
        );
        let balance = self.value(Item::Balance(wallet), block);
        verdict.check(Promise::MoneyConserved, balance >= self.cost(signed), || {
            format!("{signed:?} is at {place:?}, where its sender had only {balance}")
        });

        let mut edit = |item, edit: &dyn Fn(u128) -> u128| {
            let old = self.value(item, block);
            let change = Change { block, value: edit(old), not_before };
            self.changes.entry(item).or_default().push(change);
            old
        };
        let fee = u128::from(receipt.gas).saturating_mul(gas_price);
        edit(Item::Nonce(wallet), &|_| u128::from(signed.nonce) + 1);
        if signed.estimate.is_some() {
            verdict.check(Promise::EstimatesAreEnough, receipt.succeeded, || {
                format!("{signed:?} was short of gas: {receipt:?}")
            });
            // It pays only its fee, so that the verdict names no other promise for that.
            if !receipt.succeeded {
                edit(Item::Balance(wallet), &|it| it.saturating_sub(fee));
                self.fees.push((block, fee));
                return Ok(());
            }
        }
        edit(Item::Balance(wallet), &|it| it.saturating_sub(value).saturating_sub(fee));
        let logged = match action {
            Action::Pay { to } => {
                edit(Item::Balance(to), &|it| it.saturating_add(value));
                Vec::new()
            }
            Action::Sweep { from, to } => {
                edit(Item::Deposits, &|it| it.saturating_add(value));
                let moved = edit(Item::Locker(from), &|_| 0).saturating_add(value);
                let held = edit(Item::Locker(to), &|it| it.saturating_add(moved));
                vec![moved, held.saturating_add(moved)]
            }
        };
        self.fees.push((block, fee));
        if self.made_after.last().is_none_or(|&(_, time)| time < not_before) {
            self.made_after.push((block, not_before));
        }
        let (block_hash, index, hash) = (self.blocks[&block].hash, place.1, signed.hash);
        let address =
            |wallet: usize| self.opening.wallets.get(wallet).map_or(Address::ZERO, |it| it.0);
        let to = match action {
            Action::Pay { to } => address(to),
            Action::Sweep { to: locker, .. } => {
                self.logs.push(Log {
                    block,
                    block_hash,
                    index,
                    hash,
                    locker,
                    logged: logged.clone(),
                });
                self.opening.lockers
            }
        };
        self.transfers.push(Transfer {
            block,
            block_hash,
            index,
            hash,
            from: address(wallet),
            to,
            value,
        });
        let plausible = (21_000..=signed.gas_limit()).contains(&receipt.gas);
        let right = receipt.succeeded && receipt.logged == logged && plausible;
        verdict.check(Promise::AdvisoryHints, right, || {
            format!("{signed:?} must succeed and log {logged:?} in this order, but got {receipt:?}")
        });
        Ok(())
    }

    /// What the sender must have for the transaction to be valid.
    pub fn cost(&self, signed: &Signed) -> u128 {
        let fee_max = u128::from(signed.gas_limit()).saturating_mul(self.opening.gas_price);
        signed.value.saturating_add(fee_max)
    }

    pub fn served_before(&self, span: Span) -> u64 {
        self.served.get(&span.node).map_or(0, |served| served.before(span.start))
    }

    /// When a node first showed that it had `block`.
    pub fn served_at(&self, node: usize, block: u64) -> Option<u64> {
        self.served.get(&node)?.reached(block)
    }

    /// When it first showed that to a sender. Only from then on are its repeats sure to count from that block.
    pub fn paid_at(&self, node: usize, block: u64) -> Option<u64> {
        self.paid.get(&node)?.reached(block)
    }

    /// A time before which `block` cannot have been made.
    pub fn not_before(&self, block: u64) -> u64 {
        let earlier = self.made_after.partition_point(|&(made, _)| made <= block);
        self.made_after[..earlier].last().map_or(0, |&(_, time)| time)
    }

    /// The first block that is sure to have been made after `time`.
    pub fn first_made_after(&self, time: u64) -> Option<u64> {
        let at = self.made_after.partition_point(|&(_, after)| after <= time);
        self.made_after.get(at).map(|&(block, _)| block)
    }

    /// The logs from block `first` on, of sweeps into `lockers` or, if there are none, of all.
    pub fn logs(&self, first: u64, lockers: &[u64]) -> impl Iterator<Item = &Log> {
        let logs = &self.logs[self.logs.partition_point(|log| log.block < first)..];
        logs.iter().filter(move |log| lockers.is_empty() || lockers.contains(&log.locker))
    }

    /// All that is wanted from block `first` on, each after its block.
    pub fn events<'b>(
        &'b self,
        first: u64,
        wanted: &'b Wanted,
    ) -> Box<dyn Iterator<Item = (u64, Shown)> + 'b> {
        match wanted {
            Wanted::Blocks => Box::new(
                self.blocks.range(first..).map(|(&at, block)| (at, Shown::Head(at, block.hash))),
            ),
            Wanted::Logs(lockers) => {
                Box::new(self.logs(first, lockers).map(|log| (log.block, Shown::Log(log.clone()))))
            }
            &Wanted::Transfers { account, is_inward } => {
                let later =
                    &self.transfers[self.transfers.partition_point(|it| it.block < first)..];
                let own = later.iter().filter(move |it| {
                    it.to == account && is_inward != Some(false)
                        || it.from == account && is_inward != Some(true)
                });
                Box::new(own.map(|it| (it.block, Shown::Transfer(it.clone()))))
            }
        }
    }

    /// The item's changes up to the end of `block`, and those after.
    fn split(&self, item: Item, block: u64) -> (&[Change], &[Change]) {
        let changes = self.changes.get(&item).map_or(&[][..], Vec::as_slice);
        changes.split_at(changes.partition_point(|change| change.block <= block))
    }

    /// At the end of `block`.
    pub fn value(&self, item: Item, block: u64) -> u128 {
        match (self.split(item, block).0.last(), item) {
            (Some(change), _) => change.value,
            (None, Item::Balance(wallet)) => self.opening.wallets.get(wallet).map_or(0, |it| it.1),
            (None, _) => 0,
        }
    }

    /// Whether the final chain gives the item this value at the end of `block` or later, by a
    /// transaction that had been sent by `time`.
    pub fn had(&self, item: Item, value: u128, block: u64, time: u64) -> bool {
        let mut later = self.split(item, block).1.iter().take_while(|it| it.not_before <= time);
        self.value(item, block) == value || later.any(|change| change.value == value)
    }
}
