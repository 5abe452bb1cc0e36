#!/bin/bash
# During a transfer, a firewall starts to block, throttle or lose UDP in one direction.
# The transfer must not stall for over 5 s, and must get back over 4 Mbit/s.
CASES='blocked-out-download blocked-in-upload throttled-in-download throttled-out-upload lossy-in-download lossy-out-upload'
. "$(dirname "$0")/lab.sh"

IFS=- read -r fault way transfer <<<"$1"
declare -A match=([out]='iifname cl' [in]='oifname cl' [blocked]='' [lossy]='numgen random mod 100 < 40'
  [throttled]='limit rate over 62 kbytes/second burst 16 kbytes')
with_proxy; (sleep 3; firewall "${match[$way]} meta l4proto udp ${match[$fault]} drop;") &
on cl python3 -c "from lab import *; stall, mbit = $transfer(18); exit(stall > 5 or mbit < 4)"
