// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Cards.sol";

/// The `banks` workload: a customer puts a hold on their account, and the shop's bank then captures
/// it or lets it go.
contract Clearing {
    enum Status { None, Open, Captured, Released }

    struct Member { uint64 holdsMade; uint64 interchange; uint64 joined; }
    struct Account { uint64 available; uint64 held; uint64 policy; }
    struct Hold {
        address bank;
        uint32 amount;
        Status status;
        uint64 account;
        uint64 merchant;
        uint64 expires;
    }
    struct Merchant { uint64 till; uint64 tariff; uint128 memo; }
    struct Tariff { uint64 fixedFee; uint64 feeBps; }
    struct Statement { uint64 spent; uint64 lines; }

    mapping(address => Member) public members;
    mapping(address => mapping(uint64 => Link)) public cards;
    mapping(uint64 => Account) public accounts;
    mapping(uint64 => uint64) public policyLimits;
    mapping(uint64 => Link) public terminals;
    mapping(uint256 => Hold) public holds;
    mapping(uint64 => Merchant) public merchants;
    mapping(uint64 => Tariff) public tariffs;
    mapping(uint64 => uint64) public tills;
    mapping(uint64 => Statement) public statements;

    event Held(uint256 indexed id, address indexed customer, address indexed bank, uint64 amount, uint64 available);
    event Captured(uint256 indexed id, address indexed bank, uint64 amount, uint64 till, uint64 interchange);
    event Released(uint256 indexed id, address indexed bank, uint64 available);

    modifier onlyMember() {
        require(members[msg.sender].joined != 0, "not a member");
        _;
    }

    function authorize(uint256 id, uint64 card, uint64 terminal, address bank, uint32 amount) external onlyMember {
        require(holds[id].status == Status.None, "id is taken");
        uint64 number = follow(cards[msg.sender][card], amount);
        Account storage account = accounts[number];
        require(amount <= policyLimits[account.policy], "declined");
        require(amount <= account.available, "funds too low");
        account.available -= amount;
        account.held += amount;
        members[msg.sender].holdsMade += 1;
        uint64 merchant = follow(terminals[terminal], amount);
        holds[id] = Hold(bank, amount, Status.Open, number, merchant, uint64(block.timestamp + 7 days));
        emit Held(id, msg.sender, bank, amount, account.available);
    }

    /// Takes up to the amount held, and gives the rest back.
    function capture(uint256 id, uint32 amount) external onlyMember {
        Hold storage hold = close(id, Status.Captured);
        require(block.timestamp <= hold.expires, "hold has expired");
        require(amount <= hold.amount, "more than was held");
        accounts[hold.account].available += hold.amount - amount;
        Statement storage statement = statements[hold.account];
        statement.spent += amount;
        statement.lines += 1;

        Merchant storage merchant = merchants[hold.merchant];
        Tariff storage tariff = tariffs[merchant.tariff];
        uint64 fee = tariff.fixedFee + amount * tariff.feeBps / 10_000;
        if (fee > amount) fee = amount;
        uint64 till = tills[merchant.till] += amount - fee;
        emit Captured(id, msg.sender, amount, till, members[msg.sender].interchange += fee);
    }

    function release(uint256 id) external onlyMember {
        Hold storage hold = close(id, Status.Released);
        emit Released(id, msg.sender, accounts[hold.account].available += hold.amount);
    }

    function close(uint256 id, Status status) private returns (Hold storage hold) {
        hold = holds[id];
        require(hold.status == Status.Open, "no open hold");
        require(hold.bank == msg.sender, "another bank's hold");
        hold.status = status;
        accounts[hold.account].held -= hold.amount;
    }
}
