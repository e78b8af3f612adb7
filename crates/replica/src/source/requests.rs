//! The thread that reads what one replica sends. It believes nothing, and bounds all that it starts.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_peers::Connection;
use forewarn_rpc::{Arrival, Batch, MAIL_PER_SECOND_MAX, SubmitError};
use forewarn_types::Refusal;
use parking_lot::Mutex;
use tokio::task::AbortHandle;

use super::{Session, Source};
use crate::credits::Chosen;
use crate::message::{Message, Outcome, Payment, out_of_place};
use crate::outbox::OUTBOX_BYTES_MAX;
use crate::post::Hop;

/// Of all replicas' undecided calls. It is more than a gateway holds, so that the gateway decides who gives way.
/// It binds only at a replica whose own source takes nothing.
pub(super) const CALL_BYTES_MAX: usize = 128 << 20;
const CALL_OVERHEAD_BYTES: usize = 256;
/// Each call must leave room for so many of its size.
const SPARE_FACTOR: usize = 256;
/// Each may cost this node a read.
const INQUIRIES_PER_SECOND_MAX: usize = 10_000;

pub(super) struct Requests<'a> {
    source: &'a Source,
    session: &'a Session,
    calls: Arc<Mutex<Calls>>,
    chosen: Arc<Chosen>,
    question: Option<(u64, AbortHandle)>,
}

#[derive(Default)]
struct Calls {
    /// Each with its batch.
    open: HashMap<u64, (AbortHandle, Option<u64>)>,
    /// Each with the number of its open calls.
    batches: HashMap<u64, (Batch, usize)>,
}

impl Calls {
    fn join_batch(&mut self, id: u64) -> Batch {
        let (batch, calls) = self.batches.entry(id).or_default();
        *calls += 1;
        batch.clone()
    }

    fn end(&mut self, call: u64) -> Option<AbortHandle> {
        let (task, batch) = self.open.remove(&call)?;
        if let Some(id) = batch
            && let Some((batch, calls @ 2..)) = self.batches.remove(&id)
        {
            self.batches.insert(id, (batch, calls - 1));
        }
        Some(task)
    }
}

impl<'a> Requests<'a> {
    pub fn new(source: &'a Source, session: &'a Session) -> Self {
        let chosen = source.post.credits.begin(session.number);
        Self { source, session, calls: Arc::default(), chosen, question: None }
    }

    pub fn serve(mut self, call: &mut Connection) -> io::Result<()> {
        let _runtime = self.source.runtime.enter();
        let (Source { post, host, .. }, replica) = (self.source, self.session.replica);
        let [mut mailed, mut asked] = [(); 2].map(|()| Allowance(Instant::now(), 0));
        loop {
            Message::receive(call, OUTBOX_BYTES_MAX, |message| {
                match message {
                    Message::Pay(payment) => return self.pay(payment),
                    Message::Cancel(call) => {
                        _ = self.calls.lock().end(call).inspect(AbortHandle::abort)
                    }
                    Message::Release(tag) => host.release(tag),
                    Message::AskHead(question) => self.ask_head(question),
                    Message::Mail(mail) if mailed.takes(mail.bytes(), MAIL_PER_SECOND_MAX) => {
                        post.receive(Hop::Replica(replica), mail)
                    }
                    Message::Audit(it) if asked.takes(it.len(), INQUIRIES_PER_SECOND_MAX) => {
                        host.hear_replica(replica, &it)
                    }
                    Message::Strand(id, sender, nonce)
                        if asked.takes(1, INQUIRIES_PER_SECOND_MAX) =>
                    {
                        let batch = self.calls.lock().batches.get(&id).map(|it| it.0.clone());
                        batch.inspect(|it| host.strand(it, (sender.0, nonce), &Refusal::Stranded));
                    }
                    Message::Mail(_) | Message::Audit(_) | Message::Strand(..) => {}
                    _ => return Err(out_of_place()),
                }
                Ok(())
            })?;
        }
    }

    fn pay(&self, payment: Payment) -> io::Result<()> {
        let Payment { call, raw, batch, earliest_us, timeout_ms, tag } = payment;
        let (host, outbox, all) =
            (self.source.host.clone(), self.session.outbox.clone(), self.calls.clone());
        // A replica that missed an answer would wait in vain, and can ask another source.
        let tell = move |outcome| {
            if !outbox.push(&Message::Paid(call, outcome)) {
                outbox.close();
            }
        };
        let (began, distance) =
            (self.session.began, Duration::from_micros(earliest_us.unsigned_abs()));
        let earliest =
            if earliest_us < 0 { began.checked_sub(distance) } else { began.checked_add(distance) };
        let earliest = earliest.ok_or_else(out_of_place)?.min(Instant::now());
        // Only the credit lets it succeed for a later block, however old that is by now.
        let (client, settled) = (!u64::from(self.session.replica), host.settled(earliest));
        let arrival = Arrival { earliest, is_relayed: true, client };
        let mut calls = self.calls.lock();
        if calls.open.contains_key(&call) {
            return Err(out_of_place());
        }
        let (room, bytes) = (&self.source.room, raw.len() + CALL_OVERHEAD_BYTES);
        let place = room.clone().try_acquire_many_owned(bytes as u32).ok();
        let Some(place) = place.filter(|_| room.available_permits() >= SPARE_FACTOR * bytes) else {
            tell(Outcome::overloaded());
            return Ok(());
        };
        let timeout = Duration::from_millis(timeout_ms.into());
        let answer =
            host.submit_tagged((raw, tag), batch.map(|id| calls.join_batch(id)), arrival, timeout);
        let chosen = self.chosen.clone();
        let task = tokio::spawn(async move {
            let outcome = match answer.await {
                Ok((block, _)) if block.number() > settled => {
                    chosen.note(call, block.number());
                    Outcome::First(block.number())
                }
                Ok((block, _)) => Outcome::Repeat(block.number()),
                Err(SubmitError::Duplicate | SubmitError::Undated) => Outcome::Repeat(
                    host.answered().max(host.ledger().map_or(0, |it| it.head_number())),
                ),
                Err(SubmitError::Refused(refusal)) => Outcome::Refused(refusal),
                Err(SubmitError::Unavailable) => Outcome::Unavailable,
                Err(SubmitError::Unknown) => Outcome::Unknown,
            };
            // First, since the replica may then give the batch's number to another.
            all.lock().end(call);
            drop(place);
            tell(outcome);
        });
        calls.open.insert(call, (task.abort_handle(), batch));
        Ok(())
    }

    fn ask_head(&mut self, question: u64) {
        match self.question.take() {
            Some(open) if open.0 == question && !open.1.is_finished() => {
                return self.question = Some(open);
            }
            Some((_, earlier)) => earlier.abort(),
            None => {}
        }
        let (head, outbox) = (self.source.head.find(), self.session.outbox.clone());
        let replication = self.source.replication.clone();
        let task = tokio::spawn(async move {
            if let Some(number) = head.await {
                outbox.push(&Message::Head(
                    question,
                    number,
                    replication.committed_at(u64::MAX).index,
                ));
            }
        });
        self.question = Some((question, task.abort_handle()));
    }
}

/// Messages in this second. Each counts once, and again for each KiB. The excess is dropped.
struct Allowance(Instant, usize);

impl Allowance {
    fn takes(&mut self, bytes: usize, most: usize) -> bool {
        if self.0.elapsed() >= Duration::from_secs(1) {
            *self = Self(Instant::now(), 0);
        }
        self.1 += 1 + (bytes >> 10);
        self.1 <= most
    }
}

/// The gateway then knows that these callers have gone, and lets an equal call succeed in their place.
impl Drop for Requests<'_> {
    fn drop(&mut self) {
        self.calls.lock().open.values().for_each(|(task, _)| task.abort());
        self.question.iter().for_each(|(_, task)| task.abort());
    }
}
