//! Statements at a fixed rate, each timed from when it fell due.
//!
//! Accounts are drawn from the chain's own payments, so a busy one is asked for more often: three payers for each
//! payee. Each asks for its newest 50 transfers, and one in five goes on to the next page.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U64};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Row, Transfer, Truth, moved, percentiles};
use crate::check::Wrong;
use crate::client::{Client, Endpoint, Receipt};

const PAGE_ROWS: usize = 50;
/// There are connections enough for pages that take this long.
const PAGE_SECONDS_MAX: f64 = 0.1;
const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

/// The pages of some span. The rate and the rows are of those answered in it, and the rest of those that fell due in it.
/// One that failed or was never sent is infinitely late.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Pages {
    pub per_second: f64,
    pub failed: usize,
    /// No connection came free for these before the run ended.
    pub unsent: usize,
    pub mean_rows: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl fmt::Display for Pages {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { per_second, failed, unsent, mean_rows, p50_ms, p99_ms } = self;
        write!(
            out,
            "{per_second:.0} pages/s of {mean_rows:.0} transfers, {failed} failed, {unsent} unsent; \
             ms: p50 {p50_ms:.1}, p99 {p99_ms:.1}"
        )
    }
}

/// One account's pages in a row.
struct Statement {
    account: Address,
    /// A block that some node had shown before the first page was asked for.
    known_head: u64,
    /// Newest first.
    rows: Vec<Row>,
    is_whole: bool,
    /// When each page fell due, and unless it failed, its time and its length.
    pages: Vec<(Instant, Option<(Duration, usize)>)>,
}

#[derive(Default)]
struct Shared {
    accounts: Mutex<Vec<Address>>,
    head: AtomicU64,
    /// The pages that have been given their times.
    taken: AtomicU64,
    is_over: AtomicBool,
}

pub(crate) struct Statements {
    nodes: Vec<Endpoint>,
    rate: f64,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Vec<Statement>>>,
    done: Vec<Statement>,
}

impl Statements {
    pub fn new(nodes: Vec<Endpoint>, rate_each: u32) -> Self {
        let (shared, threads, done) = Default::default();
        Self { rate: f64::from(rate_each) * nodes.len() as f64, nodes, shared, threads, done }
    }

    pub fn start(&mut self) {
        self.shared.taken.store(0, Relaxed);
        self.shared.is_over.store(false, Relaxed);
        let (shared, client) = (self.shared.clone(), Client::new(&self.nodes[0]));
        self.threads.push(thread::spawn(move || shared.sample(client)));
        let (start, rate) = (Instant::now(), self.rate);
        let connections = self.nodes.len().max((rate * PAGE_SECONDS_MAX) as usize);
        for client in self.nodes.iter().cycle().take(connections).map(Client::new) {
            let shared = self.shared.clone();
            self.threads.push(thread::spawn(move || shared.read(client, start, rate)));
        }
    }

    pub fn stop(&mut self) {
        self.shared.is_over.store(true, Relaxed);
        let threads = self.threads.drain(..);
        self.done.extend(threads.flat_map(|it| it.join().expect("a reader does not panic")));
    }

    pub fn pages(&self, span: Range<Instant>) -> Pages {
        let seconds = (span.end - span.start).as_secs_f64();
        let sent = self.done.iter().flat_map(|it| &it.pages);
        let rows = Vec::from_iter(sent.clone().filter_map(|&(due, answer)| {
            answer.filter(|&(time, _)| span.contains(&(due + time))).map(|(_, rows)| rows)
        }));
        let per_second = rows.len() as f64 / seconds;
        let mean_rows = rows.iter().sum::<usize>() as f64 / rows.len() as f64;

        let answers = sent.filter(|(due, _)| span.contains(due)).map(|(_, answer)| answer);
        let failed = answers.clone().filter(|it| it.is_none()).count();
        // The span's ends may round one page out of it.
        let unsent = ((self.rate * seconds) as usize).saturating_sub(1 + answers.clone().count());
        let times = answers.flatten().map(|(time, _)| time.as_secs_f64() * 1e3);
        let never = std::iter::repeat_n(f64::INFINITY, failed + unsent);
        let [p50_ms, p99_ms] = percentiles(times.chain(never));
        Pages { per_second, failed, unsent, mean_rows, p50_ms, p99_ms }
    }

    pub fn accounts(&self) -> impl Iterator<Item = Address> {
        self.done.iter().map(|it| it.account)
    }

    pub(super) fn check(&self, truth: &Truth, first_block: u64, wrong: &mut Wrong) {
        for statement @ Statement { account, known_head, .. } in &self.done {
            if !statement.agrees(&truth[account], first_block) {
                wrong.add(format!("the statement of {account} after block {known_head} is wrong"));
            }
        }
    }
}

impl Statement {
    /// Whether its rows from `first_block` on are a run of `truth` that begins late enough, and ends rightly.
    fn agrees(&self, truth: &[Row], first_block: u64) -> bool {
        let rows = &self.rows[..self.rows.partition_point(|row| row.block >= first_block)];
        let newer = truth.iter().rev().take_while(|row| row.block > self.known_head);
        let truth =
            &truth[..truth.len() - newer.take_while(|&it| Some(it) != rows.first()).count()];
        let has_oldest = self.is_whole || rows.len() < self.rows.len();
        truth.iter().rev().take(if has_oldest { usize::MAX } else { rows.len() }).eq(rows)
    }
}

impl Shared {
    fn sample(&self, mut client: Client) -> Vec<Statement> {
        while !self.is_over.load(Relaxed) {
            let head = client.head().unwrap_or(0);
            if head > self.head.fetch_max(head, Relaxed)
                && let Ok(receipts) =
                    client.call::<Vec<Receipt>>("eth_getBlockReceipts", json!([U64::from(head)]))
            {
                let party = |receipt: &Receipt| match receipt.logs.iter().find_map(moved) {
                    Some((_, payee, _)) if rand::random_ratio(1, 4) => payee,
                    transfer => transfer.map_or(receipt.from, |(payer, ..)| payer),
                };
                self.accounts.lock().expect("no reader panics").extend(receipts.iter().map(party));
            }
            thread::sleep(SAMPLE_PERIOD);
        }
        Vec::new()
    }

    fn read(&self, mut client: Client, start: Instant, rate: f64) -> Vec<Statement> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Page {
            transfers: Vec<Transfer>,
            next_cursor: Option<String>,
        }
        let (mut done, mut cursor) = (Vec::new(), None);
        while !self.is_over.load(Relaxed) {
            let due =
                start + Duration::from_secs_f64(self.taken.fetch_add(1, Relaxed) as f64 / rate);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if cursor.is_none() {
                let accounts = self.accounts.lock().expect("no reader panics");
                let account = accounts.choose(&mut rand::rng()).copied().unwrap_or_default();
                let (known_head, (rows, is_whole, pages)) =
                    (self.head.load(Relaxed), Default::default());
                done.push(Statement { account, known_head, rows, is_whole, pages });
            }
            let statement = done.last_mut().expect("one was begun");
            let query = json!([{"account": statement.account, "limit": PAGE_ROWS, "cursor": cursor.take()}]);
            let page = client.call::<Page>("forewarn_getTransfers", query).ok();
            statement
                .pages
                .push((due, page.as_ref().map(|it| (due.elapsed(), it.transfers.len()))));
            if let Some(Page { transfers, next_cursor }) = page {
                statement.rows.extend(transfers.iter().map(Transfer::row));
                statement.is_whole = next_cursor.is_none();
                cursor = next_cursor.filter(|_| rand::random_ratio(1, 5));
            }
        }
        done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_serves_half_the_rate_is_reported_at_that_half_in_every_phase() {
        let (start, tenth) = (Instant::now(), Duration::from_millis(100));
        // Ten fall due each second for 20 s, and five are sent. The node refuses one.
        let page = |at: u32| (start + at * tenth, (at != 7).then_some((at * tenth, PAGE_ROWS)));
        let (account, known_head, rows, is_whole) = Default::default();
        let pages = (0..100).map(page).collect();
        let done = vec![Statement { account, known_head, rows, is_whole, pages }];
        let statements = Statements { rate: 10.0, done, ..Statements::new(Vec::new(), 0) };
        let phase =
            |from: u32| statements.pages(start + from * tenth..start + (from + 100) * tenth);
        assert_eq!(
            [0, 100].map(|from| phase(from).to_string()),
            [
                "5 pages/s of 50 transfers, 1 failed, 0 unsent; ms: p50 5100.0, p99 inf",
                "5 pages/s of 50 transfers, 0 failed, 99 unsent; ms: p50 inf, p99 inf"
            ]
        );
    }

    #[test]
    fn a_statement_that_is_stale_has_a_gap_or_a_repeat_or_ends_early_is_caught() {
        let rows =
            |blocks: &[u64]| Vec::from_iter(blocks.iter().map(|&block| Row { block, digest: 0 }));
        let agrees = |blocks: &[u64], is_whole| {
            let (account, pages) = Default::default();
            let statement =
                Statement { account, known_head: 7, rows: rows(blocks), is_whole, pages };
            statement.agrees(&rows(&[3, 5, 7, 9]), 2)
        };
        assert!(agrees(&[9, 7], false) && agrees(&[7, 5, 3], true) && agrees(&[7, 5, 3, 1], false));
        for blocks in [&[5, 3][..], &[9, 5], &[7, 7, 5], &[7, 5, 1], &[8, 7]] {
            assert!(!agrees(blocks, false), "{blocks:?}");
        }
        assert!(!agrees(&[7, 5], true) && !agrees(&[], true));
    }
}
