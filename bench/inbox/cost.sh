#!/bin/bash
# Runs `bench/inbox ARGUMENTS` against a new inbox, and prints what that spent on it. With PEERS=3 it is replicated, on loopback.
# BIN is a folder with the programs, from `go build -o "$BIN/" ./cmd/lanternpost ./bench/inbox`. It needs Linux.
set -eu
scratch=$(mktemp -d) bin=${BIN:-bin} peers=${PEERS:-1} processes=()
RUNTIME_DIRECTORY=$(mktemp -d -p /dev/shm)
export RUNTIME_DIRECTORY
trap 'kill "${processes[@]}"; wait; rm -rf "$scratch" "$RUNTIME_DIRECTORY"' EXIT
if [ "$peers" = 1 ]; then
	where=(--address 127.0.0.1:7400)
else
	where=(--peers "$(seq -s , -f 127.0.0.%g "$peers")")
fi
"$bin/lanternpost" inbox --dir "$scratch/tips" init "${where[@]}" >/dev/null 2>&1
await() { until "$@" >/dev/null 2>&1; do kill -0 "${processes[-1]}" && sleep 0.1 || exit; done; }
for i in $(seq "$peers"); do
	if [ "$peers" = 1 ]; then mv "$scratch/tips" "$scratch/1"; else cp -a "$scratch/tips" "$scratch/$i"; fi # a copied store is held
	sed -i "s/^listen = .*/listen = \"127.0.0.$i:7400\"/; s/^api = .*/api = \"127.0.0.$i:7401\"/" "$scratch/$i/inbox.toml"
	"$bin/lanternpost" inbox --dir "$scratch/$i" run 2>"$scratch/$i.log" &
	processes+=($!)
	[ "$peers" = 1 ] || await test -e "$scratch/$i/store/peer"
done
[ "$peers" = 1 ] || "$bin/lanternpost" inbox --dir "$scratch/1" resume --empty >/dev/null
await "$bin/lanternpost" inbox --dir "$scratch/1" status
"$bin/inbox" "$@" --dir "$scratch/1"
for process in "${processes[@]}"; do cat /proc/"$process"/{io,status,stat}; done | awk -v ticks="$(getconf CLK_TCK)" '
	/^write_bytes/ { wrote += $2 / 1e6 } /^VmHWM/ { held += $2 / 1e3 } /^[0-9]+ \(/ { took += ($14 + $15) / ticks }
	END { printf "wrote %.0f MB, held %.0f MB, took %.2f s of CPU\n", wrote, held, took }'
