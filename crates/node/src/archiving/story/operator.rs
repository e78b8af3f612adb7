//! What the manual tells an operator to do about an alarm. Nothing is given up that still has a copy.

use forewarn_admin::Oldest;
use forewarn_cluster::Command;
use forewarn_cluster::archives::Beginning;
use forewarn_types::wire::Wire;

use super::cluster::Cluster;
use super::copies::Lack;

impl Cluster {
    /// With `is_stuck`, an alarm has stood for long.
    pub fn operate(&mut self, is_stuck: bool) {
        if is_stuck && self.upkeep.now_ms % 10_000 < 500 {
            self.give_up_what_no_archive_has();
            self.delete_what_cannot_be_read();
        }
        let state = self.state();
        let suspects = state.archives().iter().filter(|it| !it.1.nodes.is_empty());
        for &period in suspects.flat_map(|it| it.1.suspects.keys()) {
            let is_accepted = state.archives().lost().contains(&period);
            if is_accepted || self.copies.excused(period) < Lack::Objects || self.is_cut_short() {
                continue;
            }
            match self.order(Command::AcceptLoss(period)) {
                Ok(()) => println!("  {} accepts the loss of period {period}", self.tag),
                Err(why) if why.contains("no checkpoint") && self.upkeep.is_idle() => {
                    self.pass_hours()
                }
                Err(_) => {}
            }
        }
    }

    /// The nodes give up no head or checkpoint for an error.
    fn delete_what_cannot_be_read(&self) {
        let is_own = |name: &String| {
            ["heads", "checkpoints"]
                .iter()
                .any(|it| name.starts_with(&format!("{}/{it}/", self.tag)))
        };
        for place in &self.upkeep.places {
            for name in place.names(false).into_iter().filter(is_own) {
                if place.objects().get(&name, 0..1).is_err() {
                    place.edit(|it| it.remove(&name));
                }
            }
        }
    }

    fn is_cut_short(&self) -> bool {
        self.own.bridge(&*self.upkeep.sight, u64::MAX).is_ok_and(|it| it.is_some())
    }

    fn give_up_what_no_archive_has(&mut self) {
        let sight = self.upkeep.sight.clone();
        let (command, periods) =
            match (self.own.bridge(&*sight, u64::MAX), self.own.oldest(&*sight)) {
                (Ok(Some(bridge)), _) => (Command::BridgeHistory(bridge), bridge.periods()),
                // The model does not know invented periods.
                (_, Ok(Oldest { beginning, is_invented: false })) => {
                    let beginning = Beginning::from_bytes(&beginning.0.into()).unwrap();
                    (Command::BeginHistory(beginning), 0..beginning.period)
                }
                _ => return,
            };
        if periods.clone().any(|it| self.copies.excused(it) == Lack::Objects) {
            self.finalize_upgrade();
            println!(
                "  {} orders to {command}: {:?}",
                self.tag.clone(),
                self.order(command.clone())
            );
            periods.for_each(|it| self.copies.excuse(it, Lack::Objects));
        }
    }
}
