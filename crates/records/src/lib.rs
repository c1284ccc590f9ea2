//! Generated records of a game, for benchmarks and tests of compression.
//!
//! Every id, token, address and time is random, so that only what repeats in real records repeats
//! here: the names of fields, and values from small sets. A record follows from its seed alone.

mod writer;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::writer::{Encoding, RecordWriter};

/// A kind of record, with its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordShape {
    /// A player's items in JSON, each with a UUID: about 1.1 KB.
    Inventory,
    /// A login in JSON, with five ids and tokens: about 0.9 KB.
    Session,
    /// The players of a match in MessagePack: about 0.8 KB.
    Match,
    /// A player's results in protobuf, nearly all numbers: about 0.3 KB.
    Statistics,
    /// A random token in base64: 43 to 342 B.
    Token,
}

impl RecordShape {
    /// The shapes that are JSON.
    pub const JSON: [Self; 2] = [Self::Inventory, Self::Session];
    /// Every shape.
    pub const ALL: [Self; 5] =
        [Self::Inventory, Self::Session, Self::Match, Self::Statistics, Self::Token];

    /// Appends a record to `out`. Each `schema` has other names for all the fields.
    pub fn write(self, schema: u8, seed: u64, out: &mut Vec<u8>) {
        let encoding = match self {
            Self::Inventory | Self::Session => Encoding::Json,
            Self::Match => Encoding::MessagePack,
            Self::Statistics => Encoding::Protobuf,
            Self::Token => {
                let mut rng = SmallRng::seed_from_u64(seed);
                let length = rng.random_range(43..=342);
                return out.extend(random_text(&mut rng, BASE64, length).bytes());
            }
        };
        let rng = &mut SmallRng::seed_from_u64(seed);
        RecordWriter::new(encoding, schema, out).write_record(|record| match self {
            Self::Inventory => inventory(record, rng),
            Self::Session => session(record, rng),
            Self::Match => match_state(record, rng),
            _ => statistics(record, rng),
        });
    }

    /// A record on its own. See [`Self::write`].
    pub fn generate(self, schema: u8, seed: u64) -> Vec<u8> {
        let mut record = Vec::new();
        self.write(schema, seed, &mut record);
        record
    }
}

const HEX: &[u8] = b"0123456789abcdef";
const BASE64: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const MATERIALS: &str = "iron steel bronze silver mithril obsidian oak leather dragon frost ember \
                         shadow royal ancient rusty elven";
const ITEMS: &str = "longsword dagger bow staff helmet gauntlets boots shield amulet ring potion \
                     scroll pickaxe cloak arrow ore ingot key lantern chestplate";
const REGIONS: &str = "eu-west eu-central us-east us-west ap-northeast ap-southeast sa-east";

fn inventory(record: &mut RecordWriter<'_>, rng: &mut SmallRng) {
    record.text("playerId", &uuid(rng));
    record.number("updatedAt", unix_ms(rng));
    record.number("gold", up_to_bits(rng, 20));
    record.number("gems", up_to_bits(rng, 12));
    record.number("capacity", 20 + 10 * rng.random_range(0..6));
    record.list("items", rng.random_range(2..=8), |item| {
        item.text("instanceId", &uuid(rng));
        item.text("itemId", &format!("{}_{}", one_of(rng, MATERIALS), one_of(rng, ITEMS)));
        item.number("quantity", 1 + up_to_bits(rng, 6));
        item.number("durability", rng.random_range(1..=100));
        item.text(
            "rarity",
            one_of(rng, "common common common uncommon uncommon rare epic legendary"),
        );
        item.number("level", rng.random_range(1..=60));
        item.flag("soulbound", rng.random_bool(0.2));
        item.text("acquiredAt", &timestamp(rng));
    });
}

fn session(record: &mut RecordWriter<'_>, rng: &mut SmallRng) {
    record.text("sessionId", &uuid(rng));
    record.text("playerId", &uuid(rng));
    record.text("displayName", &player_name(rng));
    record.text("accessToken", &random_text(rng, BASE64, 43));
    record.text("refreshToken", &random_text(rng, BASE64, 43));
    record.text("createdAt", &timestamp(rng));
    record.number("lastSeenAt", unix_ms(rng));
    record.text("ipAddress", &std::net::Ipv4Addr::from_bits(rng.random()).to_string());
    record.text("region", one_of(rng, REGIONS));
    record.text("locale", one_of(rng, "en-US en-US en-GB de-DE fr-FR pt-BR ja-JP ko-KR es-MX"));
    record.object("device", |device| {
        device.text("deviceId", &random_text(rng, HEX, 32));
        device.text("platform", one_of(rng, "windows android ios playstation xbox switch"));
        device.text("osVersion", &version(rng));
        device.text("clientVersion", &version(rng));
        device.flag("pushEnabled", rng.random());
    });
    record.list("entitlements", rng.random_range(1..=4), |entitlement| {
        let product = one_of(rng, "base_game season_pass starter_pack premium founders_edition");
        entitlement.text("product", product);
        entitlement.text("source", one_of(rng, "purchase purchase promotion gift"));
        entitlement.number("grantedAt", unix_ms(rng));
    });
    record.object("presence", |presence| {
        presence.text("status", one_of(rng, "online in_lobby in_match away"));
        presence.number("partySize", rng.random_range(1..=5));
        presence.number("latencyMs", 8 + up_to_bits(rng, 8));
    });
    record.object("settings", |settings| {
        for name in ["crossplayEnabled", "voiceChatEnabled", "showOnlineStatus", "allowInvites"] {
            settings.flag(name, rng.random_bool(0.7));
        }
    });
}

fn match_state(record: &mut RecordWriter<'_>, rng: &mut SmallRng) {
    record.text("matchId", &uuid(rng));
    record.text("mode", one_of(rng, "deathmatch capture_the_flag battle_royale ranked_duel"));
    record.text("region", one_of(rng, REGIONS));
    record.number("startedAt", unix_ms(rng));
    record.list("players", rng.random_range(2..=8), |player| {
        player.number("accountId", rng.random());
        player.text("displayName", &player_name(rng));
        player.text("team", one_of(rng, "red blue"));
        player.text("weapon", one_of(rng, ITEMS));
        for name in ["health", "armor", "kills", "deaths", "assists"] {
            player.number(name, up_to_bits(rng, 7));
        }
        player.number("score", up_to_bits(rng, 16));
        player.flag("connected", rng.random_bool(0.95));
    });
}

fn statistics(record: &mut RecordWriter<'_>, rng: &mut SmallRng) {
    record.text("playerId", &uuid(rng));
    record.list("seasons", rng.random_range(2..=12), |season| {
        season.text("mode", one_of(rng, "deathmatch capture_the_flag battle_royale ranked_duel"));
        season.number("lastPlayedAt", unix_ms(rng));
        for name in ["played", "won", "kills", "deaths", "rating", "secondsPlayed"] {
            season.number(name, up_to_bits(rng, 16));
        }
    });
}

/// One of the words of `choices`.
fn one_of(rng: &mut SmallRng, choices: &'static str) -> &'static str {
    let index = rng.random_range(0..choices.split(' ').count());
    choices.split(' ').nth(index).expect("the index is below the count")
}

/// A number whose length in bits is uniform, so that small ones are the most common.
fn up_to_bits(rng: &mut SmallRng, bits: u32) -> u64 {
    let bits = rng.random_range(0..=bits);
    rng.random_range(0..1 << bits)
}

fn random_text(rng: &mut SmallRng, alphabet: &[u8], length: usize) -> String {
    (0..length).map(|_| char::from(alphabet[rng.random_range(0..alphabet.len())])).collect()
}

fn uuid(rng: &mut SmallRng) -> String {
    let hex = format!("{:032x}", rng.random::<u128>());
    let variant = one_of(rng, "8 9 a b");
    format!(
        "{}-{}-4{}-{variant}{}-{}",
        &hex[..8],
        &hex[8..12],
        &hex[13..16],
        &hex[17..20],
        &hex[20..]
    )
}

fn player_name(rng: &mut SmallRng) -> String {
    let length = rng.random_range(5..=12);
    random_text(rng, &BASE64[26..62], length)
}

fn version(rng: &mut SmallRng) -> String {
    format!("{}.{}.{}", rng.random_range(10..18), rng.random_range(0..6), up_to_bits(rng, 4))
}

/// A moment within about a year.
fn unix_ms(rng: &mut SmallRng) -> u64 {
    1_767_225_600_000 + rng.random_range(0..1 << 35)
}

fn timestamp(rng: &mut SmallRng) -> String {
    let [month, day, hour, minute, second] =
        [1..13, 1..29, 0..24, 0..60, 0..60].map(|range| rng.random_range::<u8, _>(range));
    format!("2026-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_libraries_parse_the_records() {
        for seed in 0..100 {
            for shape in RecordShape::JSON {
                let record: serde_json::Value =
                    serde_json::from_slice(&shape.generate(0, seed)).unwrap();
                assert_eq!(record["playerId"].as_str().unwrap().len(), 36);
            }
            let record = RecordShape::Match.generate(0, seed);
            let mut unread = &record[..];
            let state = rmpv::decode::read_value(&mut unread).unwrap();
            assert!(unread.is_empty() && state["players"][1]["connected"].is_bool());
        }
    }

    #[test]
    fn another_schema_shares_no_name() {
        let names = |schema| {
            let record = RecordShape::Session.generate(schema, 1);
            let record: serde_json::Map<_, _> = serde_json::from_slice(&record).unwrap();
            record.into_iter().map(|(name, _)| name).collect::<Vec<_>>()
        };
        assert!(names(1).iter().all(|name| !names(0).contains(name)));
    }
}
