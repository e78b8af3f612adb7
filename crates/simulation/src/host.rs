//! Runs a node's real applier and herald, each at its own uneven pace, on a simulated replica.

use std::convert::Infallible;
use std::mem::{replace, take};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_check::{Tally, Window};
use forewarn_replication::apply::{Audience, Due, Host};
use forewarn_types::{Entry, LogId, NodeId};
use rand::RngExt;

use crate::checkers::{Checked, Promise, require};
use crate::checks::Fault;
use crate::disk::{STORE, Stored, write_store};
use crate::node::{Input, Node, Process};
use crate::payments::{Term, WiringBug};
use crate::world::World;

/// What waits for a leader to be confirmed.
pub enum Waiter {
    Verdicts {
        term: u64,
    },
    /// Some node had committed this entry when the question was asked.
    Head {
        needs: u64,
    },
}

struct Wiring<'a> {
    world: &'a mut World,
    id: NodeId,
    checked: Checked,
}

impl World {
    pub fn wake_applier_and_herald(&mut self, id: NodeId) {
        let Some(process) = self.process(id) else { return };
        let applies = process.mailbox.has_due() && !replace(&mut process.is_applying, true);
        let heralds = process.mailbox.has_news() && !replace(&mut process.is_heralding, true);
        for (_, input) in
            [(applies, Input::Apply), (heralds, Input::Herald)].into_iter().filter(|it| it.0)
        {
            let at_ms = self.now_ms + self.rng.random_range(0..=self.weather.flush_ms_max);
            self.schedule(at_ms, id, input);
        }
    }

    pub fn run_applier(&mut self, id: NodeId) -> Checked {
        let mut host = Wiring { world: self, id, checked: Ok(()) };
        host.process().is_applying = false;
        let (mut applier, herald) =
            (take(&mut host.process().applier), host.process().herald.clone());
        while host.checked.is_ok() && !host.world.rng.random_ratio(1, 8) {
            let count = 1 << host.world.rng.random_range(0..12);
            let Node { disk, process, .. } = &mut host.world.nodes[usize::from(id)];
            let process = process.as_mut().expect("it runs");
            let applied = process.mailbox.note_applied();
            let event = match process.mailbox.due() {
                None => break,
                Some(Due::Event(event)) => Some(event),
                Some(Due::Entries(range)) => {
                    let rest = disk.written.log.iter().take(*range.end() as usize);
                    let entries = rest.skip(applied as usize).take(count).cloned().collect();
                    process.mailbox.deliver(entries, *range.end())
                }
                Some(Due::Confirmed(Waiter::Verdicts { term })) => {
                    process
                        .leading
                        .iter_mut()
                        .filter(|it| it.term == term)
                        .for_each(|it| it.confirmed());
                    None
                }
                Some(Due::Confirmed(Waiter::Head { needs })) => {
                    host.checked = require(applied >= needs, Promise::CurrentHead, || {
                        format!(
                            "node {id} is confirmed at entry {applied}, but {needs} was committed"
                        )
                    });
                    None
                }
            };
            let Ok(()) = event.map_or(Ok(()), |event| applier.take(event, &herald, &mut host));
        }
        host.process().applier = applier;
        let checked = host.checked;
        let Node { disk, run, process, .. } = &mut self.nodes[usize::from(id)];
        let process = process.as_mut().expect("it runs");
        let applied = process.mailbox.note_applied();
        process.core.applied(applied);
        if self.rng.random_bool(self.setup.flush_share)
            && let applied @ [_, ..] =
                &disk.written.log[..process.mailbox.delivered().min(process.announced) as usize]
            && applied.len() as u64 >= process.least_saved
        {
            let _ =
                write_store(run.as_ref().expect("it runs").disk(), STORE, Stored::after(applied));
        }
        self.books.check_served(&process.replica).and(checked)?;
        self.check_verdicts(id)
    }

    pub fn run_herald(&mut self, id: NodeId) -> Checked {
        let mut host = Wiring { world: self, id, checked: Ok(()) };
        host.process().is_heralding = false;
        let herald = host.process().herald.clone();
        while host.checked.is_ok() && !host.world.rng.random_ratio(1, 8) {
            let Node { disk, process, .. } = &mut host.world.nodes[usize::from(id)];
            let read = |index| disk.written.log.get(index as usize - 1).cloned();
            let Some(news) = process.as_mut().expect("it runs").mailbox.news(read) else { break };
            herald.take(news, &mut host);
        }
        host.checked?;
        self.check_verdicts(id)
    }
}

impl Wiring<'_> {
    fn process(&mut self) -> &mut Process {
        self.world.process(self.id).expect("it runs")
    }

    fn running(&self) -> &Process {
        self.world.nodes[usize::from(self.id)].process.as_ref().expect("it runs")
    }
}

impl Audience for Wiring<'_> {
    type Block = Arc<Block>;
    type Error = Infallible;

    fn decode(&mut self, id: LogId, _: u64, bytes: &Bytes) -> Result<Arc<Block>, Infallible> {
        let block = self.world.books.decode(id, bytes);
        self.world.meet_block(self.id, &block, Window::append);
        Ok(block)
    }

    /// As if blocks were large, so that the herald runs out of room now and then.
    fn memory_bytes(_: &Arc<Block>) -> usize {
        8 << 20
    }

    fn tell_gateway(&mut self, block: &Arc<Block>) {
        let now_ms = self.world.now_ms;
        self.checked = self.checked.clone().and(self.world.books.check_told(block));
        self.world.meet_block(self.id, block, Window::commit);
        if self.world.setup.fault.is_none() || self.id != Fault::MACHINE {
            self.checked = self.checked.clone().and(self.running().checks.check_no_alarm(block));
        }
        let (station, memory) = self.world.station(self.id);
        station.committed(block, memory, now_ms);
    }

    fn tell_withdrawal(&mut self) {
        self.process().checks.window.withdraw();
    }
}

impl Host for Wiring<'_> {
    fn head(&self) -> u64 {
        self.running().replica.head().number()
    }

    fn sealed(&self, number: u64) -> Option<Arc<Block>> {
        self.running().leading.as_ref()?.sealed(number)
    }

    fn hold(&mut self, _: u64, block: Option<Arc<Block>>) {
        let block = block.expect("all decode");
        self.world.meet_block(self.id, &block, Window::hold);
        if self.world.setup.wiring_bug == Some(WiringBug::TellHeld) {
            self.tell_gateway(&block);
        }
    }

    fn take_office(&mut self, term: u64, held: Vec<Option<Arc<Block>>>) {
        let held = Vec::from_iter(held.into_iter().flatten());
        if let Some((WiringBug::PassInherited, last)) = self.world.setup.wiring_bug.zip(held.last())
        {
            let now_ms = self.world.now_ms;
            self.process().core.pass(now_ms, term, last.number());
        }
        let (now, head, process) = (self.world.now(), self.head(), self.process());
        let are_doubtful = process.mailbox.delivered() < process.reader.shape().last_break();
        let held = held.iter().map(|it| Tally::shares_of(it));
        process.checks.caught_up();
        process.checks.tally.take_office((term, head), held, are_doubtful, now);
        self.checked = self.checked.clone().and(self.world.rule(self.id));
    }

    fn apply(&mut self, entry: &Entry, block: Option<&Arc<Block>>) -> Result<(), Infallible> {
        if let Some(block) = block {
            self.process().replica.apply(block.clone());
            self.process().station.apply(entry.id.index, block);
        }
        Ok(())
    }

    fn tell_leader(&mut self, number: u64) {
        self.process().leading.as_mut().expect("it leads").applied(number);
    }

    fn stand_by(&mut self, _: Arc<Block>, _: NodeId) {}

    fn propose_opening(&mut self, _: u64) -> Option<u64> {
        None
    }

    fn lead(&mut self, term: u64) -> Result<(), Infallible> {
        let (members, now_ms) = (self.world.ids().collect(), self.world.now_ms);
        let conditions = (self.world.setup.load, self.world.setup.wiring_bug);
        let flips_bits = self.world.setup.fault == Some(Fault::FlippedBit);
        let (id, process) = (self.id, self.process());
        process.station.leader_found();
        let node = (&*process.station, &process.replica);
        process.leading = Some(Box::new(
            Term::new(term, (id, members), now_ms, node, conditions).flipping_bits(flips_bits),
        ));
        self.world.schedule(now_ms, self.id, Input::Turn { term });
        Ok(())
    }

    fn follow(&mut self, _: u64, leader: Option<NodeId>) {
        self.process().leading = None;
        self.process().checks.follow();
        self.world.report(self.id, Vec::new());
        if leader.is_none() {
            self.process().station.leader_lost();
        } else {
            self.process().station.leader_found();
        }
    }

    fn serve(&mut self) -> Result<(), Self::Error> {
        let (station, memory) = self.world.station(self.id);
        station.caught_up(memory);
        self.process().is_serving = true;
        self.process().checks.caught_up();
        self.world.report(self.id, Vec::new());
        Ok(())
    }
}
