// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The `contended` workload: a few thousand slots, written, deleted and rewritten. Every call
/// logs what it read, so that one stale read shows in a receipt.
contract Lockers {
    mapping(uint64 => uint64) public lockers;

    event Swapped(uint64 first, uint64 second);

    /// Fills the first locker if it is empty. Otherwise empties it into the second.
    function swap(uint64 first, uint64 second, uint64 amount) external {
        uint64 held = lockers[first];
        emit Swapped(held, lockers[second]);
        if (held == 0) {
            lockers[first] = amount;
        } else {
            delete lockers[first];
            lockers[second] += held;
        }
    }
}
