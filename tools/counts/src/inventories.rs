//! Players' inventories: hashes that compress, of two counters and some items.

use std::ops::Range;

const SLOTS: usize = 18;
const FIRST_GOLD: i64 = 1_000_000;
const ITEMS: [&str; 6] = ["longsword", "bow", "amulet", "potion", "iron_ore", "chestplate"];
const PURCHASE: &str = "local price = tonumber(ARGV[1]) \
    if tonumber(redis.call('HGET', KEYS[1], 'gold')) < price then return 0 end \
    redis.call('HINCRBY', KEYS[1], 'gold', -price) return redis.call('HINCRBY', KEYS[1], 'gems', 1)";
const PURCHASE_SHA1: &str = "7deafd70e3350f58f209aaab03ae780c010a3a1f";

#[derive(Clone, Copy)]
pub enum InventoryRequest {
    /// Writes every field.
    Fill,
    AddGold,
    ReplaceItem,
    /// A script of three calls.
    Purchase,
    /// A transaction that adds gold and replaces an item.
    Trade,
}

/// The gold and the gems of each player, once the inventory exists.
#[derive(Default)]
pub struct Inventories {
    counters: Vec<Option<(i64, i64)>>,
    has_loaded_script: bool,
}

impl Inventories {
    /// Appends the requests for one player, and the replies that they must get.
    pub fn encode(
        &mut self,
        (request, player): (InventoryRequest, usize),
        random: &mut fastrand::Rng,
        requests: &mut Vec<u8>,
        replies: &mut Vec<u8>,
    ) {
        self.counters.resize(self.counters.len().max(player + 1), None);
        let key = format!("inventory:{player:014}");
        let mut send = |words: &[&str]| {
            resp::encode_request(requests, &Vec::from_iter(words.iter().map(|it| it.as_bytes())));
        };
        let added_fields = if self.counters[player].is_none() { SLOTS + 2 } else { 0 };
        let (gold, gems) = self.counters[player]
            .get_or_insert_with(|| (FIRST_GOLD + random.i64(0..FIRST_GOLD), 0));
        let slot = random.usize(..SLOTS);
        let [field, item] = &items(slot..slot + 1, random)[..] else { unreachable!("one slot") };
        let reply = match request {
            InventoryRequest::Fill => {
                let (counters, items) =
                    ([gold, gems].map(|it| it.to_string()), items(0..SLOTS, random));
                let head = ["HSET", &key, "gold", &counters[0], "gems", &counters[1]];
                send(&Vec::from_iter(head.into_iter().chain(items.iter().map(String::as_str))));
                format!(":{added_fields}\r\n")
            }
            InventoryRequest::AddGold => {
                send(&["HINCRBY", &key, "gold", "3"]);
                *gold += 3;
                format!(":{gold}\r\n")
            }
            InventoryRequest::ReplaceItem => {
                send(&["HSET", &key, field, item]);
                ":0\r\n".into()
            }
            InventoryRequest::Purchase => {
                match std::mem::replace(&mut self.has_loaded_script, true) {
                    true => send(&["EVALSHA", PURCHASE_SHA1, "1", &key, "2"]),
                    false => send(&["EVAL", PURCHASE, "1", &key, "2"]),
                }
                *gold -= 2;
                *gems += 1;
                format!(":{gems}\r\n")
            }
            InventoryRequest::Trade => {
                send(&["MULTI"]);
                send(&["HINCRBY", &key, "gold", "3"]);
                send(&["HSET", &key, field, item]);
                send(&["EXEC"]);
                *gold += 3;
                format!("+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:{gold}\r\n:0\r\n")
            }
        };
        replies.extend(reply.bytes());
    }
}

/// The name of each of these slots, and a new item for it.
fn items(slots: Range<usize>, random: &mut fastrand::Rng) -> Vec<String> {
    let mut item = || {
        let (name, count, id) =
            (ITEMS[random.usize(..ITEMS.len())], random.u8(1..100), random.u64(..));
        format!(r#"{{"item":"{name}","count":{count},"id":"{id:016x}"}}"#)
    };
    slots.flat_map(|slot| [format!("slot:{slot}"), item()]).collect()
}
