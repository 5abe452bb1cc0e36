#!/bin/bash
# Runs `bench/inbox ARGUMENTS` against a new, lone inbox, and prints what that inbox spent on it.
# BIN is a folder with the programs, from `go build -o "$BIN" ./cmd/lanternpost ./bench/inbox`. It needs Linux.
set -eu
scratch=$(mktemp -d) port=${PORT:-7400} bin=${BIN:-bin}
"$bin/lanternpost" inbox --dir "$scratch/tips" init --address "127.0.0.1:$port" --listen "127.0.0.1:$port" --api "127.0.0.1:$((port + 1))" >/dev/null 2>&1
"$bin/lanternpost" inbox --dir "$scratch/tips" run 2>"$scratch/log" &
inbox=$!
trap 'kill $inbox; wait; rm -rf "$scratch"' EXIT
until "$bin/lanternpost" inbox --dir "$scratch/tips" status >/dev/null 2>&1; do kill -0 $inbox && sleep 0.1 || exit; done
"$bin/inbox" "$@" --dir "$scratch/tips"
awk '/^write_bytes/ { printf "wrote %.0f MB, ", $2 / 1e6 } /^VmHWM/ { printf "held %.0f MB, ", $2 / 1e3 }' /proc/$inbox/io /proc/$inbox/status
awk -v ticks="$(getconf CLK_TCK)" '{ printf "took %.2f s of CPU\n", ($14 + $15) / ticks }' /proc/$inbox/stat
