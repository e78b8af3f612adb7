//! Nodes that write one archive's head at once, with their requests in a seeded order.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;

use forewarn_archive::testing::{Chain, Memory, Watched};
use forewarn_archive::{Archive, Notes, Objects, Saved, pin};
use forewarn_cluster::archives::Holding;
use forewarn_types::tagged::Raw;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::world::CLUSTER;

const NODES: usize = 4;
const PINS: usize = 8;
const STEPS: u64 = 24;

/// Every other step of the log is a period, and the rest are orders.
fn pin_at(step: u64, archive: &Archive, chain: &Chain, holdings: &[Holding]) -> bool {
    let notes = Notes { access: Some((step, Default::default())), ..Notes::default() };
    pin(archive, &holdings[step as usize / 2], chain, notes).is_ok()
}

fn latest_step(store: &Arc<dyn Objects>) -> Option<u64> {
    let all = Saved::find_in(store, [CLUSTER]).unwrap().into_iter();
    all.map(|it| it.unwrap().notes().access.as_ref().unwrap().0).max()
}

fn race(seed: u64) {
    let (chain, memory) = (&Chain::new(STEPS / 2 + 1, 2, 10), Arc::<Memory>::default());
    let periods = chain.objects(CLUSTER);
    let holding = |tip| Holding { tip: Some(tip), ..Holding::default() };
    let holdings = &Vec::from_iter(periods.iter().map(|it| holding(it.0)));
    memory.shelf().objects.extend(periods.into_iter().flat_map(|it| it.1));
    let store: Arc<dyn Objects> = memory.clone();
    let archive = Archive::reach(store.clone(), CLUSTER, Raw([1; 16])).unwrap();
    assert!(pin_at(0, &archive, chain, holdings));

    let (logged, confirmed) = (&AtomicU64::new(0), &AtomicU64::new(0));
    let (mut rng, (sender, asked)) = (StdRng::seed_from_u64(seed), mpsc::channel());
    thread::scope(|scope| {
        for node in 0..NODES {
            let (sender, ended) = (sender.clone(), sender.clone());
            let await_turn = move || {
                let (turn, has_come) = mpsc::channel::<()>();
                sender.send((node, Some(turn))).unwrap();
                has_come.recv().unwrap_err();
            };
            let (await_first, mut rng) = (await_turn.clone(), StdRng::seed_from_u64(rng.random()));
            let archive =
                archive.through(Arc::new(Watched(store.clone(), move |_, name: &str| {
                    if name.contains("/heads") {
                        await_turn();
                    }
                })));
            scope.spawn(move || {
                await_first();
                for _ in 0..PINS {
                    let step = logged.load(Relaxed).saturating_sub(rng.random_range(0..3));
                    if pin_at(step, &archive, chain, holdings) {
                        confirmed.fetch_max(step, Relaxed);
                    }
                }
                ended.send((node, None)).unwrap();
            });
        }
        let mut waiting = BTreeMap::from_iter(asked.iter().take(NODES));
        // They run on by themselves if an assertion fails.
        let asked = asked;
        let mut node = 0;
        while waiting.values().any(Option::is_some) {
            if rng.random_ratio(1, 8) || waiting[&node].is_none() {
                node = rng.random_range(0..NODES);
                continue;
            }
            logged.store(STEPS.min(logged.load(Relaxed) + rng.random_ratio(1, 16) as u64), Relaxed);
            waiting.remove(&node);
            waiting.extend(asked.recv());
            let (found, least) = (latest_step(&store), confirmed.load(Relaxed));
            assert!(
                found >= Some(least),
                "seed {seed}: the heads reach {found:?}, and had {least}"
            );
        }
    });
    assert!(pin_at(STEPS, &archive, chain, holdings) && latest_step(&store) == Some(STEPS));
    assert_eq!(store.list(&format!("{CLUSTER}/heads")).unwrap().len(), 2, "seed {seed}");
}

#[test]
fn no_order_of_their_requests_takes_every_head_or_one_that_was_confirmed() {
    let seeds = std::env::var("FOREWARN_ARCHIVE_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(race);
}
