#!/bin/bash
# Runs `bench/inbox users ARGUMENTS` with its service, or `bench/inbox files ARGUMENTS`, against a new replicated inbox on loopback.
# Both check all that they send. It prints what the inbox spent from the start of the load. It needs Linux.
#
#   BIN       a folder with the programs, from `go build -o "$BIN/" ./cmd/lanternpost ./bench/inbox`
#   MACHINES  how many processes the inbox has (3), and SHARDS how many shards (24)
#   WARM_UP   the seconds in which the sources connect, and go to their leaders (15)
#   REPORT    a period, such as 60s, for which the service prints what it has done
#   STALL     stops the last process for half of the time, in spells of up to so many milliseconds, which SEED draws
set -eu -o pipefail
scratch=$(mktemp -d) bin=${BIN:-bin} machines=${MACHINES:-3} processes=() helpers=()
RUNTIME_DIRECTORY=$(mktemp -d -p /dev/shm)
export RUNTIME_DIRECTORY
trap 'kill -KILL "${processes[@]}" "${helpers[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$scratch" "$RUNTIME_DIRECTORY"' EXIT
ulimit -n "$(ulimit -Hn)"

await() { until "$@" >/dev/null 2>&1; do kill -0 "${processes[-1]}" && sleep 0.1 || exit; done; }
hosts() { seq -s , -f "127.0.0.%g${1:-}" "$machines"; }
# spent prints the inbox's seconds of CPU, the MB that it has written, and the MB that it has held at most.
spent() {
	for process in "${processes[@]}"; do cat /proc/"$process"/{io,status,stat}; done | awk -v hertz="$(getconf CLK_TCK)" '
		/^write_bytes/ { wrote += $2 / 1e6 } /^VmHWM/ { held += $2 / 1e3 } /^[0-9]+ \(/ { took += ($14 + $15) / hertz } END { print took, wrote, held }'
}
stall() {
	RANDOM=${SEED:-1}
	while true; do
		for order in STOP CONT; do
			kill -$order "${processes[-1]}"
			sleep $((RANDOM % STALL))e-3
		done
	done
}

address=$("$bin/lanternpost" inbox --dir "$scratch/tips" init --peers "$(hosts)" --shards "${SHARDS:-24}" 2>/dev/null)
for i in $(seq "$machines"); do
	cp -a "$scratch/tips" "$scratch/$i"
	sed -i "s/^listen = .*/listen = \"127.0.0.$i:7400\"/; s/^api = .*/api = \"127.0.0.$i:7401\"/" "$scratch/$i/inbox.toml"
	"$bin/lanternpost" inbox --dir "$scratch/$i" run 2>"$scratch/$i.log" &
	processes+=($!)
	await test -e "$scratch/$i/store/peer"
done
await "$bin/lanternpost" inbox --dir "$scratch/1" resume --empty
await "$bin/lanternpost" inbox --dir "$scratch/1" status

start=$(($(date +%s) + ${WARM_UP:-15})) target=(--dir "$scratch/1") service=
if [ "$1" = users ]; then
	GOGC=400 "$bin/inbox" forward "${target[@]}" --idle 5s --report "${REPORT:-0s}" &
	service=$! target=(--inbox "$address")
	helpers+=("$service")
fi
GOGC=400 "$bin/inbox" "$@" "${target[@]}" --processes "$(hosts :7400)" --start-at $start | tee "$scratch/report" &
load=$!
until [ "$(date +%s)" -ge $start ]; do sleep 0.02; done
if [ -n "${STALL:-}" ]; then
	stall &
	helpers+=($!)
fi
before=$(spent)
wait $load || failed=1
messages=$(awk '/receipts took/ { sum += $(NF - 5) } END { print sum + 0 }' "$scratch/report")
echo "$before $(spent) $messages" | awk '{
	printf "the replicas took %.2f s of CPU, wrote %.0f MB and held %.0f MB", $4 - $1, $5 - $2, $6
	if ($7) printf ": %.0f µs for each of %d messages", ($4 - $1) * 1e6 / $7, $7
	print ""
}'
[ -z "${failed:-}" ] && { [ -z "$service" ] || wait "$service"; }
