#!/bin/bash
# Times `send` of 200 files of 20 kB, and `replies --into` for as many, on a testnet.
# It uses the lanternpost on PATH, and loopback ports PORT (7400) and the next. Its arguments go to `testnet up`.
set -eu
scratch=$(mktemp -d) port=${PORT:-7400} inbox=
cd "$scratch"
export LANTERNPOST_NETWORK=.testnet/network.toml LANTERNPOST_INBOX=tips TIMEFORMAT='%R s'
trap 'kill $inbox; lanternpost testnet down >/dev/null; rm -rf "$scratch"' EXIT
lanternpost testnet up --allow "127.0.0.1:$port" "$@" >/dev/null 2>&1
address=$(lanternpost inbox init --address "127.0.0.1:$port" --listen "127.0.0.1:$port" --api "127.0.0.1:$((port + 1))" 2>/dev/null)
lanternpost inbox run 2>inbox.log &
inbox=$!
lanternpost send --key hello --state-dir state --to "$address" hello >/dev/null 2>&1
stream=$(lanternpost inbox list | awk 'NR == 2 { print $1 }')
files=()
for i in $(seq 200); do
	head -c 20000 /dev/urandom >"page$i"
	files+=(--file "page$i")
done
for round in 1 2 3; do
	echo -n 'send: '
	time lanternpost send --key "$SRANDOM" --state-dir state "${files[@]}" >sent.txt 2>&1
	lanternpost inbox reply "$stream" "${files[@]}" >/dev/null 2>&1
	mkdir "saved$round"
	echo -n 'replies: '
	time lanternpost replies --state-dir state --into "saved$round" >/dev/null 2>&1
	[ "$(grep -c ^Saved sent.txt)" = 200 ] && [ "$(find "saved$round" -size 20000c | wc -l)" = 200 ] || exit 1
done
