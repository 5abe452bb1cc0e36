#!/bin/bash
# Each exit, or each entry, is cut to 2 Mbit/s without being told, by a queue, a policer, or a queue on its uplink alone.
# The kernel's own TCP carries the exits' side. Three times the load must carry 85% of what the line's own load does, and break no connection.
CASES=$(echo exit-{queue,policer,uplink}-{uploads,chat} entry-queue-uploads entry-policer-chat)
. "$(dirname "$0")/lab.sh"

IFS=- read -r place line load <<<"$1"
declare -A hosts=([exit]='r7 r8' [entry]='r1') mbit=([exit]=4 [entry]=2)
ENTRIES=1 with_proxy
for h in cl inbox r{1..8}; do
  ip -n $h link set eth0 gso_max_segs 1 # or a train of packets would count as one
done
for h in ${hosts[$place]}; do
  limit='limit rate over 250 kbytes/second burst 32 kbytes drop;'
  [ $line = policer ] && rules+="iifname $h $limit oifname $h $limit " && continue
  [ $line = uplink ] || tc qdisc add dev $h root tbf rate 2mbit burst 3000 latency 100ms
  tc -n $h qdisc add dev eth0 root tbf rate 2mbit burst 3000 latency 100ms
done
firewall "${rules:-}"
on cl python3 overload.py $load ${mbit[$place]}
