-- Paragraphs that the random scripts do not cover. `p` records its arguments.
p(#{1, nil, 3}, #{1, 2, nil}, #{nil}, #{n = 1}, #{f(0, nil, nil, 3)}, unpack({1, nil, 3}))

local u = {} for i = 5, 1, -1 do u[i] = i end p(#u, table.concat(u), table.getn(u), table.maxn({[7.5] = 1}))
for k, v in pairs(u) do p(k, v) u[k] = nil end p(next(u), #u)

local u = {} for i = 1, 100 do u['k' .. i] = i end
local sum = 0 for k, v in pairs(u) do u[k] = nil sum = sum + v end p(sum, next(u))

local u = {} u[0] = 'zero' u[1.5] = 'half' u[true] = 'yes' u[p] = 'p' u[2^53] = 'far' u[type] = 'type'
p(u[0 * -1], u[3 / 2], u[true], u[p], u[2^53], u[type], u[false], u[nil], u[0 / 0])
p(pcall(function() u[nil] = 1 end)) p(pcall(function() u[0 / 0] = 1 end))

local u = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28,
  29, 30, 31, 32, x = 0, 33, 34, f(0, 35, 36)} p(#u, u[32], u[33], u[36])

local u = {} for i = 1, 500 do u[i] = i * 7919 % 1009 end
table.sort(u, function(x, y) return x > y end) p(table.concat(u, ' '))
local words = {'pear', 'Fig', 'apple', ''} table.sort(words) p(unpack(words))

p(table.foreachi({5, 6, 7}, function(i, v) if v == 6 then return i end end), table.foreach({x = 1}, f))
p(pcall(table.concat, {1, {}})) p(pcall(table.insert, {}, 1, 2, 3)) p(table.remove({}), table.remove({1}, 5))

local function count(n) if n == 0 then return 'done' end return count(n - 1) end p(count(100000))
local function depth(n) if n == 0 then return 0 end return 1 + depth(n - 1) end p(depth(10000))

local function counter() local n = 0 return function() n = n + 1 return n end, function() return n end end
local up, get = counter() up() up() p(get(), counter()())

local kept p(pcall(function() local x = 5 kept = function() x = x + 1 return x end error('lost') end))
local overwrite, the, stack = 1, 2, 3 p(kept(), kept())

local i, u = 1, {} i, u[i] = i + 1, 20 p(i, u[1], u[2]) local x, y = 1, 2 x, y = y, x p(x, y)

local base = {greet = function(self) return 'hi ' .. self.name end} base.__index = base
local object = setmetatable({name = 'you'}, base) p(object:greet(), getmetatable(object) == base, rawget(object, 'greet'))
local store = {} local proxy = setmetatable({}, {__newindex = store, __metatable = 'locked', __tostring = function() return 'proxy' end})
proxy.x = 1 p(store.x, proxy.x, getmetatable(proxy), tostring(proxy), pcall(setmetatable, proxy, {}))

local function blame() error('yours', 2) end
p(pcall(function()
  blame()
end))
p(pcall(assert, false)) p(pcall(function() assert(nil, 'why') end)) p(assert(1, 2, 3)) p(select(-1, 1, 2))

p('\a\b\f\v\065\0651\
next', [==[
a]]b]=]c]==], "'\"", 1e2, .5, 3., 0xA, 1E-2) --[[ long
comment ]] p(1) --[= short

p(0.1 + 0.2, 1e15, 1e14, 123456789012345678, 1 / 0, -1 / 0, 10 / 2, 2^63, 1e100, 5e-324, -7 % 3, 7 % -3, -2^2, 2^3^2)
p(tonumber(('f'):rep(17), 16), tonumber(('z'):rep(40), 36), tonumber('-ff', 16), tonumber('-' .. ('f'):rep(17), 16), tonumber('-0', 2), tonumber('0x' .. ('f'):rep(17)))
p(tonumber('  12  '), tonumber('1e'), tonumber(''), tonumber('0x'), tonumber('- 1'), tonumber('z', 36), tonumber('8', 8), tonumber('+.5'))
p(math.ldexp(1, 1023), math.ldexp(3, -1074), math.frexp(5e-324), math.frexp(1 - 2^-53), math.huge, math.pi)

p(('%5s|%-5s|%c|%i|%u|%%|%.0f|%.0f|%d'):format('a', 'b', 65, 3.9, 4, 0.5, 1.5, 2^53))
p(pcall(string.format, '%y', 1)) p(pcall(string.format, '%123d', 1)) p(('%f %5g'):format(1 / 0, -1 / 0))
p(string.char(104, 105), ('abc'):len(), ('ABC'):lower(), ('a.b'):find('.', 1, true), ('abc'):find('', 10))

for offset = 4090, 4100 do
  local s = ('a'):rep(offset) .. 'needle' .. ('a'):rep(9000) .. 'b'
  p(s:find('needle'), s:find(('a'):rep(4200) .. 'b'), s:find('le' .. ('a'):rep(9001)), s:find('b', -1, true))
end

local n = 0 local function take() n = n + 1 return 10 end
n = n + take() p(n, (n) * take(), n - 1 + take(), n .. take(), n and take(), n, take(), n)
n = 9 p(n == take(), n < take() + 1, n >= take() + 2, next({[n] = take()}))

local at, out = 1, {} local first = out
local function read() at = at + 1 return at end
local function renew() out = {7} return 1 end
out[at] = read() p(out[1], out[2])
out[at], at = read(), 9 p(out[2], out[3], at)
at, out[at] = 20, read() p(out[9], out[10], at)
p(out[renew()]) out = first out.x = renew() p(first.x, out.x)
