# `add-client` loses its key, and succeeds

- **Found by** the tester who followed the manual.
- **Showed:** With its output on a full disk, it exited 0. So did `clients --json`.
- **Cause:** `print` dropped errors.
- **Fix:** Any command whose output is lost ends with an error, once it has done its work. `pay`, `node` and `devnet` only warn, since a script would pay again. A closed pipe is no error, except for a key. `add-client` also syncs a file, and on any failure removes the client again.
- **Test:** `add_client_fails_if_it_cannot_write_the_key`.
- **Cost:** None.
