-- One script a line, each with the same reply as in Redis. KEYS is {'{a}0'} and ARGV is {'x', '10'}.
return {1, 2.9, -2.9, 'three', true, false, {4, {5}}, nil, 6}
return {KEYS[1], ARGV[1], ARGV[2] + 1, #KEYS, #ARGV, _VERSION}
return {1e30, 0/0, 2^53}
return
return print
return {ok = 'fine'}
return {err = 'CUSTOM trouble'}
return {err = 7, 'not an error'}
return {double = 3.5}
return {{double = 0.1}, {double = 1e100}, {double = 1/0}, {double = 12}, {double = 0}}
return {map = {a = 1}}
return {set = {a = true}}
return {redis.status_reply('A b'), redis.error_reply('oops'), redis.error_reply('MY oops'), redis.error_reply('-X y')}
return redis.error_reply(5)
return redis.sha1hex('') .. redis.sha1hex(ARGV[1])
redis.log(redis.LOG_DEBUG, 'hello') return redis.replicate_commands()
error('plain')
error({err = 'CODED trouble'})
error()
error(42)
local t return t.x
return 1 +
return nonesuch
leak = 1
redis.call = nil
string.rep = nil
return {pcall(error, 'x')}
return {pcall(error, {err = 'CODED x'})}
return {pcall(function(a, b) return a + b, 'more' end, 1, 2)}
return {xpcall(function() error('x') end, function(e) return 'handled ' .. e end)}
return redis.call()
return redis.call('get')
return redis.call('get', {})
return redis.call('multi')
return redis.call('eval', 'return 1', 0)
return redis.pcall('strlen')
redis.call('set', KEYS[1], 0.1) return redis.call('get', KEYS[1])
redis.call('set', KEYS[1], 1e15) return redis.call('incr', KEYS[1])
redis.call('set', KEYS[1], -1e21) return redis.call('get', KEYS[1])
redis.call('del', KEYS[1]) return {type(redis.call('get', KEYS[1])), redis.call('set', KEYS[1], 'v').ok}
redis.setresp(3) redis.call('del', KEYS[1]) return {type(redis.call('get', KEYS[1])), true, false}
redis.setresp(3) redis.call('hset', KEYS[1], 'f', 'v') return redis.call('hgetall', KEYS[1])
redis.setresp(3) redis.call('del', KEYS[1]) redis.call('sadd', KEYS[1], 'a') local all = redis.call('smembers', KEYS[1]) return {all, all.set.a}
redis.setresp(3) redis.call('del', KEYS[1]) return {redis.call('zincrby', KEYS[1], 0.1, 'a'), redis.call('zincrby', KEYS[1], '-inf', 'b'), redis.call('zscore', KEYS[1], 'a').double * 100, redis.call('zrange', KEYS[1], 0, -1, 'withscores')}
return cjson.encode({1, 'two', {three = 3.25}, true, cjson.null, {}, 1e20, 1/3})
return cjson.encode('a"b\\c/d\n\t\r\b\f\1\11\127\200')
return cjson.encode({[1] = 1, [3] = 3})
return cjson.encode({[0] = 1})
local t, members = cjson.decode('{"a":[1,2.5,null,{"b":"\\u00e9"}],"c":false,"d":-3e2}'), {} for k, v in pairs(t) do table.insert(members, cjson.encode({[k] = v})) end table.sort(members) return {members, #cjson.encode(t)}
return cjson.encode(cjson.decode('{"a":[1,2.5,null,{"b":"\\u00e9"}],"d":-3e2,"c":false}'))
return {(pcall(cjson.decode, '{')), (pcall(cjson.encode, {[100] = 1})), (pcall(cjson.encode, 0/0)), (pcall(cjson.encode, type))}
return {bit.band(255, 15, 6), bit.bor(1, 2), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.band(2^52 + 123, 0xfff), bit.tobit(-2^53 - 2), bit.tobit(2^70), bit.tobit(2.5)}
return {bit.arshift(-256, 4), bit.rol(1, 33), bit.ror(1, 1), bit.bswap(1), bit.tobit(2^32 + 5), bit.tohex(255), bit.tohex(255, -2)}
return {string.find('a.b', '.', 1, true), ('key:12'):match('(%a+):(%d+)'), (('abc'):gsub('%w', '%0%0')), ('x'):rep(3)}
local words = {} for word in ('one two'):gmatch('%S+') do table.insert(words, 1, word) end return words
local t = {3, 1, 2} table.sort(t) table.insert(t, 9) return {table.concat(t, ','), unpack(t, 2, 3)}
return {math.random(5, 5), math.floor(math.random()), math.max(1, 2), string.format('%5.2f', 1 / 3)}
return {xpcall(function() redis.call('strlen') end, function(e) return type(e) .. e.err end)}
return {pcall(redis.call, 'strlen')}
math.randomseed(42) return {math.random(1000), math.random(-5, 5), tostring(math.random())}
return {tostring(10 / 2), tostring(0.1 + 0.2), tostring(1e15), 2^53 .. '', table.getn(ARGV), string.format('%d', 3.5)}
return unpack({}, 0, 1e6)
return string.rep()
return {} .. 'x'
return ARGV[1] + 1
return ARGV[2] > 5
return redis.nonesuch()
return _G.nonesuch
function f() end
if true then
return 'unfinished
redis.setresp(4)
redis.set_repl(redis.REPL_ALL) return {redis.REPL_NONE, redis.REPL_AOF, redis.REPL_SLAVE, redis.REPL_REPLICA, redis.REPL_ALL}
redis.set_repl(4)
redis.set_repl()
return {getmetatable('').__index == string, getmetatable('') == getmetatable('x'), getmetatable('').__index.upper('a')}
math.randomseed(1) local wrong = 0 for i = 1, 500 do local x = math.random() * 10 ^ math.random(-30, 30) if cjson.decode(string.format('%.17g', x)) ~= x then wrong = wrong + 1 end end return wrong
local r = {} for i, s in ipairs{'1e999', '-inf', 'Infinity', 'nan', '+1', '007', '0x1F', '0x123456789abcdef0123456789abcdef0123456789', '1.', '-.5', '-0', '1E+2', '12345678901234567890', '1e-999'} do r[i] = tostring(cjson.decode(s)) end return r
return cjson.decode('["a\tb\n", "\255\254", "\\ud83d\\ude00\\u0000\\u00e9\\b\\f\\n\\r\\t\\/\\\\\\"", "", [], {}, [[1], 2]] \0x')
return cjson.decode('"' .. ('x'):rep(4096) .. '\\n' .. ('y'):rep(9000) .. '"')
local r = {} for i, s in ipairs{'', ' ', '{', '[', '[1,]', '[1 2]', '[1}', '{"a"}', '{"a":1,}', '{1:2}', '{"a":1]', '{"a":}', '1 "x"', '1e', '0x', '-', '+', '.5', 'nul', 'x', '[true null]', ':', '"a', '"a\\x"', '"\\u12"', '"\\ud83d"', '"\\ude00"', '"\\ud83d\\u0041"', '"a\0"', '\0a', '"\\'} do r[i] = select(2, pcall(cjson.decode, s)) end return r
return {type(cjson.decode(('['):rep(1000) .. (']'):rep(1000))), select(2, pcall(cjson.decode, ('['):rep(1001)))}
local r = {} for i, n in ipairs{0, 127, 128, 255, 256, 65535, 65536, 2^32 - 1, 2^32, 2^62, 2^63, -1, -32, -33, -128, -129, -32768, -32769, -2^31, -2^31 - 1, -2^63, 0.5, 0.1, 1e300, 1/0, -1/0} do local p = cmsgpack.pack(n) r[i] = {p, tostring(cmsgpack.unpack(p))} end return r
local r = {} for i, n in ipairs{0, 15, 16, 31, 32, 255, 256, 65536} do local t, m = {}, {} for j = 1, n do t[j], m[-j] = j, true end local s, a, b = cmsgpack.pack(('x'):rep(n)), cmsgpack.pack(t), cmsgpack.pack(m) r[i] = {redis.sha1hex(s .. a), #b, b:sub(1, 1), #cmsgpack.unpack(s), #cmsgpack.unpack(a), cmsgpack.unpack(b)[-n]} end return r
return cmsgpack.pack(nil, true, false, cjson.null, type, {a = {1, {b = 'c'}}}, {[2] = 1}, {[0] = 1}, {[1.5] = 1})
local t = {} t[3] = 'c' t[2] = 'b' t[1] = 'a' local u = {1, 2, 3} u[3] = nil return cmsgpack.pack(t, u)
local t = {} t[1] = t return cmsgpack.pack(t)
local p = cmsgpack.pack(1, 'two', {3}, 4) return {{cmsgpack.unpack(p)}, {cmsgpack.unpack_one(p)}, {cmsgpack.unpack_one(p, 7)}, {cmsgpack.unpack_one(p, 8)}, {cmsgpack.unpack_limit(p, 2, 1)}, {cmsgpack.unpack_limit(p, 0)}, {cmsgpack.unpack_limit(p, 0, 1)}, {cmsgpack.unpack('')}}
local r = {} for i, s in ipairs{'\205\1', '\146\1', '\193', '\196\1a', '\163ab', '\129\1', '\219\255\255\255\255', '\207\255\255\255\255\255\255\255\255'} do r[i] = tostring(select(2, pcall(function() return (cmsgpack.unpack(s)) end))) end return r
return cmsgpack.unpack_one('a', 2)
return (cmsgpack.pack())
return {struct.pack('>bBhHiIlLT', -1, 255, -2, 513, -3, 2^32 - 1, -2^40, 2^63, 7), struct.pack('<i3 I16 >i16 i0 fd', -2, 258, -2, 1, 0.1, -0.1), struct.pack('c3c0sx', 'abcd', 'ef', 'g'), struct.pack('!bdbhbi3!2bl', 1, 2, 3, 4, 5, 6, 7, 8), struct.pack('B\0B', 300.9, 2)}
local r = {struct.unpack('>bBhH<iIlL>i3fd', ('\255\1\130'):rep(20))} for i, n in ipairs(r) do r[i] = tostring(n) end return r
return {{struct.unpack('Bc0sxc2', '\2abcd\0\0efg')}, {struct.unpack('!4bi', 'xx\1\0\2\0\0\0', 3)}, {struct.unpack('', 'a')}, struct.size('!bdc5xi2'), struct.size('')}
local r = {} for i, a in ipairs{{'i', 'abc'}, {'s', 'abc'}, {'c0', 'a'}, {'bc0', '\255a'}, {'b', 'a', 0}, {'b', 'a', 9}, {'y', 'a'}, {'i33', 'a'}, {'!3', 'a'}, {'c9999999999', 'a'}} do r[i] = select(2, pcall(function() return (struct.unpack(unpack(a))) end)) end return r
return {select(2, pcall(function() struct.pack('c3', 'a') end)), select(2, pcall(function() struct.size('s') end)), select(2, pcall(function() struct.size('c0') end)), (pcall(struct.pack, 'b'))}
local j = cjson.new() return {{j.encode_sparse_array()}, j.encode_max_depth(), j.decode_max_depth(), j.encode_number_precision(), j.encode_keep_buffer(), tostring(j.encode_invalid_numbers()), j.decode_invalid_numbers(), j._NAME, j._VERSION, j.null == cjson.null}
cjson.encode_sparse_array(true) local r = {cjson.encode({[100] = 1}), (pcall(cjson.new().encode, {[100] = 1}))} cjson.encode_sparse_array('off') return r
local j = cjson.new() return {{j.encode_sparse_array(true, 1, 2)}, j.encode({[2] = 1}), j.encode({[3] = 1}), {j.encode_sparse_array(nil, 0)}, j.encode({[12] = 1}), cjson.encode({[3] = 1})}
local j = cjson.new() j.encode_number_precision(3) return j.encode({math.pi, 12345, {[0.12345] = 1}})
local j = cjson.new() return {j.encode_invalid_numbers(true), j.encode({0/0, 1/0, -1/0, 1}), j.encode_invalid_numbers('null'), j.encode({0/0, 1/0, 1})}
local j, r = cjson.new(), {} j.decode_invalid_numbers(false) for i, s in ipairs{'inf', '-inf', 'nan', '+1', '007', '-0x1F', '0', '-0.5', '1e3', 'x'} do r[i] = tostring(select(2, pcall(j.decode, s))) end return r
local j = cjson.new() j.encode_max_depth(2) j.decode_max_depth(2) return {j.encode({{}}), select(2, pcall(j.encode, {{{}}})), #j.decode('[[]]'), select(2, pcall(j.decode, '[[[]]]'))}
local j = cjson.new() j.decode_max_depth(2000) return type(j.decode(('['):rep(1500) .. (']'):rep(1500)))
local j = cjson.new() return {select(2, pcall(function() j.encode_number_precision(15) end)), select(2, pcall(function() j.encode_keep_buffer('null') end)), select(2, pcall(function() j.encode_max_depth(1, 2) end)), select(2, pcall(function() j.encode_sparse_array(true, -1) end))}
