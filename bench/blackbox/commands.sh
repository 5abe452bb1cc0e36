#!/bin/bash
# commands.sh [OLD-PROGRAM] checks the commands of the lanternpost on PATH, many at once on one conversation. With
# OLD-PROGRAM, that founds the network and begins the conversation, and every host is then upgraded. It needs root.
. "$(dirname "$0")/../networks/lab.sh"
fail() { echo "FAILED: $*"; exit 1; }
reporter() { on inbox lanternpost inbox --dir tips "$@"; }
say() { on cl timeout 120 lanternpost send --key "${!#}" --to "$TO" "$@" >>said.log 2>&1 || fail "send $*: $(tail -1 said.log)"; }
stream() { reporter list | grep -oE '\b[0-9a-f]{16}\b'; }
head -c 2M /dev/urandom >minutes.pdf

if [ $# = 1 ]; then
	mkdir old && ln -s "$1" old/lanternpost && PATH=$PWD/old:$PATH && NO_ENTRIES=1
fi
prepare && launch # an old program complains of `authority witness`, and founds without
if [ $# = 1 ]; then
	on cl timeout 120 lanternpost send --to "$TO" --file minutes.pdf text-old >>said.log 2>&1 || fail "$(tail -1 said.log)"
	reporter reply "$(stream)" reply-old >/dev/null
	kill -9 $(cat ./*.pid) && sleep 1 && rm ./*.pid auth.log old/lanternpost && hash -r && NO_ENTRIES=
	lanternpost authority witness --dir auth $(grep -ohP 'for relay \K\w+' inits.out) >/dev/null || fail 'the upgrade names no witnesses'
	launch
fi

senders=()
for i in $(seq 12); do
	(timeout -s KILL "0.$((i % 10))5" ip netns exec cl lanternpost send --key "text-$i" --to "$TO" "text-$i" || say "text-$i") >>said.log 2>&1 &
	senders+=($!)
done
say --file minutes.pdf text-new
for sender in "${senders[@]}"; do wait "$sender" || fail "$(tail -1 said.log)"; done
[ "$(stream | wc -l)" = 1 ] || fail "one conversation made the streams" $(stream)
reporter reply "$(stream)" reply-new >/dev/null

want=$(printf 'text-%s\n' ${1:+old} new $(seq 12) | sort)
got=$(reporter read "$(stream)" | grep -o 'text-\w*' | sort)
[ "$got" = "$want" ] || fail "the reporter read" $got
want=$(printf 'reply-%s\n' ${1:+old} new)
got=$(on cl timeout 60 lanternpost replies 2>&1 | grep -o 'reply-\w*')
[ "$got" = "$want" ] || fail "the source read" $got
mkdir saved
for ref in $(reporter read "$(stream)" | grep -B1 minutes.pdf | grep -oP '\bref \K\S+'); do reporter save "$ref" --into saved &>/dev/null; done
[ "$(ls saved | wc -l)" = $((1 + $#)) ] || fail "the reporter saved" $(ls saved)
for file in saved/*; do cmp "$file" minutes.pdf || fail "$file differs"; done
echo "Every text, file and reply arrived once."
