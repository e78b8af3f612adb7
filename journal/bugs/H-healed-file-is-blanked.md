# A file was blanked after its sectors had healed

Status: fixed

**Found by** a run of the whole suite on a loaded machine, in `a_fault_that_passes_does_not_cost_the_only_copies_of_blocks`. Two nodes replaced their last segments 2 s after the fault had ended.
Both then counted as emptied, and beside one that really was, the cluster wanted a forced start. Nothing was lost.

**Cause.** A start found the bad file, asked its peers, and then acted on the first finding. Asking takes up to 5 s when a peer is slow to start.

**Fix.** The failed read is made again once the blanked copy is whole, just before the loss is recorded. If it works, the copy is deleted.

**Test.** `a_file_whose_sectors_have_healed_meanwhile_is_not_blanked`, in `crates/recovery/src/runner/blank.rs`.
