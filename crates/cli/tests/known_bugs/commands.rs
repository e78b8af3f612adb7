//! Commands that do something else, report falsely, or advise harm.

use crate::*;

#[test]
#[should_panic(expected = "known bug P15")]
fn an_authority_whose_name_repeats_an_attribute_is_the_issuer_of_what_it_signs() {
    let devnet = Devnet::start(5, &[]);
    shell(
        &devnet,
        "openssl req -x509 -newkey ed25519 -nodes -days 900 -keyout ca.key -out ca.pem \
         -subj /DC=example/DC=bank/CN=ledger",
    );
    let mut replace = from(&devnet, CLUSTER, "replace-authority --certificate ca.pem --key ca.key");
    let said = error_of(&mut replace).unwrap_or_default();
    assert!(!said.contains("UnknownIssuer"), "known bug P15: {said}");
}
