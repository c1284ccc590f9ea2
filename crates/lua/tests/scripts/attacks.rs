//! Scripts that try to take a node's time, memory or stack.

/// Two strings of 2 MB that differ only at their ends.
const LONG: &str = "local a = ('a'):rep(2e6) local b, c, x = a .. 'b', a .. 'b' ";
/// In Lua 5.1, this table of thirty entries has a length of 2^29.
pub fn sparse_table() -> String {
    let entries: Vec<_> = (0..30).rev().map(|power| format!("[{}]=1", 1 << power)).collect();
    format!("local t = {{{}}} ", entries.join(","))
}

/// Each would run for minutes or more, or take gigabytes, if nothing stopped it.
pub const ENDLESS: &[&str] = &[
    "while true do end",
    "repeat until false",
    "for i = 1, 2, 0 do end for i = 2, 1, 0 do end",
    "local function f() return f() end f()",
    "for _ in math.random, 1, 1 do end for _ in rawequal, 1, 1 do end",
    "while true do pcall(function() while true do end end) end",
    "xpcall(function() while true do end end, function() while true do end end)",
    "xpcall(error, function() while true do end end)",
    "local _ = ('a'):rep(1e6):gsub('', ('%0'):rep(1e6))",
    "local _ = ('a'):rep(1e6):gsub('()', ('%1'):rep(1e6))",
    "local _ = ('a'):rep(1000):find('.-.-.-.-.-b')",
    "local _ = ('a'):rep(1e5):gsub('a*b', '')",
    "local _ = ('a'):rep(1e5):find('[' .. ('b'):rep(6e4) .. 'a]*c')",
    "local _ = ('('):rep(1e6):find('%b()')",
    "local _ = ('a'):rep(1e6):find('(a*)%1b')",
    "local _ = ('a'):rep(1e6):find('%f[' .. ('b'):rep(6e4) .. ']')",
    "local _ = ('a'):rep(1e9):len()",
    "local s = 'a' while true do s = s .. s end",
    "local t = {} while true do t[#t + 1] = 1 end",
    "local t = {} while true do t = {t} end",
    "local t = {} while true do t = {a = t, b = t} end",
    "local f while true do local g = f f = function() return g end end",
    "local t = {} for i = 1, 1e9 do t[-i] = i end",
    "local t = {} for i = 1, 1e9 do t[i * 2^32] = i t[{}] = i end",
    "local t = {} for i = 1, 1e9 do t[#t + 1] = 'a' .. i end",
    "local t, s = {}, ('a'):rep(1e4) while true do t[#t + 1] = s .. #t end",
    "local t = {} for i = 1, 50 do t = {t, t} end cjson.encode(t)",
    "local t = {} for i = 1, 50 do t[i] = t end cmsgpack.pack(t)",
    "cjson.encode_sparse_array(false, 0) cjson.encode({[2^40] = 1})",
    "cjson.decode_max_depth(1e9) cjson.decode(('['):rep(4e6))",
    "cmsgpack.unpack('\\221\\255\\255\\255\\255' .. ('\\144'):rep(4e6))",
    "local s = ('a'):rep(4e6) struct.pack('sssssssss', s, s, s, s, s, s, s, s, s)",
    "local t = {} while true do t[#t + 1] = cjson.new() end",
    "local t = {} for i = 1, 50 do t = {t, t} end do return t end",
    "local t = {} for i = 1, 50 do t = {map = {[t] = t}} end do return t end",
    "local s = ('a'):rep(4e6) do return {s, s, s, s, s, s, s, s, s} end",
    "local s = ('a'):rep(4e6) redis.call(s, s, s, s, s, s, s, s, s)",
    "local s = ('a'):rep(2e6) .. 'b' local function f() return s:gsub('b', f) end f()",
    "local t = cjson.decode('[' .. ('[],'):rep(1e6) .. '1]')",
];

/// Each repeats one slow statement for longer than a request may run.
pub fn repetitive() -> Vec<String> {
    let small_but_slow = [
        "(''):rep(1e9)",
        "tostring(1e-300 / 3)",
        "tostring(5e-324)",
        "('%99.99f'):format(1e308)",
        "('%.99e'):format(5e-324)",
        "math.fmod(1e308, 3e-308)",
        "math.sin(1e300)",
        "tonumber('2.2250738585072011360574097967091319759348195463516456480234261e-308')",
        "pcall(error)",
        "redis.error_reply('')",
        "pcall(string.rep)",
        "pcall(cjson.decode, '{')",
        "local function f() return 1 + f() end pcall(f)",
        "local function f() pcall(f) pcall(f) end f()",
    ];
    let statements = large_operations().into_iter().chain(small_but_slow.map(|it| ("", it)));
    let looped = statements.map(|(setup, it)| format!("{setup}while true do do {it} end end"));
    // An interpreter that looks at the clock only in loops and calls never looks during this one.
    let unrolled = format!("{LONG}{}", "x=a<b ".repeat(10_000));
    looped.chain([unrolled]).collect()
}

/// Statements that go over a long string or a large table, each after the code that makes one.
pub fn large_operations() -> Vec<(&'static str, &'static str)> {
    let list = "local t = {} for i = 1, 3e4 do t[i] = i * 7919 % 30011 end ";
    let emptied =
        "local t = {} for i = 1, 3e4 do t[-i] = 1 end for k in pairs(t) do t[k] = nil end ";
    let many = "local t = {('a'):rep(7999):byte(1, -1)} ";
    let spaces = "local s = (' '):rep(4e6) ";
    let digits = "local s = '0.' .. ('1'):rep(4e6) ";
    let groups: &[(&str, &[&str])] = &[
        (
            LONG,
            &[
                "x = a < b",
                "x = b == c",
                "x = rawequal(b, c)",
                "x = a .. b",
                "x = a:upper()",
                "x = a:reverse()",
                "x = a:sub(2)",
                "x = a:rep(2)",
                "x = b:find(c)",
                "x = b:find('b')",
                "x = a:match('.*')",
                "x = ({[b] = 1})[c]",
                "x = ('%q'):format(a)",
                "x = a:format()",
                "x = redis.sha1hex(a)",
                "x = cjson.encode(a)",
                "x = cmsgpack.pack(a)",
                "x = struct.pack('s', a)",
                "pcall(struct.unpack, 's', a)",
                "pcall(error, a)",
                "x = redis.error_reply(a)",
                "x = table.concat({a, b})",
                "table.sort({b, c, b, c})",
                "pcall(function() return _G[a] end)",
                "x = ('b'):gsub('b', a)",
                "redis.call(a)",
                "pcall(table.sort, {setmetatable({}, {__lt = b}), setmetatable({}, {__lt = c})})",
            ],
        ),
        ("local a, b = ('a'):rep(2e6), ('a'):rep(1e6) .. 'b' ", &["a:find(b, 1, true)"]),
        ("local a = ('ab'):rep(2e6) local b = ('ab'):rep(15) .. 'b' ", &["a:find(b, 1, true)"]),
        ("local s = ('%%'):rep(2e6) ", &["s:format()"]),
        ("local s = '\"' .. ('\\\\u00e9'):rep(6e5) .. '\"' ", &["cjson.decode(s)"]),
        ("local s = ('\\0'):rep(5e5) ", &["cjson.encode(s)"]),
        ("local s = '\\221\\0\\15\\0\\0' .. ('\\192'):rep(1e6) ", &["cmsgpack.unpack(s)"]),
        ("local s = 'c' .. ('0'):rep(4e6) .. '1' ", &["struct.size(s)"]),
        ("local s = ('x'):rep(1e6) ", &["struct.pack(s)", "struct.unpack(s, s)"]),
        (spaces, &["struct.size(s)", "tonumber(s)", "tonumber(s, 16)", "pcall(cjson.decode, s)"]),
        (digits, &["cjson.decode(s)"]),
        ("local s = '0.' .. ('1'):rep(6e4) ", &["local n = s + s", "for i = s, s do end"]),
        ("local s = ('z'):rep(6e4) ", &["tonumber(s, 36)"]),
        (
            list,
            &[
                "table.insert(t, 1, table.remove(t, 1))",
                "table.sort(t)",
                "table.sort(t, rawequal)",
                "table.maxn(t)",
                "table.concat(t)",
                "table.foreach(t, redis.log)",
                "table.foreachi(t, redis.log)",
                "cjson.encode(t)",
                "cmsgpack.pack(t)",
            ],
        ),
        (emptied, &["next(t)", "cjson.encode(t)", "t[{}] = 1 t[next(t)] = nil"]),
        (
            many,
            &[
                "unpack(t)",
                "select('#', unpack(t))",
                "math.max(unpack(t))",
                "string.char(unpack(t))",
                "redis.call(unpack(t))",
                "local u = {unpack(t)}",
            ],
        ),
    ];
    groups
        .iter()
        .flat_map(|(setup, statements)| statements.iter().map(|it| (*setup, *it)))
        .collect()
}

/// Texts of up to 64 KiB that are slow to compile, or large once compiled, or deep.
pub fn hard_to_compile() -> Vec<String> {
    let fill = |start: &str, piece: &str, end: &str| {
        let room = (64 << 10) - start.len() - end.len();
        format!("{start}{}{end}", piece.repeat(room / piece.len()))
    };
    let nest = |open: &str, middle: &str, close: &str| {
        let depth = 60_000 / (open.len() + close.len());
        format!("{}{middle}{}", open.repeat(depth), close.repeat(depth))
    };
    let scopes = format!("local {}a local function f() ", "a,".repeat(190)).repeat(90);
    vec![
        fill("return ", "''or", "''"),
        fill("local a = 1 return ", "a+", "a"),
        fill("return ", "1+", "1"),
        fill("return {", "1,", "}"),
        fill("local f f", "()", ""),
        fill("local t return t", ".t", ""),
        fill("return {", "function()end,", "}"),
        fill("if x then ", "elseif x then ", "end"),
        fill("while x do ", "do break end ", "end"),
        fill("return [==[", "]=", "]==]"),
        fill("local ", "a,", "a"),
        fill("local a ", "a,", "a=1"),
        fill("return ", "'a'..", "'a'"),
        fill("return ", "2^", "2"),
        fill("return ", "- ", "1"),
        fill(&format!("{scopes} return "), "x+", &format!("x {}", "end ".repeat(90))),
        nest("do ", "", "end "),
        format!("return {}", nest("(", "1", ")")),
        format!("return {}", nest("{", "", "}")),
        format!("return {}", nest("f{", "", "}")),
        format!("return {}", nest("function() return ", "", " end")),
    ]
}

/// Each goes on, most of them by recursing through Rust, until it meets a limit.
pub const RECURSIVE: &[&str] = &[
    "local function f() return 1 + f() end f()",
    "local function f(...) return 1 + f(1, ...) end f()",
    "local function f() assert(pcall(f)) end f()",
    "local function f() local _ = ('a'):gsub('.', f) end f()",
    "local function f() local _ = ('a'):rep(199):find(('a?'):rep(199)) table.sort({1, 2}, f) end f()",
    "local s = ('['):rep(127) .. (']'):rep(127) \
     local function f() pcall(cjson.encode, cjson.decode(s)) table.foreach({1}, f) end f()",
    "return setmetatable({}, {__index = function(t, k) return t[k] + 1 end}).x",
    "local t = {} return setmetatable(t, {__index = t}).x",
    "local t = {} setmetatable(t, {__newindex = t}).x = 1",
    "local t = {} setmetatable(t, {__call = t})()",
    "setmetatable({}, {__call = pcall})() error('returned')",
    "return tostring(setmetatable({}, {__tostring = tostring}))",
    "return setmetatable({}, {__concat = function(a, b) return a .. b end}) .. 'a'",
    "return ('a'):rep(1e5):match(('a?'):rep(1e5))",
    "return ('a'):find('[' .. ('b'):rep(4e6) .. ']')",
    "return cjson.decode(('['):rep(1e5))",
    "return cmsgpack.unpack(('\\145'):rep(1e5))",
    "local function f() pcall(cmsgpack.unpack, ('\\145'):rep(200)) table.foreach({1}, f) end f()",
    "return cmsgpack.unpack(('\\1'):rep(1e5))",
    "return struct.unpack(('i0'):rep(1e5), '')",
    "local t = {} t[1] = t return cjson.encode(t)",
];
