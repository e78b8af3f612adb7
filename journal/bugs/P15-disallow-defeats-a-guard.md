# One `disallow` defeats the guard of `set-rules`

- **Found by** the tester of leads.
- **Showed:** `--senders listed` was accepted with nobody listed, and all payments stopped. `allow deploy` did the same.
- **Cause:** The guard looked only for the allowlist's contract, which any such order installs.
- **Fix:** A contract's slots cannot be listed. So from version 6 the cluster's state has every account that was given `send`, until they are over 250, or there is an enroller. The guard also refuses if that list is empty.
- **Test:** `senders_are_not_limited_to_an_empty_list_after_a_disallow`.
- **Left:** A list that was begun before version 6 is unknown, and passes.
- **Cost:** If only the genesis has listed senders, and an order has followed, one `allow send` must come first.
