//! Geospatial commands against Valkey.

use resp::RespReply;
use stripewell_commands::{CommandSettings, RequestLimits};

use super::{DifferentialPair, ROUNDS, parse};
use crate::fixture::TestClients;
use crate::host::SETTINGS;

/// Members crowd around each of these: a city, the origin, the date line and the ends of the grid.
const CENTRES: [(f64, f64); 6] =
    [(4.9, 52.4), (0.0, 0.0), (180.0, -17.0), (-180.0, 67.0), (30.0, 85.0), (-70.0, -81.0)];

/// In these, `@` is a point and `%` a length.
#[rustfmt::skip]
const TEMPLATES: &[&str] = &[
    "geoadd {a}0|{a}0|{a}1 [nx|xx|ch] @ $h @ $h",
    "geoadd {a}0 @ $h @ $h @ $h @ $h",
    "geopos|geohash {a}0|{a}1|{a}2 [$h]",
    "geodist {a}0|{a}2 $h $h [m|KM|ft|mi|yd]",
    "geosearch {a}0|{a}1|{a}2 fromlonlat @ byradius % m|km|mi [asc|desc] [withdist|withhash|withcoord] [count $n]",
    "geosearch {a}0 fromlonlat @ bybox % % m|km|ft [asc|desc] [withdist] [count $n any]",
    "geosearch {a}0|{a}2 frommember $h byradius % km [any|storedist|frommember|withcoord] [fromlonlat @]",
    "geosearchstore {a}stored {a}0|{a}2 fromlonlat @ bybox % % km [count $n] [storedist|storedist|withdist]",
    "georadius|georadius_ro {a}0|{a}2 @ % km [asc|withhash] [store|storedist {a}stored]",
    "georadiusbymember|georadiusbymember_ro {a}0|{a}2 $h % km|yd [desc|withdist] [store {a}stored]",
    "zrange {a}stored 0 -1",
    "geosearch {a}string frommember x byradius 1 m",
];

impl DifferentialPair {
    /// One of [`TEMPLATES`], with its points and lengths drawn.
    fn geo_shape(&mut self) -> String {
        let (template, (longitude, latitude)) =
            (self.requests.pick(TEMPLATES), self.requests.pick(&CENTRES));
        let random = &mut self.requests.0;
        let scale = |random: &mut fastrand::Rng| 10f64.powf(random.f64() * 5.0 - 3.0);
        let mut draw = |letter| match letter {
            '@' => {
                let [east, north] = [(); 2].map(|()| (random.f64() - 0.5) * scale(random));
                format!("{} {}", longitude + east, latitude + north)
            }
            '%' => (scale(random) * 300.0).to_string(),
            _ => letter.to_string(),
        };
        template.chars().map(&mut draw).collect()
    }
}

fn compare_geo(mut pair: DifferentialPair, rounds: usize) {
    pair.requests.1 = 400;
    pair.compare_shape("set {a}string x");
    let mut listed = 0;
    for _ in 0..rounds {
        let shape = pair.geo_shape();
        let words = pair.requests.one_of(&[&shape]);
        let [ours, theirs] = pair.both(0, &words);
        // Valkey's error also names `BYPOLYGON`.
        let names_shapes = ours.starts_with(b"-ERR exactly one of BY")
            && theirs.starts_with(b"-ERR exactly one of BY");
        assert!(
            ours == theirs || names_shapes,
            "{}\nours:   {}\nValkey: {}",
            pair.recent.join("\n"),
            ours.escape_ascii(),
            theirs.escape_ascii()
        );
        if let (b"geosearch", RespReply::Array(members)) = (&words[0][..], parse(&ours)) {
            listed += members.len();
        }
    }
    assert!(listed > rounds / 2, "the searches have found only {listed} members");
    pair.ours.check_lanes();
}

#[test]
fn geospatial_replies_match_valkey() {
    for protocol in [2, 3] {
        compare_geo(DifferentialPair::with_valkey(protocol), ROUNDS);
    }
}

#[test]
fn searches_that_run_on_a_fork_match_valkey() {
    let mut pair = DifferentialPair::with_valkey(2);
    pair.ours = TestClients::with(CommandSettings { limits: RequestLimits::MINIATURE, ..SETTINGS });
    compare_geo(pair, ROUNDS / 2);
}
