// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Balances.sol";

/// The `escrow` workload. A wallet sends `hold` and `settle` together, so `settle` reverts before
/// its cold reads on any state that is committed when it arrives.
contract Escrow is Balances {
    mapping(address => uint64) public held;
    mapping(uint64 => uint64) public terminals;
    mapping(uint64 => uint64) public tills;

    event Settled(address indexed from, uint64 indexed till, uint64 amount, uint64 tillBalance);

    function hold(uint64 amount) external {
        debit(amount);
        held[msg.sender] += amount;
    }

    function settle(uint64 terminal) external {
        uint64 amount = held[msg.sender];
        require(amount != 0, "nothing held");
        delete held[msg.sender];
        uint64 till = terminals[terminal];
        require(till != 0, "unknown terminal");
        emit Settled(msg.sender, till, amount, tills[till] += amount);
    }
}
