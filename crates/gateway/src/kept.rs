//! One call that a gateway keeps.

use std::time::Duration;

use forewarn_check::Reads;
use forewarn_protocol::cost::Function;
use forewarn_protocol::{Forward, Hint, Hinting, Recall, Stranded};
use forewarn_types::Transaction;

use super::batch::Gap;
use super::outbox::Outbox;
use super::{Call, Checked, Effects};

/// A kept transaction's memory, besides its encoding and a copy of its input.
const OVERHEAD_BYTES: usize = 768;
/// A hint serves the next round too, unless the state that it was made from is older than this.
const HINT_LIFETIME: Duration = Duration::from_secs(2);

pub(crate) enum HintState {
    Unbegun,
    Begun,
    /// With when this node's state was last known to be current.
    Made(Hint, Duration),
}

pub(crate) struct Kept<C> {
    pub checked: Checked,
    pub call: Call<C>,
    pub hint: HintState,
    /// What its hint was made from, for its check.
    pub reads: Option<Reads>,
    /// A block has come with it, and its check has begun.
    pub is_in_block: bool,
    /// The rounds that it was forwarded in.
    pub copies: u8,
    pub behind: Option<Gap>,
    /// The leader has found its nonce used, by a block that has yet to be seen here.
    pub is_outdone: bool,
}

impl<C: super::Client> Kept<C> {
    pub fn begin_hint(&mut self, ticket: u64, out: &mut Effects<C>) {
        if matches!(self.hint, HintState::Unbegun) {
            self.hint = HintState::Begun;
            out.to_hint.push((ticket, self.checked.clone()));
        }
    }

    /// Returns the bytes that this frees.
    pub fn drop_old_hint(&mut self, now: Duration) -> usize {
        let bytes = self.hint_bytes();
        if matches!(self.hint, HintState::Made(_, as_of) if now > as_of + HINT_LIFETIME) {
            self.hint = HintState::Unbegun;
        }
        bytes - self.hint_bytes()
    }

    pub fn hint_bytes(&self) -> usize {
        if let HintState::Made(hint, _) = &self.hint { hint.bytes() } else { 0 }
    }

    pub fn forward(&mut self, ticket: u64, wants_hints: bool, outbox: &mut Outbox) {
        let hinting = match &self.hint {
            _ if !wants_hints => Hinting::No,
            HintState::Unbegun => Hinting::IfAdmitted,
            HintState::Begun => Hinting::Begun,
            HintState::Made(hint, _) => {
                outbox.push_hint(ticket, hint.clone());
                Hinting::Begun
            }
        };
        let Checked { ref transaction, sender, proof } = self.checked;
        let (nonce, function) = (transaction.nonce(), Function::of(transaction));
        let (tag, raw) = (self.call.client.tag(), transaction.raw.clone());
        outbox.forwards.push_back(Forward {
            ticket,
            sender,
            nonce,
            function,
            proof,
            hinting,
            tag,
            raw,
        });
        outbox.stranded.extend(self.stranded(ticket));
        self.copies = self.copies.saturating_add(1);
    }

    pub fn recall(&self, ticket: u64) -> Recall {
        Recall { ticket, sender: self.checked.sender, nonce: self.checked.transaction.nonce() }
    }

    pub fn stranded(&self, ticket: u64) -> Option<Stranded> {
        let (sender, nonce) = (self.checked.sender, self.checked.transaction.nonce());
        self.behind.as_ref().map(|gap| Stranded { ticket, sender, nonce, missing: gap.nonce })
    }
}

pub(crate) fn size(transaction: &Transaction) -> usize {
    2 * transaction.raw.len() + OVERHEAD_BYTES
}
