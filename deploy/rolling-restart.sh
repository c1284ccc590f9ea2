#!/bin/sh
# Restarts a cluster's nodes on their state directories, one host at a time. To upgrade, install the
# new release on every host first. Each argument lists the client addresses of one host's nodes:
#
#     export STRIPEWELL_CONFIG=/etc/stripewell/stripewell.toml     # for the credentials
#     rolling-restart.sh cache1:7000,cache1:7001 cache2:7000,cache2:7001 ...
#
# The script stops at the first host whose nodes do not come back. It is safe to run it again.
set -eu

for nodes in "$@"; do
    host=${nodes%%:*}
    stripewell safe-to-stop --wait 600 "$nodes"
    echo "Restarting $host."
    ssh "$host" "sudo systemctl restart stripewell-server"
    # This holds only once the new processes have joined, and have all their lanes back.
    stripewell safe-to-stop --wait 600 "$nodes" > /dev/null
done
echo "Every host has been restarted."
