//! `eth_subscribe`: new heads, logs, transfers and transactions, pushed over a WebSocket by a [feed](super::feed).

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use alloy_primitives::U128;
use forewarn_cluster::ClientRole::Read;
use forewarn_ledger::{Offset, Selection};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::feed::{Feed, Notice, Pings, Subject};
use super::filters::{self, new_id};
use super::seams::{Seam, Seams};
use super::statements::check_cursor;
use crate::api::Api;
use crate::args::{Filter, Followed, FollowedTransfers};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::SUBSCRIPTIONS_MAX;
use crate::protocol::Params;
use crate::request::{Origin, Request};

/// One socket's subscriptions. Dropping it ends them.
pub(crate) struct Subscriptions {
    outbox: mpsc::Sender<Notice>,
    active: Mutex<HashMap<U128, DropGuard>>,
    seams: Seams,
    pings: Pings,
}

impl Subscriptions {
    pub fn new(outbox: mpsc::Sender<Notice>) -> Self {
        Self { outbox, active: Mutex::default(), seams: Seams::default(), pings: Pings::default() }
    }

    /// The socket sends each new number, after the replies that it has by then.
    pub fn last_ping(&self) -> u64 {
        self.pings.asked()
    }

    pub fn note_pong(&self, number: u64) {
        self.pings.note_pong(number);
    }
}

/// One message's access to its socket's subscriptions.
pub(crate) struct Subscriber {
    subscriptions: Arc<Subscriptions>,
    new: Mutex<Vec<(Feed, CancellationToken)>>,
    /// Its queries that have succeeded, and their last blocks.
    answers: Mutex<Vec<(Seam, u64)>>,
    /// The last ping that the client had answered when it sent the message.
    answered: u64,
}

impl Subscriber {
    /// As the message is read, and before any later frame.
    pub fn new(subscriptions: Arc<Subscriptions>) -> Self {
        let answered = subscriptions.pings.answered();
        Self { subscriptions, new: Mutex::default(), answers: Mutex::default(), answered }
    }

    /// See [`Seams::note`].
    pub(super) fn note_query(&self, filter: &Filter) -> Option<Seam> {
        self.subscriptions.seams.note(filter, || self.subscriptions.pings.ask())
    }

    pub(super) fn note_answer(&self, seam: Seam, last_block: u64) {
        self.answers.lock().push((seam, last_block));
    }

    /// Starts the subscriptions that the message made, and those that wait for its queries.
    pub fn start_feeds(self, api: &Arc<Api>) {
        self.answers
            .into_inner()
            .into_iter()
            .for_each(|(seam, last)| _ = seam.last_block.send(last));
        for (feed, ended) in self.new.into_inner() {
            // Boxed, or the task would have room for it twice.
            api.feeds.spawn(ended.run_until_cancelled_owned(Box::pin(feed.run(api.clone()))));
        }
    }
}

fn subscriber<'a>(request: &Request<'a>) -> Result<&'a Subscriber> {
    match request.origin {
        Origin::Socket(_, subscriber) => Ok(subscriber),
        _ => Err(Error::new(-32601, "notifications not supported: connect with a WebSocket")),
    }
}

pub(super) async fn subscribe(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (subscriber, ledger) = (subscriber(request)?, request.ledger()?);
    let (subject, followed) = match &*params.at_most(2)?.required::<Cow<str>>(0)? {
        "newHeads" => (params.at_most(1).map(|_| Subject::Heads)?, Followed::default()),
        "newPendingTransactions" => (
            Subject::Transactions { whole: params.optional(1)?.unwrap_or(false) },
            Followed::default(),
        ),
        "logs" => {
            let followed: Followed = params.optional(1)?.unwrap_or_default();
            (Subject::Events(followed.filter.selection().into()), followed)
        }
        "transfers" => {
            let FollowedTransfers(selection, followed) = params.required(1)?;
            (Subject::Events(selection.into()), followed)
        }
        _ => {
            let known = "newHeads, logs, transfers or newPendingTransactions";
            return Err(Error::invalid_params(format_args!("unknown subscription; use {known}")));
        }
    };
    let Followed { filter, cursor } = followed;
    filters::check_bounds(&filter)?;
    let bounds = filter.blocks.bounds().ok_or_else(|| {
        Error::invalid_params("a subscription follows new blocks; use eth_getLogs for a blockHash")
    })?;
    if !matches!(subject, Subject::Heads) {
        request.client.require(&[Read], "a subscription to anything but newHeads")?;
    }
    if let Some(cursor) = cursor {
        Box::pin(check_cursor(request, cursor)).await?;
    }
    let selection =
        if let Subject::Events(selection) = &subject { Some(&**selection) } else { None };
    let mut active = subscriber.subscriptions.active.lock();
    if active.len() >= SUBSCRIPTIONS_MAX {
        let message =
            format_args!("too many subscriptions: limit {SUBSCRIPTIONS_MAX} a connection");
        return Err(Error::limit(message));
    }
    let terms = selection.map_or(0, Selection::terms);
    let room = request.api.filters.reserve(request.client.id, terms, Feed::bytes(terms))?;
    let (id, ended) = (new_id(request.api.id), CancellationToken::new());
    active.insert(id, ended.clone().drop_guard());
    let (heads, matcher) = request.api.feeds.heads(ledger, &request.api.backend);
    // A block whose receipts this node has given is not new, though it may not be applied yet.
    let newest = ledger.head_number().max(request.api.backend.answered());
    // A cursor says all that there is to know of what its client has.
    let join = match (selection, cursor) {
        (Some(Selection::Logs { .. }), None) => {
            subscriber.subscriptions.seams.join(&filter, subscriber.answered, newest + 1)
        }
        _ => None,
    };
    let named = cursor
        .map(|it| (it.block, it.offset))
        .max(filter.blocks.start().map(|it| (it, Offset::START)));
    let feed = Feed {
        id,
        client: request.client.clone(),
        subject,
        after: named.unwrap_or((newest + 1, Offset::START)),
        last_block: *bounds.end(),
        join,
        pings: subscriber.subscriptions.pings.clone(),
        heads,
        matcher,
        outbox: subscriber.subscriptions.outbox.clone(),
        _room: room,
    };
    subscriber.new.lock().push((feed, ended));
    Ok(Json::of(id))
}

pub(super) fn unsubscribe(request: &Request, params: &Params) -> Result<Json> {
    let id = filters::id(params)?;
    Ok(Json::of(subscriber(request)?.subscriptions.active.lock().remove(&id).is_some()))
}
