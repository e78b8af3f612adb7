//! What a simulated node does above consensus: it applies committed entries, and sequences while
//! it leads.

use forewarn_types::NodeId;
use rand::RngExt;

use crate::checkers::Checked;
use crate::node::{Input, Node};
use crate::payments::{Fill, Sequencer};
use crate::world::World;

impl World {
    pub fn apply_through(&mut self, id: NodeId, index: u64) -> Checked {
        let Node { disk, process: Some(process), .. } = &mut self.nodes[usize::from(id)] else {
            return Ok(());
        };
        for entry in disk.written.log.iter().take(index as usize).skip(process.applied as usize) {
            let block = self.books.block(entry);
            block.iter().for_each(|block| process.replica.apply(block.clone()));
            if let Some(sequencer) = &mut process.sequencer {
                let writes = block.as_ref().map_or(&[][..], |block| &block.writes);
                sequencer.applied(entry.id.index, writes, &process.replica);
                sequencer.check_replies(&mut self.books)?;
            }
        }
        process.applied = process.applied.max(index);
        process.core.applied(process.applied);
        if self.rng.random_bool(0.2) {
            disk.durable.applied = process.applied.min(process.announced);
        }
        self.books.check_served(&process.replica)
    }

    pub fn start_sequencing(&mut self, id: NodeId, term: u64) -> Checked {
        let announced = self.process(id).map_or(0, |process| process.announced);
        self.apply_through(id, announced)?;
        let bug = self.setup.wiring_bug;
        if let Some(process) = self.process(id) {
            process.sequencer = Some(Box::new(Sequencer::new(term, &process.replica, bug)));
        }
        self.schedule(self.now_ms, id, Input::Turn { term });
        Ok(())
    }

    /// Every turn appends something, so that the log moves for as long as anyone leads.
    pub fn take_turn(&mut self, id: NodeId, term: u64) -> Checked {
        let Some(process) = &mut self.nodes[usize::from(id)].process else { return Ok(()) };
        let Some(sequencer) = process.sequencer.as_mut().filter(|it| it.term == term) else {
            return Ok(());
        };
        let turn = sequencer.turn(self.now_ms, &process.replica, &self.books, &mut self.rng);
        if turn.blocks.is_empty()
            && let Some(index) = process.core.confirm(self.now_ms, term)
        {
            sequencer.confirming(index, &process.replica);
        }
        for (number, bytes) in turn.blocks {
            process.core.propose(self.now_ms, term, number, bytes);
        }
        // After the turn's entries, whose commit would otherwise spare the leader every roll call.
        if process.core.question(self.now_ms, term) {
            process.questions.push_back(self.history.last_index());
        }
        sequencer.check_replies(&mut self.books)?;
        for fill in turn.fills {
            let at_ms = self.now_ms + self.rng.random_range(0..=4 * self.weather.flush_ms_max);
            self.schedule(at_ms, id, Input::Filled { term, fill });
        }
        let at_ms = self.now_ms + self.rng.random_range(0..=self.setup.block_gap_ms_max);
        self.schedule(at_ms, id, Input::Turn { term });
        Ok(())
    }

    pub fn fill(&mut self, id: NodeId, term: u64, fill: Fill) {
        if let Some(process) = self.process(id)
            && let Some(sequencer) = process.sequencer.as_mut().filter(|it| it.term == term)
        {
            sequencer.filled(fill, &process.replica);
        }
    }
}
