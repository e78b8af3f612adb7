//! Bugs that are open. Each test asserts what should hold, and is expected to fail at that assertion
//! alone. With the fix, drop its `should_panic`, and move it beside the tests of its subject.

#[path = "../harness/mod.rs"]
mod harness;
mod limits;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod repairs;

use alloy_primitives::Address;
use harness::lines::run;
use harness::{Devnet, Wallet, eventually, succeeds};
use serde_json::json;
