# L29: one oddly named file blocked `restore`, `verify` and `backup`

Status: fixed

**Found by** the tester of other projects' reports.

**Cause.** The library fails a listing for one name that it cannot parse.

**Fix.** Such names are left out. None is ours.

**Test.** `an_odd_name_spoils_no_listing` in `crates/archive/tests/archive/replies.rs`.
