//! Payers whose deadlines fall just as their payments arrive, or during a fault, and who ask until they know.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::sleep;

use super::{Clients, Payer, Transaction};
use crate::faults::record::{Event, Fate, Status};

const ASK_GAP: Duration = Duration::from_millis(50);
/// Final answers that a payer wants, each from any node.
const FINALS: usize = 3;

impl Payer {
    pub(super) async fn hurry(mut self) {
        let all = self.all.clone();
        while !all.stop.load(Relaxed) {
            let nonces: &[u64] = match self.random.random_range(0..8) {
                0 => &[1],
                1..4 => &[0, 0],
                _ => &[0],
            };
            let signed =
                Vec::from_iter(nonces.iter().map(|ahead| self.hurried_payment(self.nonce + ahead)));
            let askers = signed
                .iter()
                .map(|it| all.ask_until_sure(it, SmallRng::from_rng(&mut self.random)));
            let askers = join_all(Vec::from_iter(askers));
            let batches = Vec::from_iter(signed.iter().map(|it| vec![it.clone()]));
            join(askers, self.offer(batches.clone())).await;
            // A final no must hold against this.
            self.offer(batches).await;
            self.ask_nonce().await;
        }
    }

    fn hurried_payment(&mut self, nonce: u64) -> Transaction {
        let recorder = &self.all.ports.recorder;
        let span_ms = 4_000 >> self.random.random_range(0..11);
        self.deadline_ms =
            Some(recorder.began_ms + recorder.now() / 1000 + self.random.random_range(0..span_ms));
        self.payment(nonce)
    }
}

impl Clients {
    async fn ask_until_sure(&self, transaction: &Transaction, mut random: SmallRng) {
        let (call, mut finals) = ([("forewarn_transactionStatus", json!([transaction.raw]))], 0);
        while finals < FINALS && !self.stop.load(Relaxed) {
            if let Some((span, fates)) =
                self.ports.results::<Fate>(self.ports.pick(&mut random), &call).await
            {
                finals += usize::from(fates[0].is_final());
                self.ports.recorder.put(Event::Status(Status {
                    id: transaction.id,
                    span,
                    fate: fates[0],
                }));
            }
            sleep(ASK_GAP).await;
        }
    }
}
