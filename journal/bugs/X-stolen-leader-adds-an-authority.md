# A thief whose node came to lead could add an authority
Status: fixed from version 6

**Found by** reading: it was a known issue. With its own authority the thief outlasts the renewal of that node's key.

**Cause.** Nodes and operators' folders took the authorities from the log, which a leader writes as it likes.

**Fix.** `replace-authority` has the present authority endorse its successor, with a certificate that names it by its hash. `Roots::vet` leaves out the log's authorities if any is new and lacks that.
`keys` then shows an `unknown authority`, and `replace-authority` takes it out of the log.

**Rejected,** by reasoning: taking a new authority only once most nodes hold it needs no new field. But of two replacements at once, one could then drop the other's authority after nodes had keys from it.

**Tests.** `an_authority_that_only_the_log_names_is_trusted_by_nobody`, which failed without the fix, and `another_folder_takes_an_endorsed_authority_from_the_log`.

**Cost.** About 500 bytes for each authority in the cluster's state.

**Limit.** Such a thief can still give every other order, revoke anybody, or use up the epochs so that no replacement can follow. Stolen keys stay outside the promises.
