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
return cjson.encode({1, 'two', {three = 3.25}, true, cjson.null, {}, 1e20, 1/3})
return cjson.encode('a"b\\c/d\n\t\r\b\f\1\11\127\200')
return cjson.encode({[1] = 1, [3] = 3})
return cjson.encode({[0] = 1})
local t, members = cjson.decode('{"a":[1,2.5,null,{"b":"\\u00e9"}],"c":false,"d":-3e2}'), {} for k, v in pairs(t) do table.insert(members, cjson.encode({[k] = v})) end table.sort(members) return {members, #cjson.encode(t)}
return cjson.encode(cjson.decode('{"a":[1,2.5,null,{"b":"\\u00e9"}],"d":-3e2,"c":false}'))
return {(pcall(cjson.decode, '{')), (pcall(cjson.encode, {[100] = 1})), (pcall(cjson.encode, 0/0)), (pcall(cjson.encode, type))}
return {bit.band(255, 15, 6), bit.bor(1, 2), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28)}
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
