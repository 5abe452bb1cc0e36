#!/bin/bash
# Measures what a volunteer cares about, on real processes with a network namespace each.
#   relay-limits.sh       caps and quotas by the kernel's counters, a new address, blocked UDP (4 minutes)
#   relay-limits.sh idle  the cost of an idle relay, with hourly epochs (4 minutes)
# Needs root, iproute2, curl, python3, and lanternpost on PATH.
set -euo pipefail
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"

mount -t tmpfs none /run
work=$(mktemp -d)
cd "$work"
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; [ "${KEEP:-}" ] || rm -rf "$work"' EXIT
ip link set lo up
ip link add lan type bridge
ip addr add 10.0.0.1/8 dev lan
ip link set lan up gso_max_segs 1 # so that the counters see every TCP header

epoch=5s
[ "${1:-}" != idle ] || epoch=1h
roles=(entry middle exit)
declare -A pid

# host NAME ADDRESS makes a machine on the LAN.
host() {
	ip netns add "$1"
	ip link add "to-$1" type veth peer eth0 netns "$1"
	ip link set "to-$1" master lan up
	ip -n "$1" addr add "$2/8" dev eth0
	ip -n "$1" link set eth0 up gso_max_segs 1
	ip -n "$1" link set lo up
}

# moved NAME rx|tx prints the IP bytes that a host has received or sent.
moved() {
	ip -n "$1" -s -j link show eth0 |
		python3 -c "import json, sys; s = json.load(sys.stdin)[0]['stats64']['$2']; print(s['bytes'] - 14 * s['packets'])"
}

# configure NAME KEY VALUE changes a running relay.
configure() {
	sed -i -E "s|^(# )?$2 = .*|$2 = \"$3\"|" "$1/relay.toml"
	kill -HUP "${pid[$1]}"
}

status() { ip netns exec "$1" lanternpost status -c "$1/relay.toml" 2>&1 || true; }
fetch() { curl -sS --noproxy "" --socks5-hostname 127.0.0.1:9050 -o /dev/null "$@"; }
await() { for _ in $(seq 240); do "$@" >/dev/null 2>&1 && return || sleep 0.5; done; echo "timed out: $*" >&2; exit 1; }
says() { [[ $(status "$1") == *"$2"* ]]; }

python3 -c '
import http.server
class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200); self.end_headers()
        while self.path == "/endless": self.wfile.write(bytes(65536))
    def do_PUT(self):
        while self.rfile.read(65536): pass
http.server.ThreadingHTTPServer(("10.0.0.1", 80), Site).serve_forever()' 2>/dev/null &

lanternpost authority init --address 10.0.0.1:9030 --peer-address 10.0.0.1:9031 >/dev/null
lanternpost authority found member.toml --destination 10.0.0.1:80 --epoch $epoch --relays 3 --test-network >/dev/null
lanternpost authority run 2>authority.log &
offers=("--no-exit" "--no-entry" "--no-entry --exit")
for i in 0 1 2; do
	role=${roles[i]}
	host "$role" "10.$((i + 1)).0.1"
	# shellcheck disable=SC2086
	lanternpost relay init -c "$role/relay.toml" --network network.toml --bandwidth 100Mbit/s ${offers[i]} >/dev/null
	sed -i '1i allow_private = ["10.0.0.1/32"]' "$role/relay.toml"
	ip netns exec "$role" lanternpost relay run -c "$role/relay.toml" 2>"$role.log" &
	pid[$role]=$!
done
lanternpost proxy --memory-only 2>proxy.log &
await fetch http://10.0.0.1/

if [ $epoch = 1h ]; then
	cpu() { cat /proc/"${pid[$1]}"/task/*/schedstat | awk '{ ns += $1 } END { printf "%.0f", ns }'; }
	declare -A before
	for role in "${roles[@]}"; do before[$role]=$(cpu "$role"); done
	sleep 180
	for role in "${roles[@]}"; do
		awk -v role="$role" -v ns=$(($(cpu "$role") - before[$role])) '/^RssAnon/ {
			printf "%-6s %.1f MB private, %.3f%% of a core\n", role, $2 * 1024 / 1e6, ns / 180e7 }' "/proc/${pid[$role]}/status"
	done
	exit
fi

echo "== a cap of 10 Mbit/s, under four endless transfers"
for role in "${roles[@]}"; do
	configure "$role" bandwidth "10 Mbit/s"
	for transfer in download upload; do
		for _ in 1 2 3 4; do
			if [ $transfer = download ]; then fetch -m 24 http://10.0.0.1/endless; else fetch -m 24 -H Expect: -T - http://10.0.0.1/ </dev/zero; fi 2>/dev/null &
		done
		sleep 3
		start=$(date +%s.%N) rx=$(moved "$role" rx) tx=$(moved "$role" tx)
		sleep 20
		awk -v what="$role $transfer" -v start="$start" -v end="$(date +%s.%N)" \
			-v rx=$(($(moved "$role" rx) - rx)) -v tx=$(($(moved "$role" tx) - tx)) \
			'BEGIN { printf "%-16s in %.2f, out %.2f Mbit/s\n", what, 8e-6 * rx / (end - start), 8e-6 * tx / (end - start) }'
		sleep 3
	done
	configure "$role" bandwidth "100 Mbit/s"
done

echo "== the middle's address changes"
ip -n middle addr del 10.2.0.1/8 dev eth0
ip -n middle addr add 10.9.0.1/8 dev eth0
SECONDS=0
await says middle 10.9.0.1
await fetch -m 3 http://10.0.0.1/
echo "in use again after $SECONDS s"

echo "== a client whose network drops UDP"
host phone 10.8.0.1
ip -n phone rule add ipproto udp blackhole
ip netns exec phone lanternpost proxy --memory-only 2>phone.log &
await grep -q state=idle phone.log
ip netns exec phone curl -s --noproxy "" --socks5-hostname 127.0.0.1:9050 -o /dev/null -m 10 \
	-w 'first byte after %{time_starttransfer} s; %{size_download} bytes in 10 s\n' http://10.0.0.1/endless || true

echo "== the quota's count against the kernel's, both directions added"
for role in "${roles[@]}"; do
	kill -HUP "${pid[$role]}" # brings the count up to date
	sleep 0.5
	ip netns exec "$role" curl -sS --noproxy "*" "http://$(cat "$role/state/metrics.address")/metrics" |
		awk -v role="$role" -v kernel=$(($(moved "$role" rx) + $(moved "$role" tx))) '/^lanternpost_relay_quota_used_bytes/ {
			printf "%-6s counted %.1f MB of %.1f MB (%+.2f%%)\n", role, $2 / 1e6, kernel / 1e6, 100 * ($2 / kernel - 1) }'
done

echo "== stopping the entry, with a circuit open"
fetch -m 20 --limit-rate 10k http://10.0.0.1/endless 2>/dev/null &
sleep 1
kill -TERM "${pid[entry]}"
sleep 2
status entry | grep ^state
kill -TERM "${pid[entry]}"
SECONDS=0
wait "${pid[entry]}" || echo "a second signal ended it in $SECONDS s"
