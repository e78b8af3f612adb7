//! What a peer's answers may be taken to prove, when its disk changes between them.

use forewarn_types::{Members, NodeId};
use futures::FutureExt;

use super::*;
use crate::Description;

/// Only the bad sectors hold it.
const HIDDEN: LogId = LogId { term: 1, index: 2 };

/// A peer whose sectors heal once it has given so many answers, and that may not say if any are bad.
struct Healing {
    heals_after: i32,
    says: bool,
}

impl Healing {
    fn has_healed(&mut self) -> bool {
        self.heals_after -= 1;
        self.heals_after < 0
    }
}

impl Peer for Healing {
    fn id(&self) -> NodeId {
        1
    }

    fn description(&self) -> Description {
        Description::default()
    }

    async fn describe(&mut self, _: u64) -> Result<()> {
        Err(Failure::other("it fails"))
    }

    async fn entries(&mut self, _: u64, _: bool) -> Result<Vec<Entry>> {
        Err(Failure::other("it fails"))
    }

    async fn base_before(&mut self, _: u64) -> Result<forewarn_log::Base> {
        Err(Failure::other("it fails"))
    }

    async fn segment_start(&mut self, _: Position) -> Result<Position> {
        Err(Failure::other("it fails"))
    }

    async fn run(&mut self, _: LogId) -> Result<Vec<Entry>> {
        Err(Failure::other("it fails"))
    }

    async fn pieces(&mut self) -> Result<Vec<Piece>> {
        Ok(vec![Piece::from_iter(self.has_healed().then_some(HIDDEN))])
    }

    async fn rosters(&mut self) -> Result<Vec<Members>> {
        self.has_healed();
        Ok(Vec::new())
    }

    async fn has_unread(&mut self) -> Result<bool> {
        if self.says { Ok(!self.has_healed()) } else { Err(Failure::other("it fails")) }
    }
}

fn ask(heals_after: i32, says: bool) -> Result<Holder<Healing>> {
    Holder::ask(Healing { heals_after, says }).now_or_never().unwrap()
}

#[test]
fn sectors_that_heal_between_a_peers_answers_show_in_one_of_them() {
    for heals_after in 0..=4 {
        let holder = ask(heals_after, true).unwrap();
        assert!(
            holder.log.has_unread || holder.holds(HIDDEN),
            "healed after {heals_after} answers"
        );
    }
}

#[test]
fn a_peer_that_does_not_say_whether_it_has_unread_sectors_counts_as_absent() {
    assert!(ask(i32::MAX, false).is_err());
}
