//! What a node tells the others about its fitness to lead, and to serve clients.
//!
//! ```text
//! standing   power over ten seconds; power lately; byte handovers; byte of flags, from the lowest:
//!            ready, has sums, just left, strained, able, has room, has history, has index;
//!            byte count, and the heir if any;
//!            byte count, and the relieved
//! power      varint place; varint nanoseconds; varint thousandths awake
//! ```

use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire};

use super::power::Power;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub power: Power,
    /// Over the last second.
    pub lately: Power,
    /// It has caught up, and `power` covers its whole time.
    pub is_ready: bool,
    /// It could check witnesses.
    pub has_sums: bool,
    /// It is not making or fetching any of its index.
    pub has_index: bool,
    pub means: Means,
    /// Its own, for want of power, that still count against the cluster's limit.
    pub handovers: u8,
    pub has_just_left: bool,
    /// It asks to be relieved of its clients.
    pub is_strained: bool,
    /// Only the leader's count.
    pub orders: Orders,
}

/// What a member needs to carry the cluster, though it stores an entry without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Means {
    /// It has the time, and its log's disk works.
    pub is_able: bool,
    pub has_room: bool,
    /// It holds all of the chain that no archive does.
    pub has_history: bool,
}

impl Means {
    /// Whether it has all that `other` has for carrying payments.
    pub fn covers(self, other: Self) -> bool {
        self.is_able >= other.is_able && self.has_room >= other.has_room
    }
}

/// What the leader has decided.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Orders {
    pub heir: Option<NodeId>,
    /// The followers that may fail `/health` for being strained.
    pub relieved: Vec<NodeId>,
}

impl Wire for Standing {
    fn encode(&self, out: &mut Vec<u8>) {
        self.power.encode(out);
        self.lately.encode(out);
        let Self { is_ready, has_sums, has_just_left, is_strained, means, .. } = *self;
        let flags = [
            is_ready,
            has_sums,
            has_just_left,
            is_strained,
            means.is_able,
            means.has_room,
            means.has_history,
            self.has_index,
        ];
        out.extend([self.handovers, flags.iter().rfold(0, |all, it| all << 1 | u8::from(*it))]);
        for ids in [self.orders.heir.as_slice(), &self.orders.relieved] {
            out.push(ids.len() as u8);
            ids.iter().for_each(|id| id.encode(out));
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (power, lately) = (Power::decode(reader)?, Power::decode(reader)?);
        let (handovers, flags) = (reader.byte()?, reader.byte()?);
        let [
            is_ready,
            has_sums,
            has_just_left,
            is_strained,
            is_able,
            has_room,
            has_history,
            has_index,
        ] = [0, 1, 2, 3, 4, 5, 6, 7].map(|bit| flags >> bit & 1 == 1);
        let mut ids = || (0..reader.byte()?).map(|_| reader.read()).collect::<Result<Vec<_>, _>>();
        let orders = Orders { heir: ids()?.pop(), relieved: ids()? };
        Ok(Self {
            power,
            lately,
            is_ready,
            has_sums,
            has_index,
            means: Means { is_able, has_room, has_history },
            handovers,
            has_just_left,
            is_strained,
            orders,
        })
    }
}
