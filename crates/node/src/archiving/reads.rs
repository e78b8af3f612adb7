//! Lets the ledger read from the archives what this node has dropped or lost.

use std::borrow::Cow;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::{Archive, Error, History, Saved, Summariser, Table};
use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::{
    ArchiveId, Archives, Beginning, SealId, Shards, Summaries, Summary,
};
use forewarn_ledger::{IndexArchive, Leave, Ledger, Pages};
use metrics::counter;

use super::{Own, Reached};

/// The archives that a node can read now.
pub trait InReach: Send + Sync {
    fn cluster(&self) -> Arc<ClusterState>;

    /// The cluster's `state`, with any archives that only this node knows of.
    fn known<'a>(&self, state: &'a Archives) -> Cow<'a, Archives>;

    /// Those in its places, those that it had before, and its annex.
    fn own_archives(&self) -> Vec<Reached>;

    /// For reads of those.
    fn history(&self) -> &History;

    /// Other nodes'.
    fn lent(&self, state: &ClusterState) -> Vec<Reached>;

    fn readable(&self, state: &ClusterState) -> std::vec::IntoIter<Reached> {
        [self.own_archives(), self.lent(state)].concat().into_iter()
    }

    /// See [`forewarn_rejoin::Archived::saved`].
    fn sound_periods(&self) -> Vec<Saved> {
        let state = self.cluster();
        let known = self.known(state.archives());
        let held = |Reached { for_jobs, .. }| {
            let holding = known.get(&for_jobs.id())?;
            // It may have sealed damage in, which a backup or a log would then have too.
            (!state.archives().is_outvoted(holding)).then(|| Saved::periods_of(&for_jobs, holding))
        };
        self.readable(&state).filter_map(held).collect()
    }
}

/// The second is for other nodes' volumes, which are asked only for what the node's own archives do not give.
#[derive(Clone)]
struct Reads(Arc<dyn InReach>, Arc<History>);

pub fn serve(ledger: &Ledger, archives: Arc<dyn InReach>) {
    let reads = Reads(archives, Arc::default());
    ledger.index().set_archive(Arc::new(reads.clone()));
    ledger.read_archive_with(move |number| {
        let block = reads.ask(|history, state, archives| history.block(state, archives, number));
        if Leave::current() != Leave::None {
            let outcome = if block.is_ok() { "read" } else { "failed" };
            counter!("forewarn_archive_blocks_total", "outcome" => outcome).increment(1);
        }
        block
    });
}

impl Reads {
    fn ask<T>(
        &self,
        question: impl Fn(&History, &Archives, &[Archive]) -> forewarn_archive::Result<T>,
    ) -> io::Result<T> {
        let state = self.0.cluster();
        let known = self.0.known(state.archives());
        let ask = |history, all: Vec<Reached>| {
            question(history, &known, &Vec::from_iter(all.into_iter().map(|it| it.for_reads)))
        };
        let own = || ask(self.0.history(), self.0.own_archives());
        let lent = || ask(&self.1, self.0.lent(&state));
        let [first, second]: [&dyn Fn() -> _; 2] =
            if forewarn_archive::has_hung_folder() { [&lent, &own] } else { [&own, &lent] };
        let answer = first().or_else(|error| match error {
            Error::NotHeld(_) => second(),
            _ => second().or(Err(error)),
        });
        answer.map_err(|error| match error {
            Error::Io(error) => error,
            Error::NotHeld(_) => io::Error::new(ErrorKind::NotFound, error),
            Error::Thinned(period) => io::Error::new(
                ErrorKind::Unsupported,
                format!("the write sets of period {period} were dropped"),
            ),
            _ => io::Error::other(error),
        })
    }
}

impl IndexArchive for Reads {
    fn tip(&self) -> Option<SealId> {
        let state = self.0.cluster();
        state.archives().iter().filter_map(|it| it.1.tip).max_by_key(|it| it.period)
    }

    fn thinned(&self) -> u64 {
        self.0.cluster().archives().thinned().map_or(0, |it| it.period + 1)
    }

    fn lost(&self) -> Vec<u64> {
        let state = self.0.cluster();
        Summaries::lead_in(self.beginning().period)
            .chain(state.archives().lost().iter().copied())
            .collect()
    }

    fn doubted(&self) -> Vec<u64> {
        let state = self.0.cluster();
        let reached = || state.archives().iter().map(|it| it.1).filter(|it| !it.nodes.is_empty());
        let is_doubted =
            |period: &u64| reached().all(|it| !it.has(*period) || it.suspects.contains_key(period));
        reached().flat_map(|it| it.suspects.keys().copied()).filter(is_doubted).collect()
    }

    fn beginning(&self) -> Beginning {
        self.0.cluster().archives().beginning().unwrap_or_default()
    }

    fn period_of(&self, block: u64) -> io::Result<u64> {
        self.ask(|history, state, archives| {
            Ok(history.seal_of_block(state, archives, block)?.period)
        })
    }

    fn piece(&self, period: u64) -> io::Result<(Vec<u8>, Arc<dyn Pages>)> {
        let seal = self.ask(|history, state, archives| history.seal(state, archives, period))?;
        Ok((seal.index_header.clone(), Arc::new(Archived(self.clone(), Table::Piece(seal)))))
    }

    fn summaries(&self) -> Vec<Shards> {
        let state = self.0.cluster();
        let known = self.0.known(state.archives());
        let holdings = self.0.readable(&state).filter_map(|it| known.get(&it.for_jobs.id()));
        holdings.flat_map(|it| it.summaries.all.clone()).collect()
    }

    fn shard(&self, summary: &Summary, number: u64) -> Arc<dyn Pages> {
        Arc::new(Archived(self.clone(), Table::Shard(*summary, number)))
    }
}

struct Archived(Reads, Table);

impl Pages for Archived {
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> io::Result<Bytes> {
        self.0.ask(|history, state, archives| {
            history.pages((state, archives), &self.1, bytes.clone(), is_sound)
        })
    }

    fn forget(&self) -> bool {
        Leave::check().is_ok() && self.0.0.history().forget(&self.1) | self.0.1.forget(&self.1)
    }

    fn doubt(&self) {
        self.0.0.history().doubt(self.0.0.cluster().archives(), &self.1);
    }
}

impl Summariser for Own {
    fn describe(&self, periods: Range<u64>) -> io::Result<Summary> {
        Leave::Always.during(|| self.ledger.index().describe(periods)).map_err(io::Error::other)
    }

    fn make(
        &self,
        summary: &Summary,
        shard: u64,
        inputs: &[(Summary, Bytes)],
    ) -> io::Result<Bytes> {
        let make = || self.ledger.index().make_shard(summary, shard, inputs);
        Leave::Always.during(make).map_err(io::Error::other)
    }

    fn is_sound(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> bool {
        self.ledger.index().is_shard(summary, shard, bytes)
    }

    fn is_complete(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> io::Result<bool> {
        let ask = || self.ledger.index().is_complete(summary, shard, bytes);
        Leave::Always.during(ask).map_err(io::Error::other)
    }

    fn bytes_without_keys(&self, period: u64) -> io::Result<u64> {
        Leave::Always
            .during(|| self.ledger.index().bytes_without_keys(period))
            .map_err(io::Error::other)
    }

    fn is_kept(&self, archive: ArchiveId, summary: &Summary) -> bool {
        // The log knows nothing of an annex.
        let state = self.ledger.cluster();
        state
            .archives()
            .get(&archive)
            .is_none_or(|it| it.summaries.all.iter().any(|it| it.summary == *summary))
    }
}
