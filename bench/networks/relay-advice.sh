#!/bin/bash
# Both `relay check` and `status` must say what to do for a relay behind NAT with no address set,
# one with an outdated network file, and an exit whose destination is private.
CASES='nat outdated private'
. "$(dirname "$0")/lab.sh"

[ $1 = private ] && FOUND='--destination 10.0.0.5:7400'
prepare; launch; host home 80; mkdir home; file=network.toml
case $1 in
nat)
  ip -n home addr add 192.168.1.5/32 dev eth0; ip -n home addr del $N.80/32 dev eth0; ip route add 192.168.1.5 dev home
  nft -f - <<<'table ip nat { chain out { type nat hook postrouting priority 100; iifname home masquerade; }; }'
  advice='set `address`';;
outdated)
  lanternpost authority init --dir old --address $N.1:9030 --peer-address $N.1:9031 --bandwidth 200Mbit/s >/dev/null
  (cd old; lanternpost authority found member.toml --destination $N.50:7400 --relays 8 >/dev/null); file=old/network.toml
  advice='network file is out of date.*get the current one';;
private) role='--no-entry --exit' advice='"10.0.0.5/32" to allow_private';;
esac
lanternpost relay init -c home/relay.toml --network $file --bandwidth 20Mbit/s $role >/dev/null
on home lanternpost relay check -c home/relay.toml >check.out; relay home; sleep 3; status home >status.out; cat check.out status.out
grep -q "$advice" check.out && grep -qi "$advice" status.out && echo advised
