#!/bin/bash
# record.sh [SEED [FLAGS]] builds this checkout, records what its users send and get back under faults, and checks each record.
# The first run strikes every kind of host, and the second a replicated inbox. It then plants a loss in each record, which must be found.
# FLAGS are those of `blackbox run`. It needs root, Go, iproute2, nftables and jq. A run that fails leaves its folder.
set -eu
work=$(mktemp -d) && cd "$(dirname "$0")/../.."
go build -o "$work/" ./cmd/lanternpost ./bench/blackbox
fail() { echo "FAILED: $1. The records and the logs are in $work"; exit 1; }

record() { # NAME FLAGS...
	local record=$work/$1/record0.jsonl digest
	"$work/blackbox" run --program "$work/lanternpost" --dir "$work/$1" --apps 4 "${@:2}" || fail "the run of the $1"
	digest=$(jq -rs '(map(select(.kind == "delivered")) | first.key) as $key | map(select(.kind == "written" and .key == $key)) | first.digest' "$record")
	jq -c --arg digest "$digest" 'select(.kind != "read" or .digest != $digest)' "$record" >"$work/planted"
	"$work/blackbox" check --untimed "$work/planted" 2>&1 | grep -q '^BROKEN: lost (1)' || fail "a planted loss was not found"
	echo "A planted loss was found."
}
record network --seed "${1:-1}" --for 120s --users 6 --bulk 1 "${@:2}"
record replicas --seed "${1:-1}" --for 120s --users 6 --bulk 1 --replicas 3 --untimed "${@:2}"
rm -r "$work"
