use std::time::Duration;

use crate::vitals::strain::{Calls, Strain, Tally};

/// Each call's block, and when it arrived and was answered, in milliseconds.
fn tally(calls: &[(u64, u64, u64)]) -> Calls {
    let (mut tally, ms) = (Tally::default(), Duration::from_millis);
    calls.iter().for_each(|&(block, from, to)| tally.answered(block, ms(from), ms(to)));
    tally.calls
}

#[test]
fn a_call_that_later_ones_overtook_is_not_counted() {
    assert_eq!(tally(&[(1, 300, 320), (2, 0, 330), (2, 310, 330)]), Calls { all: 2, late: 0 });
}

#[test]
fn calls_that_a_stall_put_in_one_block_are_late_in_any_order() {
    assert_eq!(tally(&[(1, 300, 320), (1, 0, 320), (1, 100, 320)]), Calls { all: 3, late: 2 });
}

#[test]
fn it_ends_when_the_machine_recovers_or_proves_itself_or_after_a_minute_without_calls() {
    let ends_after_ms = |calls, times_slower| {
        let mut strain = Strain::default();
        (0..4).for_each(|_| assert!(!strain.step(0, Calls { all: 1000, late: 10 }, 4.0)));
        assert!(strain.step(0, Calls { all: 1000, late: 11 }, 4.0));
        (250..=120_000).step_by(250).find(|&now_ms| !strain.step(now_ms, calls, times_slower))
    };
    assert_eq!(ends_after_ms(Calls { all: 1000, late: 1000 }, 1.0), Some(250));
    assert_eq!(ends_after_ms(Calls { all: 1000, late: 0 }, 4.0), Some(3000));
    assert_eq!(ends_after_ms(Calls { all: 1000, late: 20 }, 4.0), None);
    assert!(matches!(ends_after_ms(Calls::default(), 4.0), Some(60_000..=61_000)));
}
