#!/bin/bash
# Runs `bench/inbox users ARGUMENTS` with its service, or `bench/inbox files ARGUMENTS`, against three new replicas on loopback.
# It prints what they spent from the start of the load, which waits WARM_UP seconds for the sources to reach their leaders.
# BIN is a folder with the programs, from `go build -o "$BIN/" ./cmd/lanternpost ./bench/inbox`. SHARDS is optional. It needs Linux.
set -eu
scratch=$(mktemp -d) bin=${BIN:-bin} processes=()
RUNTIME_DIRECTORY=$(mktemp -d -p /dev/shm)
export RUNTIME_DIRECTORY
trap 'kill "${processes[@]}" || true; wait; rm -rf "$scratch" "$RUNTIME_DIRECTORY"' EXIT
address=$("$bin/lanternpost" inbox --dir "$scratch/tips" init --peers 127.0.0.1,127.0.0.2,127.0.0.3 --shards "${SHARDS:-24}" 2>/dev/null)
await() { until "$@" >/dev/null 2>&1; do kill -0 "${processes[-1]}" && sleep 0.1 || exit; done; }
for i in 1 2 3; do
	cp -a "$scratch/tips" "$scratch/$i"
	sed -i "s/^listen = .*/listen = \"127.0.0.$i:7400\"/; s/^api = .*/api = \"127.0.0.$i:7401\"/" "$scratch/$i/inbox.toml"
	"$bin/lanternpost" inbox --dir "$scratch/$i" run 2>"$scratch/$i.log" &
	processes+=($!)
	await test -e "$scratch/$i/store/peer"
done
await "$bin/lanternpost" inbox --dir "$scratch/1" resume --empty
await "$bin/lanternpost" inbox --dir "$scratch/1" status
spent() {
	for process in "${processes[@]}"; do cat /proc/"$process"/{io,stat}; done |
		awk -v hertz="$(getconf CLK_TCK)" '/^write_bytes/ { wrote += $2 / 1e6 } /^[0-9]+ \(/ { took += ($14 + $15) / hertz } END { print took, wrote }'
}
start=$(($(date +%s) + ${WARM_UP:-12})) loads=() target=(--dir "$scratch/1")
if [ "$1" = users ]; then
	GOGC=400 "$bin/inbox" forward "${target[@]}" --idle 2s &
	loads+=($!) target=(--inbox "$address")
fi
GOGC=400 "$bin/inbox" "$@" "${target[@]}" --processes "$(seq -s , -f 127.0.0.%g:7400 3)" --start-at $start &
load=$!
until [ "$(date +%s)" -ge $start ]; do sleep 0.02; done
before=$(spent)
wait $load
echo "$before $(spent)" | awk '{ printf "the replicas took %.2f s of CPU, and wrote %.0f MB\n", $3 - $1, $4 - $2 }'
for load in "${loads[@]}"; do wait "$load"; done
