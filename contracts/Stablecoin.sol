// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The money of the `checkout` workload: an ERC-20 token that its issuer can pause, and that
/// refuses blocked accounts. The genesis holds its balances and allowances.
contract Stablecoin {
    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(address => uint256)) public allowance;
    mapping(address => bool) public blocked;
    address public issuer;
    bool public paused;

    event Transfer(address indexed from, address indexed to, uint256 amount);
    event Approval(address indexed owner, address indexed spender, uint256 amount);

    error NotIssuer();
    error Paused();
    error Blocked(address account);
    error AllowanceTooLow(uint256 allowed, uint256 needed);
    error BalanceTooLow(uint256 held, uint256 needed);

    modifier onlyIssuer() {
        if (msg.sender != issuer) revert NotIssuer();
        _;
    }

    modifier whenNotPaused() {
        if (paused) revert Paused();
        _;
    }

    modifier notBlocked(address account) {
        if (blocked[account]) revert Blocked(account);
        _;
    }

    function setPaused(bool value) external onlyIssuer {
        paused = value;
    }

    function setBlocked(address account, bool value) external onlyIssuer {
        blocked[account] = value;
    }

    function approve(address spender, uint256 amount) external whenNotPaused returns (bool) {
        allowance[msg.sender][spender] = amount;
        emit Approval(msg.sender, spender, amount);
        return true;
    }

    function transfer(address to, uint256 amount) external whenNotPaused returns (bool) {
        move(msg.sender, to, amount);
        return true;
    }

    function transferFrom(address from, address to, uint256 amount) external whenNotPaused returns (bool) {
        uint256 allowed = allowance[from][msg.sender];
        if (allowed < amount) revert AllowanceTooLow(allowed, amount);
        allowance[from][msg.sender] = allowed - amount;
        move(from, to, amount);
        return true;
    }

    function move(address from, address to, uint256 amount) private notBlocked(from) {
        uint256 held = balanceOf[from];
        if (held < amount) revert BalanceTooLow(held, amount);
        balanceOf[from] = held - amount;
        balanceOf[to] += amount;
        emit Transfer(from, to, amount);
    }
}
