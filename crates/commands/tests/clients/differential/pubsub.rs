//! Subscriptions, messages and events of keys against Redis.

use std::os::unix::net::UnixStream;

use cluster::KeyEventFlags;
use resp::encode_request;
use stripewell_commands::{ClientId, PubSubAction, StepResult, TopicMatch, UserTable};
use testkit::raw_client::RawClient;

use super::sequences::with_valkey;
use super::{DifferentialPair, ROUNDS, pair_with_user};
use crate::requests::{LIST_TEMPLATES, RequestGenerator, STREAM_TEMPLATES, Words};

/// One more client of both servers, which may have subscriptions.
struct Listener {
    theirs: RawClient<UnixStream>,
    ours: ClientId,
    /// What we have sent to it, and what has yet to be compared.
    output: Vec<u8>,
}

impl Listener {
    fn new(pair: &mut DifferentialPair) -> Self {
        let ours = pair.ours.clients.open("10.1.1.3:3", 0);
        Self { theirs: RawClient::over(pair.redis.connect()), ours, output: Vec::new() }
    }

    /// Does the node's part for what the last request has published.
    fn deliver(&mut self, pair: &mut DifferentialPair) {
        let engine = &mut pair.ours.clients;
        for action in std::mem::take(engine.pubsub_actions()) {
            let PubSubAction::Publish(_, message) = action else { continue };
            let protocol = engine.protocol_for(self.ours, &message).unwrap();
            engine.subscriptions().match_channel(message.kind(), message.channel(), |reason, _| {
                let pattern = match reason {
                    TopicMatch::Pattern(name) => Some(&**name),
                    _ => None,
                };
                message.write(pattern, protocol, &mut self.output);
            });
        }
    }

    /// Sends a request and a `PING`, and returns all that has come from us and from Redis up to the answer.
    fn exchange(&mut self, pair: &mut DifferentialPair, words: &Words) -> [Vec<String>; 2] {
        self.exchange_all(pair, std::slice::from_ref(words))
    }

    fn exchange_all(
        &mut self,
        pair: &mut DifferentialPair,
        requests: &[Words],
    ) -> [Vec<String>; 2] {
        self.deliver(pair);
        let (ping, mut inputs) = (["ping", "the end"].map(Vec::from).into(), Vec::new());
        for words in requests.iter().chain([&ping]) {
            inputs.push(Vec::new());
            encode_request(inputs.last_mut().unwrap(), words);
        }
        for input in &inputs {
            let (engine, host) = (&mut pair.ours.clients, &mut pair.ours.host);
            let mut step = || engine.step(self.ours, input, host, &mut self.output);
            while !matches!(step(), StepResult::Answered { .. }) {}
            self.deliver(pair);
        }
        let show = |frame: &[u8]| frame.escape_ascii().to_string();
        let (mut ours, mut rest) = (Vec::new(), &std::mem::take(&mut self.output)[..]);
        while let Some((_, length)) = resp::RespReply::parse(rest).unwrap() {
            ours.push(show(&rest[..length]));
            rest = &rest[length..];
        }
        let mut theirs = vec![show(&self.theirs.exchange(&inputs.concat()).unwrap())];
        while !theirs.last().unwrap().contains("the end") {
            theirs.push(show(&self.theirs.exchange(b"").unwrap()));
        }
        [ours, theirs]
    }

    fn compare(&mut self, pair: &mut DifferentialPair, shape: &str) {
        let words = pair.requests.fill(shape);
        let mut frames = self.exchange(pair, &words);
        let request = words.join(&b' ').escape_ascii().to_string();
        // Redis goes over a client's topics, and over the patterns, in the order of a hash table.
        for frames in &mut frames {
            if words.len() == 1 && request.ends_with("unsubscribe") {
                let split =
                    |it: &String| it.rsplit_once(':').map(|it| [it.0, it.1].map(String::from));
                *frames = frames.iter().filter_map(split).flatten().collect();
                frames.sort();
            }
            let is_of_one_message = |one: &String, other: &String| {
                let tail = |it: &str| it.rsplitn(6, r"\r\n").take(5).collect::<String>();
                one.contains("pmessage") && other.contains("pmessage") && tail(one) == tail(other)
            };
            frames.chunk_by_mut(is_of_one_message).for_each(<[_]>::sort);
        }
        let [ours, theirs] = frames;
        assert_eq!(ours, theirs, "{}\nlistener> {request}", pair.recent.join("\n"));
    }
}

#[test]
fn subscriptions_and_messages_match_redis() {
    for protocol in [2, 3] {
        let mut pair = DifferentialPair::new(protocol);
        let mut listener = Listener::new(&mut pair);
        listener.compare(&mut pair, "select 0");
        for _ in 0..ROUNDS / 6 {
            let shape = pair.requests.pick(&[
                "publish $h $v",
                "publish $h $v",
                "spublish $k $v",
                "publish|spublish $k [$v]",
                "eval return(redis.call(unpack(ARGV))) 1 {a}0 publish|spublish {a}1|{a}2 $v",
                "eval return(redis.pcall(unpack(ARGV))) 0 publish|subscribe $h $v",
                "pubsub numsub|shardnumsub [$h|$k]",
                "pubsub numpat",
                "multi|exec|exec|exec",
                "incr {a}0",
            ]);
            pair.compare_shape(shape);
            if pair.requests.0.u8(..10) == 0 {
                pair.compare_shape("exec");
                pair.compare_unordered("pubsub channels|shardchannels $g");
            }
            let hello = format!("hello {protocol}");
            let shape = pair.requests.pick(&[
                "subscribe [$h|$k]",
                "subscribe $h",
                "psubscribe [$g]",
                "ssubscribe [$k]",
                "unsubscribe [$h|$k]",
                "punsubscribe [$g]",
                "sunsubscribe [{a}0|{a}1|{a}2]",
                "ping [$h]",
                "get|strlen {a}0",
                "client getname",
                "reset",
            ]);
            listener.compare(&mut pair, shape);
            if shape == "reset" {
                // The reply has the connection's id.
                listener.exchange(&mut pair, &hello.split(' ').map(Vec::from).collect());
            }
        }
    }
}

#[test]
fn events_of_keys_match_redis() {
    for letters in ["KEAnm", "Egx", "K$h", "Esz"] {
        compare_events(DifferentialPair::new(2), letters, RequestGenerator::any);
    }
}

#[test]
fn events_of_lists_and_streams_match_valkey() {
    for letters in ["KEAn", "El"] {
        compare_events(with_valkey(2), letters, |requests| match requests.0.u8(..40) {
            0 => requests.fill("del $k"),
            1 => requests.fill("zadd $k 1 a 2 b"),
            2..8 => {
                let shape = requests.pick(&[
                    "blpop|brpop|bzpopmin|bzpopmax {a}0 {a}1 {a}2 1",
                    "brpoplpush {a}0 {a}0|{a}1 1",
                ]);
                requests.fill(&format!("eval return(redis.pcall(unpack(ARGV))) 1 {{a}}0 {shape}"))
            }
            8..16 => requests.one_of(LIST_TEMPLATES),
            _ => requests.one_of(STREAM_TEMPLATES),
        });
    }
}

#[test]
fn fields_that_get_an_expiry_announce_what_valkey_does() {
    compare_events(with_valkey(2), "KA", |requests| {
        let shape = requests.pick(&[
            "hset {a}0 f 1 g 1",
            "hsetex {a}0 pxat 4102444800000 fields 1 f|g 1",
            "hsetex {a}0 keepttl fields 1 f|g 2",
            "hexpireat {a}0 1|4102444801 fields 1 f|g",
            "hgetex {a}0 pxat 1 fields 1 f|g",
        ]);
        requests.fill(shape)
    });
}

fn compare_events(
    mut pair: DifferentialPair,
    letters: &str,
    draw: fn(&mut RequestGenerator) -> Words,
) {
    pair.redis.exchange(1, format!("config set notify-keyspace-events {letters}\r\n").as_bytes());
    pair.ours.clients.set_key_event_flags(KeyEventFlags::parse(letters.as_bytes()).unwrap());
    let mut listener = Listener::new(&mut pair);
    listener.compare(&mut pair, "psubscribe __key*");
    for _ in 0..ROUNDS / 4 {
        let words = draw(&mut pair.requests);
        let [reply, _] = pair.both(0, &words);
        let ping = vec![b"ping".to_vec()];
        let [mut ours, mut theirs] = listener.exchange(&mut pair, &ping);
        // Expiry is the node's part. A write that looks a key up is no miss here, nor is a read that fails.
        let name = if words[0].starts_with(b"eval") { words.get(4) } else { words.first() };
        let table = pair.ours.send(&[&b"command"[..], b"info", name.map_or(b"x", |it| it)]);
        let reply = reply.escape_ascii().to_string();
        let has_failed = ["ERR", "WRONGTYPE"].iter().any(|code| reply.contains(code));
        let has_misses = table.contains("@read") && !has_failed;
        for events in [&mut ours, &mut theirs] {
            events.retain(|it| !it.contains("expired") && (has_misses || !it.contains("keymiss")));
        }
        assert_eq!(ours, theirs, "{}", pair.recent.join("\n"));
    }
}

#[test]
fn a_user_is_refused_the_channels_that_redis_refuses() {
    for rules in
        ["~* +@all", "~* &f[12] &{a}* +@all", "&f? +@pubsub (+@all &{a}1 ~*)", "allchannels +@all"]
    {
        let mut pair = pair_with_user(rules);
        let mut listener = Listener::new(&mut pair);
        listener.compare(&mut pair, "auth a x");
        for _ in 0..ROUNDS / 30 {
            let shape = pair.requests.pick(&[
                "publish|spublish $h|$k 1",
                "eval return(redis.pcall(unpack(ARGV))) 0 publish $h|$k 1",
                "pubsub numsub $h",
            ]);
            pair.compare_shape(shape);
            let shape = pair.requests.pick(&[
                "subscribe|unsubscribe $h|$k [$h]",
                "ssubscribe|sunsubscribe {a}0|{a}1",
                "psubscribe|punsubscribe f?|f1|*|{a}*",
            ]);
            listener.compare(&mut pair, shape);
        }
    }
}

#[test]
fn a_subscriber_is_closed_when_its_user_loses_the_channel() {
    let users = |rule| UserTable::new(Some(&format!("user default on nopass {rule} +@all")), &[]);
    let mut clients = crate::fixture::TestClients::with_users(users("&a &b").unwrap());
    clients.ask("subscribe a");
    clients.other_asks("subscribe b");
    clients.clients.set_users(users("&a").unwrap());
    assert_eq!([(); 2].map(|()| clients.clients.poll_killed()), [Some(clients.ids[1]), None]);
}

#[test]
fn subscriptions_in_transactions_and_with_replies_off_match_redis() {
    let mut pair = DifferentialPair::new(3);
    let mut listener = Listener::new(&mut pair);
    listener.exchange(&mut pair, &["hello", "3"].map(Vec::from).into());
    for script in [
        "multi;subscribe a;psubscribe b*;publish c 1;exec",
        "watch {a}0;incr {a}0;multi;unsubscribe a;subscribe c;exec;pubsub numsub a c",
        "multi;unsubscribe a;discard;multi;unsubscribe a;incr {a}0;exec;pubsub numsub a",
        "client reply off;incr {a}0;nothing;subscribe d;client reply skip;client reply on",
        "client reply skip;incr {a}0;incr {a}0;client reply now;client reply off;reset;get {a}0",
    ] {
        let requests = Vec::from_iter(script.split(';').map(|it| pair.requests.fill(it)));
        let [ours, theirs] = listener.exchange_all(&mut pair, &requests);
        assert_eq!(ours, theirs, "{script}");
    }
}
