//! Tries programs and quick machines against revm. The tests, the fuzzer and the timings share this code.

#![forbid(unsafe_code)]

pub mod quick;
pub mod random;
pub mod registers;
pub mod rig;
pub mod soup;
pub mod traffic;
pub mod wear;
