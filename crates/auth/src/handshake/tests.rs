use super::*;

type HandshakeResult = Result<Option<AuthenticatedPeer>, HandshakeError>;

const SECRET: &[u8] = b"correct horse battery staple";

/// One end, with all that it has sent.
struct TestEndpoint {
    handshake: Handshake,
    sent: Vec<u8>,
    received: usize,
    outcome: HandshakeResult,
}

impl TestEndpoint {
    fn new(
        side: HandshakeSide,
        secret: &[u8],
        binding: &[u8],
        (oldest, newest): (u16, u16),
    ) -> Self {
        let secret = vec![ClusterSecret::new(secret)];
        let mut handshake =
            Handshake::new(side, ProcessRole::Node, &[ProcessRole::Node], secret, binding);
        handshake.versions = VersionRange::new(oldest, newest);
        handshake.address = Some(digest_of("node:1"));
        let mut sent = Vec::new();
        if side == HandshakeSide::Dialer {
            handshake.send_hello(&mut sent);
        }
        Self { handshake, sent, received: 0, outcome: Ok(None) }
    }

    fn honest(side: HandshakeSide) -> Self {
        Self::new(side, SECRET, b"", (1, 1))
    }

    /// Receives what is new in `bytes`, a byte at a time.
    fn receive(&mut self, bytes: &[u8]) {
        while self.outcome == Ok(None) && self.received < bytes.len() {
            let mut byte = &bytes[self.received..=self.received];
            self.outcome = self.handshake.handle_bytes(&mut byte, &mut self.sent);
            self.received += 1;
        }
    }
}

fn exchange(dialer: &mut TestEndpoint, listener: &mut TestEndpoint) -> [HandshakeResult; 2] {
    for _ in 0..2 {
        listener.receive(&dialer.sent);
        dialer.receive(&listener.sent);
    }
    [dialer.outcome, listener.outcome]
}

fn with_versions(dialer: (u16, u16), listener: (u16, u16)) -> [HandshakeResult; 2] {
    let mut dialer = TestEndpoint::new(HandshakeSide::Dialer, SECRET, b"", dialer);
    exchange(&mut dialer, &mut TestEndpoint::new(HandshakeSide::Listener, SECRET, b"", listener))
}

#[test]
fn the_highest_common_version_is_chosen() {
    let pass = Ok(Some(AuthenticatedPeer { role: ProcessRole::Node, version: ProtocolVersion(3) }));
    assert_eq!(with_versions((2, 3), (1, 5)), [pass; 2]);
    assert_eq!(with_versions((3, 4), (2, 3)), [pass; 2]);
}

#[test]
fn both_ends_learn_that_no_version_is_common() {
    let (old, new) = (VersionRange::new(1, 2), VersionRange::new(3, 4));
    let refused = |ours, theirs| Err(HandshakeError::Incompatible { ours, theirs });
    assert_eq!(with_versions((1, 2), (3, 4)), [refused(old, new), refused(new, old)]);
}

#[test]
fn a_dialer_with_another_secret_is_given_no_proof() {
    let mut listener = TestEndpoint::honest(HandshakeSide::Listener);
    let outcomes =
        exchange(&mut TestEndpoint::new(HandshakeSide::Dialer, b"", b"", (1, 1)), &mut listener);
    assert_eq!(outcomes, [Err(HandshakeError::WrongSecret); 2]);
    assert_eq!(listener.sent[HELLO_BYTES..], [DENIED]);
}

#[test]
fn a_recorded_handshake_opens_nothing() {
    let (mut dialer, mut listener) = (
        TestEndpoint::honest(HandshakeSide::Dialer),
        TestEndpoint::honest(HandshakeSide::Listener),
    );
    assert!(matches!(exchange(&mut dialer, &mut listener), [Ok(Some(_)), Ok(Some(_))]));
    for (side, recording) in
        [(HandshakeSide::Listener, dialer.sent), (HandshakeSide::Dialer, listener.sent)]
    {
        let mut victim = TestEndpoint::honest(side);
        victim.receive(&recording);
        assert_eq!(victim.outcome, Err(HandshakeError::WrongSecret));
    }
}

#[test]
fn a_dialer_is_not_fooled_by_its_own_proof() {
    let mut dialer = TestEndpoint::honest(HandshakeSide::Dialer);
    let mut echo = dialer.sent.clone();
    dialer.receive(&echo);
    echo.push(ADMITTED);
    echo.extend(&dialer.sent[HELLO_BYTES..]);
    dialer.receive(&echo);
    assert_eq!(dialer.outcome, Err(HandshakeError::WrongSecret));
}

#[test]
fn a_proof_cannot_be_relayed_between_tls_sessions() {
    let mut dialer = TestEndpoint::new(HandshakeSide::Dialer, SECRET, &[1; 32], (1, 1));
    let mut listener = TestEndpoint::new(HandshakeSide::Listener, SECRET, &[2; 32], (1, 1));
    assert_eq!(exchange(&mut dialer, &mut listener), [Err(HandshakeError::WrongSecret); 2]);
}

#[test]
fn a_connection_cannot_be_relayed_to_another_address() {
    let mut dialer = TestEndpoint::honest(HandshakeSide::Dialer);
    dialer.handshake.address = Some(digest_of("dead:1"));
    let outcomes = exchange(&mut dialer, &mut TestEndpoint::honest(HandshakeSide::Listener));
    assert_eq!(outcomes, [Err(HandshakeError::Misdirected); 2]);
}

#[test]
fn an_address_altered_on_the_way_is_noticed() {
    let (mut dialer, mut listener) = (
        TestEndpoint::honest(HandshakeSide::Dialer),
        TestEndpoint::honest(HandshakeSide::Listener),
    );
    dialer.handshake.address = Some(digest_of("dead:1"));
    listener.receive(&dialer.sent);
    dialer.receive(&listener.sent);
    dialer.sent[HELLO_BYTES + PROOF_BYTES..].copy_from_slice(digest_of("node:1").as_ref());
    assert_eq!(exchange(&mut dialer, &mut listener), [Err(HandshakeError::WrongSecret); 2]);
}

#[test]
fn a_version_lowered_on_the_way_is_noticed() {
    let mut dialer = TestEndpoint::new(HandshakeSide::Dialer, SECRET, b"", (1, 2));
    dialer.sent[MAGIC.len() + 2] = 1;
    let mut listener = TestEndpoint::new(HandshakeSide::Listener, SECRET, b"", (1, 2));
    assert_eq!(exchange(&mut dialer, &mut listener), [Err(HandshakeError::WrongSecret); 2]);
}

#[test]
fn what_follows_the_handshake_is_left_in_the_input() {
    let (mut dialer, mut listener) = (
        TestEndpoint::honest(HandshakeSide::Dialer),
        TestEndpoint::honest(HandshakeSide::Listener),
    );
    listener.receive(&dialer.sent);
    dialer.receive(&listener.sent);
    listener.receive(&dialer.sent);
    let input = [&listener.sent[HELLO_BYTES..], b"a delta"].concat();
    let mut input = &input[..];
    assert!(matches!(dialer.handshake.handle_bytes(&mut input, &mut Vec::new()), Ok(Some(_))));
    assert_eq!(input, b"a delta");
}

#[test]
fn garbage_is_refused_at_its_first_byte() {
    let mut listener = TestEndpoint::honest(HandshakeSide::Listener);
    listener.receive(b"*");
    assert_eq!((listener.outcome, listener.sent), (Err(HandshakeError::Garbage), vec![]));
}

#[test]
fn an_operator_is_rejected_at_a_peer_port() {
    let mut operator = TestEndpoint::honest(HandshakeSide::Dialer);
    operator.sent[MAGIC.len() + 4] = ProcessRole::Operator as u8;
    let [_, listener] = exchange(&mut operator, &mut TestEndpoint::honest(HandshakeSide::Listener));
    assert_eq!(listener, Err(HandshakeError::WrongRole(ProcessRole::Operator)));
}

#[test]
fn golden_handshake() {
    golden::check_text("handshake", |ProtocolVersion(version)| {
        let endpoint = |side, role, secret, address| {
            let mut endpoint = TestEndpoint::new(side, secret, b"binding", (version, version));
            let handshake = &mut endpoint.handshake;
            (handshake.role, handshake.nonce) = (role, [side as u8; 32]);
            handshake.accepted_roles =
                &[ProcessRole::Node, ProcessRole::Controller, ProcessRole::Operator];
            handshake.address = Some(digest_of(address));
            if side == HandshakeSide::Dialer {
                (handshake.transcript, endpoint.sent) = (b"binding".to_vec(), Vec::new());
                handshake.send_hello(&mut endpoint.sent);
            }
            endpoint
        };
        let cases = [
            ("admitted", ProcessRole::Operator, SECRET, "here:1"),
            ("denied", ProcessRole::Node, b"wrong", "here:1"),
            ("misdirected", ProcessRole::Node, SECRET, "there:1"),
        ];
        let texts = cases.map(|(name, role, secret, address)| {
            let mut dialer = endpoint(HandshakeSide::Dialer, role, secret, address);
            let mut listener =
                endpoint(HandshakeSide::Listener, ProcessRole::Controller, SECRET, "here:1");
            _ = exchange(&mut dialer, &mut listener);
            let [dialer_sent, listener_sent, seed] =
                [&dialer.sent, &listener.sent, dialer.handshake.session_seed().as_ref()]
                    .map(golden::hex);
            format!("{name}\ndialer {dialer_sent}\nlistener {listener_sent}\nsession seed {seed}\n")
        });
        texts.join("\n")
    });
}
