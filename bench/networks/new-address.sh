#!/bin/bash
# A download goes on while its client changes address twice by UDP, and twice by TLS.
. "$(dirname "$0")/lab.sh"

move() { sleep 4; ip -n cl addr add $N.$2/32 dev eth0; ip -n cl addr del $N.$1/32 dev eth0; ip route add $N.$2 dev cl; }
with_proxy; (move 60 61; move 61 62; firewall 'iifname cl meta l4proto udp drop;'; move 62 63; move 63 64) &
on cl python3 -c 'from lab import *; stall, mbit = download(26); exit(stall > 5 or mbit < 4)'
