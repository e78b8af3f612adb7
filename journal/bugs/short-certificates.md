# A valid 90-day certificate took a node out

**Seen** by a model that renewed a node's certificate with openssl. `restart` passed it, and every peer refused the node. A ten-year one worked on a founder, but not on an added node.

**Causes.** Certificates were judged at a fixed date in 2033, so that no clock mattered. An added node was known by its certificate's hash, so it could have only one. And `restart` checked
only the name, and that the key fitted.

**Fix.** A certificate is judged as of its own start. A renewed one carries the first one's hash as a name. A start and `restart` put the keys through the verifier that peers use, and
`restart` also compares the names with those in use. [Rotating keys](../key-rotation.md) has the design.

**Test.** `restart_takes_keys_from_openssl_only_if_the_members_will`.
