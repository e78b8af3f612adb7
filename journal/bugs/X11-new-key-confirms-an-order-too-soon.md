# X11: while an archive's key was changed, `remove-client` was confirmed though no restore could keep it
Status: fixed, before any release

**Found by** the tester of the operator's tools, a model. The new place had a head and no checkpoint, and the old one was no longer written. The only restore that worked was from the old one, and the removed key paid there.

**Cause.** A new archive's head confirmed an order, since `restore --or-from` takes orders from it. But `restore` opens every place with one key.

**Fix.** While a node has noted another key, or an archive whose key it does not know, an archive confirms orders only once it can be restored by itself.

A second key for `restore` would let the command succeed sooner, but an operator who left it out would still get the removed key back.

**Test.** `an_archive_that_is_being_filled_speaks_for_no_former_one_with_another_key` covers the rule. The tester's script covers the nodes' use of it, and fails on the earlier program.

**Cost.** For as long as such a move lasts, `remove-client` and the like fail after 20 s, though the order holds.
