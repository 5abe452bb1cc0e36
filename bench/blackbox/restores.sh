#!/bin/bash
# restores.sh [ROUNDS] restores an inbox in the middle of `send` commands with many files, of the lanternpost on PATH.
# Whatever was called saved must then be in the inbox once, or some command must have said that it is gone. It needs root.
. "$(dirname "$0")/../networks/lab.sh"
fail() { echo "FAILED: $*"; exit 1; }
wrong() { cat "$1.log"; fail "$1: ${*:2}"; }
reporter() { on inbox lanternpost inbox --dir tips "$@"; }
stop_inbox() { kill "-$1" "$(cat inbox.pid)" && tail --pid "$(cat inbox.pid)" -s 0.05 -f /dev/null; }
start_inbox() { start inbox inbox lanternpost inbox --dir tips run; }
as() { on cl timeout 200 lanternpost "$2" --conversation "$1.toml" --state-dir "state-${1#*-}" "${@:3}" 2>&1 | tee -a "$1.log"; return "${PIPESTATUS[0]}"; }
# insist repeats a command that stops at a loss, as its error advises.
insist() {
	local said
	for _ in 1 2 3; do
		said=$(as "$@") && return
		grep -q 'error: .*the inbox has lost' <<<"$said" || break
	done
	wrong "$1" "$2 keeps failing"
}
# send_files SOURCE BATCH sends a text and 12 files, all named after both.
send_files() {
	local i files=()
	for i in $(seq 12); do head -c 20k /dev/urandom >"$1-file-$2$i"; files+=(--file "$1-file-$2$i"); done
	insist "$1" send "${files[@]}" "$1-text-$2"
}
each() { # COMMAND runs for all of the round's sources at once
	local source job jobs=()
	for source in "${sources[@]}"; do "$1" "$source" & jobs+=($!); done
	for job in "${jobs[@]}"; do wait "$job" || exit 1; done
}
begin() { insist "$1" send --to "$TO" "$1-text-first"; }
# Every other source runs two commands at once.
upload() {
	send_files "$1" a &
	[ $((${1#*-} % 2)) = 1 ] || send_files "$1" b
	wait $!
}
finish() { insist "$1" replies; insist "$1" send "$1-text-last"; }
# settle compares what is gone with what the source was told.
settle() {
	local held gone told warnings texts=$((4 - ${1#*-} % 2))
	warnings=$(grep '^Warning: ' "$1.log" | sort -u)
	held=$(grep -oP "\b$1-(text|file)-\w+" held.log | sort)
	[ -z "$(uniq -d <<<"$held")" ] || wrong "$1" "the inbox has twice" $(uniq -d <<<"$held")
	gone=$((12 * (texts - 2) - $(grep -c file <<<"$held")))
	told=$(($(grep -oP 'the last (\K\d+(?= files)|\Kfile)' <<<"$warnings" | sed 's/file/1/' | paste -sd+) + 0))
	[ "$gone" -le "$told" ] || grep -qP 'files? \(perhaps earlier|one or more files' <<<"$warnings" || wrong "$1" "$gone saved files are gone, and it was told of $told"
	gone=$((texts - $(grep -c text <<<"$held")))
	told=$(($(grep -oP ': messages? \K\d+( to \d+)?' <<<"$warnings" | awk '{ print $NF - $1 + 1 }' | paste -sd+) + 0))
	[ "$gone" -le "$told" ] || grep -q 'perhaps any before it' <<<"$warnings" || wrong "$1" "$gone saved texts are gone, and it was told of $told"
}

prepare && launch
tc -n cl qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 200ms
for round in $(seq "${1:-3}"); do
	sources=("round$round"-{1..6})
	each begin
	stop_inbox TERM && tar -cf backup.tar tips/store && start_inbox
	each upload &
	uploads=$!
	while [ "$(cat "round$round"-*.log | grep -c '^Saved: .*-file-')" -lt $((8 * round)) ] && kill -0 $uploads; do sleep 0.05; done
	stop_inbox KILL && rm -r tips/store && tar -xf backup.tar && start_inbox
	wait $uploads || exit 1
	each finish
	for stream in $(reporter list | grep -oE '\b[0-9a-f]{16}\b'); do reporter read "$stream"; done >held.log
	for source in "${sources[@]}"; do settle "$source"; done
done
told=$(grep -l '^Warning: .*file' round*.log | wc -l)
[ "$told" -gt 0 ] || fail "no restore took a file, so the run proves nothing"
echo "Nothing arrived twice, and every loss was told. $told sources lost files."
