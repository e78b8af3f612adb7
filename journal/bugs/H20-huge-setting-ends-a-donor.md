# H20: with a huge `history_blocks`, a backup ended one node after another

Status: fixed

**Found by** the tester of promises. With 2^64 - 1, which someone might write for "no limit", one `backup` ended four nodes of five.

**Cause.** A donor writes out its settings for the backup. That went through `toml::Value`, whose integers are signed, and the conversion panicked. The parser takes the whole of `u64`. The command then tried the next donor.

**Fix.** Numbers are written as they are, and only strings go through that type. Refusing the value would have kept down nodes that run today.

**Test.** `the_largest_number_in_any_setting_is_refused_or_can_be_written_again`, in `crates/config/tests/config.rs`, tries every setting.
