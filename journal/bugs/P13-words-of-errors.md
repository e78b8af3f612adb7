# P13: tools did not know the words of some errors
Status: partly fixed

FireFly's connector shortens a log query only at `Response size is larger than…limit`, so it never got past 20,000 events. The sync call refused a timeout such as Python's `2000.0`, which EIP-7966 forbids.

**Fix.** The limit's error has that sentence too, between the two that Subsquid looks for. A whole float is honoured, and any other invalid timeout gives the default.
The tracing library's words proved to be geth's already, but for a full stack and for memory that the gas cannot pay for. A call had revm's for too much init code.

**Tests.** `following_the_suggested_ranges_reads_every_log_once`, `the_sync_call_takes_a_timeout_in_any_form_that_clients_send` and `a_call_and_its_trace_name_a_halt_in_geths_words`.

Calls and the two tracers still had a list each, and none gave the opcode or the stack's depth, as geth does. They now share `sandbox/halt.rs`, which reads the last step. `each_inner_frame_has_the_words_of_its_own_halt` tests the frames.

A precompile that fails is run again for its cause, which revm drops. The words are from reading geth's source, or from memory for those of its curve library. No geth was run. `a_precompile_fails_in_geths_words_…` failed first.

A simulated call that named no gas and aborted used up `call_gas_max`, so the next failed the request. By its source geth fails it too. Here the gas that an abort forfeits no longer counts against that limit, which is for work. `calls_that_name_no_gas_and_abort_…` failed first.

**Left.** A BN254 point outside its subgroup gets the words for one off its curve, and a KZG proof's lack their second half. Both have expected-to-fail tests, in `crates/rpc/tests/api/precompiles.rs`. web3j reads a filter's whole past in one call, and by its source ends at any error.
