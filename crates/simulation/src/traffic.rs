//! A simulated node serves its clients, and makes blocks while it leads.

use std::time::Duration;

use bytes::Bytes;
use forewarn_check::Mark;
use forewarn_protocol::Message;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
use rand::RngExt;

use crate::checkers::{Checked, Promise, require};
use crate::checks::Fault;
use crate::host::Waiter;
use crate::node::{Input, Node};
use crate::payments::{Memory, Station, WORKLOAD, WiringBug};
use crate::world::World;

impl World {
    /// Every turn appends something, so that the log moves for as long as anyone leads.
    pub fn take_turn(&mut self, id: NodeId, term: u64) -> Checked {
        let Some(process) = &mut self.nodes[usize::from(id)].process else { return Ok(()) };
        let Some(leading) = process.leading.as_mut().filter(|it| it.term == term) else {
            return Ok(());
        };
        let (now, tally) = (Duration::from_millis(self.now_ms), &mut process.checks.tally);
        let followers = Vec::from_iter(process.core.status().members.ids().filter(|it| *it != id));
        leading.deal_to(tally.fit(&followers, now));
        let turn = Fault::afflict(self.setup.fault, id, || {
            leading.turn(self.now_ms, &process.replica, &mut self.rng)
        });
        self.books.run_ahead += turn.run_ahead;
        let wants_blank = turn.blocks.is_empty() || turn.confirms;
        for (block, bytes) in turn.blocks {
            if process.core.propose(self.now_ms, term, block.number(), bytes) {
                let shares = block.shares.as_ref().expect("a leader sealed it");
                tally.add(term, Mark::of(&block), shares, now);
                // That bug is to reach the books, and a check would stop it.
                if self.setup.wiring_bug == Some(WiringBug::ForgetWritesEarly) {
                    tally.pass_unchecked();
                }
            }
        }
        if wants_blank
            && let Some(index) = process.core.confirm(self.now_ms, term)
            && turn.confirms
        {
            match self.setup.wiring_bug {
                Some(WiringBug::RefuseUnconfirmed) => leading.confirmed(),
                _ => process.mailbox.confirm(index, Waiter::Verdicts { term }),
            }
        }
        // After the turn's entries, whose commit would otherwise spare the leader every read index.
        if process.core.question(self.now_ms, term) {
            process.mailbox.question(Waiter::Head { needs: self.history.last_index() });
        }
        for (to, message) in turn.messages {
            self.post(id, to, &Message::Downward(message));
        }
        let at_ms = self.now_ms + self.rng.random_range(0..=self.setup.block_gap_ms_max);
        self.schedule(at_ms, id, Input::Turn { term });
        Ok(())
    }

    pub fn serve_clients(&mut self, id: NodeId) -> Checked {
        let Some(process) = &mut self.nodes[usize::from(id)].process else { return Ok(()) };
        if self.setup.polls && process.core.poll(self.now_ms) {
            process.mailbox.question(Waiter::Head { needs: self.history.last_index() });
        }
        let load = self.setup.load;
        if load.burst_max > 0 && process.is_serving && self.rng.random_bool(0.4) {
            process.station.submit(self.now_ms, load, &mut self.books, &mut self.rng);
        }
        let messages = process.station.tick(self.now_ms, &process.replica, load, &mut self.rng);
        let (fault, all) = (self.setup.fault.filter(|_| id == Fault::MACHINE), &WORKLOAD.keys[..]);
        let keys = match fault {
            Some(Fault::StaleFill | Fault::RottenStore) => all,
            // No record of its own contradicts it.
            Some(Fault::WrongStore) => &[],
            _ => &all[self.now_ms as usize % all.len()..][..1],
        };
        process.station.check_reads(keys, &process.replica, fault == Some(Fault::RottenStore))?;
        // Now and then, by the clock, so that the note is behind.
        if process.is_serving && self.now_ms.is_multiple_of(4) {
            let now_ms = self.now_ms;
            let (station, memory) = self.station(id);
            station.note_settled(memory, now_ms);
        }
        self.check_verdicts(id)?;
        for (to, message) in messages {
            self.post(id, to, &Message::Upward(message));
        }
        let at_ms = self.now_ms + self.rng.random_range(1..=2 * self.setup.block_gap_ms_max + 20);
        self.schedule(at_ms, id, Input::Clients);
        Ok(())
    }

    /// Whether no member's gateway, and no leader, has a transaction.
    pub fn is_drained(&self) -> bool {
        let nodes = self.history.members.ids().map(|id| &self.nodes[usize::from(id)]);
        nodes.filter_map(|node| node.process.as_ref()).all(|process| {
            process.station.is_empty() && process.leading.as_ref().is_none_or(|it| it.is_empty())
        })
    }

    /// Stops the clients, and requires all that they have sent to be decided within `limit_ms`.
    pub fn drain_payments(&mut self, limit_ms: u64) -> Checked {
        self.setup.load.burst_max = 0;
        let took_ms = self.run_until(limit_ms, Self::is_drained)?;
        require(took_ms.is_some(), Promise::Drains, || format!("not drained in {limit_ms} ms"))
    }

    /// Encoded, so that the codec is under test too.
    fn post(&mut self, from: NodeId, to: NodeId, message: &Message) {
        for at_ms in self.arrivals(from, to, true) {
            self.schedule(at_ms, to, Input::Payments { from, bytes: message.to_bytes() });
        }
    }

    /// What a node sends to itself comes at once.
    pub fn arrivals(
        &mut self,
        from: NodeId,
        to: NodeId,
        is_ordered: bool,
    ) -> impl Iterator<Item = u64> + use<> {
        let arrivals = self.network.arrivals(
            (from, to, is_ordered),
            self.now_ms,
            &self.weather,
            &mut self.rng,
        );
        (if from == to { [Some(self.now_ms), None] } else { arrivals }).into_iter().flatten()
    }

    pub fn deliver(&mut self, id: NodeId, from: NodeId, bytes: &Bytes) -> Checked {
        let Some(process) = &mut self.nodes[usize::from(id)].process else { return Ok(()) };
        match (Message::from_bytes(bytes).expect("a node encoded it"), &mut process.leading) {
            (Message::Downward(message), _) => process.station.hear(from, message, self.now_ms),
            (Message::Upward(message), Some(leading)) => {
                leading.hear(from, message, self.now_ms, &process.replica, &mut self.rng)
            }
            _ => {}
        }
        self.check_verdicts(id)
    }

    pub fn station(&mut self, id: NodeId) -> (&mut Station, &mut Memory) {
        let Node { process, memory, .. } = &mut self.nodes[usize::from(id)];
        (&mut process.as_mut().expect("it runs").station, memory)
    }

    pub fn check_verdicts(&mut self, id: NodeId) -> Checked {
        let Node { process, memory, .. } = &mut self.nodes[usize::from(id)];
        let station = &mut process.as_mut().expect("it runs").station;
        station.check_verdicts(&mut self.books, memory, self.now_ms)
    }
}
