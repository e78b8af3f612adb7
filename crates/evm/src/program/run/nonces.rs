//! A worker's search for the nonce that a contract will check a signature over.
//!
//! Forwarders, permits and multisig wallets take it from storage. While the signer has earlier calls under way,
//! a worker sees one that is too low, and recovers a stranger. It would then leave the
//! true recovery to the executor. So a pass that fails tries the next few nonces. The run keeps only digests,
//! by their input, and values as they were supplied, so no result rests on the guess.

use super::Stage;
use super::pass::Pass;

/// As many recoveries as fit in a third of a pass's work.
const AHEAD_MAX: u8 = 3;

#[derive(Clone, Debug, Default)]
pub struct Nonces {
    /// What a worker adds to each.
    pub ahead: u8,
    /// The path of the first failure, and where it left that. All wrong nonces fail alike.
    failure: Option<(u64, Option<u16>)>,
}

impl Pass<'_> {
    /// At the end of a worker's pass. Returns whether it has started again.
    pub fn tries_next_nonce(&mut self) -> bool {
        let (stage, nonces) = (self.run.stage, &mut self.run.nonces);
        let has_failed = stage == Stage::Left || stage == Stage::Ready && !self.path.ending.success;
        let has_given_up = nonces.ahead == 0 && nonces.failure.is_some();
        if !has_failed || has_given_up || !self.run.keys.marks.iter().any(|mark| mark.is_nonce) {
            return false;
        }
        let failure = (self.path.serial, self.departure.map(|it| it.position));
        let is_as_before = *nonces.failure.get_or_insert(failure) == failure;
        if is_as_before && nonces.ahead < AHEAD_MAX && self.work < self.work_max / 3 {
            nonces.ahead += 1;
        } else if std::mem::take(&mut nonces.ahead) == 0 {
            return false;
        }
        self.switch(self.path);
        true
    }
}
