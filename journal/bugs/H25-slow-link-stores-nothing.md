# H25: a slow link never stored a period

Status: fixed

**Found by** the tester of outside services, at 6 Mbit/s.

**Cause.** Six puts of 16 MiB began before any pacing, and each had 60 s.

**Fix.** A job begins with one request, and adds one for each result, which `upkeep.copy_rate` paces. Work that times out is done again alone.

Doing the work again alone was tried first, and was not enough: the tester's script still failed. The abandoned puts probably went on sending, so a body is now given to the client in small chunks.

**Test.** Both in `crates/archive/src/parallel.rs`.

**Cost.** A job reaches six requests after three rounds. A link must still carry 16 MiB in a minute.
