// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The `wide`, `deep` and `unfunded` workloads: many cold reads and no write.
contract Survey {
    uint64 public count;
    mapping(uint64 => uint64) public entries;

    event Summed(uint256 sum);

    /// If `chained`, each value read helps to pick the next slot.
    function sum(uint256 seed, uint256 reads, bool chained) external {
        uint64 rows = count;
        uint256 total;
        for (uint256 i; i < reads; i++) {
            uint64 entry = entries[uint64(seed) % rows + 1];
            require(entry != 0, "no such entry");
            total += entry;
            uint256 stir = chained ? entry : 0;
            assembly {
                mstore(0, seed)
                mstore(32, stir)
                seed := keccak256(0, 64)
            }
        }
        emit Summed(total);
    }
}
