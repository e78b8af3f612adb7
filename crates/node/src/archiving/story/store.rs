//! A place for an archive or a backup, whose requests go wrong and whose objects come to harm.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::Objects;
use forewarn_archive::testing::{Memory, Mishap, Verb};
use parking_lot::Mutex;

const MISHAPS: [Mishap; 4] = [Mishap::Blank, Mishap::Refused, Mishap::Unanswered, Mishap::Repeated];

pub type Contents = BTreeMap<String, Bytes>;

pub struct Store {
    pub number: usize,
    memory: Arc<Memory>,
    faults: Arc<Mutex<Faults>>,
    /// For each folder at its top: the clients whose removal a head there was to name.
    pub removals: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

#[derive(Default)]
struct Faults {
    weather: Option<Weather>,
    tries: BTreeMap<String, u64>,
    /// Every copy that has been harmed, and whether reads of it fail. It is known by its address.
    harmed: Vec<(Bytes, bool)>,
}

/// One request in `rarity` goes wrong, in bursts for each name. It goes by names, so threads do not matter.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub seed: u64,
    pub rarity: usize,
}

impl Faults {
    fn harm_to(&self, bytes: &Bytes) -> Option<bool> {
        self.harmed.iter().find(|it| it.0.as_ptr() == bytes.as_ptr()).map(|it| it.1)
    }

    fn mishap(&mut self, verb: Verb, name: &str, objects: &Contents) -> Option<Mishap> {
        if verb == Verb::Get && objects.get(name).and_then(|it| self.harm_to(it)) == Some(true) {
            return Some(Mishap::Refused);
        }
        let Weather { seed, rarity } = self.weather?;
        let (tries, mut hasher) =
            (self.tries.entry(name.into()).or_default(), DefaultHasher::new());
        *tries += 1;
        (seed, name, *tries / (1 + seed % 3)).hash(&mut hasher);
        let mishap = *MISHAPS.get(hasher.finish() as usize % (rarity * MISHAPS.len()))?;
        // A write that is not kept is harm, and no passing fault.
        Some(mishap).filter(|it| (verb, *it) != (Verb::Put, Mishap::Blank))
    }
}

impl Store {
    pub fn new(number: usize) -> Arc<Self> {
        let (memory, faults) = (Arc::<Memory>::default(), Arc::<Mutex<Faults>>::default());
        let drawn = faults.clone();
        memory.shelf().mishap =
            Some(Box::new(move |verb, name, objects| drawn.lock().mishap(verb, name, objects)));
        Arc::new(Self { number, memory, faults, removals: Mutex::default() })
    }

    pub fn objects(&self) -> Arc<dyn Objects> {
        self.memory.clone()
    }

    pub fn set_weather(&self, weather: Option<Weather>) {
        let mut faults = self.faults.lock();
        (faults.weather, faults.tries) = (weather, BTreeMap::new());
    }

    pub fn contents(&self) -> Contents {
        self.memory.shelf().objects.clone()
    }

    /// Behind the product's back.
    pub fn edit<T>(&self, change: impl FnOnce(&mut Contents) -> T) -> T {
        change(&mut self.memory.shelf().objects)
    }

    /// Gives an object other bytes, or with `None` makes every read of it fail, until it is written again.
    pub fn spoil(&self, name: &str, bytes: Option<Vec<u8>>) {
        let is_unreadable = bytes.is_none();
        let bytes = Bytes::from(bytes.unwrap_or_else(|| self.edit(|it| it[name].to_vec())));
        self.faults.lock().harmed.push((bytes.clone(), is_unreadable));
        self.edit(|it| it.insert(name.into(), bytes));
    }

    /// The names of the objects that are as they were written, or else of those that are not.
    pub fn names(&self, are_sound: bool) -> Vec<String> {
        let (objects, faults) = (self.contents(), self.faults.lock());
        let wanted = objects.into_iter().filter(|it| faults.harm_to(&it.1).is_none() == are_sound);
        wanted.map(|it| it.0).collect()
    }
}
