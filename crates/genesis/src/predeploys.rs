//! Contracts that belong at fixed addresses.

use alloy_primitives::hex;
use forewarn_types::{ALLOWLIST_ADDRESS, Predeploy};
use tempo_contracts::contracts::{ARACHNID_CREATE2_FACTORY_BYTECODE, Multicall3};
use tempo_contracts::{ARACHNID_CREATE2_FACTORY_ADDRESS, MULTICALL3_ADDRESS};

/// Those that tools expect on every chain, with their names, in order of address. Elsewhere they are
/// deployed by transactions without a chain id, at a fixed gas price.
pub fn usual() -> [(&'static str, Predeploy); 2] {
    [
        (
            "the CREATE2 deployer",
            ARACHNID_CREATE2_FACTORY_ADDRESS,
            ARACHNID_CREATE2_FACTORY_BYTECODE,
        ),
        ("Multicall3", MULTICALL3_ADDRESS, Multicall3::DEPLOYED_BYTECODE.clone()),
    ]
    .map(|(name, address, code)| (name, Predeploy { address, code: code.0 }))
}

pub fn allowlist() -> Predeploy {
    let code = hex::decode(include_str!("../../../contracts/bytecode/Allowlist.hex").trim());
    Predeploy { address: ALLOWLIST_ADDRESS, code: code.expect("the compiler wrote it").into() }
}

#[test]
fn the_usual_contracts_have_the_code_hashes_that_tools_look_for() {
    assert_eq!(
        usual().map(|(_, it)| alloy_primitives::keccak256(it.code).to_string()),
        [
            "0x2fa86add0aed31f33a762c9d88e807c475bd51d0f52bd0955754b2608f7e4989",
            "0xd5c15df687b16f2ff992fc8d767b4216323184a2bbc6ee2f9c398c318e770891"
        ]
    );
}
