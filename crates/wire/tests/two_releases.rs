//! Two releases whose messages differ in a field and in a variant, as docs/testing.md has it.

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripewell_wire::{
    MalformedMessage, NotInVersion, ProtocolVersion, VersionRange, decode_frame, encode_frame,
    restrict,
};

mod old {
    use serde::{Deserialize, Serialize};

    pub const VERSIONS: super::VersionRange = super::VersionRange::new(1, 1);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        Lanes(Vec<Lane>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Lane {
        pub id: u16,
        pub bytes: u64,
    }
}

mod new {
    use serde::{Deserialize, Serialize};
    use stripewell_wire::{AddedField, AddedVariant};

    pub const VERSIONS: super::VersionRange = super::VersionRange::new(1, 2);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        Lanes(Vec<Lane>),
        #[serde(with = "AddedVariant::<2>")]
        Backup(String),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Lane {
        pub id: u16,
        #[serde(with = "AddedField::<2>")]
        pub backed_up_at: Option<u64>,
        pub bytes: u64,
    }
}

fn old_lanes() -> old::Message {
    old::Message::Lanes([1, 2].map(|id| old::Lane { id, bytes: 300 }).into())
}

fn new_lanes(backed_up_at: Option<u64>) -> new::Message {
    new::Message::Lanes([1, 2].map(|id| new::Lane { id, backed_up_at, bytes: 300 }).into())
}

fn send<T: DeserializeOwned>(message: &impl Serialize, version: ProtocolVersion) -> T {
    let mut bytes = Vec::new();
    encode_frame(message, version, &mut bytes).unwrap();
    decode_frame(&bytes, version).unwrap().unwrap().0
}

#[test]
fn an_old_and_a_new_release_talk_both_ways_without_the_added_field() {
    let version = old::VERSIONS.negotiate(new::VERSIONS).unwrap();
    assert_eq!(new::VERSIONS.negotiate(old::VERSIONS), Some(version));
    assert_eq!(send::<old::Message>(&new_lanes(Some(7)), version), old_lanes());
    assert_eq!(send::<new::Message>(&old_lanes(), version), new_lanes(None));
}

#[test]
fn two_new_releases_exchange_the_added_field_and_the_added_message() {
    let version = new::VERSIONS.negotiate(new::VERSIONS).unwrap();
    for message in [new_lanes(Some(7)), new::Message::Backup("now".into())] {
        assert_eq!(send::<new::Message>(&message, version), message);
    }
}

#[test]
fn an_added_message_is_refused_in_the_old_version_and_leaves_the_stream_intact() {
    let (version, mut stream) = (ProtocolVersion(1), Vec::new());
    let backup = new::Message::Backup("now".into());
    assert_eq!(encode_frame(&backup, version, &mut stream), Err(NotInVersion(version)));
    encode_frame(&new_lanes(None), version, &mut stream).unwrap();
    assert_eq!(decode_frame(&stream, version), Ok(Some((old_lanes(), stream.len()))));

    let empty_backup = [2, 0, 0, 0, 1, 0];
    assert_eq!(decode_frame::<new::Message>(&empty_backup, version), Err(MalformedMessage));
}

#[test]
fn a_value_restricted_to_the_old_version_loses_nothing_in_an_old_relay() {
    let version = ProtocolVersion(1);
    let restricted = restrict(&new_lanes(Some(7)), version).unwrap();
    let relayed: old::Message = send(&restricted, version);
    assert_eq!(send::<new::Message>(&relayed, version), restricted);
}

#[test]
fn releases_two_apart_have_no_version_in_common() {
    assert_eq!(old::VERSIONS.negotiate(VersionRange::new(2, 3)), None);
    assert_eq!(new::VERSIONS.negotiate(VersionRange::new(2, 3)), Some(ProtocolVersion(2)));
}
