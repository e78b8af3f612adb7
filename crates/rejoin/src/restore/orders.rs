//! What a cluster that is restored to an earlier block keeps of the later orders. Going back a day must
//! not bring back what an operator has ended since.

use anyhow::{Context, Result, ensure};
use forewarn_audit::Record;
use forewarn_block::Escrow;
use forewarn_cluster::{ClusterState, Command, Decrees, Head, Order, Orderer};
use forewarn_ledger::{Ledger, decode_block};
use forewarn_types::wire::Wire;
use forewarn_types::{
    Allowed, Entry, LogId, Moment, Payload, Position, SystemCall, Version, Versions,
};

use super::{RUN_AGAIN, is_outage};

/// The new cluster, as far as its log goes.
pub struct Applied {
    pub state: ClusterState,
    head: Head,
    /// The last system call, if no block has it.
    pending: Option<SystemCall>,
}

/// What the record's entries after the restored block have.
#[derive(Default)]
pub struct Later {
    /// It includes their lists of nodes, so that each order meets the state that it met then.
    pub kept: Vec<Payload>,
    /// The last entry that was read.
    pub last: LogId,
    calls: Vec<SystemCall>,
    /// That of the last block.
    time_ms: Option<u64>,
    /// Why the rest cannot be read.
    damage: Option<forewarn_audit::Error>,
}

impl Applied {
    pub fn of(ledger: &Ledger) -> Result<Self> {
        let (state, head) = (ClusterState::clone(&ledger.cluster()), ledger.head_rules());
        Ok(Self { state, head, pending: ledger.pending_system_call()? })
    }
}

impl Later {
    /// The new log ends at `end`, with the entry `last`.
    pub fn read(record: &dyn Record, end: Position, last: LogId) -> Result<Self> {
        let (mut later, mut last_block) = (Self { last, ..Self::default() }, None);
        // Each block that has yet to pass, with how many entries and calls were kept before it.
        let mut held = Vec::<(u64, usize, usize)>::new();
        let Self { kept, last, calls, damage, .. } = &mut later;
        for entries in record.entries_after(end.block) {
            let Ok(entries) = entries.map_err(|error| *damage = Some(error)) else { break };
            for entry in entries.into_iter().map(|it| it.entry).filter(|it| it.id.index > end.index)
            {
                let passed = Escrow::passed_by(&entry);
                held.retain(|(number, ..)| Some(*number) > passed);
                let Entry { id, payload } = entry;
                *last = id;
                match payload {
                    Payload::Block { number, bytes } => {
                        held.push((number, kept.len(), calls.len()));
                        last_block = Some((number, bytes));
                    }
                    Payload::Withdraw { .. } => {
                        let Some((_, first, called)) = held.drain(..).next() else { continue };
                        kept.extract_if(first.., |it| matches!(it, Payload::Command(_)))
                            .for_each(drop);
                        calls.truncate(called);
                    }
                    Payload::Command(bytes) => {
                        // A copy, since the entry shares its memory with all that was read.
                        let bytes = bytes.to_vec().into();
                        let order = Order::from_bytes(&bytes).with_context(|| {
                            format!("cannot read the backup's entry {}", id.index)
                        })?;
                        match order.command {
                            Command::CallSystem(call, _) => calls.push(call),
                            other => kept.extend(
                                other.outlives_its_blocks().then_some(Payload::Command(bytes)),
                            ),
                        }
                    }
                    Payload::Members(_) => kept.push(payload),
                    _ => {}
                }
            }
        }
        if let Some(error) = damage {
            ensure!(!is_outage(error), "{error}. {RUN_AGAIN}");
        }
        let last = kept.iter().rposition(|it| matches!(it, Payload::Command(_)));
        kept.truncate(last.map_or(0, |last| last + 1));
        // One that is wrong need not decode.
        let decoded =
            last_block.and_then(|it| decode_block(&record.genesis().spec, it.0, &it.1).ok());
        Ok(Self { time_ms: decoded.map(|it| it.timestamp_ms), ..later })
    }

    /// What the new cluster still needs, once the kept orders have led from `restored` to `state`. The head's
    /// `noted` decrees stand in for the entries that the record lacks.
    pub fn reinstating(
        &self,
        restored: &Applied,
        state: &ClusterState,
        noted: Option<&Decrees>,
        may_lose: bool,
    ) -> Result<Option<Command>> {
        const OR_LOSE: &str = "add --lose-later-orders, and give them again before clients come";
        if let (Some(error), None) = (&self.damage, noted) {
            ensure!(
                may_lose,
                "{error}. Any orders from there on would be lost, such as a client's removal. Name another \
                 backup or archive with --or-from, or else {OR_LOSE}"
            );
        }
        let noted = noted.filter(|it| it.last > self.last);
        let mut decrees = noted.cloned().unwrap_or_else(|| state.decrees(self.last));
        let has_bars = noted.is_none_or(|it| it.has_bars_after(self.last));
        decrees.owe(restored.pending.iter().chain(&self.calls));
        (decrees.time_ms, decrees.head) = (decrees.time_ms.max(self.time_ms), Some(restored.head));

        let (order, mut next) =
            (order(Orderer::Operator, Command::Reinstate(decrees.into())), state.clone());
        next.apply(u64::MAX, &order).map_err(anyhow::Error::msg)?;
        let rules = restored.head.rules;
        let has_lists = next.rulebook().has_lists()
            || [rules.senders, rules.deployers].contains(&Allowed::Listed);
        ensure!(
            has_bars || !has_lists || may_lose,
            "the allowlist may have been changed after the last block that is here, by `disallow` orders that \
             are not. Restore from a later backup, or else {OR_LOSE}"
        );
        Ok((state.would_change(&order) == Ok(true)).then_some(order.command))
    }
}

/// Brings the cluster to the `last` version that the old one had, so that an upgrade which was not finalized can still
/// be undone. If this executable does not serve at that, there is no going back, and it takes the newest.
pub fn raising(state: &ClusterState, last: Version) -> Vec<Payload> {
    let own = Versions::SUPPORTED;
    let to = Some(last.max(state.version())).filter(|it| own.contains(*it)).unwrap_or(own.newest);
    let agree = |id| {
        let commands = state
            .leaves()
            .of(id)
            .map(Command::EndLeave)
            .into_iter()
            .chain([Command::Announce(own)]);
        commands.map(move |it| order(Orderer::Node(id), it))
    };
    let all = state
        .nodes()
        .ids()
        .flat_map(agree)
        .chain([order(Orderer::Operator, Command::RaiseVersion(to))]);
    all.filter(|_| state.version() < to).map(|it| Payload::Command(it.to_bytes())).collect()
}

pub fn ordered(command: Command) -> Payload {
    Payload::Command(order(Orderer::Operator, command).to_bytes())
}

fn order(by: Orderer, command: Command) -> Order {
    Order { by, at_ms: Moment::now().wall_ms, command }
}

#[test]
fn a_leave_at_the_restored_block_does_not_keep_the_version_down() {
    let (mut state, ids) = (ClusterState::default(), Vec::from_iter(0..5));
    let voters = forewarn_types::Members(
        ids.iter().map(|id| forewarn_types::Member::new(*id, "h:1".into())).collect(),
    );
    state.set_nodes(forewarn_cluster::Nodes { founded_at: 1, voters });
    state.apply(2, &order(Orderer::Node(3), Command::TakeLeave(7, ids))).unwrap();
    for (index, payload) in (3..).zip(raising(&state, 0)) {
        let Payload::Command(bytes) = payload else { panic!("it is no order") };
        state.apply(index, &Order::from_bytes(&bytes).unwrap()).unwrap();
    }
    assert_eq!(state.version(), Versions::SUPPORTED.newest);
}

#[test]
fn a_restore_finalizes_no_upgrade_and_undoes_none() {
    let restored = |at_block, last| {
        let mut state = ClusterState::default();
        state.apply(1, &order(Orderer::Operator, Command::RaiseVersion(at_block))).unwrap();
        for (index, payload) in (2..).zip(raising(&state, last)) {
            let Payload::Command(bytes) = payload else { panic!("it is no order") };
            state.apply(index, &Order::from_bytes(&bytes).unwrap()).unwrap();
        }
        state.version()
    };
    let Versions { oldest, newest } = Versions::SUPPORTED;
    assert_eq!([restored(oldest, oldest), restored(oldest, newest)], [oldest, newest]);
    assert_eq!([restored(Versions::FIRST, oldest), restored(Versions::FIRST, 0)], [oldest, newest]);
}
