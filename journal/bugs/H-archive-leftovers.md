# Damage that the nodes leave to an operator
Status: open

None of these loses a block or gives a wrong answer. [The seeded story](../seeded-story.md) found the first five, and reading the rest. Each has a test that is expected to fail. No fix was tried.

| Bug | Why no small fix is safe | Test |
|---|---|---|
| A marker can never be read | An error on it is the only sign that the whole place is away | `a_marker_that_can_never_be_read_is_written_again` |
| Both copies of a head can never be read | It may be the only head of a history that was given up | `a_head_that_can_never_be_read_gives_way_to_another` |
| A kept checkpoint can never be read | An error would give up a checkpoint that may be sound | `the_older_checkpoint_of_a_quiet_chain_is_replaced_if_it_can_never_be_read` |
| A shard that nobody keeps is damaged | A head does not say which summaries are kept, and a restored cluster may read it | `a_damaged_shard_that_nobody_keeps_fails_no_verify_after_a_scrub` |
| Write sets that thinning has spared are damaged | The scrub takes the thin object for the period, and the last full copy may be gone | `damage_to_write_sets_that_thinning_has_spared_is_repaired_or_has_an_alarm` |
| A member with a new index sees no gap between its archive and its log | It cannot know the last seal for its own chain's, so it must not agree to give periods up | `a_member_whose_index_is_new_sees_the_gap_between_its_archive_and_its_log` |
| A node's summary loses its header | Its pages cannot be placed, and a look-up would read every piece | `unknown_hashes_are_answered_while_a_summary_that_lost_its_header_is_made_again` |

A lost member's volume under a key that no survivor has used is rightly refused by a forced start. The manual lacked the way to give that key. `a_lost_members_volume_is_read_once_the_survivors_are_given_its_key` follows it, and passes.
