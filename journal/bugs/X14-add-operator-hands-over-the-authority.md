# `add-operator` advises handing over the authority

- **Found by** the user tester.
- **Showed:** `--out .` wrote beside `authority.key`, and said to hand that folder over.
- **Cause:** Nothing looked at the folder.
- **Fix:** A folder with an authority's key is refused.
- **Test:** `no_operator_is_given_the_folder_…`.
- **Cost:** None.
