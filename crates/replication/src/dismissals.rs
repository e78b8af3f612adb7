//! Whose word ends a node for good.
//!
//! A node that is behind or emptied cannot know who has been removed, so one peer's word may come from
//! a removed node's keys. A node that has really been removed asks every member, and all tell it.

use forewarn_types::NodeId;

#[derive(Default)]
pub struct Dismissals {
    first: Option<NodeId>,
}

impl Dismissals {
    /// Notes a dismissal, and returns whether another peer has sent one too.
    pub fn is_seconded(&mut self, from: NodeId) -> bool {
        *self.first.get_or_insert(from) != from
    }
}
