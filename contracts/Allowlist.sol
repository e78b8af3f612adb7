// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// The allowlist, at 0x0000000000000000000000000000000000004658. Nodes read its storage directly, so
/// an account's slot is its address. Operators set any right, and enrollers only the right to send.
contract Allowlist {
    uint256 constant SEND = 1;
    uint256 constant ENROL = 4;

    /// `by` is zero for an operator.
    event RightsChanged(address indexed account, address indexed by, uint256 rights);

    /// The sum of 1 to send, 2 to deploy and 4 to enrol.
    function rightsOf(address account) public view returns (uint256 rights) {
        uint256 slot = uint160(account);
        assembly {
            rights := sload(slot)
        }
    }

    function setSenders(address[] calldata accounts, bool maySend) external {
        require(rightsOf(msg.sender) & ENROL != 0, "not authorized to enrol senders");
        for (uint256 i; i < accounts.length; i++) {
            (uint256 slot, uint256 old) = (uint160(accounts[i]), rightsOf(accounts[i]));
            uint256 rights = maySend ? old | SEND : old & ~SEND;
            if (rights == old) continue;
            // Or one enroller could shut out the others, or bring back a deployer that was stopped.
            require(old <= SEND, "only an operator may change a deployer or an enroller");
            assembly {
                sstore(slot, rights)
            }
            emit RightsChanged(accounts[i], msg.sender, rights);
        }
    }
}
