#!/bin/bash
# Times a service in another site: `unshare --net far.sh "ROUND_TRIP_MS LOSS_PERCENT [OPTIONS OF inbox read]"...`, as root on Linux. Three new
# replicas with SHARDS are COMMIT apart. BIN is a folder with the programs, from `go build -o "$BIN/" ./cmd/lanternpost ./bench/inbox/...`.
set -eu
[ "$(ip -o link show up | wc -l)" = 0 ] || { echo "run this in a new network namespace" >&2 && exit 2; }
scratch=$(mktemp -d) bin=${BIN:-bin} sites=()
export RUNTIME_DIRECTORY=$scratch
"$bin/lines" --commit "${COMMIT:-100ms}" &
processes=($!)
trap 'kill "${processes[@]}" || true; wait; rm -rf "$scratch"' EXIT
at() { nsenter --net --target "${sites[$1]}" "${@:2}"; }
await() { until "$@" >/dev/null 2>&1; do kill -0 "${processes[-1]}" && sleep 0.1 || exit; done; }
await ip link show line5
for i in 1 2 3 4 5; do
	unshare --net sleep infinity &
	sites[i]=$! processes+=($!)
	await test ! /proc/$!/ns/net -ef /proc/$$/ns/net
	ip link set line$i netns $!
	at $i ip link set lo up
	at $i ip link set line$i up mtu "${MTU:-60000}" txqueuelen 10000
	[ $i = 5 ] || at $i ip address add 10.9.0.$i/8 dev line$i
done
"$bin/lanternpost" inbox --dir "$scratch/tips" init --peers 10.9.0.1,10.9.0.2,10.9.0.3 --shards "${SHARDS:-1}" --api 0.0.0.0:7401 --plain-api >/dev/null 2>&1
for i in 1 2 3; do
	cp -a "$scratch/tips" "$scratch/$i"
	nsenter --net --target "${sites[i]}" "$bin/lanternpost" inbox --dir "$scratch/$i" run 2>"$scratch/$i.log" &
	processes+=($!)
	await test -e "$scratch/$i/store/peer"
done
await at 1 "$bin/lanternpost" inbox --dir "$scratch/1" resume --empty
await at 1 "$bin/lanternpost" inbox --dir "$scratch/1" status
at 4 "$bin/inbox" fill --dir "$scratch/1" --processes "$(seq -s , -f 10.9.0.%g:7400 3)" --each "${EACH:-165}"
for conditions; do
	read -r round_trip loss options <<<"$conditions"
	at 5 ip address flush dev line5
	at 5 ip address add "10.10.$round_trip.$loss/8" dev line5
	echo -n "$round_trip ms, $loss% lost, $options: "
	at 5 "$bin/inbox" read --dir "$scratch/1" $options
done
