//! What clients send.
#![no_main]

use alloy_eips::eip2718::Encodable2718;
use bytes::Bytes;
use forewarn_ledger::testing::SPEC;
use forewarn_types::Transaction;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(transaction) = Transaction::decode(Bytes::copy_from_slice(input)) {
        // A second encoding would give one signed transaction two hashes.
        assert_eq!(transaction.envelope.encoded_2718(), input);
        let _ = forewarn_evm::precheck(&SPEC.under(None), &transaction);
        let _ = transaction.recover_sender();
        let _ = transaction.deadline_ms();
        let _ = forewarn_types::SystemCall::of(&transaction);
    }
});
