//! Finds every node that may hold data, however old `operator/cluster.toml` is, and with no leader.

use forewarn_admin::Report;
use forewarn_admin::holders::Census;
use forewarn_config::{Host, Roster};

use super::{Cluster, Survey};

impl Cluster {
    /// Asks the nodes in `found`, and any that a report names. Those are added to it, so that a command which
    /// asks again waits for the silent only once.
    pub(super) fn survey_all(&self, found: &mut Roster) -> Survey {
        let mut survey = Survey(Vec::new());
        loop {
            let is_new = |host: &&Host| {
                !survey.0.iter().any(|(it, _)| it.id == host.id && it.admin == host.admin)
            };
            let new = Vec::from_iter(found.nodes.iter().filter(is_new).cloned());
            if new.is_empty() {
                // A newcomer that has lost its id does not speak for the member that has it.
                let logged = self.census(&survey).logged();
                survey.0.retain(|(host, _)| !host.has_rival(&logged));
                return survey;
            }
            survey.0.extend(self.survey_of(&new).0);
            let logged = self.census(&survey).logged();
            found.nodes.retain(|host| !host.has_rival(&logged));
            found.learn_of(&logged);
            for (_, Report { replicas, known_replicas, linked, .. }) in survey.reports() {
                [replicas, known_replicas].into_iter().for_each(|it| found.learn_of_replicas(it));
                found.learn_of(linked);
            }
        }
    }

    pub(super) fn census(&self, survey: &Survey) -> Census {
        let replicas = self.roster.nodes.iter().filter(|it| it.is_replica);
        Census {
            members: self.roster.members().ids().collect(),
            replicas: replicas.map(|it| it.id).collect(),
            removed: self.roster.retired.clone(),
            reports: survey.reports().map(|(host, report)| (host.id, report.clone())).collect(),
        }
    }
}
