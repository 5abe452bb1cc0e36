#!/bin/bash
# A client has only IPv6, and no entry has any. It must get through the NAT64 gateway that its resolver shows.
. "$(dirname "$0")/lab.sh"

prepare; host gate 70; six gate 2001:db8::70; six cl 2001:db8::60; ip -n cl addr del $N.60/32 dev eth0
for i in 1 2; do ip -n gate addr add 2001:db8:64::$N.1$i/128 dev eth0 nodad; done; ip -6 route add 2001:db8:64::/96 via 2001:db8::70
start gate gate python3 gate.py nat64 $N.11 $N.12; launch; echo 'nameserver 2001:db8::70' >resolv.conf; crowd 5
