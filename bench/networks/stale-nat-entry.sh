#!/bin/bash
# Both exits run in containers behind their hosts' NAT, and are made anew with other inner addresses. The hosts keep
# their connection-tracking entries, which lead the middles' ports to the old addresses. A source must deliver within 45 s.
. "$(dirname "$0")/lab.sh"

contain() { # RELAY NUMBER: runs it in a new container, at 172.17.NUMBER.2
  local box=$1-$2 net=172.17.$2
  ip netns add $box; ip -n $1 link add v$2 type veth peer name eth0 netns $box
  ip -n $1 addr add $net.1/24 dev v$2; ip -n $1 link set v$2 up; on $1 sysctl -qw net.ipv4.ip_forward=1
  ip -n $box link set lo up; ip -n $box link set eth0 up; ip -n $box addr add $net.2/24 dev eth0; ip -n $box route add default via $net.1
  on $1 nft -f - <<<"table ip n; delete table ip n; table ip n {
    chain in { type nat hook prerouting priority -100; iifname eth0 udp dport 8443 dnat to $net.2; }
    chain out { type nat hook postrouting priority 100; oifname eth0 ip saddr 172.17.0.0/16 masquerade; }; }" || exit 2
  start $1 $box lanternpost relay run -c $1/relay.toml
}
EPOCH=1h; prepare
for i in 7 8; do sed -i "1i address = \"$N.1$i:8443\"" r$i/relay.toml; contain r$i 1; done
launch; crowd 20 >/dev/null || exit 2 # so that every middle has a flow to each exit
for r in r7 r8; do kill $(<$r.pid); while kill -0 $(<$r.pid) 2>/dev/null; do sleep 0.1; done; contain $r 2; done
send 50 --timeout 45s hello; echo "exit status $RC after $TOOK s"; exit $RC
