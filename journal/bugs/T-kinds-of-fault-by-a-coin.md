# T: a fault run's kinds depended on a coin
Status: fixed

`the_loss_of_sites_and_the_return_of_the_lead_break_no_promise` once counted six kinds of fault, not seven. No promise broke.

Five kinds come from a deck. The other two are the old disks after a change, which came in a blackout by a coin. Earlier draws depend on who leads, so the seed did not fix that coin, and all of a run's few tosses could agree.
They now take turns. The test is unchanged.
