# T5: the HTTP bank and the uncapped flood had left their scenarios

Status: partly fixed

**Found** when the project's history was read for weakened tests.

**Cause.** The bank that resends after 3 s failed over HTTP. It was given more connections, and then WebSockets, so no run had it over HTTP.
The flooding sender was given `--queue 8000` in a commit about something else, so it dropped what it could not send.

**Fix.** `bank` has `after-3s-http`, and `flood` has `uncapped` and `uncapped-far-nonce`, with the flags and conditions that they first had.
The eased runs stay beside them, since the manual's figures are theirs, and it now says which client each figure had.

**All three miss.** They ran three times each at e7dec52, on one machine of 32 vCPUs, and [the manual](../../docs/performance.md#overload-and-hard-traffic) has the figures. No cause was looked for, and no earlier release was run beside them.

| Miss | What it may be |
|---|---|
| The bank never catches up | [Its connections fill at a gap](H18-pile-after-a-short-cut.md). `a_bank_whose_connections_fill_at_a_gap_catches_up` is expected to fail |
| Four in five other payments have no receipt, 4 to 9 s after the overload | Most likely a bug, since service should be normal after a second. `mix` has senders that sign ahead and send refusals again, which [prolonged an overload before](../parking.md#left): 160,000 a second on a machine that carries far less leaves many seconds of arrears. But that should not refuse senders with one payment, and the runs were not read by kind. The share for a pile is new, and was not ruled out |
| The uncapped flood gets 7-19% of other payments refused | The busiest sender should be refused first. Checking and refusing the flood takes the same cores as the leader here, which separate machines would show |
| Some of the flood is neither applied nor refused | Not known. Those calls had no verdict when the run ended |

Only the first has a test. The others have been seen only under a load that takes a whole machine, and the tests of the same rules on a made-up clock pass.

**Cost.** None.
