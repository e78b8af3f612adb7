# P15: four commands report falsely, or lead to harm

**Open.** No fix has been tried for these cases, which were found in 0.5.0.

Each has an expected-to-fail test in `crates/cli/tests/known_bugs/commands.rs`.

| Case | Found by | Cause | Test |
|---|---|---|---|
| `add-client` succeeds though its key could not be written, as on a full disk | The tester who followed the manual | `print`, in `crates/cli/src/process.rs`, drops errors | `add_client_fails_if_it_cannot_write_the_key` |
| After one `disallow`, `set-rules --senders listed` is accepted with nobody listed, and all payments stop | The tester who followed up leads | `prepare`, in `crates/node/src/rules.rs`, looks only for the allowlist's contract | `senders_are_not_limited_to_an_empty_list_after_a_disallow` |
| A second `init` advises removing `operator/`, which has the only copy of the authority's key | The tester who followed the manual | `crates/cli/src/setup.rs` gives one advice for any folder that exists | `a_second_init_does_not_advise_removing_the_authoritys_key` |
| `replace-authority` refuses a sound authority with two `DC` or `OU` parts, and blames its key | The tester who tried other projects' bug reports | By reasoning: rcgen keeps one value for each attribute, so what it issues names another issuer | `an_authority_whose_name_repeats_an_attribute_is_the_issuer_of_what_it_signs` |
