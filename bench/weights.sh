#!/bin/bash
# Follows weights on real daemons, beside eight witnesses of 20 Mbit/s. It runs the lanternpost on PATH, needs root, and takes four minutes.
#
#   bench/weights.sh hoard    a line of 6 Mbit/s starts three identities in each epoch, and soon lets each answer only the authority
#   bench/weights.sh changes  a relay joins, a line halves, and a relay stops for a minute
. "$(dirname "$0")/networks/lab.sh"
EPOCH=6s prepare
sed '/^probe_interval/d; 1i probe_interval = "6s"' -i auth/charter.toml

line() { # HOST MBIT
	tc qdisc replace dev "$1" root tbf rate "$2mbit" burst 16k latency 50ms
	on "$1" tc qdisc replace dev eth0 root tbf rate "$2mbit" burst 16k latency 50ms
}
join() { # NAME HOST NUMBER RATE
	mkdir "$1"
	lanternpost relay init -c "$1/relay.toml" --network network.toml --bandwidth "$4" --listen "$N.$3:8443" --no-entry >/dev/null
	start "$1" "$2" lanternpost relay run -c "$1/relay.toml"
}
percent() { # MBIT HOST RELAY...: their weights together, over a line
	on "$2" python3 - "$1" "${@:3}" <<-'PY'
		import json, sys, urllib.request
		total = 0
		for name in sys.argv[2:]:
		    try: status = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{open(name + '/state/metrics.address').read().strip()}/status"))
		    except OSError: continue
		    total += status.get("end_weight", 0) + status.get("middle_weight", 0)
		print(round(total / float(sys.argv[1]) / 1e4))
	PY
}
next_epoch() {
	local seen
	seen=$(grep -c 'consensus published' auth.log)
	timeout 60 sh -c "until [ \$(grep -c 'consensus published' auth.log) -gt $seen ]; do sleep 0.2; done" || exit 2
}

case ${1:-} in
hoard)
	host cheat 99
	line cheat 6
	launch
	sum=0
	for epoch in $(seq 0 31); do
		for number in $((100 + 3 * epoch)) $((101 + 3 * epoch)) $((102 + 3 * epoch)); do
			ip -n cheat addr add "$N.$number/32" dev eth0
			ip route add "$N.$number" dev cheat
			join "h$number" cheat "$number" 700kbit/s
		done
		retired=$N.100-$N.$((epoch < 3 ? 100 : 93 + 3 * epoch))
		firewall "ip daddr $retired ip saddr != $N.1 drop;" || exit 2
		on cheat nft "table inet t; delete table inet t; table inet t { chain o { type filter hook output priority 0; ip saddr $retired ip daddr != $N.1 drop; }; }" || exit 2
		next_epoch
		gain=$(percent 6 cheat h1??) sum=$((sum + gain))
		echo -n "$gain "
	done
	echo "% of the line, and $((sum / 32))% on average"
	[ $((sum / 32)) -gt 0 ] && [ $((sum / 32)) -le 113 ] && [ "$gain" -le 130 ]
	;;
changes)
	host new 99
	launch
	join new new 99 20Mbit/s
	for epoch in $(seq 32); do
		case $epoch in
		6) line r3 10; kill "$(<r4.pid)" ;;
		16) relay r4 ;;
		esac
		next_epoch
		joined=$(percent 20 new new) halved=$(percent 20 r3 r3) returned=$(percent 20 r4 r4)
		echo "epoch $epoch, % of 20 Mbit/s: joined $joined, halved $halved, returned $returned"
	done
	[ "$joined" -ge 80 ] && [ "$halved" -le 55 ] && [ "$halved" -ge 35 ] && [ "$returned" -ge 80 ]
	;;
*) exit 2 ;;
esac
