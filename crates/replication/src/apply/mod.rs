//! What a node does with the log, and in which order. Nothing here has a thread, clock or I/O, and
//! the simulation runs it as it is.
//!
//! ```text
//! core --> mailbox --+-- news ----> herald ---> the gateway
//!                    +-- events --> applier --> the gateway, the ledger, the leader, the role
//! ```

mod herald;
mod mailbox;

use forewarn_types::{Entry, NodeId, Payload};

pub use self::herald::{Audience, Herald};
pub use self::mailbox::{Due, Event, Mailbox, News};

/// The node, as its applier sees it.
pub trait Host: Audience {
    /// The ledger's last block.
    fn head(&self) -> u64;

    /// Block `number`, if this node's leader has sealed it.
    fn sealed(&self, number: u64) -> Option<Self::Block>;

    /// Block `number` is the next that is committed, and waits for its check. `None` if it does not decode.
    fn hold(&mut self, number: u64, block: Option<Self::Block>);

    /// This node leads, and is to have the blocks that are `held` after the ledger's head checked. Likewise.
    fn take_office(&mut self, term: u64, held: Vec<Option<Self::Block>>);

    fn apply(&mut self, entry: &Entry, block: Option<&Self::Block>) -> Result<(), Self::Error>;

    /// The ledger has block `number`, which this node's leader sealed.
    fn tell_leader(&mut self, number: u64);

    /// This node has caught up, and has just applied a block of `leader`.
    fn stand_by(&mut self, block: Self::Block, leader: NodeId);

    /// Proposes the block that must open `term`, if one must, and returns its number.
    fn propose_opening(&mut self, term: u64) -> Option<u64>;

    /// Starts a leader on the ledger's head.
    fn lead(&mut self, term: u64) -> Result<(), Self::Error>;

    /// Ends this node's leader, if it has one.
    fn follow(&mut self, term: u64, leader: Option<NodeId>);

    /// Lets clients in.
    fn serve(&mut self) -> Result<(), Self::Error>;
}

/// The one place where the ledger and the node's role change. It takes events in order, so a leader
/// is gone before any block of its successor is applied.
#[derive(Default)]
pub struct Applier {
    role: Role,
    is_caught_up: bool,
}

#[derive(Default)]
enum Role {
    #[default]
    Unled,
    Following(NodeId),
    /// It has won `term`, and its leader starts once block `after` is applied.
    Opening {
        term: u64,
        after: u64,
    },
    Leading,
}

impl Applier {
    /// [`Event::Diverged`] and [`Event::Removed`] are for the caller to act on.
    pub fn take<H: Host>(
        &mut self,
        event: Event,
        herald: &Herald<H::Block>,
        host: &mut H,
    ) -> Result<(), H::Error> {
        match event {
            Event::Committed(entries) => {
                entries.iter().try_for_each(|entry| self.apply(entry, herald, host))?;
            }
            // Those are its own.
            Event::Held(_) if matches!(self.role, Role::Leading) => {}
            Event::Held(entries) => {
                for entry in entries {
                    let block = herald.block(&entry, host).ok().flatten();
                    host.hold(entry.block_number().expect("only blocks are reported"), block);
                }
            }
            Event::Elected { term, held } => {
                let held = held.iter().map(|entry| herald.block(entry, host).ok()?).collect();
                host.take_office(term, held);
            }
            Event::Leading { term } => {
                self.role = Role::Opening { term, after: host.propose_opening(term).unwrap_or(0) };
            }
            Event::Following { term, leader } => {
                self.role = leader.map_or(Role::Unled, Role::Following);
                host.follow(term, leader);
            }
            Event::CaughtUp => {
                self.is_caught_up = true;
                host.serve()?;
            }
            Event::Diverged(_) | Event::Removed => {}
        }
        if let Role::Opening { term, after } = self.role
            && after <= host.head()
        {
            self.role = Role::Leading;
            host.lead(term)?;
        }
        Ok(())
    }

    fn apply<H: Host>(
        &mut self,
        entry: &Entry,
        herald: &Herald<H::Block>,
        host: &mut H,
    ) -> Result<(), H::Error> {
        let own = match (&self.role, &entry.payload) {
            (Role::Leading, Payload::Block { number, .. }) => Some(*number),
            // Its term is about to end, and all that its leader holds may rest on those blocks.
            (Role::Leading, Payload::Withdraw { .. }) => {
                self.role = Role::Unled;
                host.follow(entry.id.term, None);
                None
            }
            _ => None,
        };
        let block = match own.and_then(|number| host.sealed(number)) {
            None => herald.block(entry, host)?,
            sealed => sealed,
        };
        herald.tell(entry, block.as_ref(), host);
        host.apply(entry, block.as_ref())?;
        herald.forget_through(entry.id.index);
        if let Some(number) = own {
            host.tell_leader(number);
        }
        if let (Role::Following(leader), Some(block), true) = (&self.role, block, self.is_caught_up)
        {
            host.stand_by(block, *leader);
        }
        Ok(())
    }
}
