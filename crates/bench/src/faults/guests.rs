//! Callers of a closed cluster whose keys are ended one by one, and one who has none.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use super::clients::Clients;
use super::corner::{Header, header_call};
use super::ports::Ports;
use super::record::{Event, Knocked};

const GAP_MAX: Duration = Duration::from_millis(100);
/// EIP-1193's.
const UNAUTHORIZED: i64 = 4100;

pub(super) struct Guest {
    /// None for the one with no key.
    pub number: Option<usize>,
    pub ports: Ports,
}

impl Guest {
    /// None if the node neither serves nor refuses it.
    pub async fn knock(&self, node: usize) -> Option<Knocked> {
        let (span, replies) = self.ports.ask::<Header>(node, &[header_call("latest")]).await;
        let reply = replies?.pop()?;
        let served = reply.result.map(|header| header.number.to());
        let is_refused = reply.error.is_some_and(|error| error.code == UNAUTHORIZED);
        (served.is_some() || is_refused).then_some(Knocked { span, guest: self.number, served })
    }
}

pub(super) async fn keep_knocking(all: Arc<Clients>, turn: usize, mut random: SmallRng) {
    while !all.stop.load(Relaxed) {
        if let Some(knocked) = all.guests[turn].knock(all.ports.pick(&mut random)).await {
            all.ports.recorder.put(Event::Knocked(knocked));
        }
        sleep(GAP_MAX.mul_f64(random.random())).await;
    }
}
