#!/bin/bash
# Plays one plan on machines in network namespaces, without bundles, with them, and with bundled TCP, and prints a line for each run.
# It needs root, jq, and lanternpost on the PATH. Usage: [MACHINES=3] [ROUNDS=3] [START=+12s] bench/bundles.sh OUTDIR [PLAN-FLAGS]
set -eu -o pipefail
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
out=$1 machines=${MACHINES:-3}
shift
[ $# -gt 0 ] || set -- --relays 30 --users 600 --load 0.25 --duration 20s --warm-up 6s --drain 15s --probe-rate 200Mbit/s

mount -t tmpfs none /run
ip link add wire mtu 60000 up type bridge
for i in $(seq "$machines"); do
	ip netns add "m$i"
	ip link add "m$i" mtu 60000 up master wire type veth peer eth0 mtu 60000 netns "m$i"
	printf 'address add 10.9.0.%d/24 dev eth0\nlink set eth0 up\nlink set lo up\n' "$i" | ip -n "m$i" -batch -
done

play() {
	local dir=$out/$1 parts=()
	lanternpost testnet plan peak --out "$dir/plan" --machines "$machines" "${@:2}" >/dev/null
	for i in $(seq "$machines"); do
		ip netns exec "m$i" lanternpost testnet part "$dir/plan" --index $((i - 1)) --hosts "$(seq -f 10.9.0.%g "$machines")" \
			--start "${START:-+12s}" --dir "$dir/$i" --out "$dir/records" 2>"$dir/$i.log" &
		parts+=($!)
	done
	for part in "${parts[@]}"; do wait "$part"; done
	lanternpost testnet merge "$dir/plan" "$dir/records" --json "$dir/report.json" >"$dir/report.txt" || echo "$1 failed its checks"
	jq -r --arg run "$1" '[$run, .warm.p50_ms, .path_floor.p50_ms, .warm.p99_ms, .path_floor.p99_ms, .attachments.p50_ms, ([.hosts[].up.packets] | add), (.resent_share * 1e4 | round / 100),
		([.machines[].packets_out_per_second] | add | round), (.cost_per_gbit.cores | round), .switches.late_p99_ms, .switches.share_lost] | @tsv' "$dir/report.json"
}

printf 'run\tp50\tfloor\tp99\tfloor\tfile p50\thosts sent\tresent %%\tbetween/s\tcores/Gbit\tlate p99\tlost\n'
for round in $(seq "${ROUNDS:-3}"); do
	play "plain$round" --seed "$round" "$@"
	play "bundles$round" --seed "$round" --bundles "$@"
	play "tcp$round" --seed "$round" --bundles --bundle-tcp "$@"
done
