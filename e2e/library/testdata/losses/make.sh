#!/bin/bash
# make.sh PROGRAM OUT.zip [deleted|sealed|rival] has an earlier release make a fixture of upgrade_losses_test.go.
set -euo pipefail
program=$1 kind=${3:-} port=${PORT:-7400} out=$(realpath "$2") && cd "$(mktemp -d)"
export LANTERNPOST_NETWORK=$PWD/.testnet/network.toml LANTERNPOST_INBOX=$PWD/tips XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/cache XDG_CONFIG_HOME=$PWD/cache
run() { "$program" "$@"; }
start() { "$program" inbox run & inbox=$!; until run inbox status &>/dev/null; do sleep 0.2; done; }
stop() { kill $inbox; wait $inbox || true; }
keep() { stop; cp -r tips "$1"; start; }
send() { if run send --help | grep -c -- --key >/dev/null; then run send --key "$@"; else run send "${@:2}"; fi; }
run testnet up --allow 127.0.0.1:$port
trap 'kill $inbox; run testnet down' EXIT
reporters=(); if [ "$kind" = sealed ]; then reporters=(--reporters 127.0.0.1:$((port + 2))); fi
address=$(run inbox init "${reporters[@]}" --address 127.0.0.1:$port --api 127.0.0.1:$((port + 1)) | grep -om1 "[0-9a-f]*@127.0.0.1:$port")
echo -n minutes >minutes
start
keep with-none
if [ "$kind" = sealed ]; then
	run reporter --dir alice init alice && run inbox token add alice --out alice/inbox.token && run inbox invite alice/alice.card && cp alice/reporter.key .
	send k1 one -i invitation.txt
else
	send k1 one --to "$address"
fi
keep with-one
if [ "$kind" = rival ]; then
	cp conversation.toml before.toml
	send x2 other; send x3 other
	keep with-others
	stop; rm -r tips; cp -r with-one tips; cp before.toml conversation.toml; start
	for number in {2..140}; do send "k$number" "text $number"; done
	cp conversation.toml untold.toml
	python3 -m zipfile -c "$out" with-none with-others untold.toml
	exit
fi
send k2 two
send k3 --file minutes
if [ "$kind" = deleted ]; then run inbox delete --yes "$(run inbox list | grep -om1 '^[0-9a-f]\{8,\}')"; fi
keep with-two
cp conversation.toml untold.toml
if [ "$kind" ]; then shopt -s nullglob; python3 -m zipfile -c "$out" with-* untold.toml reporter[.]key; exit; fi

stop; rm -r tips; cp -r with-one tips; start
run replies || true # which tells of the loss
cp conversation.toml told.toml
send k4 three || true # the first two releases cannot go on
cp conversation.toml gone-on.toml
keep with-three
python3 -m zipfile -c "$out" with-* untold.toml told.toml gone-on.toml
