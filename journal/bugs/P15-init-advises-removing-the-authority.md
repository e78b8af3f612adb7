# A second `init` advises removing the authority's key

- **Found by** the tester who followed the manual.
- **Cause:** One advice served for any folder that exists.
- **Fix:** `init` and `restore` say what the folder may hold, and advise only another `--dir`.
- **Test:** `a_second_init_does_not_advise_removing_the_authoritys_key`.
