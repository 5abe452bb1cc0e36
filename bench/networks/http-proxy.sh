#!/bin/bash
# Where the only way out is the HTTP proxy that the environment names, a message must be delivered.
. "$(dirname "$0")/lab.sh"

prepare; host gate 70; start gate gate python3 gate.py; launch; firewall "iifname cl ip daddr != $N.70 drop;"
for v in http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY; do export $v=http://$N.70:3128; done
send 45 --timeout 25s hello; tail -n 1 send.out
echo "exit status $RC; requests that the proxy saw: $(wc -l <gate.log)"; [ $RC = 0 ]
