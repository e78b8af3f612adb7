# H22: two errors named no remedy, or the wrong one

Status: fixed

**Found by** the testers of outside assumptions and of promises.

**An archive's folder that is made after the start stays read-only.** systemd applies `ReadWritePaths` once, and a restart in place keeps that mount namespace, so the node can do nothing about it. The alarm now says to run `systemctl restart`.
Making the whole volume writable in the unit would avoid the step, but would let the node write what others keep there.

**A lack of aio contexts was called a lack of threads.** Both are `EAGAIN`. The start still tries again each second, and now names the right limit.

**Tests.** `an_archive_shows_its_room_and_says_how_to_make_it_writable` and `a_lack_of_aio_contexts_is_not_blamed_on_threads`.

The tester's script `archive-stays-read-only-under-the-unit` still exits 1. It reads the alarm that any client may see, which no longer has a cause or a path. In the same case `forewarn status` gives the advice, and the first test above asks that command.
