// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

import "./Stablecoin.sol";

/// Who is paid for a sale at each terminal, and at what fee.
contract Directory {
    struct Terminal { uint64 merchant; uint64 ceiling; uint64 location; bool active; }
    struct Merchant { address payout; uint32 feeBps; uint64 category; }

    mapping(uint64 => Terminal) public terminals;
    mapping(uint64 => Merchant) public merchants;

    error TerminalClosed(uint64 terminal);
    error OverCeiling(uint64 ceiling);
    error NoSuchMerchant(uint64 merchant);

    function resolve(uint64 id, uint64 amount) external view returns (uint64, address, uint32) {
        Terminal memory terminal = terminals[id];
        if (!terminal.active) revert TerminalClosed(id);
        if (amount > terminal.ceiling) revert OverCeiling(terminal.ceiling);
        Merchant memory merchant = merchants[terminal.merchant];
        if (merchant.payout == address(0)) revert NoSuchMerchant(terminal.merchant);
        return (terminal.merchant, merchant.payout, merchant.feeBps);
    }
}

/// The `checkout` workload: a card payment in a shop. It runs behind `Proxy`.
contract Checkout {
    struct Card { uint64 budget; uint64 member; uint64 expires; bool frozen; }
    /// What has been used of a daily limit drains away evenly, over a day.
    struct Budget { uint64 dailyLimit; uint64 used; uint64 updated; }
    struct Order { address payer; uint32 amount; uint64 paidAt; }
    struct Tally { uint64 volume; uint64 fees; uint64 count; }

    Stablecoin public token;
    bool public paused;
    Directory public directory;
    address public treasury;
    /// 1, or 2 during a call.
    uint256 private entered;
    Tally public totals;
    mapping(address => mapping(uint64 => Card)) public cards;
    mapping(uint64 => Budget) public budgets;
    mapping(uint256 => Order) public orders;
    mapping(uint64 => Tally) public sales;
    mapping(uint64 => uint64) public points;
    mapping(uint256 => uint256) public volumeByDay;

    event Paid(
        uint256 indexed order,
        address indexed payer,
        uint64 indexed merchant,
        uint64 amount,
        uint64 budgetLeft,
        uint64 points,
        uint64 receiptNumber
    );

    error NotTreasury();
    error Paused();
    error Reentered();
    error AlreadyPaid(uint256 order);
    error CardUnusable(uint64 card);
    error OverDailyLimit(uint64 left);
    error TransferFailed();

    modifier whenNotPaused() {
        if (paused) revert Paused();
        _;
    }

    modifier nonReentrant() {
        if (entered == 2) revert Reentered();
        entered = 2;
        _;
        entered = 1;
    }

    function setPaused(bool value) external {
        if (msg.sender != treasury) revert NotTreasury();
        paused = value;
    }

    function setFrozen(uint64 card, bool value) external {
        cards[msg.sender][card].frozen = value;
    }

    function pay(uint256 order, uint64 cardNumber, uint64 terminal, uint32 amount)
        external
        whenNotPaused
        nonReentrant
    {
        if (orders[order].payer != address(0)) revert AlreadyPaid(order);
        Card memory card = cards[msg.sender][cardNumber];
        if (card.frozen || card.expires < block.timestamp) revert CardUnusable(cardNumber);
        uint64 left = spend(budgets[card.budget], amount);

        (uint64 merchant, address payout, uint32 feeBps) = directory.resolve(terminal, amount);
        uint64 fee = uint64(amount) * feeBps / 10_000;
        collect(payout, amount - fee);
        if (fee > 0) collect(treasury, fee);

        orders[order] = Order(msg.sender, amount, uint64(block.timestamp));
        count(sales[merchant], amount, fee);
        count(totals, amount, fee);
        volumeByDay[block.timestamp / 1 days] += amount;
        uint64 earned = points[card.member] += 1 + amount / 100;
        emit Paid(order, msg.sender, merchant, amount, left, earned, totals.count);
    }

    function spend(Budget storage budget, uint64 amount) private returns (uint64) {
        uint256 drained = (block.timestamp - budget.updated) * budget.dailyLimit / 1 days;
        uint64 used = drained >= budget.used ? 0 : budget.used - uint64(drained);
        if (used + amount > budget.dailyLimit) revert OverDailyLimit(budget.dailyLimit - used);
        budget.used = used + amount;
        budget.updated = uint64(block.timestamp);
        return budget.dailyLimit - budget.used;
    }

    /// Allows for tokens that return nothing, and passes a token's own error on.
    function collect(address to, uint256 amount) private {
        bytes memory request = abi.encodeCall(token.transferFrom, (msg.sender, to, amount));
        (bool done, bytes memory reply) = address(token).call(request);
        if (!done) {
            assembly ("memory-safe") { revert(add(reply, 32), mload(reply)) }
        }
        if (reply.length == 0 ? address(token).code.length == 0 : !abi.decode(reply, (bool))) {
            revert TransferFailed();
        }
    }

    function count(Tally storage tally, uint64 amount, uint64 fee) private {
        tally.volume += amount;
        tally.fees += fee;
        tally.count += 1;
    }
}
