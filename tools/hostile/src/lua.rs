//! A grammar of hostile scripts.
//!
//! In the templates, `$s` stands for a string, `$p` for a pattern, `$f` for a format, `$j` for JSON,
//! `$m` for MessagePack, `$n` for a number, `$c` for a count, `$t` for a table, `$u` for a function, `$k` for a key and `$v`
//! for any value.

use std::collections::BTreeMap;

use crate::random::Random;
use crate::requests::{KEYS, Request, TAG};

const MAX_SOURCE_BYTES: usize = 64 << 10;
/// The most that `$c` stands for: enough to use up a script's limits, or little enough to cost nothing.
const LARGE_COUNT: usize = 2_000_000;
const SMALL_COUNT: usize = 2_000;

/// Lua 5.1's libraries and Redis's, and what other dialects add: a script may find any of them.
const FUNCTIONS: &str = "assert:vv error:vn getmetatable:v setmetatable:tt ipairs:t pairs:t next:tv \
    pcall:uv xpcall:uu rawequal:ss rawget:tv rawset:tvv rawlen:t select:nv tonumber:sn tonumber:s \
    tostring:v type:v unpack:t unpack:tn unpack:tn unpack:tnn loadstring:s load:u collectgarbage:s \
    getfenv:n setfenv:ut newproxy:v gcinfo: print:v require:s \
    string.byte:snn string.char:nn string.dump:u string.find:sp string.find:spn string.find:ssnv \
    string.format:fv string.format:fs string.format:fn string.gmatch:sp string.gsub:sps \
    string.gsub:sps string.gsub:spt string.gsub:spu string.len:s string.lower:s string.upper:s \
    string.match:sp string.match:spn string.rep:sn string.rep:sc string.reverse:s string.sub:snn \
    string.split:ss string.pack:fs string.unpack:fs \
    table.concat:t table.concat:ts table.concat:tsnn table.insert:tv table.insert:tnv \
    table.remove:t table.remove:tn table.remove:tn table.sort:t table.sort:tu table.sort:tu \
    table.maxn:t table.getn:t table.setn:tn table.foreach:tu table.foreachi:tu table.move:tnnn \
    table.create:nv table.find:tv table.clone:t table.clear:t table.unpack:tnn \
    math.random:nn math.randomseed:n math.fmod:nn math.pow:nn math.ldexp:nn math.frexp:n \
    math.floor:s math.max:nn math.modf:n math.sin:n \
    bit.tohex:nn bit.lshift:nn bit.arshift:nn bit.rol:nn bit.band:sn bit.bswap:n bit.tobit:s \
    cjson.encode:v cjson.encode:t cjson.encode:t cjson.decode:j cjson.decode:j cmsgpack.pack:t \
    cmsgpack.unpack:m \
    cmsgpack.unpack_one:mn cmsgpack.unpack_limit:mnn struct.unpack:fsn cjson.new: \
    cjson.encode_sparse_array:vnn cjson.encode_number_precision:n struct.pack:fsn struct.unpack:fs struct.size:f buffer.create:n utf8.len:s \
    coroutine.wrap:u os.clock: debug.traceback:s \
    redis.sha1hex:s redis.log:ns redis.error_reply:s redis.status_reply:s redis.setresp:n \
    redis.call:v redis.pcall:sv";

const STRINGS: &[&str] = &[
    "''",
    "('a'):rep($c)",
    "('a'):rep($c)",
    "('a'):rep(1e3):rep(12e3)",
    "('a'):rep($c)..'b'",
    "('%0'):rep($c)",
    "('\\0'):rep($c)",
    "('\\r\\n'):rep($c)",
    "('\\255\"'):rep($c)",
    "('9'):rep($c)",
    "(' '):rep($c)..'1'",
    "('('):rep($c)",
    "redis.call('get','{t}long')",
    "redis.call('get','{t}noise')",
    "(ARGV[1] or 'x')",
];
const PATTERNS: &[&str] = &[
    "''",
    "'.'",
    "'.-b'",
    "'.*.*.*.*b'",
    "'%b()'",
    "'(a*)%1%1b'",
    "'%f[b]'",
    "('a?'):rep($c)..('a'):rep($c)",
    "('a*'):rep($c)..'b'",
    "('(.-)'):rep(32)..'b'",
    "('()'):rep($c)",
    "'['..('b'):rep($c)..']'",
    "'[^'..('b-c'):rep($c)..']*b'",
    "('a'):rep($c)..'b'",
    "$s",
];
const FORMATS: &[&str] = &[
    "'%q'",
    "'%s'",
    "'%99.99f'",
    "'%c'",
    "'%d'",
    "'%x'",
    "'%-+ #099.99g'",
    "'%.2147483647s'",
    "('%%'):rep($c)",
    "'c2147483647'",
    "'i99999999999'",
    "('x'):rep($c)",
    "'!1073741824'..('xi32'):rep($c)",
    "('Bc0'):rep($c)",
    "('s'):rep($c)",
    "'c'..('0'):rep($c)",
];
const MESSAGE_PACK: &[&str] = &[
    "('\\145'):rep($c)",
    "('\\1'):rep($c)",
    "'\\221\\255\\255\\255\\255'..('\\144'):rep($c)",
    "'\\223\\255\\255\\255\\255'..('\\128'):rep($c)",
    "'\\219\\255\\255\\255\\255'",
    "cmsgpack.pack($t)",
    "$s",
];
const JSON: &[&str] = &[
    "('['):rep($c)",
    "('['):rep(999)..(']'):rep(999)",
    "('{\"a\":'):rep($c)",
    "'['..('[],'):rep($c)..'1]'",
    "'['..('1e308,'):rep($c)..'1]'",
    "'['..('{\"a\":null},'):rep($c)..'1]'",
    "'\"'..('\\\\u0000'):rep($c)..'\"'",
    "'0.'..('1'):rep($c)",
    "(ARGV[1] or '1')",
    "(ARGV[1] or '1')",
];
const NUMBERS: &str = "0 1 1 1 -1 2 16 36 255 7999 1e6 -1e6 -1e6 2^26 2^29 2^30 2^31-1 2^31-2 2^31 \
    -2^31 -2^31+1 2^32 2^53 2^63 -2^63 1e308 -1e308 1/0 -1/0 0/0 0.5 5e-324";
const TABLES: &[&str] = &[
    "{}",
    "ARGV",
    "_G",
    "string",
    "build(function(t) for i=1,$c do t[i]=i end end)",
    "build(function(t) for i=1,$c do t[i]=-i%7 end end)",
    "build(function(t) local v=$v for i=1,$c do t[i]=v end end)",
    "build(function(t) local v=$s for i=1,$c do t[i]=v end end)",
    "build(function(t) for i=1,$c do t[i..'']={} end end)",
    "{[$n]=1}",
    // These numbers collide in one hash function or another.
    "build(function(t) for i=1,$c do t[i*2^32]=1 t[i*65535*32767]=1 t[2^40+i/4096]=1 end end)",
    // This table is large but empty, so `next` has far to look.
    "build(function(t) for i=1,1e5 do t[-i]=1 end for i=1,1e5 do t[-i]=nil end end)",
    "build(function(t) for i=1,$c do t[1]={} t=t[1] end end)",
    "build(function(t) for i=1,60 do local u={} t[1],t[2],t=u,u,u end end)",
    "build(function(t) t[1],t[2],t.map,t.a=t,t,t,t end)",
    "build(function(t) for i=1,$c do t[i]={('a'):rep(99)..i} end setmetatable(t,{__mode='v'}) end)",
    "build(function(t) t.map=setmetatable({},{__mode='kv'}) for i=1,$c do t.map[{}]={i} end end)",
    "build(function(t) t.set=setmetatable({},{__mode='k'}) for i=1,$c do t.set[{i}]=true end end)",
    "build(function(t) local u=$u setmetatable(t,{__index=u,__newindex=u,__len=u,__call=u,__lt=u,\
     __le=u,__eq=u,__concat=u,__tostring=u,__gc=u,__iter=u}) end)",
    "build(function(t) setmetatable(t,{__index=t,__newindex=t,__call=t}) end)",
    "build(function(t) for i=1,$c do local u={} setmetatable(t,{__index=u}) t=u end end)",
    "{err=$v}",
    "{ok=$s}",
    "{map=$t}",
    "{set=$t}",
    "{double=$n}",
    "{$t,$t}",
];
const CALLBACKS: &[&str] = &[
    "rawequal",
    "rawequal",
    "type",
    "error",
    "pcall",
    "tostring",
    "math.randomseed",
    "string.rep",
    "table.sort",
    "cjson.encode",
    "function() end",
    "function() return true end",
    "function() return 2^31-1 end",
    "function() return $v end",
    "function() while true do end end",
    "function() error($v) end",
    "function(...) return redis.call('incr','{t}missing') end",
    "recurse",
    "function(...) local function f() return string.gsub('a','.',f) end return f() end",
    "function(...) local function f() return xpcall(f,f) end return f() end",
    "function(...) local function f(...) return f(1,...) end return f(...) end",
    "function(...) local function f() table.sort({1,2,3},f) end return f() end",
];
/// Operations on two values that have been made beforehand.
const OPERATIONS: &[(&str, &str)] = &[
    ("ss", "a<a"),
    ("ss", "a<=b"),
    ("ss", "a..b"),
    ("ss", "a..b..a..b..a..b..a..b"),
    ("ss", "a+b"),
    ("ss", "({})[a..'']"),
    ("sn", "a..b"),
    ("tv", "#a"),
    ("tv", "a[b]"),
    ("tv", "a(b)"),
    ("tv", "{unpack(a)}"),
    ("tv", "a"),
    ("tv", "a"),
    ("tv", "error(a)"),
    ("sv", "error(a)"),
    ("jn", "cjson.decode_max_depth(b) and cjson.decode(a)"),
    ("tn", "cjson.encode_max_depth(b) and cjson.encode_sparse_array(true,0) and cjson.encode(a)"),
    ("sv", "_G[a]"),
    ("uv", "a(b)"),
    ("sp", "build(function(t) for m in a:gmatch(b) do t[#t+1]=m end end)"),
    ("tv", "build(function(t) for k,v in pairs(a) do t[k]=v end end)"),
    ("sv", "build(function(t) while true do a=a..a end end)"),
    ("sv", "build(function(t) for i=1,1e9 do t[i]=a..i end end)"),
    ("vv", "build(function(t) for i=1,1e9 do t[i]=function() return i end end end)"),
    ("ks", "redis.call('set',a,b)"),
    ("ks", "redis.pcall('append',a,b)"),
    ("kv", "redis.pcall('get',a)"),
    ("kv", "redis.pcall('hgetall',a)"),
    ("kt", "redis.pcall('hmget',a,unpack(b))"),
    ("kn", "redis.pcall('hrandfield',a,b,'withvalues')"),
];
const DRIVERS: &[&str] = &[
    "return f()",
    "return f()",
    "return f()",
    "redis.setresp(3) return f()",
    "while true do f() end",
    "while true do pcall(f) end",
    "local t={} for i=1,1e9 do t[i]=f() end",
    "return xpcall(f,f)",
];
pub const PRELUDE: &str = "local function build(fill) local t={} fill(t) return t end \
    local function recurse(...) return 1+recurse(...) end local a,b,c,d ";

/// Sources that are hard to compile: a start, a part that is repeated with `@` as its number, a
/// middle, and a part that is repeated as often.
const SOURCES: &[[&str; 4]] = &[
    ["return ", "''or", "''", ""],
    ["local a return ", "a and ", "a", ""],
    ["local a return ", "a<a or ", "a", ""],
    ["local a return ", "a..", "a", ""],
    ["return ", "1+", "1", ""],
    ["return ", "(", "1", ")"],
    ["return ", "{", "1", "}"],
    ["return ", "not ", "1", ""],
    ["return ", "- ", "1", ""],
    ["return ", "2^", "1", ""],
    ["return ", "function() return ", "1", " end"],
    ["return {", "function()end,", "}", ""],
    ["return {", "@.5,", "}", ""],
    ["return {", "a@=1,", "}", ""],
    ["return _G", "._G", "", ""],
    ["local a return a", "()", "", ""],
    ["local a return a", ":a''", "", ""],
    ["local a if a then ", "elseif a then ", "end", ""],
    ["local a while a do ", "if a then break end ", "end", ""],
    ["local a repeat ", "if a then continue end ", "until a", ""],
    ["", "do ", "", "end "],
    ["", "for i=1,9 do ", "", "end "],
    ["", "local a@ ", "", ""],
    ["local a ", "a,", "a=1", ",1"],
    ["local a='aaaaaaaa' ", "local a=a..a..a..a ", "return a", ""],
    [
        "local function f(a) return a end ",
        "local function f(a) return f(f(a)) end ",
        "return f(1)",
        "",
    ],
    ["return ", "`{", "1", "}`"],
    ["local a:", "{", "a", "}"],
    ["return [", "=", "[", "]="],
    ["#!lua flags=", "no-writes,", "\nreturn 1", ""],
];

/// An `EVAL`, with arguments of up to about `most_bytes`.
pub fn eval(random: &mut Random, most_bytes: usize) -> Request {
    let driver = random.pick(DRIVERS);
    let is_long = random.one_in(6);
    let source = if is_long { long_source(random) } else { script(random, LARGE_COUNT, driver) };
    let request = eval_of(random, source);
    if !random.one_in(6) {
        return request;
    }
    let count = random.size(99_000.min(most_bytes / 48));
    let strings = colliding_strings(count, random.one_in(2));
    match random.below(3) {
        0 => request.with(format!("[\"{}\"]", strings.join("\",\""))),
        1 => request.with(format!("{{\"{}\":1}}", strings.join("\":1,\""))),
        _ => strings.into_iter().fold(request, Request::with),
    }
}

/// An `EVAL` that does one thing once, with values that are extreme but cheap to make.
pub fn quick_eval(random: &mut Random) -> Request {
    let source = script(random, SMALL_COUNT, "return f()");
    eval_of(random, source)
}

fn eval_of(random: &mut Random, source: String) -> Request {
    Request::of(random.word("EVAL EVAL EVAL_RO")).with(source).with("1").with(TAG)
}

pub fn long_source(random: &mut Random) -> String {
    let [start, opening, middle, closing] = random.pick(SOURCES);
    let part_bytes = opening.replace('@', "1234").len() + closing.len();
    let most = (MAX_SOURCE_BYTES - 100) / part_bytes;
    let count = if random.one_in(4) { random.size(most.min(190)) } else { random.size(most) };
    let openings: String = (0..count).map(|it| opening.replace('@', &it.to_string())).collect();
    [start, &openings, middle, &closing.repeat(count)].concat()
}

fn script(random: &mut Random, most_count: usize, driver: &str) -> String {
    let (kinds, expression) = if random.one_in(3) {
        let (kinds, operation) = random.pick(OPERATIONS);
        (kinds, operation.to_owned())
    } else {
        let (name, kinds) = random.word(FUNCTIONS).split_once(':').expect("each has a colon");
        (kinds, format!("{name}({})", ["a", "b", "c", "d"][..kinds.len()].join(",")))
    };
    let mut source = format!("{PRELUDE}local function f() return {expression} end ");
    for (name, kind) in ["a", "b", "c", "d"].into_iter().zip(kinds.chars()) {
        let kind = if random.one_in(12) { 'v' } else { kind };
        source += &format!("{name}={}; ", value(random, kind, most_count, 0));
    }
    source + driver
}

fn value(random: &mut Random, kind: char, most_count: usize, depth: usize) -> String {
    let template = match kind {
        'c' => {
            return random.size(if depth > 1 { most_count / 20 } else { most_count }).to_string();
        }
        'k' => return format!("'{}'", random.word(KEYS)),
        'n' => random.word(NUMBERS),
        _ if depth > 2 => "'a'",
        's' => random.pick(STRINGS),
        'p' => random.pick(PATTERNS),
        'f' => random.pick(FORMATS),
        'm' => random.pick(MESSAGE_PACK),
        'j' => random.pick(JSON),
        't' if random.one_in(4) => return sparse_table(random),
        't' => random.pick(TABLES),
        'u' => random.pick(CALLBACKS),
        _ => random.word("$s $s $n $t $t $u nil true cjson.null"),
    };
    let mut parts = template.split('$');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        text += &value(random, char::from(part.as_bytes()[0]), most_count, depth + 1);
        text += &part[1..];
    }
    text
}

/// A table with few members, whose length is up to nearly 2^31.
///
/// Lua finds a length by doubling an index from the end of the table's array, and then bisecting.
/// This has a member wherever that search looks. It is one constructor that ends in a call, since
/// anything else would round the array's size.
fn sparse_table(random: &mut Random) -> String {
    let start: u64 = random.pick(&[1, 3, 4095, 4095]);
    let bound = 1 << random.pick(&[20, 30, 31, 31]);
    let mut indexes: Vec<_> =
        (0..31).map(|shift| start << shift).filter(|it| 2 * it < bound).collect();
    let mut low = *indexes.last().expect("the start is below the bound");
    let high = 2 * low;
    while high - low > 1 {
        low = low.midpoint(high);
        indexes.push(low);
    }
    let members: String = indexes.iter().map(|index| format!("[{index}]=1,")).collect();
    format!("{{{members}('a'):rep({}):byte(1,-1)}}", start - 1)
}

/// Distinct strings that have one hash in Lua 5.1, which is not keyed.
///
/// That hash skips every other byte of a string of 32 to 63. It reads all of a shorter one, from its
/// end, as Luau does too. There, each pair of bytes is one of several that lead to the same state.
fn colliding_strings(count: usize, are_short: bool) -> Vec<String> {
    const PAIRS: usize = 15;
    if !are_short {
        let spread =
            |index: usize| format!("{index:016}").chars().flat_map(|it| [it, 'a']).collect();
        return (0..count).map(spread).collect();
    }
    let step =
        |hash: u32, byte: u8| hash ^ (hash << 5).wrapping_add(hash >> 2).wrapping_add(byte.into());
    let alphabet = || (b'#'..=b'~').filter(|&byte| byte != b'\\');
    let (mut hash, mut choices) = (2 * PAIRS as u32, Vec::new());
    for _ in 0..PAIRS {
        let mut by_state = BTreeMap::<u32, Vec<[u8; 2]>>::new();
        for pair in alphabet().flat_map(|first| alphabet().map(move |last| [first, last])) {
            by_state.entry(step(step(hash, pair[1]), pair[0])).or_default().push(pair);
        }
        let (state, pairs) =
            by_state.into_iter().max_by_key(|(_, it)| it.len()).expect("there are pairs");
        hash = state;
        choices.insert(0, pairs);
    }
    let string = |mut index: usize| {
        let pairs = choices.iter().flat_map(|pairs| {
            let pair = pairs[index % pairs.len()];
            index /= pairs.len();
            pair.map(char::from)
        });
        pairs.collect()
    };
    (0..count).map(string).collect()
}
