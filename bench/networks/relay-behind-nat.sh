#!/bin/bash
# A relay behind NAT that has no address set must be told what to do.
. "$(dirname "$0")/lab.sh"

prepare; launch; host home 80; ip -n home addr add 192.168.1.5/32 dev eth0; ip -n home addr del $N.80/32 dev eth0; ip route add 192.168.1.5 dev home
nft -f - <<<'table ip nat { chain out { type nat hook postrouting priority 100; iifname home masquerade; }; }'
mkdir home; lanternpost relay init -c home/relay.toml --network network.toml --bandwidth 20Mbit/s >/dev/null; relay home; sleep 3
status home | tee out; grep -q "router's public address" out
