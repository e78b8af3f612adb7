// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Balances.sol";
import "./Cards.sol";

/// The `auction` workload: each hall offers its lots in order, and a lot goes to the first bid that
/// meets its reserve. A hall that has sold its last lot starts again.
contract Auction is Balances {
    struct Hall { uint64 sold; uint64 lots; uint64 turnover; }
    struct Lot { address seller; uint32 reserve; uint64 lastPrice; }
    struct Broker { address account; uint32 commissionBps; uint64 licence; }

    mapping(uint64 => Hall) public halls;
    mapping(uint64 => mapping(uint64 => Lot)) public lots;
    mapping(address => uint256) public proceeds;
    mapping(address => mapping(uint64 => Link)) public paddles;
    mapping(uint64 => uint64) public creditLines;
    mapping(uint64 => Broker) public brokers;
    mapping(uint64 => uint64) public purchases;

    event Sold(uint64 indexed hall, address indexed buyer, address indexed seller, uint64 lot, uint64 price, uint256 proceeds);

    error NoCredit();
    error NoSuchBroker();
    error BelowReserve(uint64 lot, uint32 reserve);

    function bid(uint64 hallNumber, uint64 paddle, uint64 brokerNumber, uint64 price) external {
        debit(price);
        uint64 line = follow(paddles[msg.sender][paddle], price);
        if (creditLines[line] < price) revert NoCredit();
        creditLines[line] -= price;
        purchases[line] += 1;
        Broker memory broker = brokers[brokerNumber];
        if (broker.account == address(0)) revert NoSuchBroker();
        uint64 commission = price * broker.commissionBps / 10_000;
        proceeds[broker.account] += commission;

        Hall storage hall = halls[hallNumber];
        uint64 number = hall.sold % hall.lots;
        Lot storage lot = lots[hallNumber][number];
        if (price < lot.reserve) revert BelowReserve(number, lot.reserve);
        hall.sold += 1;
        hall.turnover += price;
        lot.lastPrice = price;
        emit Sold(hallNumber, msg.sender, lot.seller, number, price, proceeds[lot.seller] += price - commission);
    }
}
