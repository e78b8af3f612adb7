//! Operators' commands under faults, on real processes: each does what it says, or fails.

mod durable;
#[path = "../harness/mod.rs"]
mod harness;

use alloy_primitives::Address;

const PAYEE: Address = Address::repeat_byte(0x77);
