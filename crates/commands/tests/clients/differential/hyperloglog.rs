//! HyperLogLogs have Redis's counts, and its very bytes.

use super::DifferentialPair;

impl DifferentialPair {
    pub(super) fn compare_line(&mut self, line: &str) {
        self.compare(0, &line.split_whitespace().map(Vec::from).collect());
    }
}

/// A count of one key writes to the string in Redis, so it is taken of a copy.
#[test]
fn hyperloglogs_match_redis_byte_for_byte_as_they_grow_and_merge() {
    let (mut pair, mut random) = (DifferentialPair::new(2), fastrand::Rng::with_seed(7));
    for _ in 0..3000 {
        let [one, other, third] = [(); 3].map(|()| format!("{{h}}{}", random.u8(..5)));
        let count = [0, 1, 1, 1, 3, 40, 300][random.usize(..7)];
        let elements = String::from_iter(
            (0..count).map(|_| format!(" e{}", random.u64(..) >> random.u8(..60))),
        );
        pair.compare_line(&match random.u8(..40) {
            0 => format!("del {one} {other} {third}"),
            1 => format!("pfmerge {one} {other} {third}"),
            2 => format!("pfmerge {one}"),
            3 => format!("pexpireat {one} 4102444800000"),
            4..8 => format!("pfcount {one} {other}"),
            _ => format!("pfadd {one}{elements}"),
        });
        for line in ["get KEY", "pexpiretime KEY", "copy KEY {h}copy replace", "pfcount {h}copy"] {
            pair.compare_line(&line.replace("KEY", &one));
        }
    }
}

#[test]
fn strings_that_are_no_sound_hyperloglogs_get_redis_s_errors() {
    let mut pair = DifferentialPair::new(2);
    let flaws = [
        "set {h}k text",
        "append {h}k more",
        "setrange {h}k 0 X",
        "setrange {h}k 4 x",
        "setrange {h}k 4 \0",
        "setrange {h}k 16 @",
        "sunionstore {h}k {h}set",
    ];
    pair.compare_line("sadd {h}set member");
    for flaw in flaws {
        for line in ["del {h}k", "pfadd {h}k a b c", flaw, "pfcount {h}k", "pfcount {h}k {h}none"] {
            pair.compare_line(line);
        }
        pair.compare_line("pfmerge {h}sum {h}k");
    }
}
