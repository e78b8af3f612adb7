//! A backup whose connection to its donor breaks.

use std::cell::Cell;
use std::io;

use bytes::Bytes;
use forewarn_archive::backup::{Line, Replies, Run, Scrub, give};
use forewarn_archive::testing::Chain;
use forewarn_types::tagged::Raw;

use crate::backups::{PERIOD, Place, at};

/// How many parts of states cross the line until the backup is whole. If it `breaks`, that is after the first.
fn parts_received(breaks: bool) -> usize {
    let (chain, place) = (Chain::new(4, PERIOD, 30), Place::new());
    let (donor, parts, breaks) = (at(&chain, 70), &Cell::new(0), &Cell::new(breaks));
    let call = |question: Bytes| {
        let mut gifts = Vec::new();
        give(&donor, &question, |it| {
            gifts.push(it);
            Ok(())
        })?;
        Ok(Box::new(move || {
            if parts.get() == 1 && breaks.take() {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            let gift = gifts.remove(0);
            parts.update(|it| it + usize::from(gift.windows(7).any(|it| it == b"FWSTATE")));
            Ok(gift)
        }) as Replies)
    };
    // As the command does, it abandons a run that fails, and makes another.
    let is_whole = (0..2).any(|_| {
        let run = Run {
            objects: &place.objects,
            cluster: place.cluster,
            fresh: Raw([1; 16]),
            follows: None,
            donor: Line(&call),
            is_leaderless: false,
            scrub: Scrub::untimed(0),
            now_ms: 0,
            doubts: false,
        };
        let mut update = run.begin(None).unwrap();
        match update.copy() {
            Ok(()) => update.keep(Default::default(), true).map(|_| true).unwrap(),
            Err(_) => update.abandon().map(|()| false).unwrap(),
        }
    });
    assert!(is_whole && !breaks.get());
    assert_eq!(place.end(&chain).unwrap(), Some(70));
    parts.get()
}

#[test]
fn a_part_of_the_state_that_has_arrived_is_not_copied_again_after_a_break() {
    assert_eq!(parts_received(true), parts_received(false));
}
