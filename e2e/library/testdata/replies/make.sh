#!/bin/bash
# make.sh PROGRAM OUT.zip has an earlier release make the fixture of TestTheRepliesOfEachReleaseCarryOn. Only the third's and the fourth's have gone-back.toml so far.
set -euo pipefail
program=$1 out=$(realpath "$2") && cd "$(mktemp -d)"
export LANTERNPOST_NETWORK=$PWD/.testnet/network.toml LANTERNPOST_INBOX=$PWD/tips XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/cache XDG_CONFIG_HOME=$PWD/cache
run() { "$program" "$@"; }
has() { run "${@:2}" --help 2>&1 | grep -c -- "$1" >/dev/null; }
start() { "$program" inbox run & inbox=$!; until run inbox status &>/dev/null; do sleep 0.2; done; }
stop() { kill $inbox; wait $inbox || true; }
keep() { stop; cp -r tips "$1"; start; }
streams() { run inbox list | grep -oE '^ *[0-9a-f]{8,}'; }
run testnet up --allow 127.0.0.1:7400
trap 'kill $inbox; run testnet down' EXIT
reporters=(); if has --reporters inbox init; then reporters=(--reporters 127.0.0.1:7403); fi
address=$(run inbox init --address 127.0.0.1:7400 --api 127.0.0.1:7401 "${reporters[@]}" | grep -om1 '[0-9a-f]*@127.0.0.1:7400')
for name in minutes saved listed form; do echo -n $name >$name; done
mkdir files sealed-files
start

run send --to "$address" tip --file minutes
stream=$(streams)
keep unanswered
run inbox reply $stream read
if has --into replies; then
	run inbox reply $stream --file saved
	run replies --into files
	run inbox reply $stream --file listed
fi
run replies
if [ ${#reporters[@]} != 0 ]; then
	run reporter --dir alice init alice
	run inbox token add alice --out alice/inbox.token
	run inbox invite alice/alice.card
	run send -i invitation.txt --conversation sealed.toml tip
	sealed=$(streams | grep -v $stream)
fi
said=$(run inbox reply $stream withdrawn)
keep backup
if has --into replies; then run inbox withdraw $stream "$(grep -oP 'ref is \K[-\w]+' <<<"$said" || echo 4)"; fi
run replies
if [ ${#reporters[@]} != 0 ]; then
	run reporter --dir alice reply $sealed --key key thanks --file form
	run replies --conversation sealed.toml --into sealed-files
	cp alice/reporter.key .
fi
keep latest
stop; rm -r tips; cp -r unanswered tips; start
cp conversation.toml gone-back.toml
run replies --conversation gone-back.toml || true
shopt -s nullglob
python3 -m zipfile -c "$out" backup latest files conversation.toml gone-back.toml sealed[.]toml sealed-files reporter[.]key
