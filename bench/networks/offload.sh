#!/bin/bash
# A 10 MB upload at 20 Mbit/s must take under 15 s where trains of packets stay whole up to the bottleneck: a policer
# that drops every train, one that passes some, or a queue of 5 ms. So must it on a device without offload.
CASES='drops-trains passes-trains short-queue no-offload'
RATE=100Mbit/s
. "$(dirname "$0")/lab.sh"

prepare; launch; head -c 10000000 /dev/urandom >file
policer='iifname cl limit rate over 2500 kbytes/second burst'
case $1 in
drops-trains) rule='iifname cl meta length gt 3000 drop;'" $policer 3 kbytes drop;" ;;
passes-trains) rule="$policer 32 kbytes drop;" ;;
short-queue) tc -n cl qdisc add dev eth0 root tbf rate 20mbit burst 3kb latency 5ms ;;
no-offload) ip -n cl link set eth0 gso_max_segs 1; rule="$policer 32 kbytes drop;" ;;
esac
firewall "iifname cl meta l4proto tcp drop; iifname cl counter; ${rule:-}"
send 60 --file file
echo "$(counted_bytes) bytes in $(counted) messages and $TOOK s"; [ $RC = 0 ] && [ ${TOOK%.*} -lt 15 ]
