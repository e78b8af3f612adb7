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
    let anchor = forewarn_cluster::Anchor::new(next.certificate().into(), 0);
    roots.trust = roots.trust.anchoring([roots.authorities(), vec![anchor]].concat());
    roots.save_trust(&dir).and_then(|()| next.save_as_next(&dir)).unwrap();

    run(&devnet, "replace-authority");
    assert!(!run(&devnet, "keys").contains("outgoing authority"));
    cold_start(&mut devnet);
    pay_through_each(&devnet, &mut Wallet::new(0));
}

/// A leader writes what it likes into the log. This order has the same effect.
#[test]
fn an_authority_that_only_the_log_names_is_trusted_by_nobody() {
    use forewarn_admin::{Encoded, Report, Request, ask};
    use forewarn_peers::{Authority, Operator, Roots};
    use forewarn_types::wire::Wire;

    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let dir = devnet.dir().join("operator");
    let hosts = forewarn_config::OperatorFolder::new(devnet.dir()).load_roster().unwrap().nodes;
    let roots = Roots::load(&dir).unwrap();
    let thiefs = Authority::from_pem(roots.clone(), &Authority::generate_pem().unwrap()).unwrap();
    let mut anchor = forewarn_cluster::Anchor::new(thiefs.certificate().into(), 0);
    anchor.endorsement = thiefs.endorse(&anchor).ok();
    let change = roots.trust.anchoring([roots.authorities(), vec![anchor]].concat());
    let order =
        Request::Order(Encoded(forewarn_cluster::Command::ChangeTrust(change).to_bytes().into()));
    let own = Operator::load(&dir, &roots).unwrap();
    eventually("it is in the log", || {
        let leader = &hosts[usize::from(devnet.leader())];
        ask::<bool>(&own, leader.id, &leader.admin, &order).ok()
    });
    let thief = Operator::new(&thiefs).unwrap();
    for line in ["renew-keys", "replace-authority"] {
        assert!(run(&devnet, "keys").contains("unknown authority"));
        run(&devnet, line);
        pay_through_each(&devnet, &mut wallet);
        let thief = thief.trusting(Roots::load(&dir).unwrap()).unwrap();
        assert!(
            hosts
                .iter()
                .all(|it| ask::<Report>(&thief, it.id, &it.admin, &Request::Status).is_err())
        );
    }
    assert!(!run(&devnet, "keys").contains("unknown authority"));
}

#[test]
fn another_folder_takes_an_endorsed_authority_from_the_log() {
    let devnet = Devnet::start(5, &[]);
    run(&devnet, "add-operator alice --role read --out alice");
    // No node can save a key, so the replacement stops with the new authority only trusted.
    shell(&devnet, "for n in 0 1 2 3 4; do mkdir $CLUSTER/node$n/keys/renewed.key.new; done");
    fails(&mut from(&devnet.dir(), "replace-authority"));
    let listed = succeeds(&mut from(&beside(&devnet, "alice"), "keys"));
    assert!(
        listed.contains("outgoing authority") && !listed.contains("unknown authority"),
        "{listed}"
    );
}
