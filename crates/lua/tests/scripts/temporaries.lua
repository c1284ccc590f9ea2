-- Each paragraph calls back into Lua from one place in Rust, with values that nothing else holds.
local Item = setmetatable({}, {__index = function() local found = {function(self) return self.count end} return found[1] end})
local function item(count) return setmetatable({count = count}, {__index = Item}) end
p(item(1):worth(), item(2):worth())

local function find() local found = {function(self) return rawget(self, 'count') end} return found[1] end
p(setmetatable({count = 3}, {__index = function() return find() end}):worth())

local function same(value) local other = {0} return value end
local function new(number)
  local function combine(a, b) local sum = a[1] + (b and b[1] or 0) a, b = nil return same({sum}) end
  local meta = {__add = combine, __sub = combine, __unm = combine, __concat = combine}
  meta.__call = function(self, other) return combine(self, other) end
  meta.__index = function(_, key) return same({key[1]}) end
  meta.__tostring = function(self) return same('number ' .. self[1]) end
  return setmetatable({number}, meta)
end
p((new(1) + new(2))[1], (-new(3))[1], (new(1) .. new(2) .. new(3))[1], new(4)(new(5))[1], new(6)[{7}][1], tostring(new(8)))

local meta = {__lt = function(a, b) local less = a[1] < b[1] a, b = {0}, {0} return less end}
meta.__eq = function(a, b) local same = a[1] == b[1] a, b = {0}, {0} return same end
local function new(number) return setmetatable({number}, meta) end
p(new(1) < new(2), new(1) <= new(2), new(1) >= new(2), new(1) == new(1))
local list = {new(3), new(1), new(4), new(2)}
table.sort(list) p(list[1][1], list[4][1])
table.sort(list, function(a, b) local more = a[1] > b[1] a, b = {0}, {0} return more end) p(list[1][1], list[4][1])

local kept = {}
setmetatable({}, {__newindex = function(_, key, value) key, value = {key[1]}, {value[1]} kept = {key, value} end})[{1}] = {2}
p(kept[1][1], kept[2][1])

p(table.foreach({[{1}] = {2}}, function(key, value) key = {key[1] + value[1]} return key end)[1])
table.foreachi({{1}, {2}}, function(_, value) value = {value[1]} p(value[1]) end)
p(('abc'):gsub('.', setmetatable({}, {__index = function(self, c) self = {c:upper()} return self[1] end})))
p(('abc'):gsub('.', function(c) return ({c .. c})[1] end))

p(select(2, pcall(function() error({1}) end))[1], select(2, xpcall(function() error({2}) end, function(e) return {e[1]} end))[1])
for word in ('a b'):gmatch('%a') do p(({word})[1]) end
for key, value in pairs({[{1}] = {2}}) do p(key[1], ({value[1]})[1]) end
