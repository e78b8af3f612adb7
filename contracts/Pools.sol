// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Balances.sol";

/// The `hot` and `hot-chain` workloads. Each deposit stirs its own sender and amount into `cursor`,
/// which picks a pool. So the slot that a deposit reads depends on every deposit before it, and on
/// their order, but on nothing that they read.
contract Pools is Balances {
    struct Pool { uint64 balance; uint64 deposits; }

    bytes32 public cursor;
    uint64 public count;
    mapping(uint64 => Pool) public pools;
    mapping(uint64 => uint64) public routes;

    event Deposited(address indexed from, uint64 indexed pool, uint64 amount, uint64 poolBalance);
    event Sent(address indexed from, address indexed to, uint64 amount);

    /// One cold read behind the hot value.
    function deposit(uint64 amount) external {
        credit(advance(amount), amount);
    }

    /// Two cold reads in a chain behind the hot value.
    function depositRouted(uint64 amount) external {
        uint64 pool = routes[advance(amount)];
        require(pool != 0, "no route");
        credit(pool, amount);
    }

    /// Leaves the hot value alone.
    function send(address to, uint64 amount) external {
        debit(amount);
        balances[to] += amount;
        emit Sent(msg.sender, to, amount);
    }

    function advance(uint64 amount) private returns (uint64) {
        debit(amount);
        cursor = keccak256(abi.encode(cursor, msg.sender, amount));
        return uint64(uint256(cursor)) % count + 1;
    }

    function credit(uint64 id, uint64 amount) private {
        Pool storage pool = pools[id];
        require(pool.balance != 0, "no such pool");
        pool.deposits += 1;
        emit Deposited(msg.sender, id, amount, pool.balance += amount);
    }
}
