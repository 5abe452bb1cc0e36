#!/bin/bash
# A firewall starts to drop only outgoing UDP during a download. It must not stall for over 5 s.
. "$(dirname "$0")/lab.sh"

with_proxy; (sleep 3; firewall 'iifname cl meta l4proto udp drop;') &
on cl python3 -c 'from lab import *; exit(download(43)[0] > 5)'
