//! What a replica's certificate opens, whatever its holder tries.

mod support;

use std::io::ErrorKind::PermissionDenied;

use forewarn_cluster::Holder;
use forewarn_peers::{Authority, Options, Peers, Service, Subject, Validity};
use forewarn_types::{Members, NodeRole};

/// A member, and a replica of which it has not heard.
fn pair(authority: &Authority) -> [Peers; 2] {
    let all = support::members(2);
    [(0, NodeRole::Voter), (1, NodeRole::Replica)].map(|(id, role)| {
        let options = Options {
            id,
            listen: all.get(id).unwrap().address.clone(),
            members: Members(all.0[..=id.into()].into()),
            credentials: authority.issue_to_newcomer(id, role).unwrap(),
            genesis: Default::default(),
        };
        Peers::start(options).unwrap()
    })
}

#[test]
fn a_replicas_call_outlasts_the_members_old_key() {
    let authority = Authority::generate().unwrap();
    let [member, replica] = pair(&authority);
    member.serve_for(Service::Uplink, |_, call| {
        call.set_timeout(std::time::Duration::from_secs(600))?;
        let message = call.receive()?;
        call.send(&[message])
    });
    let mut call = replica.call_for(Service::Uplink, 0).unwrap();
    let validity = Validity { issued: 1 << 31, ends: 1 << 32 };
    let subject = Subject { validity, ..member.keyring().subject() };
    let certificate = authority.certify(&subject, &member.keyring().make_key().unwrap()).unwrap();
    member.install(certificate, tempfile::tempdir().unwrap().path()).unwrap();
    let change = replica.keyring().roots().trust.granting(Holder::Node(0), subject.grant());
    replica.keyring().learn(&change).unwrap();
    call.send(&[b"?"]).and_then(|()| call.receive()).unwrap();
}

#[test]
fn a_replica_gives_no_order_is_no_donor_and_gets_few_calls_and_none_of_a_leader() {
    let [member, replica] = pair(&Authority::generate().unwrap());
    for service in [Service::Orders, Service::Copies] {
        member.serve_for(service, |_, call| {
            call.set_timeout(std::time::Duration::from_secs(60))?;
            call.receive().map(drop)
        });
    }
    let call = |service| replica.call_for(service, 0);
    assert_eq!(call(Service::Orders).err().unwrap().kind(), PermissionDenied);
    member.set_leading(true);
    assert!(call(Service::Copies).is_err());
    member.set_leading(false);
    let open = Vec::from_iter((0..20).flat_map(|_| call(Service::Copies)));
    assert_eq!(open.len(), 12);
    assert!(member.known().is_empty());
}
