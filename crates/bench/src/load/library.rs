//! The calls with which a client library makes one payment, and the checks of their answers. No I/O.
//!
//! `tests/clients/bench.test.mjs` compares them with what the libraries send.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::ops::Range;

use alloy_primitives::{Address, B256, Bytes, U64};
use foldhash::HashMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::book::{Book, Fate, Terms};
use super::calls::put_hex;
use super::timings::Timings;
use crate::client::RpcError;
use crate::wallets::{BASE_FEE, CHAIN_ID};

const TRANSFER_GAS: u64 = 21_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Library {
    /// `sendTransaction` and `waitForTransactionReceipt`: three calls.
    Viem,
    /// `sendTransactionSync`: two calls.
    ViemSync,
    /// `sendTransaction` and `wait`: 13 calls, one in each request.
    Ethers,
    /// The same in seven requests, as ethers groups them by default.
    EthersBatched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Method {
    Fill,
    Nonce,
    Estimate,
    ChainId,
    Latest,
    GasPrice,
    Tip,
    Head,
    Send,
    SendSync,
    Receipt,
}

impl Library {
    /// A step's calls go out together, once those of the step before have their answers.
    fn steps(self) -> &'static [&'static [Method]] {
        use Method::*;
        match self {
            Self::Viem => &[&[Fill], &[Send], &[Receipt]],
            Self::ViemSync => &[&[Fill], &[SendSync]],
            Self::Ethers | Self::EthersBatched => &[
                &[Nonce, ChainId],
                &[Estimate],
                &[ChainId],
                &[ChainId],
                &[Latest, GasPrice, Tip],
                &[Head, Send, ChainId],
                &[ChainId, Receipt],
            ],
        }
    }

    pub fn calls(self) -> u32 {
        self.steps().iter().map(|step| step.len() as u32).sum()
    }
}

impl Method {
    pub fn name(self) -> &'static str {
        match self {
            Self::Fill => "eth_fillTransaction",
            Self::Nonce => "eth_getTransactionCount",
            Self::Estimate => "eth_estimateGas",
            Self::ChainId => "eth_chainId",
            Self::Latest => "eth_getBlockByNumber",
            Self::GasPrice => "eth_gasPrice",
            Self::Tip => "eth_maxPriorityFeePerGas",
            Self::Head => "eth_blockNumber",
            Self::Send => "eth_sendRawTransaction",
            Self::SendSync => "eth_sendRawTransactionSync",
            Self::Receipt => "eth_getTransactionReceipt",
        }
    }

    pub fn is_send(self) -> bool {
        matches!(self, Self::Send | Self::SendSync)
    }

    pub fn gives_receipt(self) -> bool {
        matches!(self, Self::SendSync | Self::Receipt)
    }
}

/// One request's calls.
#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub record: usize,
    pub methods: &'static [Method],
    session: u64,
    /// Its calls are timed from then.
    ready_us: u64,
}

/// One try at a payment.
struct Session {
    library: Library,
    /// The steps that have not begun.
    steps: &'static [&'static [Method]],
    /// The calls of the present step that have no answer yet.
    awaited: usize,
}

#[derive(Default)]
pub(super) struct Sessions {
    /// The timeout bounds both.
    open: HashMap<u64, Session>,
    queue: VecDeque<Ask>,
    begun: u64,
    pub timings: BTreeMap<Method, Timings>,
}

impl Sessions {
    /// A payment that has been signed is not prepared again.
    pub fn begin(&mut self, library: Library, book: &Book, record: usize, now_us: u64) {
        let mut steps = library.steps();
        while !book.records[record].hash.is_zero() && !steps[0].iter().any(|it| it.is_send()) {
            steps = &steps[1..];
        }
        self.begun += 1;
        self.open.insert(self.begun, Session { library, steps, awaited: 0 });
        self.step(self.begun, record, now_us);
    }

    fn step(&mut self, number: u64, record: usize, ready_us: u64) {
        let Some(session) = self.open.get_mut(&number) else { return };
        let Some(step) = session.steps.split_off_first() else {
            self.open.remove(&number);
            return;
        };
        session.awaited = step.len();
        let calls_max = if session.library == Library::EthersBatched { step.len() } else { 1 };
        let ask = |methods| Ask { record, methods, session: number, ready_us };
        self.queue.extend(step.chunks(calls_max).map(ask));
        step.iter().for_each(|&method| self.timings.entry(method).or_default().expect(ready_us));
    }

    /// Whether a request is waiting. Those of payments that have been given up are dropped.
    pub fn has_next(&mut self, book: &Book) -> bool {
        let is_over = |ask: &mut Ask| {
            !matches!(book.records[ask.record].fate, Fate::Pending | Fate::Receipted)
        };
        while let Some(ask) = self.queue.pop_front_if(is_over) {
            self.end(ask);
        }
        !self.queue.is_empty()
    }

    pub fn next(&mut self) -> Option<Ask> {
        self.queue.pop_front()
    }

    /// For a request whose connection broke.
    pub fn repeat(&mut self, ask: Ask) {
        self.queue.push_front(ask);
    }

    /// No later step is made.
    pub fn end(&mut self, ask: Ask) {
        self.open.remove(&ask.session);
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// Takes the end of a call. One that failed counts as infinitely late.
    pub fn finish(&mut self, ask: Ask, method: Method, is_answered: bool, now_us: u64) {
        if is_answered {
            self.timings.entry(method).or_default().answer(ask.ready_us, now_us);
        }
        let Some(session) = self.open.get_mut(&ask.session) else { return };
        session.awaited -= 1;
        if session.awaited == 0 {
            self.step(ask.session, ask.record, now_us);
        }
    }

    /// Takes the answer to any call but a send or a receipt.
    pub fn take(
        &mut self,
        book: &mut Book,
        ask: Ask,
        method: Method,
        result: Result<Option<&RawValue>, &RpcError>,
        now_us: u64,
    ) {
        let id = ask.record;
        let is_preparing =
            book.records[id].fate == Fate::Pending && book.records[id].hash.is_zero();
        let is_estimate = matches!(method, Method::Fill | Method::Estimate);
        let is_revert = is_estimate && result.is_err_and(RpcError::is_revert);
        let fate = match result {
            // Its nonce may have gone to another payment since.
            Ok(_) if !is_preparing && !matches!(method, Method::ChainId | Method::Head) => None,
            Ok(answer) => {
                let text = answer.map_or("null", RawValue::get);
                let is_right = check(book, id, method, text).is_some();
                if !is_right {
                    let (name, payment) = (method.name(), book.records[id].payment);
                    book.wrong.add(format!("{name} for {payment:?} answered {text:.500}"));
                }
                (!is_right).then_some(Fate::Unsent)
            }
            Err(_) if is_revert => Some(Fate::Declined),
            Err(error) => {
                let cause = error.message.trim_start_matches("not filled in: ");
                book.count_error(&format!("{} failed, {cause}", method.name()));
                Some(Fate::Refused)
            }
        };
        if let Some(fate) = fate.filter(|_| is_preparing) {
            book.decide(id, fate, now_us);
            self.end(ask);
        }
        self.finish(ask, method, result.is_ok() || is_revert, now_us);
    }
}

/// Appends the parameters of any call but a send.
pub(super) fn put_params(body: &mut Vec<u8>, book: &Book, id: usize, method: Method) {
    let record = &book.records[id];
    let mut put = |key: &str, value: &[u8]| {
        body.extend_from_slice(key.as_bytes());
        put_hex(body, value);
    };
    match method {
        Method::Fill | Method::Estimate => {
            let call = book.call(id);
            put(r#"{"from":"#, book.sender(id).as_slice());
            put(r#","to":"#, call.to.as_slice());
            if !call.input.is_empty() {
                put(r#","data":"#, &call.input);
            }
            let value = Some(("value", call.value)).filter(|_| call.value > 0);
            let nonce = Some(("nonce", record.nonce.into())).filter(|_| method == Method::Estimate);
            for (key, number) in value.into_iter().chain(nonce) {
                write!(body, r#","{key}":"{number:#x}""#).expect("writing to memory");
            }
            body.push(b'}');
        }
        Method::Nonce => {
            put("", book.sender(id).as_slice());
            body.extend_from_slice(br#","pending""#);
        }
        Method::Latest => body.extend_from_slice(br#""latest",false"#),
        Method::Receipt => put("", record.hash.as_slice()),
        Method::ChainId | Method::GasPrice | Method::Tip | Method::Head => {}
        Method::Send | Method::SendSync => unreachable!("the generator signs"),
    }
}

#[derive(Deserialize)]
struct Filled {
    tx: FilledTransaction,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FilledTransaction {
    chain_id: U64,
    nonce: U64,
    to: Address,
    value: U64,
    input: Bytes,
    gas: U64,
    max_fee_per_gas: U64,
    max_priority_fee_per_gas: U64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Latest {
    number: U64,
    base_fee_per_gas: U64,
    #[serde(rename = "hash")]
    _hash: B256,
}

/// `None` if the answer is wrong. Otherwise what the library takes from it is kept in the record.
fn check(book: &mut Book, id: usize, method: Method, text: &str) -> Option<()> {
    fn parse<T: DeserializeOwned>(text: &str) -> Option<T> {
        serde_json::from_str(text).ok()
    }
    let number = || parse::<U64>(text).map(|it| it.to::<u64>());
    let terms = |gas: u64, fee_max| {
        let gas = u32::try_from(gas).ok().filter(|_| gas >= TRANSFER_GAS)?;
        Some(Terms { gas, fee_max, after_block: 0 })
    };
    let nonce = u64::from(book.records[id].nonce);
    let is_right = match method {
        Method::Fill => {
            let (Filled { tx }, call) = (parse(text)?, book.call(id));
            let (tip, fee_max) = (tx.max_priority_fee_per_gas, tx.max_fee_per_gas.to::<u64>());
            // viem adds a fifth.
            book.records[id].terms = Some(terms(tx.gas.to(), fee_max.checked_mul(6)? / 5)?);
            [tx.chain_id, tx.nonce, tx.value, tip].map(|it| it.to::<u64>())
                == [CHAIN_ID, nonce, call.value, 0]
                && (tx.to, &tx.input) == (call.to, &call.input)
                && fee_max >= BASE_FEE
        }
        Method::Estimate => {
            // ethers doubles the base fee.
            book.records[id].terms = Some(terms(number()?, 2 * BASE_FEE)?);
            true
        }
        Method::Latest => {
            let Latest { number, base_fee_per_gas, .. } = parse(text)?;
            book.records[id].terms.as_mut()?.after_block = number.to();
            base_fee_per_gas.to::<u64>() == BASE_FEE
        }
        Method::Nonce => number()? == nonce,
        Method::ChainId => number()? == CHAIN_ID,
        Method::GasPrice => number()? == BASE_FEE,
        Method::Tip => number()? == 0,
        Method::Head => {
            book.head_seen = book.head_seen.max(number()?);
            true
        }
        Method::Send | Method::SendSync | Method::Receipt => unreachable!("the generator takes it"),
    };
    is_right.then_some(())
}

/// What became of each method's calls that were ready within a span.
pub(super) fn timed<'a>(
    threads: impl Iterator<Item = &'a Sessions> + Clone,
    span_us: Range<u64>,
) -> BTreeMap<&'static str, super::Timed> {
    let methods = threads.clone().flat_map(|it| it.timings.keys());
    let timed = methods.map(|method| {
        let timings = threads.clone().filter_map(|it| it.timings.get(method));
        (method.name(), super::Timed::of(timings, span_us.clone()))
    });
    timed.filter(|(_, it)| it.due > 0).collect()
}
