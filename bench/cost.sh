#!/bin/sh
# Plays the cost run, which is four machines' worth of the full size, and prints its main figures.
# Usage: [RIG=1] bench/cost.sh PROGRAM SEED [FLAGS]
# With RIG, it also profiles the hosts, which costs a little, and prints the part that the rig takes inside them:
# the samples whose innermost function of this project belongs to the lab, which dadca897 has under internal/.
set -eu
program=$1
seed=$2
shift 2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

status=0
"$program" testnet run peak --relays 48 --median 20Mbit/s --lanes 125 --users 3200 --clients 4 --inboxes 4 --authorities 1 \
	--probe-rate 1000Mbit/s --probe-interval 24h --epoch 1m --load 0.46 --duration 30s \
	--seed "$seed" --dir "$work/run" ${RIG:+--profile} "$@" >"$work/log" 2>&1 || status=$?
grep -E '^(peak,|warm|cold|attachments|floor of|goodput|payload|per Gbit|busiest|PASSED|FAILED)' "$work/log" || cat "$work/log"
if [ -n "${RIG:-}" ]; then
	go tool pprof -top -nodefraction 0 -unit ms -show '^lanternpost' "$work"/run/hosts/*/cpu.prof 2>/dev/null | awk '
		/^Showing nodes/ { all = $(NF - 1) + 0 }
		$6 ~ /^lanternpost\/(internal\/)?lab\// { rig += $1 }
		END { printf "the rig inside the hosts: %.1f%% of their CPU\n", 100 * rig / all }'
fi
exit $status
