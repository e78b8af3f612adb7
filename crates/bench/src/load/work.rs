//! What one thread has waiting to be sent, and what it does with each answer. No I/O.

use std::collections::VecDeque;

use alloy_primitives::B256;
use foldhash::HashMap;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::book::{Book, Fate, Record};
use super::calls::{each_receipt, each_result};
use super::library::{Ask, Method, Sessions};
use super::lookups::{Lookup, Lookups};
use super::pool::Answer;
use super::{Confirm, Shared};
use crate::client::{Receipt, Response, RpcError};

pub(super) enum Request {
    /// Records of one stream.
    Payments(Vec<usize>),
    Lookups(Vec<Lookup>),
    /// The receipts of payments that were answered as duplicates.
    Fetches(Vec<usize>),
    Block(u64),
    Library(Ask),
}

/// What is waiting to be sent or seen.
pub(super) struct Work {
    /// In the order of sending: by stream those that fill a gap, which others wait for; by stream
    /// the rest; and those that get a request each. The timeout bounds them.
    pub payments: Vec<VecDeque<usize>>,
    /// The first nonces of turns, each after its time to be sent.
    pub withheld: VecDeque<(u64, usize)>,
    pub fetches: VecDeque<usize>,
    pub sessions: Sessions,
    pub lookups: Lookups,
    /// Their requests that await an answer.
    pub lookups_out: usize,
    /// For [`Confirm::Poll`]: the payments not yet seen in a block, the blocks to ask for, and
    /// the first that is neither among those nor asked for.
    pub awaited: HashMap<B256, usize>,
    pub blocks: VecDeque<u64>,
    pub next_block: u64,
}

#[derive(Deserialize)]
struct Block {
    transactions: Vec<B256>,
}

impl Work {
    /// Besides those that a payment's fate waits for.
    pub fn has_calls(&self) -> bool {
        self.lookups_out + self.lookups.queue.len() > 0 || !self.sessions.is_idle()
    }

    pub fn queue_of(&mut self, shared: &Shared, record: &Record) -> &mut VecDeque<usize> {
        let (streams, stream) = (shared.settings.streams.len(), usize::from(record.stream));
        let batched = if record.fills_gap { stream } else { streams + stream };
        &mut self.payments[if shared.settings.is_alone(record) { 2 * streams } else { batched }]
    }

    /// A duplicate is committed, so it is not sent again. Its time ends with its receipt.
    fn fail(&mut self, shared: &Shared, book: &mut Book, id: usize, error: &RpcError, now_us: u64) {
        if shared.settings.is_balanced && error.is_turned_away() {
            book.count_error("turned away, and sent to another node");
            return self.queue_of(shared, &book.records[id]).push_front(id);
        }
        self.awaited.remove(&book.records[id].hash);
        if error.is_duplicate() {
            book.count_error(&error.message);
            book.records[id].succeeded = true;
            self.fetch(book, id);
        } else {
            book.fail(id, error, now_us);
        }
    }

    /// The timeout ends the asking.
    fn fetch(&mut self, book: &Book, id: usize) {
        self.fetches.extend((book.records[id].fate == Fate::Pending).then_some(id));
    }

    fn receipted(&mut self, book: &mut Book, id: usize, now_us: u64) {
        book.decide(id, Fate::Receipted, now_us);
        self.lookups.after_receipt(book, id, now_us);
    }

    fn take_library_calls(
        &mut self,
        shared: &Shared,
        book: &mut Book,
        ask: Ask,
        response: &Response,
        now_us: u64,
    ) {
        if let [method] = ask.methods
            && method.gives_receipt()
        {
            return each_receipt(response, ask.methods, |method, result| {
                self.take_outcome(shared, book, (ask, method), result, now_us)
            });
        }
        each_result::<Box<RawValue>, _>(response, ask.methods, |method, result| {
            let result = result.map(|it| it.map(|raw| &**raw));
            let text = result.map(|it| it.map_or("null", RawValue::get));
            if method.gives_receipt() {
                let receipt = text.map(|it| serde_json::from_str::<Receipt>(it).ok());
                let receipt = receipt.as_ref().map(Option::as_ref).map_err(|error| *error);
                self.take_outcome(shared, book, (ask, method), receipt, now_us);
            } else if method.is_send() {
                let record = &mut book.records[ask.record];
                record.succeeded |= text.is_ok();
                if text.is_ok_and(|it| serde_json::from_str(it).ok() != Some(record.hash)) {
                    book.wrong.add(format!("{} was answered with {text:?}", record.hash));
                }
                self.take_outcome(shared, book, (ask, method), text.map(|_| None), now_us);
            } else {
                self.sessions.take(book, ask, method, result, now_us);
            }
        });
    }

    /// Takes the answer to a library's send, or to its call for the receipt.
    fn take_outcome(
        &mut self,
        shared: &Shared,
        book: &mut Book,
        (ask, method): (Ask, Method),
        result: Result<Option<&Receipt>, &RpcError>,
        now_us: u64,
    ) {
        let id = ask.record;
        match result {
            Ok(_) if !method.gives_receipt() => {}
            Ok(Some(receipt)) if book.include(id, receipt) => self.receipted(book, id, now_us),
            Ok(Some(_)) => book.decide(id, Fate::Lost, now_us),
            Ok(None) => {
                book.wrong.add(format!("{} succeeded, and had no receipt", book.records[id].hash));
                self.fetch(book, id);
            }
            Err(error) if method.is_send() => {
                self.sessions.end(ask);
                self.fail(shared, book, id, error, now_us);
            }
            Err(error) => {
                book.count_error(&format!("{} failed, {}", method.name(), error.message));
                self.fetch(book, id);
            }
        }
        self.sessions.finish(ask, method, result.is_ok(), now_us);
    }

    pub fn take(&mut self, shared: &Shared, book: &mut Book, request: Request, answer: Answer) {
        let now_us = shared.now_us();
        self.lookups_out -= usize::from(matches!(request, Request::Lookups(_)));
        match (request, answer) {
            (Request::Payments(ids), Answer::Broken { sent }) => {
                for id in ids.into_iter().rev() {
                    let record = &mut book.records[id];
                    record.resubmitted |= sent && record.fate == Fate::Pending;
                    self.queue_of(shared, record).push_front(id);
                }
            }
            (Request::Payments(ids), Answer::Response(response)) => match shared.settings.confirm {
                Confirm::Sync => each_receipt(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) if book.include(id, receipt) => {
                        self.receipted(book, id, now_us)
                    }
                    Ok(_) => book.decide(id, Fate::Lost, now_us),
                    Err(error) => self.fail(shared, book, id, error, now_us),
                }),
                Confirm::Poll => {
                    each_result::<IgnoredAny, _>(&response, &ids, |id, result| match result {
                        Ok(_) => book.records[id].succeeded = true,
                        Err(_) if book.records[id].resent => {}
                        Err(error) => self.fail(shared, book, id, error, now_us),
                    })
                }
            },
            (Request::Fetches(ids), Answer::Broken { .. }) => {
                ids.into_iter().for_each(|id| self.fetch(book, id))
            }
            (Request::Fetches(ids), Answer::Response(response)) => {
                each_receipt(&response, &ids, |id, result| match result {
                    Ok(Some(receipt)) if book.include(id, receipt) => {
                        self.receipted(book, id, now_us)
                    }
                    Ok(Some(_)) => book.decide(id, Fate::Lost, now_us),
                    Ok(None) | Err(_) => self.fetch(book, id),
                })
            }
            (Request::Lookups(_), Answer::Broken { .. }) => {
                book.count_error("look-up not answered")
            }
            (Request::Lookups(lookups), Answer::Response(response)) => {
                each_receipt(&response, &lookups, |lookup, result| match result {
                    Ok(answer) => self.lookups.take(book, lookup, answer, now_us),
                    Err(error) => book.count_error(&format!("look-up failed, {}", error.message)),
                })
            }
            (Request::Library(ask), Answer::Broken { sent }) => {
                let record = &mut book.records[ask.record];
                let is_send = ask.methods.iter().any(|it| it.is_send());
                record.resubmitted |= sent && is_send && record.fate == Fate::Pending;
                self.sessions.repeat(ask);
            }
            (Request::Library(ask), Answer::Response(response)) => {
                self.take_library_calls(shared, book, ask, &response, now_us)
            }
            (Request::Block(number), Answer::Broken { .. }) => self.blocks.push_back(number),
            (Request::Block(number), Answer::Response(response)) => {
                let mut next = number;
                each_result::<Block, _>(&response, &[0], |_, result| {
                    let Ok(Some(block)) = result else { return };
                    (next, self.next_block) = (self.next_block, self.next_block + 1);
                    for hash in &block.transactions {
                        if let Some(id) = self.awaited.remove(hash) {
                            self.receipted(book, id, now_us);
                        }
                    }
                });
                self.blocks.push_back(next);
            }
        }
    }
}
