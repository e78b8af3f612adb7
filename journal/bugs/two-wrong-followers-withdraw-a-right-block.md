# Two followers with the same wrong value have a right block withdrawn
Status: open

**Cause.** Two checkers that call a block wrong decide it, though the maker and the two other followers would call it right. The maker then finds no fault in its own records, and holds itself damaged. No receipt is lost. [The design](../verified-position.md) lists this limit.

**Test.** `two_followers_with_the_same_wrong_value_have_no_right_block_withdrawn` is expected to fail. It shows the withdrawal, and not what the maker does next.
