//! The state machine, through its public interface.

use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer, Outcome};
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Member, Members, NodeId, Versions};
use proptest::prelude::*;

const OLD: Versions = Versions { oldest: 5, newest: 5 };
const NEW: Versions = Versions { oldest: 5, newest: 6 };

/// A state, and the index of the last entry.
#[derive(Clone, Debug, PartialEq)]
struct Machine(ClusterState, u64);

fn nodes(founded_at: u64, voters: &[NodeId]) -> Nodes {
    let voters = Members(voters.iter().map(|&id| Member::new(id, "h:1".into())).collect());
    Nodes { founded_at, voters }
}

impl Machine {
    /// The members 0, 1 and 2.
    fn new() -> Self {
        let mut state = ClusterState::default();
        state.set_nodes(nodes(1, &[0, 1, 2]));
        Self(state, 1)
    }

    fn order(&mut self, by: Orderer, command: Command) -> Outcome {
        self.1 += 1;
        self.0.apply(self.1, &Order { by, at_ms: 1000 + self.1, command })
    }

    fn announce(&mut self, ids: &[NodeId], versions: Versions) {
        ids.iter()
            .for_each(|&id| self.order(Orderer::Node(id), Command::Announce(versions)).unwrap());
    }

    fn raise(&mut self, to: u32) -> Outcome {
        self.order(Orderer::Operator, Command::RaiseVersion(to))
    }
}

#[test]
fn the_version_rises_only_while_every_node_could_follow() {
    let mut machine = Machine::new();
    machine.announce(&[0, 1], NEW);
    assert_eq!(machine.raise(6).unwrap_err(), "node 2 supports version 5, and could not follow");
    machine.announce(&[2], NEW);
    machine.announce(&[1], OLD);
    assert!(machine.raise(6).unwrap_err().starts_with("node 1"));
    machine.announce(&[1], NEW);
    assert!(machine.raise(7).is_err());
    assert_eq!(machine.0.version(), 5);

    machine.raise(6).unwrap();
    assert!(machine.raise(5).unwrap_err().contains("cannot go back"));
    assert_eq!(machine.0.version(), 6);
}

#[test]
fn a_replica_is_listed_until_it_is_removed_or_promoted_or_the_cluster_is_restored() {
    let add = |id, key| {
        Command::AddReplica(Member { key: Some([key; 32].into()), ..Member::new(id, "h:1".into()) })
    };
    let (mut machine, listed) =
        (Machine::new(), |it: &Machine| Vec::from_iter(it.0.replicas().ids()));
    for id in [5, 3, 4, 5] {
        machine.order(Orderer::Operator, add(id, 1)).unwrap();
    }
    assert!(
        machine.order(Orderer::Operator, add(5, 2)).unwrap_err().starts_with("another machine")
    );
    assert!(machine.order(Orderer::Operator, add(2, 1)).is_err());
    assert!(machine.order(Orderer::Node(0), add(6, 1)).is_err());
    assert_eq!(listed(&machine), [3, 4, 5]);
    machine.order(Orderer::Operator, Command::RemoveReplica(4)).unwrap();
    machine.0.set_nodes(nodes(1, &[0, 1, 2, 3]));
    assert_eq!(listed(&machine), [5]);
    machine.0.set_nodes(nodes(99, &[0, 1, 2]));
    assert!(listed(&machine).is_empty());
}

#[test]
fn a_node_cannot_give_an_operators_order_and_the_attempt_is_recorded() {
    let mut machine = Machine::new();
    machine.announce(&[0, 1, 2], NEW);
    assert!(machine.order(Orderer::Node(1), Command::RaiseVersion(6)).is_err());
    let record = machine.0.records().last().unwrap();
    assert_eq!((machine.0.version(), &record.stamp.by), (5, &Orderer::Node(1)));
    assert_eq!(record.refusal.as_deref(), Some("only an operator may order that"));
    assert!(machine.order(Orderer::Node(9), Command::Announce(NEW)).is_err());
}

#[test]
fn a_restored_cluster_keeps_its_version_but_not_the_word_of_the_old_nodes() {
    let mut machine = Machine::new();
    machine.announce(&[0, 1, 2], Versions { oldest: 5, newest: 7 });
    machine.raise(6).unwrap();
    machine.0.set_nodes(nodes(machine.1 + 1, &[0, 1]));
    assert_eq!(machine.0.version(), 6);
    assert!(machine.raise(7).is_err());
}

/// Logs and stores hold these bytes for ever.
#[test]
fn the_first_encodings_stay_readable() {
    let mut machine = Machine::new();
    let order = Order { by: Orderer::Node(1), at_ms: 7, command: Command::Announce(NEW) };
    assert_eq!(order.to_bytes(), b"\x83\x82\x01\x81\x01\x07\x82\x00\x81\x82\x05\x06"[..]);
    machine.0.apply(2, &order).unwrap();
    let saved =
        b"\x82\x81\x82\x83\x02\x82\x01\x81\x01\x07\x78\x24announce support for versions 5 to 6\
                  \x82\xf6\xa1\x01\x82\x82\x05\x06\x02";
    let mut loaded = ClusterState::from_bytes(&saved[..].into()).unwrap();
    loaded.set_nodes(machine.0.nodes().clone());
    assert_eq!(loaded, machine.0);
    assert_eq!(Command::from_bytes(&b"\x82\x18\xc8\x80"[..].into()), Err(DecodeError::TOO_NEW));
}

fn commands() -> impl Strategy<Value = Command> {
    prop_oneof![
        4 => (5..8u32).prop_map(|newest| Command::Announce(Versions { oldest: 5, newest })),
        1 => (4..9u32).prop_map(Command::RaiseVersion),
    ]
}

proptest! {
    #[test]
    fn a_node_that_restarts_after_every_entry_agrees_and_no_order_acts_twice(
        steps in prop::collection::vec((0..5u16, commands(), 0..20u8), 0..200),
    ) {
        let (mut steady, mut restarted) = (Machine::new(), Machine::new());
        for (who, command, change) in steps {
            let by = if who == 4 { Orderer::Operator } else { Orderer::Node(who) };
            let order = Order { by: by.clone(), at_ms: 0, command: command.clone() };
            let foreseen = steady.0.would_change(&order);
            prop_assert_eq!(steady.order(by.clone(), command.clone()), foreseen.map(drop));
            prop_assert_ne!(steady.0.would_change(&order), Ok(true));
            let _ = restarted.order(by, command);
            if change < 4 {
                let founded_at = if change == 0 { steady.1 } else { steady.0.nodes().founded_at };
                let lists = nodes(founded_at, &[0, 1, 3][..change.max(1).into()]);
                [&mut steady, &mut restarted].into_iter().for_each(|it| it.0.set_nodes(lists.clone()));
            }
            restarted.0 = ClusterState::from_bytes(&restarted.0.to_bytes()).unwrap();
            restarted.0.set_nodes(steady.0.nodes().clone());
            prop_assert_eq!(&restarted, &steady);
        }
        prop_assert!(steady.0.records().count() <= 128);
    }
}

#[test]
fn a_block_keeps_the_version_at_which_it_was_made() {
    let mut machine = Machine::new();
    machine.announce(&[0, 1, 2], Versions { oldest: 5, newest: 7 });
    for (to, next_block) in [(6, 10), (6, 15), (7, 20)] {
        machine.raise(to).unwrap();
        machine.0.date(next_block);
    }
    let loaded = ClusterState::from_bytes(&machine.0.to_bytes()).unwrap();
    assert_eq!([9, 10, 19, 20].map(|block| loaded.version_at(block)), [5, 6, 6, 7]);
}

#[test]
fn leaves_keep_a_majority_and_hold_the_version_back() {
    let mut machine = Machine::new();
    let all = [0, 1, 2, 3, 4];
    machine.0.set_nodes(nodes(1, &all));
    machine.announce(&all, NEW);
    let mut take = |id, number, able: &[NodeId]| {
        machine.order(Orderer::Node(id), Command::TakeLeave(number, able.into()))
    };
    assert!(take(1, 7, &[0, 0, 1, 2, 9]).unwrap_err().contains("only [0, 2] are left"));
    take(1, 7, &[0, 1, 2, 3]).unwrap();
    assert!(take(2, 7, &[0, 1, 2, 3]).unwrap_err().contains("taking [1] away"));
    take(1, 8, &all).unwrap();
    // Neither a late word about an earlier leave ends it, nor another node's.
    machine.order(Orderer::Node(1), Command::EndLeave(7)).unwrap();
    machine.order(Orderer::Node(2), Command::EndLeave(8)).unwrap();
    assert!(machine.raise(6).unwrap_err().contains("node 1 is restarting"));

    assert_eq!(machine.0.duty_of(1, NEW, Some(8)), None);
    assert_eq!(machine.0.duty_of(1, OLD, None), Some(Command::Announce(OLD)));
    machine.order(Orderer::Node(1), machine.0.duty_of(1, NEW, None).unwrap()).unwrap();
    machine.raise(6).unwrap();
}
