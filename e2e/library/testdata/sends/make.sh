#!/bin/bash
# make.sh PROGRAM CHECKOUT OUT.zip has an earlier release make the fixture of TestWhatEachReleaseLeftUnfinishedArrivesOnce.
# It copies the conversations while a gate holds up their larger parts, and the inbox both then and once those have arrived.
set -euo pipefail
program=$1 here=$(dirname "$(realpath "$0")") out=$(realpath "$3") && work=$(mktemp -d)
run() { "$program" "$@"; }
has() { run "${@:2}" --help 2>&1 | grep -c -- "$1" >/dev/null; }
if has --key send; then (cd "$2" && go build -o "$work/queue" "$here/queue.go"); fi
cd "$work" && mkdir -p live testdata/sends && cp "$here/small" "$here/large" testdata/sends
export LANTERNPOST_NETWORK=$PWD/.testnet/network.toml LANTERNPOST_INBOX=$PWD/tips XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/cache XDG_CONFIG_HOME=$PWD/cache
start() { "$program" inbox run & inbox=$!; until run inbox status &>/dev/null; do sleep 0.2; done; }
keep() { kill $inbox; wait $inbox || true; cp -r tips "$1"; start; }
python3 - <<'GATE' & gate=$!
import asyncio, os
async def pipe(reader, writer, passed=0):
    while data := await reader.read(4096):
        passed += len(data)
        while passed > 12000 and os.path.exists("hold"):
            await asyncio.sleep(0.05)
        writer.write(data)
    writer.close()
async def serve(reader, writer):
    from_inbox, to_inbox = await asyncio.open_connection("127.0.0.1", 7402)
    await asyncio.gather(pipe(reader, to_inbox), pipe(from_inbox, writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 7400)).serve_forever()
asyncio.run(main())
GATE
run testnet up --allow 127.0.0.1:7400
trap 'kill $inbox $gate; run testnet down' EXIT
reporters=(); if has --reporters inbox init; then reporters=(--reporters 127.0.0.1:7403); fi
address=$(run inbox init --address 127.0.0.1:7400 --listen 127.0.0.1:7402 --api 127.0.0.1:7401 "${reporters[@]}" | grep -om1 '[0-9a-f]*@127.0.0.1:7400')
start

# The test can give the same paths from anywhere.
files=(--file /proc/self/cwd/testdata/sends/small --file /proc/self/cwd/testdata/sends/large)
jobs=()
begin() { run send --state-dir "state-$1" --conversation "live/$1.toml" "${@:2}" hello; }
names=(text files)
if has --key send; then names+=(keyed outbox keyed-outbox); fi
for name in "${names[@]}"; do begin "$name" --to "$address"; done
if has --key send; then
	run reporter --dir alice init alice && run inbox token add alice --out alice/inbox.token && run inbox invite alice/alice.card && cp alice/reporter.key .
	for name in "${names[@]}"; do begin "sealed-$name" -i invitation.txt; done
	names+=("${names[@]/#/sealed-}")
fi
touch hold
for name in "${names[@]}"; do
	send=(run send --state-dir "state-$name" --conversation "live/$name.toml")
	case $name in
	*text) "${send[@]}" <testdata/sends/large & ;;
	*files) "${send[@]}" "${files[@]}" tip </dev/null & ;;
	*keyed) "${send[@]}" --key key "${files[@]}" tip </dev/null & ;;
	*keyed-outbox) ./queue "live/$name.toml" key & ;;
	*outbox) ./queue "live/$name.toml" "" & ;;
	esac
	jobs+=($!)
done
sleep 8
cp -r live conversations && rm -f conversations/.*.lock
keep held
rm hold
for job in "${jobs[@]}"; do wait "$job"; done
keep arrived
shopt -s nullglob
python3 -m zipfile -c "$out" held arrived conversations reporter[.]key
