//! Carries out a filter's orders, on whichever member is asked.
//!
//! That member first outbids the filter's last keeper at a majority of its [copies](super::copies), and takes their
//! newest record. It then answers each order once a majority has noted its effect, until it is outbid in turn.

use std::time::Duration;

use forewarn_types::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::copies::{Answer, Ask, Ballot, Holder, Record};
use super::cursors::{Cursor, Handle, Order, Outcome, SILENCE_MAX, Topic, not_found};
use super::holders::traffic;
use crate::api::Api;
use crate::args::Plain;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::Params;

/// The method that carries an [`Ask`]. Only a node may call it.
pub(super) const ASK: &str = "forewarn_askHolder";
/// For one order, with its wait for others.
const WORK_WAIT: Duration = Duration::from_secs(2);
/// Long enough for a question to be repeated once.
const ANSWER_WAIT: Duration = Duration::from_millis(900);
/// The longest pause of a keeper that has been outbid.
const PAUSE_MAX: Duration = Duration::from_millis(40);
/// So many blocks with no changes may be passed unknown to the holders. The next keeper searches them again.
const UNWRITTEN_BLOCKS_MAX: u64 = 1_024;

pub(super) struct Lead {
    record: Record,
    topic: Topic,
    /// Whether a majority has a record of this ballot.
    is_written: bool,
    /// The block of the place in the last one.
    written_block: u64,
    heard: Instant,
}

enum Failure {
    Outbid(Ballot),
    Unanswered,
    /// Too few copies are left, or there never were any.
    Gone,
}

type Step<T> = std::result::Result<T, Failure>;

#[derive(Clone, Copy)]
enum Work {
    Obey(Order),
    Spread,
}

pub(super) fn unanswered() -> Error {
    Error::limit("server busy: too few of the nodes that have the filter answer; poll again")
}

/// If it `may_seek`, this node also asks the others for a filter of which it has no copy.
pub(super) async fn obey(api: &Api, id: Handle, order: Order, may_seek: bool) -> Result<Outcome> {
    if let Some(outcome) = api.filters.obey(id, order)? {
        return Ok(outcome);
    }
    // Until it has caught up, it does not know the members.
    if may_seek && api.backend.ledger().is_none() {
        return Err(unanswered());
    }
    let seeks = may_seek && api.backend.members().contains(&api.id);
    if !seeks && api.filters.copy(id).is_none() {
        return Err(not_found());
    }
    match order {
        Order::Hold(_) if seeks => Ok(Outcome::Watched),
        _ => work(api, id, Work::Obey(order)).await,
    }
}

/// Makes holders of the members that answer, and of no others. False if one of them has no room, and `None` if
/// it fails.
pub(super) async fn spread(api: &Api, id: Handle) -> Option<bool> {
    api.filters.share(id);
    work(api, id, Work::Spread).await.ok().map(|it| matches!(it, Outcome::Done))
}

pub(super) fn answer(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(id), Plain(ask)) = (params.required(0)?, params.required(1)?);
    api.filters.answer(id, &ask, params.required(2)?).map(Json::of)
}

async fn work(api: &Api, id: Handle, work: Work) -> Result<Outcome> {
    let is_poll = matches!(work, Work::Obey(order) if order.is_look());
    let keeper = Keeper { api, id, is_poll };
    let tries = async {
        let (turn, mut highest, _) = api.filters.copy(id).unwrap_or_default();
        let mut turn = turn.lock().await;
        loop {
            // Taken out, so that a failure or a cancellation leaves none.
            match keeper.try_once(turn.take(), highest, work).await {
                Ok((outcome, lead)) => {
                    *turn = lead;
                    return Ok(outcome);
                }
                Err(Failure::Gone) => return Err(not_found()),
                Err(Failure::Outbid(ballot)) => highest = highest.max(ballot),
                Err(Failure::Unanswered) => return Err(unanswered()),
            }
            sleep(PAUSE_MAX.mul_f64(rand::random())).await;
        }
    };
    timeout(WORK_WAIT, tries).await.map_err(|_| unanswered())?
}

struct Keeper<'a> {
    api: &'a Api,
    id: Handle,
    is_poll: bool,
}

/// The answers to one question.
#[derive(Default)]
struct Tally {
    agreed: Vec<Holder>,
    /// The newest among them.
    found: Option<Box<(Record, Topic)>>,
    /// The nodes that have not answered.
    silent: Vec<NodeId>,
    is_lacked: bool,
}

impl Tally {
    fn has(&self, holder: &Holder) -> bool {
        self.agreed.iter().any(|it| it.copy == holder.copy)
    }

    fn decides(&self, record: &Record) -> bool {
        record.has_quorum(|it| self.has(it))
    }
}

impl Keeper<'_> {
    async fn try_once(
        &self,
        lead: Option<Box<Lead>>,
        highest: Ballot,
        work: Work,
    ) -> Step<(Outcome, Option<Box<Lead>>)> {
        let mut lead = match lead {
            Some(lead) => lead,
            None => self.take_over(highest).await?,
        };
        let Work::Obey(order) = work else {
            return Ok((self.spread(&mut lead).await?, Some(lead)));
        };
        if let Some(poll) = lead.record.progress.unsettled().filter(|_| order.is_look())
            && lead.heard.elapsed() > SILENCE_MAX / 2
            && traffic::is_open(self.api, self.id, poll).await
        {
            lead.heard = Instant::now();
        }
        let (topic, progress) = (lead.topic.clone(), lead.record.progress.clone());
        let mut cursor = Cursor { owner: self.id.1, topic, progress };
        let outcome = cursor.obey(order, &mut lead.heard, false);
        let is_changed = cursor.progress != lead.record.progress;
        let is_near = cursor.progress.next.block <= lead.written_block + UNWRITTEN_BLOCKS_MAX;
        lead.record.progress = cursor.progress;
        let (ballot, holders) = (lead.record.stamp.0, nodes(&lead.record));
        let decides = |tally: &Tally| tally.decides(&lead.record);
        match order {
            Order::Pass { .. } if lead.is_written && is_near => {}
            _ if lead.is_written && !is_changed => {
                let tally = self.ask(holders.clone(), Ask::Confirm(ballot), decides).await?;
                decides(&tally).then_some(()).ok_or(Failure::Unanswered)?;
            }
            _ => self.write(&mut lead).await?,
        }
        match outcome {
            Some(outcome) if !matches!(order, Order::Remove) => Ok((outcome, Some(lead))),
            ended => {
                // Copies that miss this are too few to go on, and expire.
                self.ask(holders, Ask::Drop(ballot), |it| it.decides(&lead.record)).await?;
                Ok((ended.ok_or(Failure::Gone)?, None))
            }
        }
    }

    async fn take_over(&self, highest: Ballot) -> Step<Box<Lead>> {
        let (_, promised, holders) = self.api.filters.copy(self.id).unwrap_or_default();
        let (ballot, members) =
            ((highest.max(promised).0 + 1, rand::random()), self.api.backend.members());
        let nodes = members.iter().copied().chain(holders.iter().map(|it| it.node)).collect();
        let is_decided =
            |tally: &Tally| tally.found.as_ref().is_some_and(|it| tally.decides(&it.0));
        let is_unknown = |tally: &Tally| {
            let silent = members.iter().filter(|it| tally.silent.contains(it)).count();
            tally.found.is_none() && 2 * silent < members.len()
        };
        let tally = self.ask(nodes, Ask::Promise(ballot), is_decided).await?;
        let may_be_left = |holder: &Holder| {
            tally.has(holder)
                || tally.silent.contains(&holder.node)
                || !members.contains(&holder.node) && !self.api.backend.has_removed(holder.node)
        };
        match tally.found.as_deref() {
            Some((record, topic)) if is_decided(&tally) => Ok(Box::new(Lead {
                record: Record { stamp: (ballot, 0), ..record.clone() },
                topic: topic.clone(),
                is_written: false,
                written_block: 0,
                heard: Instant::now(),
            })),
            Some((record, _)) if !record.has_quorum(may_be_left) => {
                _ = self.api.filters.answer(self.id, &Ask::Drop(ballot), false);
                Err(Failure::Gone)
            }
            _ if is_unknown(&tally) => Err(Failure::Gone),
            _ => Err(Failure::Unanswered),
        }
    }

    async fn write(&self, lead: &mut Lead) -> Step<()> {
        lead.record.stamp.1 += 1;
        let record = &lead.record;
        let tally = self.ask(nodes(record), Ask::Write(record.clone()), |it| it.decides(record));
        lead.note_write(&tally.await?)
    }

    async fn spread(&self, lead: &mut Lead) -> Step<Outcome> {
        let (members, holders) = (self.api.backend.members(), &self.api.holders);
        lead.record.stamp.1 += 1;
        let record = &lead.record;
        let nodes = [&members[..], &nodes(record)].concat();
        let tally =
            self.ask(nodes, Ask::Spread(record.clone(), lead.topic.clone()), |_| false).await?;
        lead.note_write(&tally)?;
        let Tally { mut agreed, silent, is_lacked, .. } = tally;
        // One lost answer costs no copy.
        let is_late = |it: &&Holder| silent.contains(&it.node) && holders.is_live(it.node);
        agreed.extend(lead.record.holders.iter().filter(is_late));
        agreed.retain(|it| members.contains(&it.node));
        if agreed.is_empty() {
            return Err(Failure::Unanswered);
        }
        let former = std::mem::replace(&mut lead.record.holders, agreed);
        // This node notes each record first, so it alone needs no step between.
        if former.iter().any(|it| it.node != self.api.id) {
            lead.record.former = former;
            self.write(lead).await?;
        }
        self.write(lead).await?;
        Ok(if is_lacked { Outcome::Overtaken } else { Outcome::Done })
    }

    /// Asks this node first, and then the other `nodes`, until the answers are `enough`, or no more are to be expected.
    async fn ask(
        &self,
        mut nodes: Vec<NodeId>,
        ask: Ask,
        enough: impl Fn(&Tally) -> bool,
    ) -> Step<Tally> {
        let Self { api, id, is_poll } = *self;
        nodes.sort_unstable();
        nodes.dedup();
        nodes.retain(|&node| node == api.id || api.backend.has_peer(node));
        let _room = api.holders.asking.acquire_many(nodes.len() as u32).await;
        let mut tally = Tally { silent: nodes.clone(), ..Tally::default() };
        let count = |tally: &mut Tally, node, answer: Option<Answer>| {
            tally.silent.retain(|it| *it != node || answer.is_none());
            match answer {
                Some(Answer::Agreed(holder, found)) => {
                    tally.agreed.push(holder);
                    let both = [tally.found.take(), found].into_iter().flatten();
                    tally.found = both.max_by_key(|it| it.0.stamp);
                }
                Some(Answer::Outbid(ballot)) => return Err(Failure::Outbid(ballot)),
                Some(Answer::Lacks) => tally.is_lacked = true,
                None => {}
            }
            Ok(())
        };
        let own = api.filters.answer(id, &ask, is_poll).map_err(|_| Failure::Unanswered)?;
        count(&mut tally, api.id, Some(own))?;
        let ask = &ask;
        let others = nodes.into_iter().filter(|&node| node != api.id).map(|node| async move {
            let answer = api.relay.insist(node, ASK, (id, ask, is_poll), ANSWER_WAIT).await;
            (node, answer.and_then(|it| serde_json::from_slice(&it.ok()?.0).ok()))
        });
        let mut answers = FuturesUnordered::from_iter(others);
        while !enough(&tally)
            && !tally.silent.iter().all(|&node| api.holders.is_silent(node))
            && let Some((node, answer)) = answers.next().await
        {
            if answer.is_none() && !api.holders.is_live(node) {
                api.holders.note_silence(node);
            }
            count(&mut tally, node, answer)?;
        }
        Ok(tally)
    }
}

impl Lead {
    fn note_write(&mut self, tally: &Tally) -> Step<()> {
        tally.decides(&self.record).then_some(()).ok_or(Failure::Unanswered)?;
        (self.is_written, self.written_block) = (true, self.record.progress.next.block);
        // Most of them now know that the new holders are needed.
        self.record.former.clear();
        Ok(())
    }
}

fn nodes(record: &Record) -> Vec<NodeId> {
    record.holders.iter().chain(&record.former).map(|it| it.node).collect()
}
