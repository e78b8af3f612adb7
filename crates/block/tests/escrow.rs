//! The escrow, on every short log.

use bytes::Bytes;
use forewarn_block::Escrow;
use forewarn_types::{Entry, LogId, Payload, Position};

/// Each digit of `code` in base 5 picks an entry. Its blocks are malformed, which must not let them by.
fn log(code: u32, length: u32) -> Vec<Entry> {
    let (mut passed, mut last) = (0, 0);
    let entry = |nth| {
        let payload = match code / 5u32.pow(nth) % 5 {
            0 => Payload::Command(Bytes::new()),
            1 => {
                last += 1;
                Payload::Block { number: last, bytes: Bytes::from_static(b"FB\x05") }
            }
            kind @ (2 | 3) => {
                passed = if kind == 2 { last.min(passed + 1) } else { last };
                Payload::Pass { through: passed }
            }
            _ => {
                last = passed;
                Payload::Withdraw { kept: passed }
            }
        };
        Entry { id: LogId { term: 1, index: u64::from(nth) + 1 }, payload }
    };
    (0..length).map(entry).collect()
}

fn released(log: &[Entry]) -> Vec<Entry> {
    let (mut escrow, mut released) = (Escrow::default(), Vec::new());
    log.iter().for_each(|entry| escrow.push(entry.clone(), &mut released));
    released
}

#[test]
fn a_block_is_released_if_a_pass_comes_before_any_withdrawal_wherever_a_node_starts() {
    for log in (0..5u32.pow(8)).map(|code| log(code, 8)) {
        let all = released(&log);
        for (at, entry) in log.iter().enumerate() {
            let Some(number) = entry.block_number() else { continue };
            let has_passed = log[at..].iter().find_map(|later| match later.payload {
                Payload::Pass { through } if through >= number => Some(true),
                Payload::Withdraw { .. } => Some(false),
                _ => None,
            });
            assert_eq!(all.contains(entry), has_passed == Some(true), "{log:?}");
        }
        let mut applied = Position::default();
        for (at, entry) in all.iter().enumerate() {
            assert!(entry.comes_after(applied), "{log:?}");
            let block = entry.block_number().unwrap_or(applied.block);
            applied = Position { index: entry.id.index, block };
            assert_eq!(released(&log[applied.index as usize..]), all[at + 1..], "{log:?}");
        }
    }
}
