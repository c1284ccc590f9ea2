"""redis-py, with the settings of connect.py."""

import sys

import connect

client = connect.to_gateway(sys.argv[2]) if sys.argv[1] == "--gateway" else connect.to_cluster(sys.argv[1:])

for line in sys.stdin:
    key, *value = line.split()
    try:
        if key == "--pipeline":
            pipeline = client.pipeline()
            pipeline.set("key", *value)
            pipeline.get("key")
            print(*map(repr, pipeline.execute(raise_on_error=False)), flush=True)
            continue
        print("OK" if value and client.set(key, *value) else client.get(key), flush=True)
    except Exception as error:
        print("ERROR", repr(error), flush=True)
