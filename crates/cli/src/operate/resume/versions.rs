//! Whether the nodes' executables can put back the orders that a forced start gives up. Any may come to lead.

use forewarn_admin::Declined;
use forewarn_admin::holders::Census;
use forewarn_cluster::Decrees;
use forewarn_types::{LogId, Versions};

/// For a start that keeps the entries up to `kept`.
pub fn check(census: &Census, decrees: &Decrees, kept: LogId) -> Result<(), Declined> {
    let (version, why) = match decrees.version.filter(|it| *it >= Versions::SUPPORTED.oldest) {
        Some(version) => (version, format!("the upgrade to version {version} was finalized")),
        None if decrees.last > kept => (Versions::SEVENTH, "orders must be put back".into()),
        None => return Ok(()),
    };
    let older = census.running().filter(|it| it.1.newest_version < version);
    match &Vec::from_iter(older.map(|it| it.0))[..] {
        [] => Ok(()),
        ids => Err(Declined::ForGood(format!(
            "{why}, and the nodes {ids:?} run an older executable. Install this executable there, and restart them"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use forewarn_admin::Report;
    use forewarn_cluster::{ClusterState, Command, Order, Orderer};
    use forewarn_types::Version;

    use super::*;

    /// Of an order in entry 9.
    fn decrees(command: Command) -> Decrees {
        let mut state = ClusterState::default();
        state.apply(9, &Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
        state.decrees(LogId { term: 1, index: 9 })
    }

    fn refusal(versions: [Version; 2], decrees: &Decrees, kept: u64) -> String {
        let report = |newest_version| Report { newest_version, ..Report::default() };
        let reports = (0..).zip(versions.map(report)).collect();
        let census = Census { members: vec![0, 1], reports, ..Census::default() };
        let verdict = check(&census, decrees, LogId { term: 1, index: kept });
        verdict.err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_finalized_upgrade_is_not_put_back_beside_an_old_executable() {
        let raised = decrees(Command::RaiseVersion(Versions::SEVENTH));
        assert!(refusal([7, 6], &raised, 8).contains("nodes [1] run an older"));
        assert_eq!(refusal([7, 7], &raised, 8), "");
    }

    #[test]
    fn orders_from_before_version_6_are_put_back_only_by_nodes_that_rise_with_them() {
        let old = decrees(Command::DropWriteSets(1));
        assert!(refusal([6, 7], &old, 8).contains("nodes [0] run an older"));
        assert_eq!([refusal([6, 7], &old, 9), refusal([7, 7], &old, 8)], ["", ""]);
    }
}
