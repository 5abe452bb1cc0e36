#!/bin/bash
# replicas.sh SEED [FLAGS] strikes the machines of a replicated inbox under load, and checks what its sources and service got.
# It tests the lanternpost on PATH, and needs root, Go, iproute2 and nftables. FLAGS are those of `blackbox run`, such as
# --replicas 5, --harsh, or --for 60s --only pause,false. A run that fails leaves its folder.
set -eu
seed=${1:?usage: replicas.sh SEED [FLAGS]} program=$(command -v lanternpost) work=$(mktemp -d)
go build -C "$(dirname "$0")" -o "$work/blackbox" .
"$work/blackbox" run --program "$program" --dir "$work/run" --seed "$seed" --replicas 3 --for 300s --users 30 --bulk 1 "${@:2}" ||
	{ echo "FAILED: the record and the logs are in $work/run"; exit 1; }
rm -r "$work"
