#!/bin/sh
# Runs Tor with TCP_NODELAY and then Lanternpost on the referee, for each seed.
# It needs root. Usage: bench/compare.sh OUTDIR "SEED..." [GENERATE-FLAGS] PRESET
set -eu
mkdir -p "$1"
out=$(cd "$1" && pwd)
seeds=$2
shift 2
cd "$(dirname "$0")/.."

go build -o "$out/bin/" ./cmd/lanternpost ./bench/referee-adapter ./bench/referee/cmd/...
TOR_BIN=$(bench/referee/fetch-tor.sh)
export TOR_BIN PATH="$out/bin:$PATH"

# run NAME ADAPTER [FLAGS]. Status 3 means a run that the report marks as invalid.
run() {
	name=$1
	shift
	referee run "$out/$seed/scenario" "$out/$seed/$name" "$@" || [ $? = 3 ]
}

for seed in $seeds; do
	mkdir "$out/$seed"
	referee generate -seed "$seed" "$@" "$out/$seed/scenario"
	run tor tor-adapter -nodelay
	run lanternpost referee-adapter
done
