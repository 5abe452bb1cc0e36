#!/bin/bash
# Plays the cases of beside-tcp.sh that fail on about half of their runs, and exits with 1 if one does. It needs root.
set -u
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go build -C "$(dirname "$0")/../.." -o "$dir/" ./cmd/lanternpost || exit 2
PATH=$dir:$PATH CASES='1s 1s 1s 20ms' "$(dirname "$0")/../networks/beside-tcp.sh" | tee "$dir/out"
awk '{ for (i = 1; i < NF; i++) if ($i == "had") { seen = 1; if ($(i + 1) < 0.95) low = 1 } } END { exit low ? 1 : seen ? 0 : 2 }' "$dir/out"
