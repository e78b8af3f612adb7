# A simulated call did not see its block's base fee
Status: fixed

**Found by** the clients tester. With the override `baseFeePerGas: "0xa"`, `BASEFEE` gave 0 in a call that named no fee.

**Cause.** The sandbox spared such a call by setting the base fee to 0, which is right only outside a simulation.

**Fix.** A simulation keeps the fee, and turns off only its check.

**Test**, seen to fail first: `a_call_that_names_no_fee_pays_none_and_sees_its_blocks_base_fee`.

**Cost.** None.
