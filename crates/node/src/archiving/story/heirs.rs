//! Restores any history of any store. The new cluster may then run beside its ancestor.

use std::sync::Arc;

use forewarn_archive::Saved;
use forewarn_audit::Report;
use forewarn_ledger::testing::StoppedChain;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Story;
use super::backups::{HOME, Promise};
use super::cluster::Cluster;
use super::copies::Lack;
use super::restores::{restore, verify};
use super::store::{Store, Weather};

const RUNNING_MAX: usize = 2;

/// A history that is to be restored.
struct Choice {
    store: Arc<Store>,
    saved: Saved,
    is_salvaged: bool,
    /// If `verify` passes.
    report: Option<Report>,
    head: u64,
    stays: bool,
}

impl Story {
    pub fn restore(&mut self, weather: Option<Weather>) {
        let Some(choice) = self.choose_history() else { return };
        let Some(folder) = self.restore_as_chosen(&choice, weather) else { return };
        let heir = self.start_heir(&choice, folder);
        // Otherwise its archives may lack what no operator has given up.
        if choice.report.is_some() && !choice.is_salvaged {
            self.clusters.push(heir);
        } else {
            self.stop(heir);
        }
        if self.clusters.len() > RUNNING_MAX {
            let stopped = self.clusters.remove(self.rng.random_range(0..=RUNNING_MAX));
            self.stop(stopped);
        }
    }

    fn choose_history(&mut self) -> Option<Choice> {
        let Self { stores, rng, .. } = self;
        let store = stores.iter().filter(|it| !it.contents().is_empty()).choose(rng)?.clone();
        let home = Saved::homes(&store.objects()).unwrap().into_iter().choose(rng)?;
        let is_salvaged = rng.random_ratio(1, 6);
        let saved = match is_salvaged {
            true => Saved::salvage(&store.objects(), &home).ok()?,
            false => {
                Saved::find_in(&store.objects(), [&*home]).ok()?.into_iter().choose(rng)?.ok()?
            }
        };
        let (end, report) = (saved.end().block, verify(saved.clone()));
        let head = if rng.random() { end } else { rng.random_range(0..=end) };
        println!(
            "  {saved} in store {}, to {head} of {end}, salvaged: {is_salvaged}",
            store.number
        );
        println!("  verify: {:?}", report.as_ref().map(|it| &it.gaps).map_err(ToString::to_string));
        let mut choice =
            Choice { store, saved, is_salvaged, report: report.ok(), head, stays: true };
        choice.stays = !choice.saved.is_backup() || choice.has_gaps() || rng.random_ratio(1, 3);
        Some(choice)
    }

    fn restore_as_chosen(
        &mut self,
        choice: &Choice,
        weather: Option<Weather>,
    ) -> Option<StoppedChain> {
        let Choice { ref saved, ref report, is_salvaged, head, stays, .. } = *choice;
        let verifies = is_salvaged || self.rng.random();
        let spares = self.stores.iter().filter(|_| report.is_none() && self.rng.random());
        let spares = Vec::from_iter(spares.map(|it| it.objects()));
        let attempt = || restore(saved.clone(), spares.clone(), head, (stays, verifies));
        let is_due = report.is_some()
            && (head == saved.end().block
                || !choice.has_gaps() && head >= saved.checkpoints()[0].block);
        let outcome = match self.in_weather(weather, |_| attempt()) {
            Err(_) if is_due && weather.is_some() => attempt(),
            outcome => outcome,
        };
        outcome
            .inspect_err(|why| assert!(!is_due, "verify passes, and restore fails: {why:#}"))
            .inspect_err(|why| println!("  {why:#}"))
            .ok()
    }

    fn start_heir(&mut self, choice: &Choice, folder: StoppedChain) -> Cluster {
        let Choice { store, saved, .. } = choice;
        let (home, tag) = match saved.is_backup() {
            true => (HOME, &*self.backups[&store.number]),
            false => (saved.cluster(), saved.cluster()),
        };
        let running = self.clusters.iter().find(|it| it.tag == tag);
        let (model, old) = running.map_or_else(
            || self.stopped[tag].clone(),
            |it| (it.model.clone(), it.upkeep.places.clone()),
        );
        let places = match (choice.stays, self.rng.random()) {
            (true, _) if old.iter().any(|it| it.number == store.number) => old,
            (true, true) => vec![store.clone()],
            (true, false) => vec![store.clone(), self.new_store()],
            (false, true) => old,
            (false, false) => self.new_places(),
        };
        println!(
            "  is {}, in {:?}",
            self.new_tag(),
            Vec::from_iter(places.iter().map(|it| it.number))
        );
        let mut heir =
            Cluster::start(self.new_tag(), folder, model.up_to(choice.head), places, &mut self.rng);
        heir.assert_state_is_the_models();
        let removed = store.removals.lock().get(home).filter(|_| !choice.is_salvaged).cloned();
        heir.model.removed = removed.unwrap_or_default();
        heir.model.clients = heir.state().access().clients.keys().cloned().collect();
        assert!(heir.model.clients.is_disjoint(&heir.model.removed), "a removed client is back");

        heir.run_for(5_000);
        match &choice.report {
            Some(Report { gaps, .. }) => {
                let thin = 0..gaps.thinned.map_or(0, |it| it.period + 1);
                thin.for_each(|it| heir.copies.excuse(it, Lack::WriteSets));
                let lost = (0..saved.beginning().period).chain(gaps.lost.clone());
                lost.filter(|_| choice.stays).for_each(|it| heir.copies.excuse(it, Lack::Objects));
            }
            None => heir.excuse_losses(),
        }
        heir.question(10, &mut self.rng);
        heir
    }

    fn stop(&mut self, Cluster { tag, model, upkeep, .. }: Cluster) {
        println!("  {tag} stops");
        let place = upkeep.places.choose(&mut self.rng).unwrap();
        if let Ok(promise) = Promise::of(place, &tag) {
            self.promises.insert((place.number, tag.clone()), promise);
        }
        self.stopped.insert(tag, (model, upkeep.places));
    }
}

impl Choice {
    fn has_gaps(&self) -> bool {
        self.report.as_ref().is_some_and(|it| it.gaps != Default::default())
            || self.saved.beginning().period > 0
    }
}
