# A second run of `allow --file` begins at the top

**No bug.** A tester listed it as a lead. The second run gives every account in the file the right, as it was told to, and only takes as long as the first.

To skip accounts that are already so would be unsafe for `disallow`. An enroller may have taken the right, which no restore would take again. The cost belongs in the manual.
