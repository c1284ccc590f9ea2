//! Writes to one field of a compressed hash.

use super::*;

const PLAYERS: usize = 200;
const SLOTS: usize = 18;

type Inventory = BTreeMap<String, String>;

fn item(rng: &mut SmallRng) -> String {
    let name = ["longsword", "bow", "amulet", "potion", "iron_ore"][rng.random_range(0..5)];
    let (count, id) = (rng.random_range(1..100), rng.random::<u64>());
    format!(r#"{{"item":"{name}","count":{count},"id":"{id:016x}"}}"#)
}

fn new_inventory(rng: &mut SmallRng) -> Inventory {
    let mut inventory =
        Inventory::from_iter((0..SLOTS).map(|it| (format!("slot:{it}"), item(rng))));
    inventory.insert("slot:7:gold".into(), rng.random_range(100_000..500_000).to_string());
    inventory
}

impl TestLane {
    /// A lane of compressed inventories, whose keys are their numbers.
    fn of_inventories(rng: &mut SmallRng) -> (Self, Vec<Inventory>) {
        let (mut lane, mut samples) = (Self::default(), Samples::default());
        let inventories = Vec::from_iter((0..PLAYERS).map(|_| new_inventory(rng)));
        for (player, inventory) in inventories.iter().enumerate() {
            lane.rewrite(player, inventory);
            samples.push(lane.keys().get(&player.to_string()).unwrap().unwrap().value);
        }
        let dictionary = train(&samples, 4096).unwrap();
        lane.compressor.newest = Some(TrainedDictionary { dictionary, trained_ms: 0 });
        lane.repack_for(10);
        assert!(lane.stored_share() < 0.6);
        (lane, inventories)
    }

    /// Writes all the fields at once, which compresses them afresh.
    fn rewrite(&mut self, player: usize, inventory: &Inventory) {
        let fields = inventory.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()));
        let set = |_: Option<Member<'_>>, value| Ok(MemberUpdate::field(value, None));
        self.keys()
            .update_members(&player.to_string(), ValueKind::Hash, fields, &Unmetered, set)
            .unwrap();
    }

    fn set_field(&mut self, player: usize, name: &str, value: Option<&str>) -> bool {
        let update =
            value.map_or(MemberUpdate::Remove, |it| MemberUpdate::field(it.as_bytes(), None));
        let outcome =
            self.keys()
                .update_field(&player.to_string(), name.as_bytes(), &Unmetered, |_| Ok(update));
        if outcome.is_err() {
            self.memory.plain.roll_back();
        }
        outcome.is_ok()
    }

    fn inventory(&mut self, player: usize) -> Inventory {
        let (mut keys, mut found) = (self.keys(), Inventory::new());
        let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
        let visit = |field: Member<'_>| {
            assert!(found.insert(text(field.name), text(field.value)).is_none());
            Ok(())
        };
        keys.collection(&player.to_string(), ValueKind::Hash, &Unmetered)
            .unwrap()
            .for_each(visit)
            .unwrap();
        found
    }
}

#[test]
fn adding_gold_changes_a_few_bytes_of_a_compressed_inventory() {
    let (mut lane, inventories) = TestLane::of_inventories(&mut SmallRng::seed_from_u64(1));
    let mut changed_bytes = 0;
    for round in 1..=30 {
        for (player, inventory) in inventories.iter().enumerate() {
            let gold = inventory["slot:7:gold"].parse::<u32>().unwrap() + 3 * round;
            let before = lane.memory.plain.bytes().to_vec();
            assert!(lane.set_field(player, "slot:7:gold", Some(&gold.to_string())));
            let changes =
                before.iter().zip(lane.memory.plain.bytes()).filter(|(old, new)| old != new);
            changed_bytes += if round > 20 { changes.count() } else { 0 };
        }
    }
    assert!(changed_bytes < 8 * 10 * PLAYERS, "{changed_bytes}");
    assert!(lane.stored_share() < 0.6);
}

#[test]
fn edited_inventories_match_a_model_and_take_little_more_than_fresh_ones() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let (mut lane, mut inventories) = TestLane::of_inventories(rng);
    for _ in 0..200 * PLAYERS {
        // A player is often written twice in a row, and then the last expansion is used again.
        let player = rng.random_range(0..PLAYERS) * usize::from(rng.random_bool(0.7));
        let slot = format!("slot:{}", rng.random_range(0..SLOTS + 6));
        let (name, value) = match rng.random_range(0..10) {
            0..2 => (slot, None),
            2..7 => (slot, Some(item(rng))),
            _ => (
                "slot:7:gold".into(),
                Some((rng.random::<u32>() >> rng.random_range(0..32)).to_string()),
            ),
        };
        let is_kept = rng.random_bool(0.9);
        assert!(lane.set_field(player, &name, value.as_deref()));
        match value {
            _ if !is_kept => lane.memory.plain.roll_back(),
            Some(value) => drop(inventories[player].insert(name, value)),
            None => drop(inventories[player].remove(&name)),
        }
        assert_eq!(lane.inventory(player), inventories[player]);
    }
    lane.compressor = ValueCompressor::default();
    assert!((0..PLAYERS).all(|player| lane.inventory(player) == inventories[player]));
    lane.keys().check().unwrap();

    let edited = lane.usage();
    inventories.iter().enumerate().for_each(|(player, it)| lane.rewrite(player, it));
    let fresh = lane.usage();
    println!(
        "{} bytes edited, {} fresh, {} raw",
        edited.record_bytes, fresh.record_bytes, fresh.raw_bytes
    );
    assert_eq!(edited.raw_bytes, fresh.raw_bytes);
    assert!(edited.record_bytes < fresh.record_bytes * 11 / 10);
}

#[test]
fn a_full_lane_takes_every_write_of_a_field_that_it_would_take_as_a_rewrite() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let (mut lane, mut inventories) = TestLane::of_inventories(rng);
    let mut maintenance = MaintenanceState::default();
    let (mut fitting, mut refused) = (0, 0);
    for (player, inventory) in inventories.iter_mut().enumerate() {
        lane.memory.plain.limit = None;
        lane.keys().maintain(&mut maintenance).unwrap();
        let (name, value) = (format!("slot:{}", player % SLOTS), item(rng));
        inventory.insert(name.clone(), value.clone());
        let size = |lane: &mut TestLane| lane.usage().record_bytes;
        let old_bytes = size(&mut lane);
        let fresh_bytes = {
            let fields = inventory.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()));
            let set = |_: Option<Member<'_>>, value| Ok(MemberUpdate::field(value, None));
            let mut keys = lane.keys();
            keys.update_members(&player.to_string(), ValueKind::Hash, fields, &Unmetered, set)
                .unwrap();
            keys.usage().unwrap().record_bytes
        };
        lane.memory.plain.roll_back();

        lane.memory.plain.limit = Some(0);
        let is_taken = lane.set_field(player, &name, Some(&value));
        assert!(is_taken || fresh_bytes > old_bytes);
        fitting += usize::from(fresh_bytes <= old_bytes);
        refused += usize::from(!is_taken);
    }
    assert!(fitting > PLAYERS / 4 && refused > 0, "{fitting} and {refused}");
}
