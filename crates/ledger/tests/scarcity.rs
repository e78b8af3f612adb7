//! It changes its process, so it has one to itself.

use forewarn_ledger::Options;
use forewarn_ledger::testing::TestChain;

#[test]
fn recent_blocks_make_room_while_memory_is_scarce_and_take_it_back() {
    let mut chain = TestChain::new([], Options { blocks_bytes: 60 << 10, ..TestChain::OPTIONS });
    let [before, during, after] = [false, true, false].map(|is_scarce| {
        forewarn_types::set_memory_scarce(is_scarce);
        (0..80).for_each(|_| drop(chain.commit([])));
        (1..=240).filter_map(|number| chain.ledger.recent_block(number)).count()
    });
    assert!(during > 0 && during < before.min(after) * 2 / 3, "{before}, {during}, {after}");
}
