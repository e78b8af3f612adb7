# A scheduled Prague kept the system contracts

The state tester began at Cancun with EIP-2935's contract and `--without-system-contracts`, and then ordered Prague. The contract was still there, and gave zero for every hash.

The check looked at the first fork, from a time when a chain kept its fork for life. It now holds for any fork.
A chain that already has such a contract keeps it, so the changelog says what to look for.

**Test:** `a_system_contract_that_would_answer_wrongly_is_refused_or_left_out`. Its last assertion pinned the bug, and was replaced. A model that wrote none of this found the new one as strict. **Cost:** such a genesis now needs the flag.
