# P15: `replace-authority` refused a sound authority, and took one that could not finish
Status: fixed

**Found by** the tester who tried other projects' bug reports, in 0.5.0. The second case was a lead.

| Case | Cause | Fix |
|---|---|---|
| An authority with two `DC` or `OU` parts was refused, and its key was blamed | rcgen keeps one value of each attribute, so what it issued named another issuer | Each certificate is signed again, with the bytes of the authority's own name |
| An authority that excludes one node's name was taken. That replacement could not finish, and no other could begin | Only the operator's name was tried | Every node's name is tried first, and each certificate is checked as it is issued. A replacement that cannot finish gives way to another |

**Tests.** `crates/cli/tests/keys/own_authorities.rs`. Each failed without the fix.

**Cost.** One more signature and one check for each certificate.
