// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Balances.sol";

/// The `heavy` workload enters here: an EIP-1967 proxy for `Processor`.
contract Proxy {
    fallback() external {
        assembly {
            let target := sload(0x360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc)
            calldatacopy(0, 0, calldatasize())
            let done := delegatecall(gas(), target, 0, calldatasize(), 0, 0)
            returndatacopy(0, 0, returndatasize())
            if iszero(done) { revert(0, returndatasize()) }
            return(0, returndatasize())
        }
    }
}

/// A record that names the next one in its chain, and caps the payments that pass through it.
struct Link { uint64 next; uint64 limit; uint128 memo; }

function follow(Link storage link, uint64 amount) view returns (uint64) {
    require(link.next != 0, "not registered");
    require(amount <= link.limit, "over a limit");
    return link.next;
}

/// Card, then account, then policy, which names a budget.
contract Issuers {
    mapping(address => mapping(uint64 => Link)) public cards;
    mapping(uint64 => Link) public accounts;
    mapping(uint64 => Link) public policies;

    function budgetOf(address holder, uint64 card, uint64 amount) external view returns (uint64) {
        uint64 account = follow(cards[holder][card], amount);
        return follow(policies[follow(accounts[account], amount)], amount);
    }
}

/// Terminal, then shop, then merchant, which names a till.
contract Acquirers {
    mapping(uint64 => Link) public terminals;
    mapping(uint64 => Link) public shops;
    mapping(uint64 => Link) public merchants;

    function tillOf(uint64 terminal, uint64 amount) external view returns (uint64) {
        uint64 shop = follow(terminals[terminal], amount);
        return follow(merchants[follow(shops[shop], amount)], amount);
    }
}

/// A card payment: two chains of four cold reads, each ending in a write.
contract Processor is Balances {
    mapping(uint64 => uint64) public budgets;
    mapping(uint64 => uint64) public tills;
    Issuers public issuers;
    Acquirers public acquirers;

    event Charged(address indexed from, uint64 indexed till, uint64 amount, uint64 tillBalance);

    function charge(uint64 card, uint64 terminal, uint64 amount) external {
        debit(amount);
        uint64 budget = issuers.budgetOf(msg.sender, card, amount);
        require(amount <= budgets[budget], "budget used up");
        budgets[budget] -= amount;
        uint64 till = acquirers.tillOf(terminal, amount);
        emit Charged(msg.sender, till, amount, tills[till] += amount);
    }
}
