//! Has the cluster's periods follow `upkeep.segment`, as its leader has it.

use forewarn_cluster::{Command, Periods};
use forewarn_replication::{Replication, Role};

use crate::Node;
use crate::orders::Orders;

/// A node asks only the first time that it leads, so nodes whose settings differ do not take turns for ever.
pub(crate) fn follow(node: &Node, orders: &Orders, replication: Replication) {
    let (bytes, mut has_led) = (Periods::bytes_for(node.config.upkeep.segment.as_u64()), false);
    orders.pursue(move |state| {
        if has_led || replication.status().role != Role::Leader {
            return None;
        }
        has_led = !state.periods().would_take(bytes);
        (!has_led).then_some(Command::SetPeriod(bytes))
    });
}
