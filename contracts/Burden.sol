// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// Valid transactions that are as awkward as the rules allow. They run beside payments, with which
/// they share no state.
contract Burden {
    enum Seed { ParentHash, Number, Time }

    uint256 private constant GAS_KEPT = 60_000;
    uint256 private constant TICKETS = 200_000;

    mapping(uint256 => uint256) public wins;

    event Done();
    event Drawn(uint256 sum);

    /// Uses up its gas on the cheapest instructions.
    function spin() external {
        while (gasleft() > GAS_KEPT) {}
        emit Done();
    }

    /// Checks its gas first, as an ERC-4337 entry point does, and spends it on P-256 signatures.
    function verify(bytes32[5] memory signed) external {
        require(gasleft() > 8_000_000, "too little gas");
        while (gasleft() > GAS_KEPT) {
            assembly ("memory-safe") {
                mstore(0, 0)
                pop(staticcall(gas(), 0x100, signed, 160, 0, 32))
                if iszero(mload(0)) { revert(0, 0) }
            }
        }
        emit Done();
    }

    /// Emits empty logs, which cost a node the most memory for their gas.
    function shout(uint256 logs) external {
        assembly ("memory-safe") {
            for {} logs { logs := sub(logs, 1) } { log0(0, 0) }
        }
    }

    /// Writes slots that the block picks. If `chained`, each value read helps to pick the next.
    function draw(Seed from, uint256 salt, uint256 count, bool chained) external {
        uint256 seed = from == Seed.ParentHash
            ? uint256(blockhash(block.number - 1))
            : from == Seed.Number ? block.number : block.timestamp;
        uint256 stir = salt;
        uint256 sum;
        for (uint256 i; i < count; i++) {
            seed = uint256(keccak256(abi.encode(seed, stir)));
            uint256 won = ++wins[uint64(seed) % TICKETS + 1];
            sum += won;
            if (chained) stir = won;
        }
        emit Drawn(sum);
    }
}
