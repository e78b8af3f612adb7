// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The payers' money, in storage slot 0 of every contract that inherits it.
abstract contract Balances {
    mapping(address => uint64) public balances;

    function debit(uint64 amount) internal {
        require(amount <= balances[msg.sender], "balance too low");
        balances[msg.sender] -= amount;
    }
}
