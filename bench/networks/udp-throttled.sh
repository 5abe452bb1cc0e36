#!/bin/bash
# A firewall starts to hold incoming UDP to 500 kbit/s during a download, which must get back over 4 Mbit/s.
. "$(dirname "$0")/lab.sh"

with_proxy; (sleep 3; firewall 'oifname cl meta l4proto udp limit rate over 62 kbytes/second burst 16 kbytes drop;') &
on cl python3 -c 'from lab import *; stall, mbit = download(18); exit(stall > 5 or mbit < 4)'
