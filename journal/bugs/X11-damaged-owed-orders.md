# A damaged `owed-orders` revives a client

- **Found by** the design reviewer, and the tester of leads.
- **Showed:** That node led, and served the key. The next order deleted the others' notes.
- **Cause:** Any error counted as no note, and only the leader's note was of use.
- **Fix:** An unread note holds back clients and orders. Members send their notes to the leader, which takes one only while no order has followed the forced start. A note still goes at any later order: an old one would otherwise undo newer orders.
- **Test:** `a_damaged_note_holds_clients_back_…`. The sending was shown only by the tester's script.
- **Cost:** If every note is damaged, the operator must delete them.
