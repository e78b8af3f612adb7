# A genesis with two `alloc` sections silently lost the first one's accounts
Status: fixed

**Found by** the tester of the operator's tools, who pasted accounts into a template that had its own `alloc` further down. `init` exited 0, and those accounts were empty for life.

**Cause.** The reader took the last mention of a name, as Go does for a number or a string. Go merges two objects.

**Fix.** A second `alloc` or `config` is refused, with its line. Merging was weighed, but `jq` and most other tools keep only the last, so such a file has no one meaning.

**Test.** Two rows of `a_mistake_in_a_genesis_is_named_with_its_line`, which failed without the fix.

**Cost.** Such a file must be edited. A chain that has been made does not read it again.
