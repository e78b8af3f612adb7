# A forced start beside nodes of 0.5.0 lifted a `disallow`, or split the versions
Status: fixed, before any release

**Found by** the core tester, a model, in two ways.

| Case | How it showed | Cause |
|---|---|---|
| In a rolling upgrade, a node of 0.5.0 wins the start | The barred sender paid, and every upgraded node served nobody | That leader drops the last `disallow` from the orders that it puts back, and the others wait for it |
| Machines go back to the middle of an upgrade that the head shows as finalized | Two nodes stayed at version 5 for good, and ignored `change-client` | They applied the order that raises the version again, without that field |

**Fix.** Any node may come to lead, so `resume` gives no order while one is too old for what must be put back, and names it. With `--lose-later-orders`, the bar is taken out, so that nobody waits for it. Of two copies of the same orders, one that went through 0.5.0 no longer wins.

**Rejected:** staying at version 5 in the second case. The archive has objects of version 6 by then, and the bars since would be dropped.

**Tests.** The two in `resume/versions.rs`. No test here runs 0.5.0, so only the tester's scripts showed the bugs on real nodes. The second script expects the start to succeed, and was run with one step added, which follows the refusal's advice.

**Cost.** A disaster in the middle of an upgrade may need the upgrade finished by hand first.
