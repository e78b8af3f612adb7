# The search for a storm that catches a forced start by a bare majority

`a_forced_start_by_a_bare_majority_is_caught` plants that bug, and demands that some seed of each of two kinds of storm loses a block by it. It tests the checkers, and not the product.

It searched 2,000 seeds. After changes to the gateway and the sums had moved the draws, none of the plain storms caught it. Seeds 2,359, 2,663 and 3,631 did, of 3,947: about one in 1,300.
So the test had about one chance in five of failing after any such change, with nothing wrong.

| Option | Verdict |
|---|---|
| A storm that aims at it | The test's other half has one, which needs about ten seeds |
| Drop the plain storms' half | Weaker |
| **Search the plain storms up to seed 12,000, from one that catches it** | Chosen. The same bug must break the same promise in the same storms. It asks less of how often they do, and the test takes seconds, where it took minutes |

A model that did not write the change checked it. It rejected a first form, which had widened the aimed half's search too.
