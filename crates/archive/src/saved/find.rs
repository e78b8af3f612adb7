//! Which histories a place holds. What cannot be read may be any history, so it is never passed over.

use std::collections::BTreeSet;
use std::sync::Arc;

use forewarn_cluster::Decrees;

use crate::archive::{BACKUP_HOME, is_home};
use crate::head::{self, Found};
use crate::{Error, Objects, Result, Saved};

impl Saved {
    /// Every history in a place, less those that another of the same cluster continues. An error stands for
    /// a head that is lost, and that may have reached further than any.
    pub fn find(objects: &Arc<dyn Objects>) -> Result<Vec<Result<Self>>> {
        Self::find_in(objects, Self::homes(objects)?.iter().map(|it| &**it))
    }

    /// The folders at a place's top that may have heads. It lists them twice, since a listing may be short.
    pub fn homes(objects: &Arc<dyn Objects>) -> Result<BTreeSet<String>> {
        let both = objects.folders("")?.into_iter().chain(objects.folders("")?);
        Ok(both.filter(|it| is_home(it)).collect())
    }

    /// Whether a folder has checkpoints, and no head that could name them.
    pub fn is_headless(objects: &Arc<dyn Objects>, home: &str) -> Result<bool> {
        let has_none = || head::numbers(&**objects, home).map(|it| it.is_empty());
        Ok(has_none()? && !objects.folders(&format!("{home}/checkpoints"))?.is_empty())
    }

    /// Whether a folder's heads say that it has only old periods so far, which have lost their write sets.
    pub fn is_being_filled(objects: &Arc<dyn Objects>, home: &str) -> Result<bool> {
        let all = head::list_twice(&**objects, home)?;
        Ok(!all.is_empty() && all.values().all(Found::names_no_entry))
    }

    /// [`Self::find`] for some of the folders at its top.
    pub fn find_in<'a>(
        objects: &Arc<dyn Objects>,
        homes: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<Result<Self>>> {
        let (mut sound, mut lost) = (Vec::new(), Vec::new());
        for home in homes {
            let wanted = if home == BACKUP_HOME { 1 } else { usize::MAX };
            let all = head::list_twice(&**objects, home)?;
            for (number, Found { head, damaged }) in all.into_iter().rev().take(wanted) {
                match head {
                    Some(head) if head.marks.is_empty() => {}
                    Some(head) => sound.push(Self {
                        number,
                        damaged,
                        ..Self::new(objects.clone(), home, head)
                    }),
                    None => lost.extend(damaged.map(|it| Err(Error::Damaged(it)))),
                }
            }
        }
        Ok(Self::longest(sound)?.into_iter().map(Ok).chain(lost).collect())
    }

    /// Leaves out those that another continues, which takes over their notes.
    pub fn longest(mut all: Vec<Self>) -> Result<Vec<Self>> {
        all.sort_by_key(|it| {
            let ordered = it.notes().access.as_ref().map(|it| it.0);
            std::cmp::Reverse((it.end().index, !it.checkpoints().is_empty(), ordered, it.number))
        });
        let mut longest = Vec::<Self>::new();
        'each: for one in all {
            for other in &mut longest {
                if !other.checkpoints().is_empty() && other.heed(&one)? {
                    continue 'each;
                }
            }
            longest.push(one);
        }
        Ok(longest)
    }

    /// Takes over the halt and the orders that `other` knows of, unless that is shown to lie on another chain.
    /// Returns whether it is shown to lie on the same.
    pub fn heed(&mut self, other: &Self) -> Result<bool> {
        if other.cluster() != self.cluster() {
            return Ok(false);
        }
        let (long, short) =
            if other.end().index > self.end().index { (other, &*self) } else { (&*self, other) };
        // One that begins later may have none of the other's entries.
        let is_comparable = other.beginning() == self.beginning();
        let is_shown = match is_comparable.then(|| long.has(&short.head.marks)) {
            Some(Ok(false)) => return Ok(false),
            Some(Err(error @ Error::Io(_))) => return Err(error),
            Some(Err(Error::Damaged(_))) => long.has_given_up_the_end_of(short),
            has => matches!(has, Some(Ok(_))),
        };
        let halt = other.notes().wrong_block.filter(|_| !self.has_gone_on_from(other));
        let notes = &mut self.head.notes;
        if halt.is_some_and(|halt| notes.wrong_block.is_none_or(|own| halt < own)) {
            (notes.wrong_block, notes.wrong_entry) = (halt, other.notes().wrong_entry);
        }
        let own = notes.decrees.as_ref().map(|it| (it.last, it.time_ms));
        let both = [notes.decrees.take(), other.notes().decrees.clone()];
        notes.decrees = Decrees::latest(both.into_iter().flatten());
        if let Some((latest, own)) =
            notes.decrees.as_mut().zip(own).filter(|it| it.0.last == it.1.0)
        {
            latest.time_ms = latest.time_ms.max(own.1);
        }
        Ok(is_shown)
    }

    /// A halt ends the chain, so one that goes on has had it cleared. An archive may end long before its chain, but
    /// its head has the time of the newest block. In those of 0.5.0 only the writers' clocks show that.
    fn has_gone_on_from(&self, other: &Self) -> bool {
        let newest = |it: &Self| it.notes().decrees.as_ref()?.time_ms;
        self.end().block > other.end().block
            && self.notes().at_ms > other.notes().at_ms
            && newest(self).zip(newest(other)).is_none_or(|(own, theirs)| own > theirs)
    }

    /// Whether it has all the periods of `short`, and what followed them is lost for good. An archive that was put
    /// back from a snapshot keeps such a head.
    fn has_given_up_the_end_of(&self, short: &Self) -> bool {
        let is_lost = |block| self.periods_through(block).is_ok_and(|it| self.has_lost(it));
        let end = short.end().block;
        (is_lost(end.saturating_sub(1)) || is_lost(end))
            && short.head.tip.is_none_or(|tip| self.seal_id(tip.period).is_ok_and(|it| it == tip))
    }

    /// The same for each of this cluster's heads in another place. Once all have been heeded, it fails if that place
    /// may know of a later order: one cannot be read, or there is none, or it lies on another chain.
    pub fn heed_place(&mut self, objects: &Arc<dyn Objects>) -> Result<()> {
        let (mut homes, mut failure, mut others) = (Self::homes(objects)?, Ok(()), Vec::new());
        homes.retain(|it| it == self.cluster() || it == BACKUP_HOME);
        for home in homes {
            if Self::is_headless(objects, &home).unwrap_or(false) {
                failure = Err(Error::Damaged(format!("{objects}/{home}/heads")));
            }
            for other in Self::find_in(objects, [&*home]).unwrap_or_else(|error| vec![Err(error)]) {
                failure = failure.and(other.and_then(|it| self.heed(&it).map(|_| others.push(it))));
            }
        }
        others.retain(|it| it.cluster() == self.cluster());
        let last = |it: &Self| it.notes().decrees.as_ref().map(|it| it.last);
        failure.and(match others.iter().find(|it| last(it) > last(self)) {
            Some(rival) => Err(Error::Rival(rival.to_string())),
            None if others.is_empty() => Err(Error::NoHistory),
            None => Ok(()),
        })
    }
}

#[test]
fn a_second_place_gives_its_orders_whatever_it_has_given_up_or_fails() {
    use forewarn_cluster::archives::{Beginning, Holding};
    use forewarn_types::LogId;

    use crate::testing::{Chain, Memory};
    use crate::{Archive, Notes};

    const TAG: &str = "00000000000000ab";
    let place = |chain: Chain, index, beginning| {
        let (memory, periods) = (Arc::<Memory>::default(), chain.objects(TAG));
        let holding = Holding { tip: Some(periods[2].0), beginning, ..Holding::default() };
        memory.shelf().objects.extend(periods.into_iter().flat_map(|it| it.1));
        let mut decrees = Decrees::default();
        decrees.last = LogId { term: 1, index };
        let notes = Notes { decrees: Some(decrees), ..Notes::default() };
        let archive = Archive::reach(memory.clone(), TAG, Default::default()).unwrap();
        crate::pin(&archive, &holding, &chain, notes).unwrap();
        memory as Arc<dyn Objects>
    };
    let (own, rival) = (Chain::new(3, 2, 10), Chain::new(3, 2, 11));
    let last_order = |other| {
        let mut saved = Saved::find(&place(own.clone(), 5, None)).unwrap().remove(0).unwrap();
        saved.heed_place(&other).map(|()| saved.notes().decrees.as_ref().unwrap().last.index)
    };
    let later = Some(Beginning { period: 1, after: own.position(2) });
    assert_eq!(last_order(place(own.clone(), 9, later)).unwrap(), 9);
    assert_eq!(last_order(place(rival.clone(), 4, None)).unwrap(), 5);
    assert!(matches!(last_order(place(rival, 9, None)), Err(Error::Rival(_))));
    assert!(matches!(last_order(Arc::<Memory>::default()), Err(Error::NoHistory)));
}

#[test]
fn a_halt_is_taken_from_a_shorter_history_unless_the_chain_has_gone_on_since() {
    use forewarn_cluster::archives::Holding;

    use crate::testing::{Chain, Memory};
    use crate::{Archive, Notes};

    let chain = Chain::new(3, 2, 10);
    // With the time of the chain's newest block, and that by the writer's clock.
    let saved = |last: usize, wrong_block, (time_ms, at_ms)| {
        let (memory, periods) = (Arc::<Memory>::default(), chain.objects("00000000000000ab"));
        let holding = Holding { tip: Some(periods[last].0), ..Holding::default() };
        memory.shelf().objects.extend(periods.into_iter().flat_map(|it| it.1));
        let mut decrees = Decrees::default();
        decrees.time_ms = time_ms;
        let notes = Notes { decrees: Some(decrees), wrong_block, at_ms, ..Notes::default() };
        let archive = Archive::reach(memory.clone(), "00000000000000ab", Default::default());
        crate::pin(&archive.unwrap(), &holding, &chain, notes).unwrap();
        Saved::find(&(memory as Arc<dyn Objects>)).unwrap().remove(0).unwrap()
    };
    let halted = saved(0, Some(3), (Some(50), 60));
    let halt = |own, times| {
        let mut longer = saved(2, own, times);
        // As from two archives.
        (0..2).for_each(|_| assert!(longer.heed(&halted).unwrap()));
        longer.notes().wrong_block
    };
    assert_eq!(halt(None, (Some(40), 45)), Some(3));
    assert_eq!(halt(None, (Some(40), 900)), Some(3));
    assert_eq!(halt(None, (None, 45)), Some(3));
    assert_eq!(halt(Some(5), (Some(50), 55)), Some(3));
    assert_eq!(halt(None, (Some(70), 75)), None);
}
