//! `verify` and `restore`. What is restored must be the model's chain, with none of its removed clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use forewarn_archive::{Objects, Saved};
use forewarn_audit::{Archived, Progress, Report};
use forewarn_ledger::testing::StoppedChain;
use forewarn_rejoin::Restore;
use forewarn_types::{Member, Members};

use super::cluster::Cluster;

pub fn verify(saved: Saved) -> forewarn_audit::Result<Report> {
    Archived::new(saved)?.check(1, false, &std::env::temp_dir(), &Progress::default())
}

/// With `stays`, old blocks are left where they are.
pub fn restore(
    saved: Saved,
    spares: Vec<Arc<dyn Objects>>,
    head: u64,
    (stays, verifies): (bool, bool),
) -> anyhow::Result<StoppedChain> {
    let (archived, folder) = (Archived::new(saved)?.mended(spares), StoppedChain::empty());
    let members =
        Members((0..5).map(|id| Member::new(id, format!("heir{id}.invalid:1"))).collect());
    let restore = Restore {
        record: &archived,
        archived: Some(&archived),
        stays,
        may_lose_orders: archived.saved.notes().decrees.is_none(),
        head,
        members: &members,
        commands: &[],
        verifies,
        check: &|| Ok(forewarn_audit::verify(folder.node_dir(), &Progress::default()).map(drop)?),
    };
    restore.into_folder(&folder.data_dir())?;
    Ok(folder)
}

impl Cluster {
    pub fn assert_state_is_the_models(&self) {
        let (ledger, head) = (&self.own.ledger, self.model.head());
        assert_eq!(ledger.head_number(), head);
        assert!(head == 0 || ledger.head().hash == self.model.block(head).hash);
        let mut truth = BTreeMap::new();
        self.model.writes(head).for_each(|it| _ = truth.entry(it.0).or_insert(it.1.clone()));
        truth.retain(|_, it| !it.is_absent());
        let snapshot = ledger.store().snapshot().unwrap();
        let take = |key: &_, value: &_| match truth.remove(key).as_ref() == Some(value) {
            true => Ok(()),
            false => Err(*key),
        };
        snapshot.try_for_each(take).unwrap().expect("a restored value is wrong");
        assert!(truth.is_empty(), "the restored state lacks {truth:?}");
    }
}
