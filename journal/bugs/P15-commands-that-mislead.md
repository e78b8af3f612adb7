# P15: `replace-authority` refuses a sound authority

**Open.** No fix has been tried. It was found in 0.5.0, by the tester who tried other projects' bug reports.

An authority with two `DC` or `OU` parts is refused, and its key is blamed. By reasoning: rcgen keeps one value for each attribute, so what it issues names another issuer.

**Test:** `an_authority_whose_name_repeats_an_attribute_is_the_issuer_of_what_it_signs`, which is expected to fail.
