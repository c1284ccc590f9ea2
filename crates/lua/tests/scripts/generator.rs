//! Random scripts, from a grammar in which `$x` stands for one of the alternatives of `x`.

use fastrand::Rng;

/// The variables that the generated statements use. `log` is what the script returns.
const PRELUDE: &str = "
local log, a, b, c = {}, 1, 'two', 3.5
local function p(...) for i = 1, select('#', ...) do log[#log + 1] = show((select(i, ...))) end end
local function f(x, ...) p(x) return ... end
local t, fuel = {10, 20, 30, x = 'ex', y = {z = 5}}, 20
local function tag(name) return function(x, y) p(name, type(x), type(y)) return a end end
local meta = {__add = tag'+', __sub = tag'-', __mul = tag'*', __div = tag'/', __mod = tag'%',
  __pow = tag'^', __unm = tag'neg', __concat = tag'..', __eq = tag'==', __lt = tag'<',
  __call = tag'()', __index = tag'get', __newindex = tag'set'}
local m, n = setmetatable({}, meta), setmetatable({}, meta)
";

#[rustfmt::skip]
fn alternatives(symbol: char) -> &'static [&'static str] {
    // The first alternative of each is taken once the script is deep enough.
    match symbol {
        'B' => &["$S", "$S $S", "$S\n$S\n$S", "$S; $S"],
        'S' => &[
            "p($L)", "p($L)", "p(pcall(function(...) return $L end, $L))", "$T = $E", "$T, $T = $L",
            "p(pcall(function(...) $B end, $L))", "local $V = $E", "local $V, $V = $L", "local $V",
            "do $B end", "if $E then $B end", "if $E then $B elseif $E then $B else $B end",
            "for $V = $I, $I do $B end", "for $V = 3, 1, -1 do $B if $E then break end end",
            "for $V, $V in ipairs({$A, $A}) do $B end", "for $V, $V in pairs({k = $A}) do $B end",
            "while fuel > 0 do fuel = fuel - 1 $B if $E then break end end",
            "repeat fuel = fuel - 1 local $V = $E $B until fuel < 0 or $V",
            "do local u = {} for i = 1, 2 do local $V = i u[i] = function(...) $B return $V end end \
             p(u[1](), u[2](), u[1]()) end",
            "do local function g($V, $V, ...) $B return $L end p(g($L)) end",
            "do local o = {v = $A} function o:get($V, ...) return self.v, $L end p(o:get($L)) end",
            "do local u = {$N, $N, $N, $N} table.sort(u) table.insert(u, $J, $N) \
             p(table.remove(u, $I), table.concat(u, ',', $J)) end",
            "p(pcall(string.find, $W, $P, $I))", "p(pcall(string.match, $W, $P))",
            "p(pcall(string.gsub, $W, $P, $R))", "for x, y in ($W):gmatch($P) do p(x, y) end",
            "p(pcall(string.format, '<%$G$H$K>', $N))", "p(pcall(string.format, '%-4.2s%q', $W, $W))",
            "p(xpcall(function() error($A, $J - 1) end, f))",
        ],
        'L' => &["$A", "$E", "$E, $E", "$E, $E, $E"],
        'E' => &[
            "$A", "$A", "$A", "$N $O $N", "$E $O $E", "$E $O $E", "$E and $E", "$E or $E", "($E)",
            "not $E", "- $V", "#$W", "#t", "...", "f($L)", "t.x", "t.y.z", "t[f(0, $E)]", "t[ $A ]", "$V.x", "$V($L)",
            "({$L})[$J]", "({x = $E, [$J + 9] = $E; $L}).x", "select('#', $L)", "select($J, $L)",
            "type($E)", "tonumber($A)", "tonumber($W, 16)", "unpack(t, $I, $I)", "tostring($N)",
            "string.sub($W, $I, $I)", "string.byte($W, $I, $I)", "string.rep($W, $I)",
            "($W):upper():reverse()", "math.$M($N)", "math.$D($N, $N)",
            "(function(...) return $L end)($L)",
        ],
        'A' => &["$V", "$V", "$N", "$N", "$W", "nil", "true", "false", "m", "n"],
        'V' => &["a", "b", "c"],
        'T' => &["$V", "$V", "t.x", "t[$J + 10]", "t.y.z", "m.x", "$V.x"],
        'O' => &["+", "-", "*", "/", "%", "^", "..", "..", "==", "~=", "<", "<=", ">", ">="],
        'N' => &["1", "2", "7", "(-3)", "0.1", "2.5", "1e15", "123456.789", "1e-5", "0xff", "2^31"],
        'I' => &["1", "2", "3", "0", "-1", "-2", "5"],
        'J' => &["1", "2", "3"],
        'W' => &["'abc'", "''", "'10'", "' 0x1f '", "\"a(b)1 ]-\\n\"", "[[aab ab]]", "'1e2'", "'\\97\\t'"],
        'P' => &["'$Q'", "'$Q$Q'", "'$Q$Q$Q'", "'^$Q$Q'", "'$Q($Q)$Q'", "'($Q)$Q%1'"],
        'Q' => &["$C", "$C", "$C*", "$C+", "$C-", "$C?", "()", "%b()", "%f[%w]", "(", ")", "[", "\\36"],
        'C' => &["a", "b", ".", "%a", "%d", "%s", "%W", "%(", "[ab]", "[^a]", "[a-c%d]", "[]-]"],
        'R' => &["'-'", "'<%0>'", "'%1%2'", "'%%'", "f", "string.upper", "{a = 1, b = false}", "'x', 1"],
        'G' => &["", "-", "+", " ", "#", "0", "+0"],
        'H' => &["", "8", ".0", ".3", "12.5", ".17"],
        'K' => &["d", "x", "X", "o", "e", "E", "f", "g", "G", "s"],
        'M' => &["floor", "ceil", "abs", "sqrt", "modf", "frexp", "log10", "exp"],
        'D' => &["max", "min", "fmod", "pow", "atan2"],
        _ => panic!("no rule for {symbol}"),
    }
}

fn expand(template: &str, depth: usize, random: &mut Rng, out: &mut String) {
    let mut characters = template.chars();
    while let Some(character) = characters.next() {
        if character != '$' {
            out.push(character);
            continue;
        }
        let symbol = characters.next().expect("a symbol follows");
        let choices = alternatives(symbol);
        let must_end = depth > 5 && "BSLE".contains(symbol);
        expand(
            choices[if must_end { 0 } else { random.usize(..choices.len()) }],
            depth + 1,
            random,
            out,
        );
    }
}

/// Some statements that can stand after [`PRELUDE`].
pub fn statements(random: &mut Rng) -> String {
    let mut out = String::new();
    expand("$B", 0, random, &mut out);
    out
}

pub fn script(statements: &str) -> String {
    format!(
        "{PRELUDE} p(pcall(function(...) {statements} end, 'v', 9)) return table.concat(log, ' ')"
    )
}

/// The text with a few bytes dropped, doubled or replaced.
pub fn mutate(text: &str, random: &mut Rng) -> Vec<u8> {
    const BYTES: &[u8] = b"()[]{}=,;.:'\"\\-\n ax1e#~";
    let mut bytes = text.as_bytes().to_vec();
    for _ in 0..random.usize(1..3) {
        let at = random.usize(..bytes.len());
        match random.u8(..3) {
            0 => drop(bytes.remove(at)),
            1 => bytes.insert(at, bytes[at]),
            _ => bytes[at] = BYTES[random.usize(..BYTES.len())],
        }
    }
    bytes
}
