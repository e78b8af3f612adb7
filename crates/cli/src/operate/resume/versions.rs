//! Whether the nodes' executables can put back the orders that a forced start gives up. Any may come to lead.

use forewarn_admin::Declined;
use forewarn_admin::holders::Census;
use forewarn_cluster::Decrees;
use forewarn_types::{LogId, Version, Versions};

/// For a start that keeps the entries up to `kept`. If the operator `may_lose` a bar that an old leader would not
/// give again, it is taken out, or the other nodes would wait for it.
pub fn check(
    census: &Census,
    decrees: &mut Decrees,
    kept: LogId,
    may_lose: bool,
) -> Result<(), Declined> {
    let older = |version: Version| {
        Vec::from_iter(census.running().filter(|it| it.1.newest_version < version).map(|it| it.0))
    };
    let advice = "Install this executable there, and restart them";
    if let Some(version) = decrees.version.filter(|it| *it > Versions::FIRST)
        && let ids @ [_, ..] = &older(version)[..]
    {
        return Err(Declined::ForGood(format!(
            "the upgrade to version {version} was finalized, and the nodes {ids:?} run an older executable. {advice}"
        )));
    }
    let (mut ids, voters) = (older(Versions::SIXTH), census.voters());
    ids.retain(|id| voters.contains(id));
    match !ids.is_empty() && decrees.owes_last_bar(kept) {
        true if may_lose => decrees.forget_last_bar(),
        true => {
            return Err(Declined::ForGood(format!(
                "a `disallow` came after the last block that is left, and the nodes {ids:?} run an executable that \
                 cannot give it again. {advice}. Or else add --lose-later-orders, and give it again before clients come"
            )));
        }
        false => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use forewarn_admin::Report;
    use forewarn_cluster::{ClusterState, Command, Head, Order, Orderer};
    use forewarn_types::tagged::Raw;
    use forewarn_types::{Address, Allowed, Fork, Right, Rules, SystemCall};

    use super::*;

    /// Of an order in entry 9.
    fn decrees(command: Command) -> Decrees {
        let mut state = ClusterState::default();
        state.apply(9, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
        state.decrees(LogId { term: 1, index: 9 })
    }

    fn refusal(versions: [Version; 2], decrees: &mut Decrees, kept: u64, may_lose: bool) -> String {
        let report = |newest_version| Report { newest_version, ..Report::default() };
        let reports = (0..).zip(versions.map(report)).collect();
        let census = Census { members: vec![0, 1], reports, ..Census::default() };
        let verdict = check(&census, decrees, LogId { term: 1, index: kept }, may_lose);
        verdict.err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_finalized_upgrade_is_not_put_back_beside_an_old_executable() {
        let mut raised = decrees(Command::RaiseVersion(Versions::SIXTH));
        assert!(refusal([6, 5], &mut raised, 8, true).contains("nodes [1] run an older"));
        assert_eq!(refusal([6, 6], &mut raised, 8, false), "");
    }

    #[test]
    fn a_later_bar_is_given_up_beside_an_old_executable_only_by_the_operators_word() {
        let (senders, deployers, fork) = (Allowed::Listed, Allowed::Listed, Fork::Cancun);
        let rules =
            Rules { revision: 0, fork, base_fee: 0, block_gas_limit: 1 << 30, senders, deployers };
        let (accounts, revoked) = (vec![Raw(Address::ZERO)], Right::Send as u8);
        let call = SystemCall { accounts, revoked, ..Default::default() };
        let mut barred = decrees(Command::CallSystem(call, Head { time_ms: 0, rules }));
        assert!(refusal([5, 6], &mut barred, 8, false).contains("--lose-later-orders"));
        assert_eq!(refusal([5, 6], &mut barred, 9, false), "");
        assert_eq!(refusal([6, 6], &mut barred, 8, true), "");
        assert!(barred.owes_last_bar(LogId::default()));
        assert_eq!(refusal([5, 6], &mut barred, 8, true), "");
        assert!(!barred.owes_last_bar(LogId::default()));
    }
}
