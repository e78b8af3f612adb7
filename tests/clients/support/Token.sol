// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// OpenZeppelin's token, with its whole supply given to whoever deploys it.
contract Token is ERC20 {
    constructor(uint256 supply) ERC20("Test dollar", "TUSD") {
        _mint(msg.sender, supply);
    }
}
