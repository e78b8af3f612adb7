//! Confirms what a [`Reader`](crate::Reader) has read for a client's call, with no further read.
//!
//! The reader makes witnesses as for a hint, and this node's own sums hear them as a leader's would. Nothing is
//! judged here: whatever does not pass is left for [`State::confirm`].

use forewarn_types::{Key, Value, Witness, Witnesses};

use crate::cache::GROUP;
use crate::witnesses::{Hearing, Tokens, Verdict};
use crate::{Backing, State};

impl<B: Backing> State<B> {
    /// For [`Want::testify`](crate::Want::testify), with [`Use::Confirmed`](crate::Use::Confirmed).
    pub fn confirming_bits(&self) -> Option<u8> {
        self.confirming_sums().map(|sums| sums.bits())
    }

    /// Whether a second record agrees with each value: its checksum, or else the sums, by one of `witnesses`.
    pub fn confirm_read(&self, values: &[(Key, Value)], witnesses: &[Witness]) -> Vec<bool> {
        let (checksums, mut names) = (&self.0.checksums, Vec::new());
        self.0.cache.namer.names(values.iter().map(|(key, _)| key), &mut names);
        checksums.prefetch(&names);
        let known = Vec::from_iter(names.iter().map(|name| checksums.get(*name)));
        let by_checksum =
            |at: usize| known[at].checksum.map(|it| it == checksums.of(&values[at].1));
        let mut agrees = Vec::from_iter((0..values.len()).map(|at| by_checksum(at) == Some(true)));
        let Some(sums) = self.confirming_sums().filter(|_| !witnesses.is_empty()) else {
            return agrees;
        };
        let unknown = Vec::from_iter((0..values.len()).filter(|at| known[*at].checksum.is_none()));
        let places = self.store().salt().places(unknown.iter().map(|at| &values[*at].0));
        let (witnesses, mut tokens) = (Witnesses::from(witnesses), Tokens::default());
        for (group, places) in unknown.chunks(GROUP).zip(places.chunks(GROUP)) {
            let mut hearing = Hearing::new(&sums, &mut tokens);
            for (&at, &place) in group.iter().zip(places) {
                let key = &values[at].0;
                witnesses.of(key, place).inspect(|body| _ = hearing.hear(at, key, place, body));
            }
            hearing.judge(|at, verdict| {
                if matches!(verdict, Verdict::Passed(heard) if heard == values[at].1) {
                    checksums.offer(known[at], &values[at].1);
                    agrees[at] = true;
                }
            });
        }
        agrees
    }
}
