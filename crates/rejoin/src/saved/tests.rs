mod gap;

use forewarn_archive::testing::{Chain, Memory};
use forewarn_archive::{Archive, Notes, Source};
use forewarn_cluster::archives::Holding;
use futures::executor::block_on;

use super::*;

const TAG: &str = "00000000000000ab";

/// Stores so many of the chain's periods, and a head with no checkpoint, whose last order is entry `at_ms`.
fn store(memory: &Arc<Memory>, chain: &Chain, periods: usize, at_ms: u64) {
    let all = chain.objects(TAG);
    let holding = Holding { tip: Some(all[periods - 1].0), ..Holding::default() };
    memory.shelf().objects.extend(all.into_iter().take(periods).flat_map(|it| it.1));
    let mut decrees = Decrees::default();
    decrees.last = LogId { term: 1, index: at_ms };
    let notes = Notes { decrees: Some(decrees), at_ms, ..Notes::default() };
    let archive = Archive::reach(memory.clone(), TAG, Default::default()).unwrap();
    forewarn_archive::pin(&archive, &holding, chain, notes).unwrap();
}

fn find(memory: Arc<Memory>) -> Result<History> {
    Ok(History::find(archive_id(1), &(memory as _), TAG)?.unwrap())
}

#[test]
fn two_heads_with_no_checkpoint_are_two_histories_only_if_they_lie_on_two_chains() {
    let after = |shorter: Chain| {
        let memory = Arc::default();
        store(&memory, &Chain::new(6, 4, 10), 6, 1);
        store(&memory, &shorter, 2, 2);
        find(memory).map(|it| (it.last_block(), it.decrees().unwrap().last.index))
    };
    assert_eq!(after(Chain::new(6, 4, 10)).unwrap(), (24, 2));
    assert!(after(Chain::new(6, 4, 11)).unwrap_err().to_string().contains("two histories"));
}

#[test]
fn late_entries_are_given_though_the_period_after_the_base_is_lost() {
    let (memory, chain) = (Arc::default(), Chain::new(6, 4, 10));
    store(&memory, &chain, 6, 1);
    let is_lost = |it: &str| it.contains("/0000/000/") && it.ends_with(".blocks");
    memory.shelf().objects.retain(|name, _| !is_lost(name));
    let (mut donor, late) = (find(memory).unwrap().into_donor(0).unwrap(), chain.position(17));
    // As a copy does, to compare its log with the base.
    block_on(donor.base_before(0)).unwrap();
    let given = block_on(donor.entries(late.index, true)).unwrap();
    assert_eq!(given[0], chain.entries(late.index).unwrap()[0]);
    assert!(block_on(donor.entries(1, true)).is_err());
}
