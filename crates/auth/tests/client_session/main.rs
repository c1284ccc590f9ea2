//! A client's session, against rustls at the other end.

mod any_input;

use std::io::{Read, Write};

use proptest::collection::vec;
use proptest::prelude::*;
use rustls::crypto::ring::ALL_CIPHER_SUITES;
use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::{ClientConnection, SignatureAlgorithm, SupportedCipherSuite};
use stripewell_auth::{ClientSession, InputState};

use self::any_input::{client_config, output_of, server_config};

struct Ends {
    client: ClientConnection,
    server: ClientSession,
    unsent: Vec<u8>,
    /// The plaintext that each end has got.
    at_server: Vec<u8>,
    at_client: Vec<u8>,
}

impl Ends {
    /// The client's first request is right behind its last message of the handshake.
    fn connect(suite: SupportedCipherSuite, piece_bytes: usize) -> Self {
        let config = client_config(suite).into();
        let mut ends = Self {
            client: ClientConnection::new(config, "node".try_into().unwrap()).unwrap(),
            server: ClientSession::new(server_config()).unwrap(),
            unsent: Vec::new(),
            at_server: Vec::new(),
            at_client: Vec::new(),
        };
        ends.client.set_buffer_limit(None);
        ends.client.writer().write_all(b"first").unwrap();
        for _ in 0..3 {
            ends.carry_to_server(piece_bytes);
            ends.flush();
        }
        assert!(!ends.server.is_handshaking());
        assert_eq!(std::mem::take(&mut ends.at_server), b"first");
        ends
    }

    fn carry_to_server(&mut self, piece_bytes: usize) -> Option<InputState> {
        let mut raw = output_of(&mut self.client);
        let receive = |piece| self.server.receive(piece, &mut self.at_server, &mut self.unsent);
        raw.chunks_mut(piece_bytes).map(receive).map(Result::unwrap).last()
    }

    fn carry_to_client(&mut self, mut raw: &[u8]) {
        while !raw.is_empty() {
            self.client.read_tls(&mut raw).unwrap();
            self.client.process_new_packets().unwrap();
            _ = self.client.reader().read_to_end(&mut self.at_client);
        }
    }

    fn flush(&mut self) {
        let unsent = std::mem::take(&mut self.unsent);
        self.carry_to_client(&unsent);
    }

    /// Sends to a socket that takes `room` bytes at a time.
    fn send(&mut self, mut plain: &[u8], room: usize) {
        while !plain.is_empty() {
            let mut wire = Vec::new();
            let write = |raw: &[u8]| wire.write(&raw[..room.min(raw.len())]);
            let taken = self.server.send(plain, &mut Vec::new(), &mut self.unsent, write).unwrap();
            assert!(self.unsent.len() < 9 << 10, "a stalled client holds one record at most");
            plain = &plain[taken..];
            self.carry_to_client(&wire);
            self.flush();
        }
    }
}

fn suites() -> Vec<SupportedCipherSuite> {
    let fits_key = |it: &_| {
        SupportedCipherSuite::usable_for_signature_algorithm(it, SignatureAlgorithm::ECDSA)
    };
    ALL_CIPHER_SUITES.iter().copied().filter(fits_key).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn both_streams_arrive_whole_through_short_reads_full_sockets_and_key_updates(
        suite in proptest::sample::select(suites()),
        piece_bytes in prop_oneof![1..20_usize, 1..40_000_usize],
        steps in vec((0..100_000_usize, prop_oneof![0..40_usize, 0..100_000_usize], any::<bool>()), 1..5),
    ) {
        let (mut ends, mut sent) = (Ends::connect(suite, piece_bytes), Vec::new());
        for (length, room, updates_keys) in steps {
            if updates_keys && suite.tls13().is_some() {
                ends.client.refresh_traffic_keys().unwrap();
            }
            let bytes = Vec::from_iter((0..length).map(|offset| (offset % 251) as u8));
            ends.client.writer().write_all(&bytes).unwrap();
            ends.carry_to_server(piece_bytes);
            ends.send(&bytes, room);
            sent.extend(bytes);
        }
        prop_assert!(ends.at_server == sent && ends.at_client == sent);

        ends.client.send_close_notify();
        prop_assert_eq!(ends.carry_to_server(piece_bytes), Some(InputState::Closed));
        // The client may still read.
        ends.send(b"last", 100);
        let Ends { mut client, server, mut unsent, .. } = ends;
        server.close(&mut unsent);
        client.read_tls(&mut &unsent[..]).unwrap();
        prop_assert!(client.process_new_packets().unwrap().peer_has_closed());
    }

    #[test]
    fn any_records_get_the_verdict_that_rustls_gives(script in vec(any::<u8>(), 0..80)) {
        any_input::check(&script);
    }
}

/// Sends one record, and returns how many reached the socket.
fn records_for_one_byte(ends: &mut Ends) -> usize {
    let mut wire = Vec::new();
    let write = |raw: &[u8]| wire.write(raw);
    ends.server.send(b"x", &mut Vec::new(), &mut ends.unsent, write).unwrap();
    ends.carry_to_client(&wire);
    ends.at_client.clear();
    wire.len() / 23
}

#[test]
fn a_request_for_a_new_key_is_answered_once_before_the_next_data() {
    let mut ends = Ends::connect(TLS13_AES_128_GCM_SHA256, 1000);
    ends.client.refresh_traffic_keys().unwrap();
    ends.carry_to_server(1000);
    assert!(ends.unsent.is_empty());
    assert_eq!([(); 2].map(|()| records_for_one_byte(&mut ends)), [2, 1]);
}

#[test]
fn a_key_is_replaced_before_it_has_sealed_too_many_records() {
    let mut ends = Ends::connect(TLS13_AES_128_GCM_SHA256, 1000);
    let with_update = (0..1 << 21).find(|_| records_for_one_byte(&mut ends) == 2);
    assert!(with_update.is_some());
    assert_eq!(records_for_one_byte(&mut ends), 1);
}
