//! What a replica's certificate opens, whatever its holder tries.

mod support;

use std::io::ErrorKind::PermissionDenied;

use forewarn_peers::{Authority, Options, Peers, Service};
use forewarn_types::{Members, NodeRole};

#[test]
fn a_replica_gives_no_order_is_no_donor_and_gets_few_calls_and_none_of_a_leader() {
    let (all, authority) = (support::members(2), Authority::generate().unwrap());
    let [member, replica] = [(0, NodeRole::Voter), (1, NodeRole::Replica)].map(|(id, role)| {
        let options = Options {
            id,
            listen: all.get(id).unwrap().address.clone(),
            members: Members(all.0[..=id.into()].into()),
            credentials: authority.issue_to_newcomer(id, role).unwrap(),
            genesis: Default::default(),
        };
        Peers::start(options).unwrap()
    });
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
