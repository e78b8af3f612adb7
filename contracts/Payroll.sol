// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The `bulk` workload: wages and refunds, paid singly or by the list. Whoever is paid is named by
/// address, by a payee's number, which names an address, or by a mandate, which names a payee.
contract Payroll {
    struct Payer { uint64 funds; uint64 paidOut; uint64 payments; }
    struct Payee { address account; uint32 cap; uint64 enrolled; }
    struct Mandate { uint64 payee; uint64 limit; uint128 memo; }

    mapping(address => Payer) public payers;
    mapping(address => uint256) public balanceOf;
    mapping(uint64 => Payee) public payees;
    mapping(uint64 => Mandate) public mandates;

    event Paid(address indexed payer, address indexed account, uint64 amount, uint256 balance, uint64 number);
    /// `controlSum` adds up the new balances, for the payer to reconcile.
    event ListPaid(address indexed payer, uint256 entries, uint64 total, uint256 controlSum, uint64 number);

    error FundsTooLow(uint64 funds, uint64 needed);
    error BadPayee(uint64 payee);
    error BadMandate(uint64 mandate);

    function payAccount(address account, uint64 amount) public {
        uint64 number = debit(amount);
        emit Paid(msg.sender, account, amount, balanceOf[account] += amount, number);
    }

    function payPayee(uint64 payee, uint64 amount) external {
        payAccount(accountOf(payee, amount), amount);
    }

    function payAccounts(address[] calldata list, uint64 each) external {
        uint256 controlSum;
        for (uint256 i; i < list.length; ++i) {
            controlSum += balanceOf[list[i]] += each;
        }
        close(list.length, each, controlSum);
    }

    function payPayees(uint64[] calldata list, uint64 each) external {
        uint256 controlSum;
        for (uint256 i; i < list.length; ++i) {
            controlSum += balanceOf[accountOf(list[i], each)] += each;
        }
        close(list.length, each, controlSum);
    }

    function payMandates(uint64[] calldata list, uint64 each) external {
        uint256 controlSum;
        for (uint256 i; i < list.length; ++i) {
            Mandate storage mandate = mandates[list[i]];
            if (mandate.payee == 0 || each > mandate.limit) revert BadMandate(list[i]);
            controlSum += balanceOf[accountOf(mandate.payee, each)] += each;
        }
        close(list.length, each, controlSum);
    }

    function accountOf(uint64 id, uint64 amount) private view returns (address) {
        Payee storage payee = payees[id];
        if (payee.account == address(0) || amount > payee.cap) revert BadPayee(id);
        return payee.account;
    }

    function close(uint256 entries, uint64 each, uint256 controlSum) private {
        uint64 total = uint64(entries) * each;
        emit ListPaid(msg.sender, entries, total, controlSum, debit(total));
    }

    function debit(uint64 amount) private returns (uint64) {
        Payer storage payer = payers[msg.sender];
        if (payer.funds < amount) revert FundsTooLow(payer.funds, amount);
        payer.funds -= amount;
        payer.paidOut += amount;
        return ++payer.payments;
    }
}
