//! The table's own races, under every order of its threads' steps.

use shuttle::thread;

use super::*;

const BUCKET: Bucket = Bucket { bits: 0, number: 0 };

fn class(prints: &Prints, number: u64) -> Class {
    prints.classes(BUCKET)(100 * number as u16)
}

/// Each class's print is its number.
fn numbered(prints: &Prints, numbers: impl Iterator<Item = u64>) -> Vec<(Class, u64)> {
    numbers.map(|number| (class(prints, number), number)).collect()
}

#[test]
fn a_refill_never_brings_back_a_value_that_a_write_has_replaced() {
    for evictions in [0, WAYS as u64] {
        let race = move || {
            let prints = Prints::new(0, 0, 0);
            let own = class(&prints, 0);
            thread::scope(|scope| {
                scope.spawn(|| prints.refill(1, &[(own, 1)]));
                prints.write(2, &[(own, 2)]);
                prints.write(3, &numbered(&prints, 1..=evictions));
            });
            assert_eq!(prints.get(own).map(|it| it.0), (evictions == 0).then_some(2));
        };
        shuttle::check_dfs(race, None);
    }
}

#[test]
fn no_reader_sees_a_print_under_another_class() {
    let race = || {
        let prints = Prints::new(0, 0, 0);
        prints.write(1, &numbered(&prints, 1..3));
        thread::scope(|scope| {
            scope.spawn(|| prints.write(2, &numbered(&prints, [3, 1].into_iter())));
            assert!(prints.of(BUCKET).iter().all(|(own, print)| *own == class(&prints, *print)));
        });
    };
    shuttle::check_dfs(race, None);
}

#[test]
fn nearly_all_writes_after_the_horizon_have_prints_and_they_fill_most_of_the_room() {
    let mut config = shuttle::Config::new();
    config.max_steps = shuttle::MaxSteps::None;
    shuttle::Runner::new(shuttle::scheduler::RoundRobinScheduler::new(1), config).run(|| {
        let prints = Prints::new(14, 1 << 17, 0);
        let class = |number: u64| {
            let hash = forewarn_types::sip_hash::<1, 3>(&[0; 16], &number.to_le_bytes());
            prints.classes(Bucket::of(hash, 14))(hash as u16)
        };
        let written = |block: u64| (100 * block..100 * block + 100).map(class);
        (1..400).for_each(|at| prints.write(at, &Vec::from_iter(written(at).map(|it| (it, 1)))));
        let after = Vec::from_iter((prints.horizon() + 1..400).flat_map(written));
        let lost = after.iter().filter(|class| prints.get(**class).is_none()).count();
        assert!(lost < after.len() / 50 && after.len() > prints.bytes() / 16, "{lost}");
    });
}

#[test]
fn a_set_has_its_last_written_classes_newest_first() {
    let test = || {
        let (prints, mut expected) = (Prints::new(0, 0, 0), Vec::new());
        for term in 0..20_000 {
            let own = prints.classes(BUCKET)(rand::random_range(0..=40) * 1638);
            if term % 50 == 7 {
                prints.refill(1, &[(own, term)]);
                let is_new = expected.iter().all(|(it, _)| *it != own);
                expected.extend(is_new.then_some((own, term)));
            } else {
                prints.write(1, &[(own, term)]);
                expected.retain(|(it, _)| *it != own);
                expected.insert(0, (own, term));
            }
            expected.truncate(WAYS);
            assert!(prints.of(BUCKET)[..] == expected);
        }
    };
    let mut config = shuttle::Config::new();
    config.max_steps = shuttle::MaxSteps::None;
    shuttle::Runner::new(shuttle::scheduler::RoundRobinScheduler::new(1), config).run(test);
}
