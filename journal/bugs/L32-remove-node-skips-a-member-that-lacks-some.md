# `remove-node` makes no check of history for a member that lacks some
Status: fixed

**Found by** the operator tester, a model, by reading. With every volume away, a member was removed although its own might hold the only copy.

**Cause.** Lacking *some* history was taken for holding nothing of value.

**Fix.** Such a member goes only if another holds all of history, or with `--lost`.

**Test.** `a_member_whose_volume_is_away_is_not_removed_while_no_other_has_all_history`.

**Cost.** While every member lacks history, a removal needs `--lost`.
