//! Looks for the original of a transaction whose nonce is used. Searches that need an archive take turns
//! among themselves, so one that hangs holds up no recent payment's answer.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use forewarn_ledger::{Leave, Ledger};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Committed, Search};

/// Searches of the node's own disk at once, for one client, which is half. The others wait, for as long as their calls do.
const LOCAL_MAX: usize = 16;
const ARCHIVED_MAX: usize = 8;
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Searches {
    local: Turns,
    archived: Turns,
}

impl Default for Searches {
    fn default() -> Self {
        Self { local: Turns::new(LOCAL_MAX), archived: Turns::new(ARCHIVED_MAX) }
    }
}

/// A client's searches wait for each other first, so only a few are ever ahead of another's.
struct Turns {
    all: Arc<Semaphore>,
    each_max: usize,
    shares: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl Turns {
    fn new(each_max: usize) -> Self {
        Self { all: Semaphore::new(2 * each_max).into(), each_max, shares: Mutex::default() }
    }

    fn share(&self, client: u64) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.each_max));
            shares.retain(|_, it| it.strong_count() > 0);
            shares.insert(client, Arc::downgrade(&share));
            share
        })
    }

    async fn take(&self, client: u64) -> Option<[OwnedSemaphorePermit; 2]> {
        let own = self.share(client).acquire_owned().await.ok()?;
        Some([own, self.all.clone().acquire_owned().await.ok()?])
    }
}

impl Searches {
    /// Also has it [recall](Search::recall). `None` if the search itself failed, which proves nothing.
    pub async fn find(
        &self,
        ledger: &Ledger,
        client: u64,
        mut search: Search,
    ) -> Option<(Search, Option<Committed>)> {
        let Search { hash, slot, through, .. } = search;
        ledger.heads().wait_for(|head| *head >= through).await.ok()?;
        if let Some(found) = ledger.recent_transaction(hash)
            && search.recall(found.0.number(), |it| ledger.block_hash(it).ok_or(())).is_ok()
        {
            return Some((search, Some(found)));
        }
        let read = async |turns: &Turns, timeout: Option<Duration>| {
            let (turn, ledger) = (turns.take(client).await?, ledger.clone());
            let leave = timeout.map_or(Leave::None, |it| Leave::until(Instant::now() + it));
            let mut search = search.clone();
            let find = move || {
                let found = ledger.find_resent(hash, slot)?;
                if let Some((block, _)) = &found {
                    search.recall(block.number(), |it| {
                        ledger.committed_block(it).map(|it| it.hash)
                    })?;
                }
                Ok((search, found))
            };
            // The thread keeps the turn, since it runs on if the call gives up.
            tokio::task::spawn_blocking(move || (leave.during(find), turn).0).await.ok()
        };
        let mut found = read(&self.local, None).await?;
        if found.as_ref().is_err_and(forewarn_ledger::Error::needs_archive) {
            found = read(&self.archived, Some(ARCHIVE_TIMEOUT)).await?;
        }
        if let Err(error) = &found {
            tracing::warn!(%hash, %error, "could not search for a resubmitted transaction");
        }
        found.ok()
    }
}

#[test]
fn one_clients_queue_of_searches_holds_up_no_other() {
    use std::task::{Context, Poll, Waker};

    let (turns, context) = (Turns::new(LOCAL_MAX), &mut Context::from_waker(Waker::noop()));
    let mut queue =
        Vec::from_iter([1; 1000].into_iter().chain([2]).map(|it| Box::pin(turns.take(it))));
    let taken = Vec::from_iter(queue.iter_mut().map(|it| it.as_mut().poll(context)));
    assert!(taken[LOCAL_MAX].is_pending() && matches!(taken[1000], Poll::Ready(Some(_))));
}
