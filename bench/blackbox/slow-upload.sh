#!/bin/bash
# Sources each send 150 kB on their own line of 16 kbit/s, which needs 75 s: six over TLS, and six over UDP with an outage of 65 s.
# It exits with 1 if a file is not saved within 280 s. It needs root. With CALM=1 all use UDP without an outage, and it should pass.
set -u
if [ "${1:-}" != inside ]; then
	dir=$(mktemp -d)
	trap 'rm -rf "$dir"' EXIT
	go build -C "$(dirname "$0")/../.." -o "$dir/" ./cmd/lanternpost && unshare --net true || exit 2
	HOME=$dir PATH=$dir:$PATH unshare --net --pid --fork --kill-child --mount-proc "$0" inside
	exit
fi
unset HTTPS_PROXY ALL_PROXY https_proxy all_proxy XDG_CONFIG_HOME
host=10.9.0.1
export LANTERNPOST_INBOX=inbox
must() { "$@" >>setup.log 2>&1 || { echo "failed: $*"; tail -n 3 setup.log; exit 2; }; }

relay() { # PORT FLAG...
	mkdir "$1"
	must lanternpost relay init -c "$1/relay.toml" --network network.toml --bandwidth 100Mbit/s --listen "$host:$1" --address "$host:$1" "${@:2}"
	lanternpost relay run -c "$1/relay.toml" >"$1/log" 2>&1 &
}

network() {
	must lanternpost authority init --dir auth --address $host:9030 --peer-address $host:9031
	must lanternpost authority found auth/member.toml --destination $host:8040 --relays 7 --test-network --shared-subnets --epoch 1h
	sed '/^probe_interval/d; 1i probe_interval = "24h"' -i charter.toml && cp charter.toml auth/
	for port in 9101 9102; do relay $port --no-exit; done
	for port in 9201 9202 9203 9204; do relay $port --no-entry; done
	relay 9301 --no-entry --exit --allow-private $host/32
	lanternpost authority --config auth/authority.toml >auth.log 2>&1 &
	must lanternpost inbox init --address $host:8040 --listen $host:8040 --api 127.0.0.1:7401
	lanternpost inbox run >inbox.log 2>&1 &
	must timeout 60 sh -c 'until lanternpost authority status --dir auth && lanternpost network-file; do sleep 1; done'
	LANTERNPOST_NETWORK=network.toml must lanternpost inbox invite --unsealed
}

# These act on the source $n, whose namespace is that of the process $holder.
at_source() { HOME=$PWD/source$n nsenter -n -t "$holder" "$@"; }
shape() { must tc qdisc replace dev "v$n" root "$@" && must at_source tc qdisc replace dev e root "$@"; }
slow() { shape tbf rate 16kbit burst 4k latency 400ms; }

upload() { # NUMBER tls|outage|calm
	n=$1
	unshare --net sleep infinity &
	holder=$!
	while [ /proc/$holder/ns/net -ef /proc/self/ns/net ]; do sleep 0.1; done
	must sh -ec "ip link add v$n type veth peer name e netns $holder; ip addr add 10.8.$n.1/24 dev v$n; ip link set v$n up gso_max_segs 1"
	must at_source sh -ec "ip link set lo up; ip addr add 10.8.$n.2/24 dev e; ip link set e up gso_max_segs 1; ip route add default via 10.8.$n.1"
	must at_source nft 'add table inet line; add chain inet line in { type filter hook input priority 0; }'
	[ "$2" != tls ] || must at_source nft add rule inet line in meta l4proto udp drop
	mkdir "source$n"
	export LANTERNPOST_CONVERSATION=source$n/conversation.toml LANTERNPOST_INVITATION=invitation.txt
	must at_source timeout 60 lanternpost send --key hello hello
	slow
	local began=$SECONDS
	at_source timeout 280 lanternpost send --key "$SRANDOM" -f file >"source$n/log" 2>&1 &
	if [ "$2" = outage ]; then
		sleep 25
		must nft "add table inet line$n; add chain inet line$n in { type filter hook input priority 0; }; add rule inet line$n in iifname v$n drop"
		must at_source nft add rule inet line in iifname e drop
		sleep 65
		must nft delete table inet "line$n"
		must at_source nft delete table inet line
	fi
	wait $!
	case $? in
	0) echo "saved: $2, in $((SECONDS - began)) s" ;;
	124) echo "unfinished: $2" ;;
	*) echo "failed: $(tail -n 1 "source$n/log")" ;;
	esac
}

cd || exit 2
must ip link set lo up
must ip addr add $host/32 dev lo
network
head -c 150000 /dev/urandom >file
cases=(tls outage) uploads=()
[ -z "${CALM:-}" ] || cases=(calm calm)
for number in {1..12}; do
	upload "$number" "${cases[number % 2]}" >>results &
	uploads+=($!)
	sleep 0.5
done
wait "${uploads[@]}"
sort results | uniq -c
! grep -q ^failed results || exit 2
! grep -q ^unfinished results
