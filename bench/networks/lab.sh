# Sourced by each script: a small network of real daemons, in namespaces of its own with no route out.
# Needs root, iproute2, nftables, python3, and lanternpost on PATH. Everything ends with the script.
# A script that sets CASES first is played once for each, all at once, with the case as its argument.
if [ -n "${CASES:-}" ] && [ $# = 0 ]; then
  printf '%s\n' $CASES | xargs -P 0 -n 1 bash -c 'out=$(bash "$0" $1 2>&1) && echo -n "$1: ${out##*$'"'\\n'"'}. " || { echo "$1: $out"; exit 1; }' "$0"; exit
elif [ -z "${LAB:-}" ]; then
  LAB=$(mktemp -d) && export LAB && trap 'rm -rf "$LAB"' EXIT || exit 2
  unshare -n -m -p -f --mount-proc --kill-child bash "$0" "$@"; exit
fi
cp "$(dirname "$0")"/*.py "$LAB"
cd "$LAB" && export HOME=$LAB XDG_CONFIG_HOME=$LAB/config LANTERNPOST_NETWORK=$LAB/network.toml
mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link set lo up || exit 2
sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
echo 'nameserver 127.0.0.1' >resolv.conf; mount --bind resolv.conf /etc/resolv.conf
echo '127.0.0.1 localhost' >hosts; mount --bind hosts /etc/hosts
N=203.0.113
host() { # NAME NUMBER: a machine behind this namespace, which is the router
  ip netns add $1; ip link add $1 type veth peer name eth0 netns $1
  ip addr add $N.254/32 dev $1; ip addr add fe80::1/64 dev $1 nodad; ip link set $1 up
  ip -n $1 link set lo up; ip -n $1 link set eth0 up
  [ -z "${ONLY6:-}" ] || { six $1 2001:db8::$2; return; }
  ip -n $1 addr add $N.$2/32 dev eth0; ip -n $1 route add default via $N.254 dev eth0 onlink; ip route add $N.$2 dev $1
}
on() { ip netns exec "$@"; }
start() { local name=$1; shift; ip netns exec "$@" >>$name.log 2>&1 & echo $! >$name.pid; disown; }
now() { date +%s.%N; }
since() { awk "BEGIN { printf \"%.1f\", $(now) - $1 }"; }
status() { on $1 lanternpost status -c $1/relay.toml 2>&1; }
prepare() { # one authority, ENTRIES entries, middles up to r6, exits r7 and r8, an inbox, and a client machine
  host auth 1; host inbox 50; host cl 60
  lanternpost authority init --dir auth --address ${AUTH:-$N.1}:9030 --peer-address ${AUTH:-$N.1}:9031 --bandwidth 200Mbit/s >/dev/null
  lanternpost authority found auth/member.toml --destination ${INBOX:-$N.50}:7400 ${FOUND:-} \
    --relays ${RELAYS:-8} --epoch ${EPOCH:-10s} --shared-subnets >/dev/null; cp charter.toml auth
  for i in 1 2 3 4 5 6 7 8; do
    local role=--no-entry; [ $i -le ${ENTRIES:-2} ] && role=; [ $i -ge 7 ] && role='--no-entry --exit'
    host r$i 1$i; mkdir r$i; lanternpost relay init -c r$i/relay.toml --network network.toml --bandwidth ${RATE:-20Mbit/s} $role >/dev/null
  done
  TO=$(lanternpost inbox --dir tips init --address ${INBOX:-$N.50}:7400)
}
relay() { start $1 $1 lanternpost relay run -c $1/relay.toml; }
name_entries() { [ -n "${NO_ENTRIES:-}" ] || on auth lanternpost network-file >/dev/null; }
six() { ip -n $1 addr add $2/128 dev eth0 nodad; ip -n $1 -6 route add default via fe80::1 dev eth0; ip -6 route add $2 dev $1; }
launch() {
  start inbox inbox lanternpost inbox --dir tips run; start auth auth lanternpost authority --config auth/authority.toml
  for i in 1 2 3 4 5 6 7 8; do [ -e r$i.pid ] || relay r$i; done
  for _ in $(seq 120); do grep -q 'consensus published' auth.log && sleep 3 && name_entries && return; sleep 0.5; done
  echo 'set-up failed: no consensus'; exit 2
}
send() { # SECONDS ARGS...: a source sends, and gets that long in all; sets RC and TOOK
  local limit=$1 t=$(now); shift
  on ${CL:-cl} timeout $limit lanternpost send --to $TO "$@" >send.out 2>&1; RC=$?; TOOK=$(since $t)
}
firewall() { nft -f - <<<"table inet t; delete table inet t; table inet t { chain f { type filter hook forward priority 0; $1 }; }"; }
crowd() { # COUNT: so many new clients send at once, and all must deliver
  for k in $(seq $1); do (mkdir c$k; cd c$k; send 60 --state-dir s --timeout 45s hello; [ $RC = 0 ] && echo $TOOK >saved) & done; wait
  local n=$(ls c*/saved 2>/dev/null | wc -l); tail -qn 1 c*/send.out | sort | uniq -c
  echo "new clients that delivered within 45 s: $n of $1, the slowest in $(sort -n c*/saved | tail -n 1) s"; [ $n = $1 ]
}
with_proxy() { FOUND="--destination $N.50:7500" EPOCH=1h; prepare; start server inbox python3 lab.py; launch; start proxy cl lanternpost proxy; sleep 2; }
counted_bytes() { nft list ruleset | grep -oP 'counter packets \d+ bytes \K\d+'; }
counted() { nft list ruleset | grep -oP 'counter packets \K\d+'; }
