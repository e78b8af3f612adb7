# Another cluster's key blocks every restore

- **Found by** the tester of outside services.
- **Showed:** Two clusters shared a place under different keys. `restore --history` failed for both.
- **Cause:** Every folder's heads were read before the name was heeded, and any error ended the command.
- **Fix:** Each folder is read by itself. One that cannot be read is listed as unknown, and stops only a command that may mean it. Nodes still accept such a place.
- **Test:** `operator/going_back/`: `a_history_is_restored_by_its_name_…`.
- **Cost:** None.
