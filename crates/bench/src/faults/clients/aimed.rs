//! Payers that provoke one race over and over, which the usual mixture meets only by chance.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use super::Payer;
use crate::faults::corner::{CLIENTS, SEND_SYNC};
use crate::faults::judge::is_refusal;
use crate::faults::record::{Action, Answer, Event, Item};

/// For a delayed read to end, and for the store to write the wallets to its disk again.
const SETTLING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Aim {
    /// A write that overtakes a read from the disk. Give a small --cache, and
    /// --devnet=--fill-delay=500ms.
    Fills,
    /// A refusal that rests on a block which never commits. Give --fault-kinds mute.
    Refusals,
}

/// Each says whether the rich wallet's next nonce is still certain.
impl Payer {
    /// The node reads both wallets for its hint. If its disk is slow, the leader goes on without,
    /// and the payment commits first. Nobody else writes them, so what the node then keeps stays
    /// there to be read.
    pub(super) async fn overtake_a_read(&mut self) -> bool {
        let (next, poor, value) = (self.nonce, CLIENTS + self.wallet, self.amount());
        let payment = self.sign(self.wallet, next, value, Action::Pay { to: poor });
        let (all, node) = (&*self.all, self.all.ports.pick(&mut self.random));
        let answers = all.send(node, SEND_SYNC, &[payment]).await;
        sleep(SETTLING).await;
        let items = [Item::Nonce(self.wallet), Item::Balance(self.wallet), Item::Balance(poor)];
        if let Some(read) = all.corner.read(&all.ports, node, json!("latest"), &items).await {
            all.ports.recorder.put(Event::Read(read));
        }
        self.passes_nonce(&answers)
    }

    /// Two rivals go to one node, and the loser goes at once to another. If the first is a leader
    /// that has just been cut off, the winner never leaves it, and the next leader takes the loser.
    pub(super) async fn appeal_a_refusal(&mut self) -> bool {
        let rivals = [(); 2].map(|()| [self.payment(self.nonce)]);
        let [first, second] = [(); 2].map(|()| self.all.ports.pick(&mut self.random));
        let all = &*self.all;
        let sends = rivals.iter().map(async |rival| {
            let answers = all.send(first, SEND_SYNC, rival).await;
            match answers[..] {
                [Answer::Error { code, .. }] if is_refusal(code) => {
                    all.send(second, SEND_SYNC, rival).await
                }
                _ => answers,
            }
        });
        let answers = join_all(sends).await.concat();
        self.passes_nonce(&answers)
    }

    fn passes_nonce(&mut self, answers: &[Answer]) -> bool {
        let is_used = answers.iter().any(|answer| matches!(answer, Answer::Receipt(_)));
        self.nonce += u64::from(is_used);
        is_used
    }
}
