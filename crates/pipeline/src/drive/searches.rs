//! Looks for the original of a transaction whose nonce is used. Searches that need an archive take turns
//! among themselves, so one that hangs holds up no recent payment's answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_ledger::{Leave, Ledger};
use tokio::sync::Semaphore;

use crate::gateway::{Committed, Search};

/// Searches of the node's own disk at once. The others wait, for as long as their calls do.
const LOCAL_MAX: usize = 16;
const ARCHIVED_MAX: usize = 8;
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Searches {
    local: Arc<Semaphore>,
    archived: Arc<Semaphore>,
}

impl Default for Searches {
    fn default() -> Self {
        let [local, archived] = [LOCAL_MAX, ARCHIVED_MAX].map(|it| Semaphore::new(it).into());
        Self { local, archived }
    }
}

impl Searches {
    /// Also has it [recall](Search::recall). `None` if the search itself failed, which proves nothing.
    pub async fn find(
        &self,
        ledger: &Ledger,
        mut search: Search,
    ) -> Option<(Search, Option<Committed>)> {
        let Search { hash, slot, through, .. } = search;
        ledger.heads().wait_for(|head| *head >= through).await.ok()?;
        if let Some(found) = ledger.recent_transaction(hash)
            && search.recall(found.0.number(), |it| ledger.block_hash(it).ok_or(())).is_ok()
        {
            return Some((search, Some(found)));
        }
        let read = async |turns: &Arc<Semaphore>, timeout: Option<Duration>| {
            let (turn, ledger) = (turns.clone().acquire_owned().await.ok()?, ledger.clone());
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
