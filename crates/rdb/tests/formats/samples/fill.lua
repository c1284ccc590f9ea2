-- The keys of each sample. `expected_keys` in the test has the same.
redis.replicate_commands()
local call, try = redis.call, redis.pcall
local items = {'0', '12', '127', '-1', '4095', '-4096', '32767', '-8388608', '2147483647', '-9223372036854775808', '', '007', 'text'}
for index, item in ipairs(items) do
  call('set', 'string:' .. index, item)
  call('hset', 'hash:small', item, item)
  call('sadd', 'set:small', item)
  call('zadd', 'zset:small', index * 1.5 - 3, item)
end
call('zadd', 'zset:small', 'inf', 'top', '-inf', 'bottom')
call('set', 'string:long', string.rep('abc', 7000))
call('pexpireat', 'string:long', 4102444800123)
call('sadd', 'set:16', -2, 3)
call('sadd', 'set:32', -2, 70000)
call('sadd', 'set:64', -2, '5000000000')
-- These lengths lie around those at which a packed item's header or trailer grows.
for _, length in ipairs({63, 64, 125, 126, 251, 4095, 4096, 16377, 16378, 16379, 16384}) do
  call('hset', 'hash:wide', length, string.rep('x', length))
end
for index = 1, 600 do
  call('hset', 'hash:large', index, 'v')
  call('hset', 'expiring:large', index, 'v')
  call('sadd', 'set:large', 'm' .. index)
  call('zadd', 'zset:large', index / 4, index)
end
call('hset', 'expiring:small', 1, 'v', 2, 'v', 3, 'v')
for _, key in ipairs({'expiring:small', 'expiring:large'}) do
  try('hpexpireat', key, 4102444800001, 'fields', 1, 1)
  try('hpexpireat', key, 4102444900002, 'fields', 1, 2)
end
call('rpush', 'list', 'a', 1, string.rep('y', 10000))
call('xadd', 'stream', '1-1', 'f', 'v')
call('xgroup', 'create', 'stream', 'group', 0)
try('xreadgroup', 'group', 'group', 'consumer', 'streams', 'stream', '>')
try('vadd', 'vectors', 'values', 2, 1, 0, 'a')
-- Redis 8.6 and 8.8 added to a stream's encoding, and 8.8 has arrays.
try('xadd', 'stream', 'idmp', 'producer', 'first', '*', 'f', 'v')
try('xnack', 'stream', 'group', 'fail', 'ids', 1, '1-1')
try('arinsert', 'array', 7, '2.5', 'tiny', string.rep('z', 100))
call('select', 3)
call('set', 'elsewhere', 'v')
