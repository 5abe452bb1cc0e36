#!/bin/bash
# With a SOCKS proxy set, a message must be delivered, and no packet may go anywhere else.
. "$(dirname "$0")/lab.sh"

prepare; host gate 70; start gate gate python3 gate.py; launch; firewall "iifname cl ip daddr != $N.70 counter;"
send 45 --proxy socks5h://$N.70 --timeout 25s hello; tail -n 1 send.out
around=$(counted); echo "exit status $RC after $TOOK s; packets around the proxy: $around"; [ $RC = 0 ] && [ $around = 0 ]
