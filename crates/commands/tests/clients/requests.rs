//! Random requests whose replies depend on neither luck nor the passing of time.

use fastrand::Rng;

pub type Words = Vec<Vec<u8>>;

/// In a shape, `$x` is drawn by [`RequestGenerator::draw`], `a|b` is a choice, and `[...]` comes 0 to 3 times.
#[rustfmt::skip]
pub const DATA_TEMPLATES: &[&str] = &[
    "get $k", "set $k $v", "set $k $v", "SET $k $v [nx|xx|get|keepttl|persist|GET]",
    "set $k $v [NX|xx|get] ex|px $t [keepttl|get]", "set $k $v exat|pxat $t [ex|exat $t]",
    "setnx $k $v", "setex|psetex $k $t $v", "getset $k $v", "getdel $k", "getex $k [persist|nx]",
    "getex $k ex|px|exat|pxat $t", "mget $k [$k]", "mset|msetnx $k $v [$k $v]", "strlen $k",
    "append $k $v", "getrange|substr $k $i $i", "setrange $k $n $v", "incr|decr $k",
    "incrby|decrby $k $i", "incrbyfloat $k $f", "set $k $f", "set $k $i",
    "lcs $k $k [len|idx|withmatchlen]", "lcs $k $k idx minmatchlen $n",
    "expire|pexpire|expireat|pexpireat $k $t [nx|xx|gt|lt]", "persist $k",
    "del|unlink|exists|touch $k [$k]", "type $k", "rename|renamenx $k $k", "copy $k $k [replace]",
    "copy $k $k db $n", "hset|hmset $k $h $v [$h $v]", "hset $k $h $v [$h $v] [$h $f] [$h $i]",
    "hset $k $h $v $x", "hsetnx $k $h $v", "hdel $k $h [$h]", "hget|hexists|hstrlen $k $h",
    "hmget $k $h [$h]", "hlen|hkeys|hvals|hgetall $k", "hincrby $k $h $i", "hincrbyfloat $k $h $f",
    "hscan $k 0|7|x [match $g] [count $n]", "hrandfield $k 0|x|-9223372036854775808 [withvalues]",
    "ping [$v]", "echo $v",
    "setbit $k $b 0|1|1|2", "setbit $k $b 1", "getbit $k $b", "bitcount $k [$i|$n] [bit|BYTE]",
    "bitcount $k $r $r bit|byte", "bitpos $k 0|1|2 [$i|$n] [bit|byte]", "bitpos $k 0|1 $r $r bit|byte",
    "bitop and|OR|xor|not|nand $k $k [$k]", "bitfield|bitfield_ro $k [get $w $b]",
    "bitfield|bitfield_ro $k [set|incrby $w $b $u] [get $w $b]",
    // If every write fails, Redis lengthens the string and yet breaks no watch. So the first never does.
    "bitfield $k incrby u8 0 1 overflow wrap|sat|fail|x set|incrby $w $b $u [incrby $w $b $u] get $w $b",
    "sadd|sadd|srem $k $m [$m]", "scard $k", "sismember $k $m", "smismember $k $m [$m]", "smove $k $k $m",
    "sinterstore|sunionstore|sdiffstore $k $k [$k]", "sintercard $K [limit $n]",
    "zadd $k $s $m [$s $m]", "zadd $k $s $m $s $m [$s $m]", "zadd $k [nx|xx|gt|lt|ch|INCR] $s $m [$s $m]",
    "zincrby $k $s $m", "zrem $k $m [$m]", "zcard $k", "zscore $k $m", "zmscore $k $m [$m]",
    "zrank|zrevrank $k $m", "zpopmin|zpopmax $k [$n]", "zmpop $K min|MAX|x [count $n]",
    "zrange|zrevrange $k $r|$i $r|$i [withscores|rev]", "zrange $k $r $r limit $n $n",
    "zrange $k $S $S byscore [rev|withscores|bylex] [limit $n $n]", "zcount $k $S $S",
    "zrangebyscore|zrevrangebyscore $k $S $S [withscores] [limit $n $n]",
    "zrangestore $k $k $r $r [rev|withscores]", "zrangestore $k $k $S $S byscore [rev] [limit $n $n]",
    "zremrangebyrank $k $r $r", "zremrangebyscore $k $S $S",
    "zunion|zinter|zdiff $K [withscores] [aggregate sum|min|MAX|x]", "zintercard $K [limit $n]",
    "zunion|zinter 2 $k $k weights $s $s [aggregate min|max] withscores",
    "zunionstore|zinterstore|zdiffstore $k $K [aggregate min|max]",
    "zunionstore|zinterstore $k 3 $k $k $k weights $s $s [$s]",
];

/// Their replies may be in any order.
#[rustfmt::skip]
pub const UNORDERED_TEMPLATES: &[&str] = &[
    "smembers $k", "sunion|sinter|sdiff $k [$k]", "spop|srandmember $k 0|5000|x|-9223372036854775808 [x]",
    "zrandmember $k 0|5000|x [withscores]", "sscan $k 0|x count 10000 [match $g]", "hgetall|hkeys|hvals $k",
    "hscan $k 0 count 10000 [match $g]", "hrandfield $k 5000 [withvalues]",
];

/// Ranges of names mean something only where all scores are equal, so these have a key of their own.
#[rustfmt::skip]
pub const NAME_RANGE_TEMPLATES: &[&str] = &[
    "zadd {a}names 7 $m [7 $m]", "zadd {a}names 7 $m 7 $m 7 $m", "zlexcount {a}names $l $l",
    "zrangebylex|zrevrangebylex {a}names $l $l [limit $n $n]", "zremrangebylex {a}names $l $l",
    "zrange {a}names $l $l bylex [rev|withscores] [limit $n $n]", "zrangestore $k {a}names $l $l bylex [rev]",
    "zscan {a}names 0 count 10000 [match $g]",
];

/// What Valkey 9 has and Redis 7.0 lacks, and the commands that must keep or clear a field's expiry.
#[rustfmt::skip]
pub const VALKEY_TEMPLATES: &[&str] = &[
    "hset $k $h $v [$h $i]", "hset $k $h $i", "hincrby $k $h $n", "hincrbyfloat $k $h 0.5", "hdel $k $h",
    "hsetnx $k $h $v", "hlen|type|del|persist $k", "hmget $k $h $h $h", "set $k $v", "rename $k $k",
    "copy $k $k replace", "hexpireat|hpexpireat $k $t [nx|xx|gt|lt] $F", "hexpireat|hpexpireat $k $t $F",
    "hexpire|hpexpire $k 0|-1|x|9223372036854775807 [xx|lt] $F", "hexpiretime|hpexpiretime $k $F",
    "hexpiretime|hpexpiretime $k $F", "hpersist|hgetdel $k $F", "hgetex $k [persist|keepttl] $F",
    "hgetex $k [exat|pxat $t] $F", "hgetex $k ex|px 0|-1 $F", "hsetex $k [fnx|fxx|nx|xx|keepttl] $P",
    "hsetex $k [fnx|fxx] exat|pxat $t [keepttl|persist] $P", "hsetex $k pxat $t $P",
    "zadd $k $n $m", "zrank|zrevrank $k $m [withscore|x]",
];

#[rustfmt::skip]
pub const LIST_TEMPLATES: &[&str] = &[
    "lpush|rpush|lpushx|rpushx $k $m [$m|$v]", "lpush|rpush $k $m $m $m", "lpop|rpop $k [$n]", "llen $k",
    "lindex $k $r|$i", "lrange $k $r|$i $r|$i", "lrange $k 0 -1", "lset $k $r|$n $m", "lrem $k $n|$i $m",
    "linsert $k before|AFTER|x $m $m", "ltrim $k $n|$i $r|-2", "lpos $k $m [rank $n|$i] [count|maxlen $n]",
    "lmove $k $k left|RIGHT|x left|right", "rpoplpush $k $k", "lmpop $K left|RIGHT|x [count $n]",
];

#[rustfmt::skip]
pub const STREAM_TEMPLATES: &[&str] = &[
    "xadd $k $N|$e $h $v [$h $i]", "xadd $k $N $h $v", "xadd $k [nomkstream] [maxlen|minid = $n] $N $h $v",
    "xlen $k", "xrange|xrevrange $k $E $E [count $n]", "xrange $k - +", "xdel $k $e [$e]",
    "xtrim $k maxlen|minid $n|$e|100 [limit $n]", "xsetid $k $e [entriesadded $n|1000] [maxdeletedid $e]",
    "xread [count $n] [noack] streams $k $e|$|>", "xread [count $n] streams $k $k $e $e|$",
    "xgroup create $k g|h $e|$|0 [mkstream] [entriesread $n]", "xgroup create $k g|h 0 mkstream",
    "xgroup setid $k g|h $e|$|- [entriesread $n]", "xgroup destroy $k h|i",
    "xgroup createconsumer|delconsumer $k g|h c|d|e", "xreadgroup group g|h c|d count $n streams $k >",
    "xreadgroup group g|h c|d [count $n] [noack] streams $k >|>|$e|$", "xreadgroup group g c streams $k $k >|0 >",
    "xack $k g|h $e [$e]", "xpending $k g|h", "xinfo groups $k",
    "xclaim $k g|h c|d|e 0|0|-1|9000000000000 $e [$e] [force|justid] [idle|retrycount|lastid $n]",
    "xautoclaim $k g|h c|d|e 0|0|9000000000000 $E [count $n] [justid]",
];

/// These may be sent only where no command blocks.
#[rustfmt::skip]
pub const BLOCKING_TEMPLATES: &[&str] = &[
    "blpop|brpop|bzpopmin|bzpopmax $k [$k] 0|0.5|1|-1|x|1e300", "brpoplpush $k $k 1|-1",
    "blmove $k $k left|right left|right|x 0|x", "blmpop 1|x $K left|right [count $n]",
    "bzmpop 1|-1 $K min|max [count $n]", "xread block 0|9|-1|x streams $k $|0",
    "xreadgroup group g c block 1 streams $k >",
];

/// These make collections large, or change many members at once.
#[rustfmt::skip]
pub const BULK_TEMPLATES: &[&str] = &[
    "sadd|sadd|sadd|srem|zrem|hdel $k $M", "zadd $k $Z", "zadd $k $Z", "hset $k $H",
];

#[rustfmt::skip]
const NODE_TEMPLATES: &[&str] = &[
    "cluster keyslot $v", "client setname $v", "client getname", "client|cluster|config|script $v",
    "nonesuch [$v]", "select $n", "unwatch", "readonly|readwrite", "command getkeys mset $k $v [$k $v]",
    "command getkeys get|ping|nonesuch [$k]", "config get appendonly|nonesuch", "auth $v [$v]",
    "script exists $v", "evalsha $v $n [$k]",
];

const FLOATS: &str = "0.1 0.2 1.5 -2.25 3e3 1e-5 1e17 1.23456789012345678e20 1e300 1e4932 -1e4932 1e5000 1e-5000 \
    1e-18 -1e-20 inf -inf nan 0x10 0x1.8p1 0x.8 .5 5. . +1 -0 1e 1e+2 --1 10.50 5.0e3 1_0 0.000000000000000005";
const INTEGERS: &str = "0 1 -1 2 -2 5 -7 100 -100 9223372036854775807 -9223372036854775807 \
    -9223372036854775808 9223372036854775808 007 +1 -0 1.0";
const SCORES: &str =
    "0 1 1 2 2 3 -1 -2 1.5 0.1 -0.25 1e10 1e-7 1e300 -1e300 inf -inf +inf 0x10 1234567890123";
const GLOBS: &str = r"* f* *1 f? ?? f[0-3] f[^12] f[3-1]* \f* f[\1] f[ *[a-]x]* *f*f* f\ [^";
const JUNK: &[&str] = &["", "junk", "-1", "0", " 1", "{a}9"];

/// The number is how many names of fields and members there are.
pub struct RequestGenerator(pub Rng, pub u16);

impl RequestGenerator {
    /// A command on keys, now and then malformed.
    pub fn data(&mut self) -> Words {
        self.one_of(DATA_TEMPLATES)
    }

    pub fn one_of(&mut self, templates: &[&str]) -> Words {
        let shape = self.pick(templates);
        let mut words = self.fill(shape);
        match self.0.u8(..40) {
            // Without its count, it picks at random.
            _ if shape.contains("rand") => {}
            // These take one more word here than in Redis 7.0.
            _ if shape.starts_with("zrank") => {}
            0 if words.len() > 1 => drop(words.pop()),
            1 => words.push(self.pick(JUNK).into()),
            2 if words.len() > 2 => {
                let index = self.0.usize(2..words.len());
                words[index] = self.pick(JUNK).into();
            }
            _ => {}
        }
        words
    }

    /// Any command that may be queued.
    pub fn any(&mut self) -> Words {
        match self.0.u8(..10) {
            0 => {
                let shape = self.pick(NODE_TEMPLATES);
                self.fill(shape)
            }
            1 | 2 => self.script(),
            _ => self.data(),
        }
    }

    /// A script that runs a data command, and returns its reply.
    fn script(&mut self) -> Words {
        let body = self.pick(&[
            "return redis.call(unpack(ARGV))",
            "return redis.pcall(unpack(ARGV))",
            "return {pcall(redis.call, unpack(ARGV))}",
            "redis.call('append', KEYS[1], 'x')\nlocal reply = redis.call(unpack(ARGV))\nreturn {type(reply), reply}",
        ]);
        let mut call = self.data();
        // Redis lets such a script stray into other slots.
        while call.get(1).is_none_or(|key| !key.starts_with(b"{a}")) || uses_other_slot(&call) {
            call = self.data();
        }
        let name = self.pick(&["eval", "eval", "eval", "eval_ro"]);
        [name, body, "1", "{a}0"].map(Vec::from).into_iter().chain(call).collect()
    }

    pub fn fill(&mut self, shape: &str) -> Words {
        let Some((before, rest)) = shape.split_once('[') else {
            return shape.split_whitespace().flat_map(|token| self.draw(token)).collect();
        };
        let (group, after) = rest.split_once(']').unwrap();
        let times = self.pick(&[0, 0, 1, 1, 2, 3]);
        self.fill(&format!("{before} {} {after}", format!("{group} ").repeat(times)))
    }

    fn draw(&mut self, token: &str) -> Words {
        let text = match token {
            "$k" if self.0.u8(..50) == 0 => "{b}0".to_owned(),
            "$k" => format!("{{a}}{}", self.0.u8(..6)),
            "$h" => format!("f{}", self.0.u16(..self.1)),
            // Every third name is long enough to be abbreviated among the scores. Others are
            // so long that some 200 names make a collection large.
            "$m" => match self.0.u16(..self.1) {
                number if number % 3 == 0 => format!("f{number:040}"),
                number if number % 6 == 1 => format!("f{number:0200}"),
                number => format!("f{number}"),
            },
            "$l" => {
                let name = String::from_utf8(self.draw("$m").remove(0)).unwrap();
                self.pick(&["[N", "(N", "[N", "(N", "-", "+", "[", "[f2", "N"]).replace('N', &name)
            }
            "$s" if self.0.u8(..40) == 0 => {
                self.pick_from("nan x 1e400 1e-400 1e-310 .5 5. 1e", ' ')
            }
            "$s" if self.0.bool() => self.pick_from(SCORES, ' '),
            "$s" => (self.0.i16(..) % self.1 as i16).to_string(),
            "$S" => {
                return vec![[self.pick(&["", "("]).into(), self.draw("$s").remove(0)].concat()];
            }
            "$K" if self.0.u8(..20) == 0 => return self.fill("0|-1|x|2|9 $k"),
            "$K" => return self.counted("", "$k ", 3),
            "$F" => return self.counted("fields", "$h ", 3),
            "$P" => return self.counted("fields", "$h $v ", 3),
            "$M" => return self.fill(&"$m ".repeat(150)),
            "$H" => return self.fill(&"$h $v ".repeat(150)),
            "$Z" => return self.fill(&"$r $m ".repeat(150)),
            "$v" => (0..self.pick(&[0, 1, 3, 8, 150]))
                .map(|_| self.pick(&['a', 'b', '1', ' ', '{', '}', '\n']))
                .collect(),
            "$x" => return self.fill(&"$h $v ".repeat(20)),
            "$n" => self.0.i8(-1..12).to_string(),
            "$e" if self.0.u8(..8) == 0 => {
                self.pick_from("0 3 9 11 0-0 1- -1 1-1-1 18446744073709551616", ' ')
            }
            "$e" => format!("{}-{}", self.0.u8(7..12), self.0.u8(..4)),
            "$N" => format!("{}-*", self.0.u8(7..13).min(11)),
            "$E" => {
                let id = String::from_utf8(self.draw("$e").remove(0)).unwrap();
                self.pick(&["N", "N", "(N", "-", "+", "(-"]).replace('N', &id)
            }
            "$r" => self.0.i8(-40..40).to_string(),
            "$b" if self.0.u8(..4) == 0 => self.pick_from("#0 #1 #3 # -1 2000 4294967296", ' '),
            "$b" => self.0.u8(..70).to_string(),
            "$w" => self.pick_from("u1 u4 u8 u13 u63 i1 i5 i8 i33 i64 u64 i0 I8", ' '),
            // Redis's own check for overflow overflows on numbers near the least.
            "$u" => (self.0.i64(i64::MIN / 2..) >> self.0.u8(..64)).to_string(),
            "$i" => self.pick_from(INTEGERS, ' '),
            "$f" if self.0.bool() => format!("{}e{}", self.0.i64(..), self.0.i8(-40..10)),
            "$f" => self.pick_from(FLOATS, ' '),
            "$g" => self.pick_from(GLOBS, ' '),
            "$t" if self.0.u8(..6) == 0 => {
                self.pick_from("0 -5 x 9223372036854775 9223372036854776", ' ')
            }
            // Distinct, and far from the present whether read as seconds or milliseconds, from now or not.
            "$t" => (self.pick(&[3_000_000_000, 3_000_000_000_000])
                + self.0.u64(..1_000_000) * 1_000_000)
                .to_string(),
            choices if choices.contains('|') => {
                let choice = self.pick_from(choices, '|');
                return self.draw(&choice);
            }
            word => word.to_owned(),
        };
        vec![text.into()]
    }

    /// A keyword, a count of up to `most`, and that many of `item`.
    fn counted(&mut self, keyword: &str, item: &str, most: usize) -> Words {
        let count = self.0.usize(1..=most);
        self.fill(&format!("{keyword} {count} {}", item.repeat(count)))
    }

    fn pick_from(&mut self, list: &str, separator: char) -> String {
        self.pick(&list.split(separator).collect::<Vec<_>>()).to_owned()
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.0.usize(..items.len())]
    }
}

fn uses_other_slot(call: &Words) -> bool {
    let is_junk = |word: &Vec<u8>| JUNK.iter().any(|junk| word == junk.as_bytes());
    call.iter().any(|word| word.starts_with(b"{b}") || is_junk(word))
}
