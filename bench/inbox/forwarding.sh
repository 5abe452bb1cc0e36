#!/bin/bash
# Runs a whole messenger on a new, lone inbox, and prints the CPU that the inbox took for each forwarded message.
# The arguments go to `bench/inbox users`. With LIBRARY=1 the service is in the inbox's process, and counts too.
# BIN is a folder with the programs, from `go build -o "$BIN" ./cmd/lanternpost ./bench/inbox`. It needs Linux.
# UNDER is a command to run the inbox under, such as taskset. WARM_UP is the seconds in which the users connect.
set -eu
scratch=$(mktemp -d) port=${PORT:-7400} bin=${BIN:-bin}
dir=(--dir "$scratch/tips")
address=$("$bin/lanternpost" inbox "${dir[@]}" init --address "127.0.0.1:$port" --listen "127.0.0.1:$port" --api "127.0.0.1:$((port + 1))" 2>/dev/null)
forward=("$bin/inbox" forward "${dir[@]}" --idle 3s)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT
if [ -n "${LIBRARY:-}" ]; then
	${UNDER:-} "${forward[@]}" --library >"$scratch/forwarded" &
	inbox=$!
else
	${UNDER:-} "$bin/lanternpost" inbox "${dir[@]}" run 2>"$scratch/log" &
	inbox=$!
	"${forward[@]}" >"$scratch/forwarded" &
fi
service=$! start=$(($(date +%s) + ${WARM_UP:-4}))
"$bin/inbox" users --inbox "$address" --start-at $start "$@" &
ticks() { awk '{ print $14 + $15 }' /proc/$inbox/stat; }
until [ "$(date +%s)" -ge $start ]; do sleep 0.02; done
before=$(ticks)
wait $!
spent=$(($(ticks) - before)) held=$(awk '/^VmHWM/ { printf "%.0f", $2 / 1e3 }' /proc/$inbox/status)
wait $service
awk -v spent=$spent -v hertz="$(getconf CLK_TCK)" -v held="$held" \
	'/^forwarded/ { printf "the inbox took %.0f µs of CPU for each of %d messages, and held %d MB\n", spent / hertz * 1e6 / $2, $2, held }' "$scratch/forwarded"
