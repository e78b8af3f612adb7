// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// Cheap payments, a serial queue and slow calls, which all share one total.
contract Till {
    enum Seed { Amount, Total, Number }

    uint256 public total;
    uint256 public head;
    mapping(uint256 => uint256) public next;

    event Taken(uint256 result);

    function pay(uint256 amount) external {
        total += amount;
        emit Taken(amount);
    }

    /// Each call's cold slot is named by the last call's. It also asks for a block's hash.
    function pop(uint256 amount) external {
        require(blockhash(0) != bytes32(amount));
        total += amount;
        head = next[head];
        emit Taken(head);
    }

    /// Checks a P-256 signature `checks` times, and hashes the seed `rounds` times.
    function ponder(uint256 amount, Seed from, uint256 rounds, uint256 checks, bytes32[5] memory signed) external {
        uint256 seed = from == Seed.Total ? total : from == Seed.Number ? block.number : amount;
        assembly ("memory-safe") {
            for {} checks { checks := sub(checks, 1) } {
                mstore(0, 0)
                pop(staticcall(gas(), 0x100, signed, 160, 0, 32))
                if iszero(mload(0)) { revert(0, 0) }
            }
            mstore(0, seed)
            for {} rounds { rounds := sub(rounds, 1) } { mstore(0, keccak256(0, 32)) }
            seed := mload(0)
        }
        if (from == Seed.Total) total += amount;
        emit Taken(uint64(seed));
    }
}

/// Calls a run of accounts, as a payroll does whose payees are contracts.
contract Payout {
    event Paid(uint256 codeBytes);

    function payOut(uint160 first, uint160 count) external {
        uint256 codeBytes;
        for (uint160 i; i < count; i++) {
            (bool paid,) = address(first + i).call("");
            require(paid);
            codeBytes += address(first + i).code.length;
        }
        emit Paid(codeBytes);
    }
}
