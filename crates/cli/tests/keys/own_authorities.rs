//! Authorities as other organisations make them.

use crate::*;

const REPLACE: &str = "replace-authority --certificate ca.pem --key ca.key";

fn make(devnet: &Devnet, flags: &str) {
    let new = "openssl req -x509 -newkey ed25519 -nodes -days 900 -keyout ca.key -out ca.pem";
    shell(devnet, &format!("{new} {flags}"));
}

#[test]
fn an_authority_whose_name_repeats_an_attribute_is_the_issuer_of_what_it_signs() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    for name in ["/DC=example/DC=bank/CN=ledger", "/O=Bank/OU=IT+CN=ledger -multivalue-rdn"] {
        make(&devnet, &format!("-subj {name}"));
        run(&devnet, REPLACE);
        shell(
            &devnet,
            "openssl verify -no_check_time -CAfile ca.pem $CLUSTER/node0/keys/renewed.key",
        );
        pay_through_each(&devnet, &mut wallet);
    }
}

const WITHOUT_NODE_3: &str =
    "-subj /CN=Ours -addext 'nameConstraints=critical,excluded;DNS:node-3.forewarn'";

#[test]
fn an_authority_that_excludes_a_node_is_refused_before_anything_changes() {
    let devnet = Devnet::start(5, &[]);
    make(&devnet, WITHOUT_NODE_3);
    let said = fails(&mut from(&devnet.dir(), REPLACE));
    assert!(said.contains("may not sign for node-3.forewarn"), "{said}");
    assert!(!run(&devnet, "keys").contains("outgoing authority"));
}

#[test]
fn a_replacement_that_can_never_finish_gives_way_to_another() {
    let mut devnet = Devnet::start(5, &[]);
    make(&devnet, WITHOUT_NODE_3);
    // As 0.5.0 leaves it: the cluster trusts that authority, whose key is the next.
    let (dir, pem) = (devnet.dir().join("operator"), ["ca.pem", "ca.key"]);
    let pem = pem.map(|it| fs::read_to_string(beside(&devnet, it)).unwrap());
    let mut roots = forewarn_peers::Roots::load(&dir).unwrap();
    let next = forewarn_peers::Authority::from_pem(roots.clone(), &pem).unwrap();
    let anchor = forewarn_cluster::Anchor { certificate: next.certificate().into(), since: 0 };
    roots.trust = roots.trust.anchoring([roots.authorities(), vec![anchor]].concat());
    roots.save_trust(&dir).and_then(|()| next.save_as_next(&dir)).unwrap();

    run(&devnet, "replace-authority");
    assert!(!run(&devnet, "keys").contains("outgoing authority"));
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut Wallet::new(0));
}
