//! What a run of `backup` asks of a node, its *donor*. A call has one question, and any number of gifts.
//! So the asker may take as long as it likes between two calls, and the donor keeps nothing for it, but
//! briefly a state whose call has broken.

use std::any::Any;
use std::io;

use bytes::Bytes;
use forewarn_cluster::archives::{Ancestor, Beginning, SealId};
use forewarn_types::tagged::{self, Raw};
use forewarn_types::wire::Wire;
use forewarn_types::{Key, Position, Value, tagged_wire};

use crate::archive::Kind;
use crate::seal::Object;
use crate::tail::{self, Piece};
use crate::{Error, Logged, Mark, Result, Saved, Seal, Source, Stored, checkpoint, period};

#[derive(minicbor::Encode, minicbor::Decode)]
pub(crate) enum Question {
    /// With a backup's marks, and whether no node leads.
    #[n(0)]
    Describe(#[n(0)] Vec<Mark>, #[n(1)] bool),
    #[n(1)]
    Hash(#[n(0)] u64),
    /// Its objects, and then its seal.
    #[n(2)]
    Period(#[n(0)] u64),
    /// The pieces from a position up to an entry.
    #[n(3)]
    Tail(#[n(0)] Position, #[n(1)] u64),
    /// The parts of the genesis state, or else of a recent one, and then the rest of its checkpoint. With the first
    /// parts, if a call that broke has brought some. 0.5.0 sends those again.
    #[n(4)]
    State(#[n(0)] bool, #[n(1)] Option<Vec<Object>>),
}

#[derive(minicbor::Encode, minicbor::Decode)]
pub(crate) enum Gift {
    #[n(0)]
    End,
    #[n(1)]
    Failure(#[n(0)] String),
    /// With whether it has those marks.
    #[n(2)]
    Description(#[n(0)] Description, #[n(1)] bool),
    #[n(3)]
    Hash(#[n(0)] Raw<[u8; 32]>),
    #[n(4)]
    Object(#[n(0)] Kind, #[cbor(n(1), with = "tagged::bytes")] Bytes),
    #[n(5)]
    Seal(#[n(0)] Box<Seal>),
    #[n(6)]
    Piece(#[n(0)] Piece, #[cbor(n(1), with = "tagged::bytes")] Bytes),
    #[n(7)]
    Checkpoint(#[n(0)] Stored, #[n(1)] Box<Logged>),
    /// In place of a state's part that the asker has.
    #[n(8)]
    Held(#[n(0)] Object),
    /// In place of a lost period's seal, if that is lost too.
    #[n(9)]
    Unsealed(#[n(0)] SealId),
}

tagged_wire!(Question, Gift);

#[derive(Clone, Debug, Default, minicbor::Encode, minicbor::Decode)]
pub struct Description {
    /// The last entry that it knows to be committed, and that holds up no unchecked block.
    #[n(0)]
    pub last_index: u64,
    /// How many periods it can give.
    #[n(1)]
    pub periods: u64,
    #[n(2)]
    pub has_genesis: bool,
    #[n(3)]
    pub ancestors: Vec<Ancestor>,
    /// Some old periods are thin or lost.
    #[cbor(n(9), default)]
    pub has_gaps: bool,
    #[n(10)]
    pub beginning: Option<Beginning>,
}

pub trait Donor {
    fn source(&self) -> &dyn Source;

    /// They have the periods that it has dropped.
    fn archives(&self) -> Vec<Saved>;

    /// Whether an operator has accepted the period's loss.
    fn is_lost(&self, _period: u64) -> bool {
        false
    }

    /// Keeps all of its log until the result is dropped.
    fn pin_log(&self) -> Box<dyn Any> {
        Box::new(())
    }

    fn describe(&self, is_leaderless: bool) -> io::Result<Description>;

    /// `None` if it has no such block.
    fn hash(&self, block: u64) -> io::Result<Option<[u8; 32]>>;

    /// [`Source::scan`]. One that `goes_on` is of the state whose scan was last cut short, if that is still kept.
    fn scan_state(
        &self,
        _goes_on: bool,
        take: &mut dyn FnMut(&Key, &Value) -> Result<()>,
    ) -> Result<Stored> {
        self.source().scan(take)
    }

    fn scan_genesis(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored>;
}

/// The donor's side of one call.
pub fn give(
    donor: &dyn Donor,
    question: &Bytes,
    mut send: impl FnMut(Bytes) -> io::Result<()>,
) -> io::Result<()> {
    let given = answer(donor, question, &mut |gift| Ok(send(gift.to_bytes())?));
    send(given.map_or_else(|why| Gift::Failure(why.to_string()), |()| Gift::End).to_bytes())
}

fn answer(
    donor: &dyn Donor,
    question: &Bytes,
    send: &mut dyn FnMut(Gift) -> Result<()>,
) -> Result<()> {
    let (source, question) = (donor.source(), Question::from_bytes(question)?);
    // These may take longer than the log keeps its blocks, and no archive can stand in for it.
    let _pin =
        matches!(question, Question::Tail(..) | Question::State(..)).then(|| donor.pin_log());
    match question {
        Question::Describe(marks, is_leaderless) => {
            let description = donor.describe(is_leaderless)?;
            let is_lost =
                |it: &Mark| description.beginning.is_some_and(|first| it.at <= first.after);
            let has = !marks.iter().any(is_lost)
                && match tail::has(source, &donor.archives(), &marks) {
                    Err(Error::Thinned(period)) => return Err(Error::Discontinued(period)),
                    has => has?,
                };
            send(Gift::Description(description, has))
        }
        Question::Hash(block) => donor.hash(block)?.map_or(Ok(()), |it| send(Gift::Hash(Raw(it)))),
        Question::Period(period) => {
            let mut seal =
                period::make(source, period, |name, it| send(Gift::Object(name.kind, it)));
            let holders =
                Vec::from_iter(donor.archives().into_iter().filter(|it| period < it.periods()));
            for saved in &holders {
                seal = seal.or_else(|_| {
                    let seal = saved.seal(period)?;
                    for name in seal.objects() {
                        match saved.archive.read_either(&name) {
                            Err(error) if error.needs_repair() && donor.is_lost(period) => {}
                            read => {
                                read.and_then(|(name, it)| send(Gift::Object(name.kind, it)))?
                            }
                        }
                    }
                    Ok(seal)
                });
            }
            if seal.is_err() && donor.is_lost(period) {
                // Unless every archive answers that it lacks it, one may have it.
                let all = holders.into_iter().map(|it| it.without(period).seal(period));
                let all = all.collect::<Result<Vec<_>>>()?;
                if let Some(first) =
                    all.first().filter(|_| all.iter().all(|it| it.stands_for.is_some()))
                {
                    return send(Gift::Unsealed(first.id()));
                }
            }
            send(Gift::Seal(seal?.into()))
        }
        Question::Tail(after, last) => tail::cut(source, after, last, 0)
            .try_for_each(|it| it.and_then(|(piece, bytes)| send(Gift::Piece(piece, bytes)))),
        Question::State(is_genesis, held) => {
            let scan: crate::Scan = &|take| match is_genesis {
                true => donor.scan_genesis(take),
                false => donor.scan_state(held.is_some(), take),
            };
            let mut held = held.iter().flatten().copied();
            let stored = checkpoint::cut(scan, |part| {
                let same = held.next().filter(|it| *it == Object::of(&part));
                send(same.map_or(Gift::Object(Kind::State, part), Gift::Held))
            })?;
            let logged = source.logged(stored.position)?;
            send(Gift::Checkpoint(stored, logged.into()))
        }
    }
}

/// Gives a call's next message.
pub type Replies<'a> = Box<dyn FnMut() -> io::Result<Bytes> + 'a>;

/// The asker's side. It makes a call that begins with the given message.
#[derive(Clone, Copy)]
pub struct Line<'a>(pub &'a dyn Fn(Bytes) -> io::Result<Replies<'a>>);

impl Line<'_> {
    pub fn hash(self, block: u64) -> Result<Option<[u8; 32]>> {
        Ok(match self.ask(&Question::Hash(block), |_| Ok(()))? {
            Some(Gift::Hash(hash)) => Some(hash.0),
            _ => None,
        })
    }

    /// Shows `take` every gift, and returns the last.
    pub(crate) fn ask(
        self,
        question: &Question,
        mut take: impl FnMut(&Gift) -> Result<()>,
    ) -> Result<Option<Gift>> {
        let (mut next, mut last) = (self.0(question.to_bytes()).map_err(failed)?, None);
        loop {
            let message = next().map_err(failed)?;
            match Gift::from_bytes(&message).map_err(failed)? {
                // Stored without the fields that this executable skips, it would not be the cluster's.
                seal @ Gift::Seal(_) if seal.to_bytes() != message => return Err(Error::TooOld),
                Gift::End => return Ok(last),
                Gift::Failure(why) => return Err(failed(why)),
                gift => take(last.insert(gift))?,
            }
        }
    }
}

pub(crate) fn failed(why: impl ToString) -> Error {
    Error::Donor(why.to_string())
}

#[test]
fn a_seal_with_a_field_that_is_unknown_is_refused() {
    let seal = period::make(&crate::testing::Chain::new(1, 3, 10), 0, |_, _| Ok(())).unwrap();
    let fields = minicbor::to_vec(&seal).unwrap();
    let known = Gift::Seal(seal.into()).to_bytes();
    // Its array gains an element.
    let mut newer = [&known[..], &[7]].concat();
    newer[known.len() - fields.len()] += 1;
    let ask = |gift: &[u8]| {
        let call = |_| {
            let mut gifts = vec![Gift::End.to_bytes(), gift.to_vec().into()];
            Ok(Box::new(move || Ok(gifts.pop().unwrap())) as Replies)
        };
        Line(&call).ask(&Question::Period(0), |_| Ok(())).map(drop)
    };
    ask(&known).unwrap();
    assert!(matches!(ask(&newer), Err(Error::TooOld)), "{:?}", ask(&newer));
}
