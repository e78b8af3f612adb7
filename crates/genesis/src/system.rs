//! Ethereum's system contracts depend on a call that its clients make in every block. Forewarn
//! makes none. The first fork does not matter, since an order can bring Prague later.
//!
//! EIP-4788's is not listed. Left alone it reverts, which says truly that there is no beacon root.

use alloy_eips::eip2935::HISTORY_STORAGE_ADDRESS;
use alloy_eips::eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS;
use alloy_eips::eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS;
use alloy_primitives::Address;

/// What would go wrong with a contract at `address`, if it is one of them.
pub(crate) fn harm(address: Address) -> Option<&'static str> {
    match address {
        HISTORY_STORAGE_ADDRESS => Some("give wrong block hashes (EIP-2935)"),
        WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS => {
            Some("take fees for withdrawals that never happen (EIP-7002)")
        }
        CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS => {
            Some("take fees for consolidations that never happen (EIP-7251)")
        }
        _ => None,
    }
}
