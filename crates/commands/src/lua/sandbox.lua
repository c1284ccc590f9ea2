-- All that a script can reach. Returns the scripts' environment, and the function that runs one.
--
-- A script can change none of it, so nothing passes from one script to the next. And no function
-- here runs for long unseen: the hook counts only Lua's instructions, so C's loops are paid first.

local native = ...
local spend, rehearse, catch = native.spend, native.rehearse, native.catch
local error, pcall, rawset, tonumber, type = error, pcall, rawset, tonumber, type
local insert, sort, rep, floor = table.insert, table.sort, string.rep, math.floor

local READ_ONLY = "Attempt to modify a readonly table"
local frozen = {}

local function freeze(contents)
  local view = setmetatable({}, {
    __index = contents,
    __newindex = function() error(READ_ONLY, 2) end,
    __metatable = false,
  })
  frozen[view] = true
  return view
end

-- C keeps indexes in 32 bits, and both loops and overflows on those near the ends.
local function check_index(index)
  index = tonumber(index)
  if index and not (-2^20 < index and index < 2^30) then error("index out of range", 3) end
end

for _, name in ipairs { "find", "match", "gmatch", "gsub" } do
  local unguarded = string[name]
  string[name] = function(subject, pattern, ...)
    rehearse(name, subject, pattern, ...)
    return unguarded(subject, pattern, ...)
  end
end

for _, name in ipairs { "upper", "lower", "reverse" } do
  local unguarded = string[name]
  string[name] = function(text)
    if type(text) == "string" and #text > 256 then spend(#text) end
    return unguarded(text)
  end
end

function string.rep(text, count)
  check_index(count)
  if text == "" then return "" end
  spend((tonumber(count) or 0) / 4)
  return rep(text, count)
end

string.dump, string.gfind = nil, nil
getmetatable("").__metatable = false

function table.insert(list, ...)
  if frozen[list] then error(READ_ONLY, 2) end
  if select("#", ...) == 2 then
    check_index((...))
    spend((#list - (tonumber((...)) or 0)) / 4)
  end
  return insert(list, ...)
end

local function less(a, b) return a < b end

function table.sort(list, before)
  return sort(list, before or less)
end

math.randomseed = native.randomseed

function math.random(low, high)
  if not low then return native.random() end
  if not high then low, high = 1, low end
  if low + 0 > high + 0 then error("bad argument to 'random' (interval is empty)", 2) end
  return floor(native.random() * (high - low + 1)) + low
end

local redis = {
  sha1hex = native.sha1hex,
  log = function() end,
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  -- Parity always follows a script's effects, whatever the script asks.
  replicate_commands = function() return true end,
  REDIS_VERSION = "7.0.15", REDIS_VERSION_NUM = 0x07000f,
}

local BAD_ARGUMENTS = "ERR wrong number or type of arguments"

function redis.status_reply(text)
  if type(text) ~= "string" then return { err = BAD_ARGUMENTS } end
  return { ok = text }
end

function redis.error_reply(text)
  if type(text) ~= "string" then return { err = BAD_ARGUMENTS } end
  text = text:gsub("^%-", "")
  return { err = text:find(" ", 1, true) and text or "ERR " .. text }
end

local function caught(ok, ...)
  if ok then return true, ... end
  return false, catch((...))
end

-- Lua runs the handler of a real xpcall with hooks off when a hook raised the error.
local function handled(handler, ok, ...)
  if ok then return true, ... end
  return false, (handler((...)))
end

local globals = {
  string = freeze(string), table = freeze(table), math = freeze(math), bit = freeze(native.bit),
  cjson = freeze { encode = native.encode, decode = native.decode, null = native.null },
  redis = freeze(redis),
}

for name in ("_VERSION assert error getmetatable ipairs next pairs rawequal rawget select "
  .. "setmetatable tonumber tostring type"):gmatch("%S+") do
  globals[name] = _G[name]
end

function globals.pcall(...)
  return caught(pcall(...))
end

function globals.xpcall(body, handler)
  return handled(handler, caught(pcall(body)))
end

function globals.rawset(target, key, value)
  if frozen[target] then error(READ_ONLY, 2) end
  return rawset(target, key, value)
end

function globals.unpack(list, first, last)
  check_index(first)
  check_index(last)
  return unpack(list, first, last)
end

setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})
globals._G = freeze(globals)

return globals._G, function(script, keys, argv, call, protected_call, setresp)
  globals.KEYS, globals.ARGV = keys, argv
  redis.call, redis.pcall, redis.setresp = call, protected_call, setresp
  return xpcall(script, native.report)
end
