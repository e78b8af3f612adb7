// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.30;

/// One of the `remit` workload's four currencies: an ERC-20 token with unlimited approvals.
contract Currency {
    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(address => uint256)) public allowance;

    event Transfer(address indexed from, address indexed to, uint256 amount);
    event Approval(address indexed owner, address indexed spender, uint256 amount);

    function approve(address spender, uint256 amount) external returns (bool) {
        allowance[msg.sender][spender] = amount;
        emit Approval(msg.sender, spender, amount);
        return true;
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        return move(msg.sender, to, amount);
    }

    function transferFrom(address from, address to, uint256 amount) external returns (bool) {
        uint256 allowed = allowance[from][msg.sender];
        if (allowed != type(uint256).max) allowance[from][msg.sender] = allowed - amount;
        return move(from, to, amount);
    }

    function move(address from, address to, uint256 amount) private returns (bool) {
        require(balanceOf[from] >= amount, "Currency: balance too low");
        balanceOf[from] -= amount;
        balanceOf[to] += amount;
        emit Transfer(from, to, amount);
        return true;
    }
}

/// A constant-product pool of the hub currency and one other. A caller pays in first, and then swaps.
contract Exchange {
    uint64 public hubReserve;
    uint64 public spokeReserve;
    uint64 public updated;
    Currency public hub;
    Currency public spoke;
    /// The price, in 65,536ths, summed over every second.
    uint256 public priceSum;

    event Swapped(address indexed to, uint256 paid, uint256 bought, uint64 hubReserve, uint64 spokeReserve);

    function swap(bool fromHub, address to) external returns (uint256 bought) {
        if (block.timestamp > updated) {
            priceSum += ((uint256(spokeReserve) << 16) / hubReserve) * (block.timestamp - updated);
            updated = uint64(block.timestamp);
        }
        (Currency input, Currency output) = fromHub ? (hub, spoke) : (spoke, hub);
        (uint256 held, uint256 stock) = fromHub ? (hubReserve, spokeReserve) : (spokeReserve, hubReserve);
        uint256 paid = input.balanceOf(address(this)) - held;
        bought = (paid * 997 * stock) / (held * 1000 + paid * 997);
        require(held + paid <= type(uint64).max, "Exchange: overflow");
        (held, stock) = (held + paid, stock - bought);
        (hubReserve, spokeReserve) = fromHub ? (uint64(held), uint64(stock)) : (uint64(stock), uint64(held));
        require(output.transfer(to, bought), "Exchange: transfer failed");
        emit Swapped(to, paid, bought, hubReserve, spokeReserve);
    }
}

/// Sends money abroad. The payer signs an order, and a relayer submits it for a fee. The money is
/// changed through the hub currency, number 0, and split among the beneficiaries.
contract Remittance {
    struct Order {
        address payer;
        uint8 from;
        uint8 to;
        uint256 amount;
        uint256 least;
        uint256 fee;
        uint256 nonce;
        uint256 deadline;
    }

    struct Beneficiary {
        address account;
        uint32 currency;
        bool closed;
    }

    bytes32 private constant DOMAIN = keccak256("EIP712Domain(string name,uint256 chainId,address verifyingContract)");
    bytes32 private constant ORDER = keccak256(
        "Order(address payer,uint8 from,uint8 to,uint256 amount,uint256 least,uint256 fee,uint256 nonce,uint256 deadline,uint256[] beneficiaries)"
    );

    mapping(uint256 => Currency) public currencies;
    mapping(uint256 => Exchange) public exchanges;
    /// A bit for each nonce, so that a payer's orders may arrive in any order.
    mapping(address => mapping(uint256 => uint256)) public nonces;
    mapping(uint256 => Beneficiary) public directory;
    bool private transient entered;

    event Remitted(address indexed payer, bytes32 indexed order, uint256 amount, uint256 delivered);

    function remit(Order calldata order, uint256[] calldata beneficiaries, bytes calldata signature) external {
        require(!entered, "Remittance: reentered");
        entered = true;
        require(block.timestamp <= order.deadline, "Remittance: expired");
        bytes32 digest = digestOf(order, beneficiaries);
        authorize(order, digest, signature);
        collect(order, msg.sender, order.fee);
        uint256 delivered = convert(order);
        require(delivered >= order.least, "Remittance: rate too low");
        deliver(order.to, delivered, beneficiaries);
        emit Remitted(order.payer, digest, order.amount, delivered);
        entered = false;
    }

    function digestOf(Order calldata order, uint256[] calldata beneficiaries) public view returns (bytes32) {
        bytes32 domain = keccak256(abi.encode(DOMAIN, keccak256("Remittance"), block.chainid, address(this)));
        bytes32 body = keccak256(abi.encode(ORDER, order, keccak256(abi.encodePacked(beneficiaries))));
        return keccak256(abi.encodePacked("\x19\x01", domain, body));
    }

    function authorize(Order calldata order, bytes32 digest, bytes calldata signature) private {
        require(signature.length == 65, "Remittance: bad signature");
        address signer = ecrecover(digest, uint8(signature[64]), bytes32(signature[:32]), bytes32(signature[32:64]));
        require(signer != address(0) && signer == order.payer, "Remittance: wrong signer");
        uint256 bit = 1 << uint8(order.nonce);
        require((nonces[signer][order.nonce >> 8] ^= bit) & bit != 0, "Remittance: nonce used");
    }

    function collect(Order calldata order, address to, uint256 amount) private {
        require(currencies[order.from].transferFrom(order.payer, to, amount), "Remittance: transfer failed");
    }

    /// Leaves the proceeds with this contract.
    function convert(Order calldata order) private returns (uint256 amount) {
        amount = order.amount;
        if (order.from == order.to) {
            collect(order, address(this), amount);
            return amount;
        }
        address next = order.to == 0 ? address(this) : address(exchanges[order.to]);
        collect(order, order.from == 0 ? next : address(exchanges[order.from]), amount);
        if (order.from != 0) amount = exchanges[order.from].swap(false, next);
        if (order.to != 0) amount = Exchange(next).swap(true, address(this));
    }

    function deliver(uint8 currency, uint256 left, uint256[] calldata beneficiaries) private {
        require(beneficiaries.length > 0, "Remittance: nobody to pay");
        for (uint256 i = 0; i < beneficiaries.length; i++) {
            Beneficiary memory beneficiary = directory[beneficiaries[i]];
            require(beneficiary.currency == currency && !beneficiary.closed, "Remittance: cannot deliver");
            uint256 share = left / (beneficiaries.length - i);
            left -= share;
            require(currencies[currency].transfer(beneficiary.account, share), "Remittance: transfer failed");
        }
    }
}
