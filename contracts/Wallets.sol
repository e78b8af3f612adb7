// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The `pay` workload: wallets with balances, limits and per-payee records.
contract Wallets {
    struct Wallet { uint64 balance; uint64 limit; }
    struct Payee { uint64 mandate; uint64 limit; uint128 memo; }
    struct History { uint64 total; uint64 count; }
    struct Mandate { uint64 remaining; uint64 uses; }

    mapping(address => Wallet) public wallets;
    mapping(address => mapping(address => Payee)) public payees;
    mapping(address => mapping(address => History)) public histories;
    mapping(uint64 => Mandate) public mandates;

    event Paid(address indexed from, address indexed to, uint64 amount, uint64 payeeBalance);

    function pay(address to, uint64 amount) external {
        Wallet storage wallet = wallets[msg.sender];
        require(amount <= wallet.limit, "over the wallet's limit");
        require(amount <= wallet.balance, "balance too low");

        Payee storage payee = payees[msg.sender][to];
        require(payee.mandate != 0, "unknown payee");
        require(amount <= payee.limit, "over the payee's limit");

        // The dependent read: only the payee's record says which mandate covers it.
        Mandate storage mandate = mandates[payee.mandate];
        require(amount <= mandate.remaining, "mandate used up");
        mandate.remaining -= amount;
        mandate.uses += 1;

        History storage history = histories[msg.sender][to];
        history.total += amount;
        history.count += 1;

        wallet.balance -= amount;
        emit Paid(msg.sender, to, amount, wallets[to].balance += amount);
    }
}
