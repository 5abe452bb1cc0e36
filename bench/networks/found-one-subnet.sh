#!/bin/bash
# If all relays share a /16 and no path exists, a message must arrive or authority status must say so.
. "$(dirname "$0")/lab.sh"

NO_ENTRIES=1; prepare; sed -i 's/shared_subnets = true/shared_subnets = false/' auth/charter.toml; launch; sleep 12
send 20 --timeout 5s hello; tail -n 1 send.out; on auth lanternpost authority status --dir auth 2>&1 | tee out
n=$(cat out auth.log | grep -ciE 'subnet|/16|no path'); echo "send's exit status $RC; lines that name the cause: $n"; [ $RC = 0 ] || [ $n -gt 0 ]
