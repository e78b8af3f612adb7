//! How the polls of a batch share its reply.
//!
//! Its other reads cannot be cut short, so they come first. Then each poll gets what it wants, up to a share
//! that is the same for all. First come, first served would starve those with the longest search.

use std::sync::OnceLock;

use tokio::sync::watch;

use crate::limits::SHORT_ANSWER_BYTES;
use crate::protocol::Call;

/// Left for each payment, which a poll does not wait for. It holds a receipt with several logs.
const RECEIPT_BYTES: usize = 4 << 10;

pub(super) struct Sharing {
    pub polls: usize,
    room: usize,
    tally: watch::Sender<Tally>,
    share: OnceLock<usize>,
}

struct Tally {
    /// The reads, polls among them, that have neither ended nor said what they want.
    awaited: usize,
    wanted: Vec<usize>,
}

impl Sharing {
    /// `None` if there is no poll.
    pub fn of(calls: &[Call], room: usize) -> Option<Box<Self>> {
        let polls = calls.iter().filter(|call| call.polls()).count();
        (polls > 0).then(|| {
            let awaited = calls.iter().filter(|call| !call.pays()).count();
            let tally = watch::Sender::new(Tally { awaited, wanted: Vec::new() });
            let room = room.saturating_sub((calls.len() - awaited) * RECEIPT_BYTES);
            Box::new(Self { polls, room, tally, share: OnceLock::new() })
        })
    }

    /// A read has ended, or a poll wants so many bytes.
    pub fn note(&self, wanted: Option<usize>) {
        self.tally.send_if_modified(|tally| {
            tally.wanted.extend(wanted);
            tally.awaited = tally.awaited.saturating_sub(1);
            tally.awaited == 0
        });
    }

    /// The most bytes for each poll. `taken` gives those of the other reads.
    pub async fn share(&self, taken: impl FnOnce() -> usize) -> usize {
        let _ = self.tally.subscribe().wait_for(|tally| tally.awaited == 0).await;
        *self.share.get_or_init(|| {
            let mut wanted = self.tally.borrow().wanted.clone();
            wanted.sort_unstable();
            let (mut room, mut share) = (self.room.saturating_sub(taken()), 0);
            for (at, &bytes) in wanted.iter().enumerate() {
                share = room / (wanted.len() - at);
                room -= bytes.min(share);
                if bytes > share {
                    break;
                }
            }
            share.max(SHORT_ANSWER_BYTES)
        })
    }
}
