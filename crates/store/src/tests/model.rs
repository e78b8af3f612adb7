use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Apply { size: usize },
    Flush,
    Reopen,
    Checkpoint,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => (0..80usize).prop_map(|size| Step::Apply { size }),
        1 => Just(Step::Apply { size: 1_500 }),
        2 => Just(Step::Flush),
        2 => Just(Step::Reopen),
        1 => Just(Step::Checkpoint),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 30, ..Default::default() })]

    #[test]
    fn every_read_matches_the_model(
        seed: u64,
        imported: bool,
        memory_kib in prop::sample::select(vec![16, 256, 1024]),
        steps in prop::collection::vec(step(), 1..90),
    ) {
        let (root, random) = (tempfile::tempdir().unwrap(), &mut seeded(seed));
        let options = Options { memory_bytes: memory_kib << 10, ..SMALL };
        let mut dir = root.path().join("first");
        let mut model = match imported {
            true => Model::import(&dir, random),
            false => Store::create(&dir, SALT).map(|()| Model::default()).unwrap(),
        };
        let mut history = vec![model.clone()];
        let mut store = open(&dir, options.clone());
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Apply { size } => {
                    model.apply(&store, size, random).unwrap();
                    history.push(model.clone());
                }
                Step::Flush => prop_assert_eq!(scan(&store).unwrap(), model.all()),
                Step::Reopen => {
                    let flushed = store.flushed();
                    drop(store);
                    store = open(&dir, options.clone());
                    prop_assert!(store.position() >= flushed);
                    history.truncate(store.position().block as usize + 1);
                    model = history.last().unwrap().clone();
                }
                Step::Checkpoint => {
                    dir = root.path().join(number.to_string());
                    let checkpoint = store.checkpoint(&dir).unwrap();
                    prop_assert_eq!(checkpoint.position, model.position);
                    prop_assert_eq!(&checkpoint, &crate::Checkpoint::read(&dir).unwrap());
                    for (name, size) in checkpoint.files {
                        prop_assert_eq!(dir.join(name).metadata().unwrap().len(), size);
                    }
                    store = open(&dir, options.clone());
                }
            }
            model.check(&store, random);
        }
        prop_assert_eq!(scan(&store).unwrap(), model.all());
    }
}
