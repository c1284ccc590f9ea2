#!/bin/sh
# Has a real server write a sample: write.sh NAME SERVER [FLAGS...]
set -eu
cd "$(dirname "$0")"
name=$1 socket=$(mktemp -u)
shift
"$@" --port 0 --unixsocket "$socket" --dbfilename "$name.rdb" --save "" >/dev/null &
until redis-cli -s "$socket" ping >/dev/null 2>&1; do sleep 0.1; done
# A server answers with an error to what it lacks.
redis-cli -s "$socket" --eval fill.lua
redis-cli -s "$socket" function load "#!lua name=lib
redis.register_function('one', function() return 1 end)"
redis-cli -s "$socket" shutdown save
wait
