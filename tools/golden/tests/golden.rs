//! Pins the public formats. The private ones are pinned by tests named `golden_*` in their own crates.

use cluster::stored::version_1;
use cluster::{ClusterMap, FromNode, MapChange, ToNode};
use controller::{AdminReply, AdminRequest};
use serde::{Deserialize, Serialize};
use stripewell_golden::{check_stored, check_text, check_type, describe, hex};
use wire::{AddedField, AddedVariant, ProtocolVersion};

#[test]
fn golden_control_messages() {
    check_type::<FromNode>("node-to-controller");
    check_type::<ToNode>("controller-to-node");
    check_text("control-frame", |version| {
        let mut frame = Vec::new();
        wire::encode_frame(&"text", version, &mut frame).unwrap();
        hex(&frame) + "\n"
    });
}

#[test]
fn golden_admin_messages() {
    check_type::<AdminRequest>("admin-request");
    check_type::<AdminReply>("admin-reply");
}

#[test]
fn golden_map_and_change() {
    check_type::<ClusterMap>("map");
    check_type::<MapChange>("map-change");
}

#[test]
fn golden_map_and_change_of_version_1_still_fit_the_frozen_types() {
    check_stored("map", &describe::<version_1::ClusterMap>(version_1::VERSION));
    check_stored("map-change", &describe::<version_1::MapChange>(version_1::VERSION));
}

/// The golden text, in `$version`, of a message that contains an enum with these variants.
macro_rules! golden_of {
    ($version:literal, $($variants:tt)*) => {{
        #[derive(Serialize, Deserialize)]
        enum Inner { $($variants)* }
        #[derive(Serialize, Deserialize)]
        enum Message { Empty, Nested(Vec<Option<Inner>>) }
        describe::<Message>(ProtocolVersion($version))
    }};
}

#[test]
fn golden_text_changes_with_any_change_of_layout() {
    let original = golden_of!(1, Ping, Pong, Range { from: u32, to: u32 });
    assert_ne!(original, golden_of!(1, Pong, Ping, Range { from: u32, to: u32 }));
    assert_ne!(original, golden_of!(1, Ping, Pong, Range { to: u32, from: u32 }));
    assert_ne!(original, golden_of!(1, Ping, Pong, Range { from: u32, to: u64 }));
    assert_ne!(original, golden_of!(1, Ping, Pong, Range { from: u32, to: u32 }, Added));
}

#[test]
fn golden_text_of_an_old_version_is_unchanged_by_marked_additions() {
    macro_rules! extended {
        ($version:literal) => {
            golden_of!(
                $version,
                Range {
                    #[serde(with = "AddedField::<2>")]
                    step: u8,
                    to: u32
                },
                #[serde(with = "AddedVariant::<2>")]
                Added(u8)
            )
        };
    }
    assert_eq!(extended!(1), golden_of!(1, Range { to: u32 }));
    assert!(extended!(2).contains("step: 1u8") && extended!(2).contains("Added(1u8)"));
}
