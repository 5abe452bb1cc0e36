#!/bin/sh
# Runs Tor with TCP_NODELAY and then Lanternpost on the referee, for each seed.
# It needs root. Usage: bench/compare.sh OUTDIR "SEED..." [GENERATE-FLAGS] PRESET
set -eu
out=$1
seeds=$2
shift 2
for seed in $seeds; do
	for system in tor lanternpost; do
		OUT="$out/$seed/$system" "$(dirname "$0")/measure.sh" "$system" -seed "$seed" "$@"
	done
done
