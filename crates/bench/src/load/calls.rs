//! A load's requests as text, and the results in their replies.

use std::io::Write;

use alloy_primitives::hex;
use serde::de::DeserializeOwned;

use super::receipts;
use crate::client::{LIMIT_EXCEEDED, Receipt, Reply, Response, RpcError, replies};

/// More than a batch has calls. A call's id, less a multiple of this, is its place in its request.
pub(super) const IDS_EACH: usize = 100_000;

/// Hands over the result of each call that [`put_calls`] made for `ids`.
pub(super) fn each_result<T: DeserializeOwned, I: Copy>(
    response: &Response,
    ids: &[I],
    take: impl FnMut(I, Result<Option<&T>, &RpcError>),
) {
    hand_over(replies(&response.body), response, ids, take);
}

/// The same for receipts, at less cost.
pub(super) fn each_receipt<I: Copy>(
    response: &Response,
    ids: &[I],
    take: impl FnMut(I, Result<Option<&Receipt>, &RpcError>),
) {
    let replies = receipts::scan(&response.body).map_or_else(|| replies(&response.body), Ok);
    hand_over(replies, response, ids, take);
}

fn hand_over<T, I: Copy>(
    replies: anyhow::Result<Vec<Reply<T>>>,
    response: &Response,
    ids: &[I],
    mut take: impl FnMut(I, Result<Option<&T>, &RpcError>),
) {
    let mut fail_all = |error: &RpcError| ids.iter().for_each(|&id| take(id, Err(error)));
    match replies {
        Ok(replies)
            if replies.iter().all(|reply| reply.id.is_some_and(|id| id % IDS_EACH < ids.len())) =>
        {
            for reply in &replies {
                let id = ids[reply.id.unwrap_or_default() % IDS_EACH];
                take(id, reply.error.as_ref().map_or(Ok(reply.result.as_ref()), Err));
            }
        }
        Ok(ref replies) if let Some(error) = &replies[0].error => fail_all(error),
        _ => {
            let message = format!("unreadable reply with HTTP status {}", response.status);
            let turned_away = matches!(response.status, 429 | 503);
            let code = if turned_away { LIMIT_EXCEEDED } else { -32603 };
            fail_all(&RpcError { code, message, data: Default::default() })
        }
    }
}

/// Replaces `body` with one call for each of `ids`, as a batch unless there is only one.
pub(super) fn put_calls<I: Copy>(
    body: &mut Vec<u8>,
    method: &str,
    first_id: usize,
    ids: &[I],
    put_params: impl FnMut(&mut Vec<u8>, I),
) {
    put_mixed_calls(body, |_| method, first_id, ids, put_params);
}

pub(super) fn put_mixed_calls<'a, I: Copy>(
    body: &mut Vec<u8>,
    method_of: impl Fn(I) -> &'a str,
    first_id: usize,
    ids: &[I],
    mut put_params: impl FnMut(&mut Vec<u8>, I),
) {
    body.clear();
    for (at, &id) in ids.iter().enumerate() {
        if ids.len() > 1 {
            body.push(if at == 0 { b'[' } else { b',' });
        }
        let method = method_of(id);
        write!(body, r#"{{"jsonrpc":"2.0","id":{},"method":"{method}","params":["#, first_id + at)
            .expect("writing to memory");
        put_params(body, id);
        body.extend_from_slice(b"]}");
    }
    if ids.len() > 1 {
        body.push(b']');
    }
}

pub(super) fn put_hex(body: &mut Vec<u8>, bytes: &[u8]) {
    body.extend_from_slice(b"\"0x");
    let start = body.len();
    body.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut body[start..]).expect("sized to fit");
    body.push(b'"');
}
