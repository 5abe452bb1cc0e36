#!/bin/bash
# restores.sh [ROUNDS] restores an inbox in the middle of `send` commands with many files, of the lanternpost on PATH.
# Whatever was called saved must then be in the inbox once, or some command must have named it as gone. It needs root.
. "$(dirname "$0")/../networks/lab.sh"
fail() { echo "FAILED: $*"; exit 1; }
wrong() { cat "$1.log" "$1.json"; fail "$1: ${*:2}"; }
reporter() { on inbox lanternpost inbox --dir tips "$@"; }
stop_inbox() { kill "-$1" "$(cat inbox.pid)" && tail --pid "$(cat inbox.pid)" -s 0.05 -f /dev/null; }
start_inbox() { start inbox inbox lanternpost inbox --dir tips run; }
# restore goes back to the copied files, which the inbox notices.
restore() {
	rm -r tips/store && tar -xf backup.tar && start_inbox || return
	until reporter status 2>/dev/null | grep -q '^holds'; do sleep 0.05; done
	reporter resume --went-back --replies send >/dev/null || fail "the restored inbox was not held"
}
# as SOURCE COMMAND ARGS... adds the command's last argument, which is a send's text, to each line of its output.
as() {
	on cl timeout 200 lanternpost "$2" --json --conversation "$1.toml" --state-dir "state-${1#*-}" "${@:3}" | sed -u "s/^{/{\"sent\":\"${!#}\",/" >>"$1.json"
	return "${PIPESTATUS[0]}"
}
# insist repeats a command that stops at a loss, as its error advises.
insist() {
	local said
	for _ in 1 2 3; do
		said=$(as "$@" 2>&1) && return
		tee -a "$1.log" <<<"$said" | grep 'error: .*the inbox has lost' >/dev/null || break
	done
	wrong "$1" "$2 keeps failing"
}
# send_files SOURCE BATCH sends a text and 12 files, all named after both.
send_files() {
	local i files=()
	for i in $(seq 12); do head -c 20k /dev/urandom >"$1-file-$2$i"; files+=(--file "$1-file-$2$i"); done
	insist "$1" send --key "$2" "${files[@]}" "$1-text-$2"
}
each() { # COMMAND runs for all of the round's sources at once
	local source job jobs=()
	for source in "${sources[@]}"; do "$1" "$source" & jobs+=($!); done
	for job in "${jobs[@]}"; do wait "$job" || exit 1; done
}
begin() { insist "$1" send --key first --to "$TO" "$1-text-first"; }
# Every other source runs two commands at once.
upload() {
	send_files "$1" a &
	[ $((${1#*-} % 2)) = 1 ] || send_files "$1" b
	wait $!
}
finish() { insist "$1" replies; insist "$1" send --key last "$1-text-last"; }
# settle compares what is gone with what the source was told, number by number.
settle() {
	local found
	found=$(python3 - "$1" $((4 - ${1#*-} % 2)) <<'END'
import collections, json, re, sys
source, texts = sys.argv[1], int(sys.argv[2])
held = collections.Counter(re.findall(rf"\b{source}-(?:text|file)-\w+", open("held.log").read()))
saved, gone = collections.defaultdict(list), collections.Counter()
for line in map(json.loads, open(source + ".json")):
    for kind in "message", "file":
        if line["event"] == "saved" and kind in line:
            saved[kind, line[kind]].append(line["attachment"]["name"] if kind == "file" else line["sent"])
        elif line["event"] == "lost":
            gone.update((kind, n) for first, last in line[kind + "s"] for n in range(first, last + 1))
savings = collections.Counter(sum(saved.values(), []))
if len(savings) != texts + 12 * (texts - 2):
    print(f"only {len(savings)} texts and files were called saved.")
for number, names in saved.items():  # a lost file's number may go to another
    if any(held[name] > 1 for name in names):
        print(f"the inbox has {names} twice.")
    elif sum(not held[name] for name in set(names)) > gone[number]:
        print(f"{number} is gone, and no command said so.")
    elif gone[number] and all(held[name] == savings[name] for name in names):
        print(f"{number} was called gone, and is there.")
END
	) && [ -z "$found" ] || wrong "$1" "$found"
}

prepare && launch
tc -n cl qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 200ms
for round in $(seq "${1:-3}"); do
	sources=("round$round"-{1..6})
	each begin
	stop_inbox TERM && tar -cf backup.tar tips/store && start_inbox
	each upload &
	uploads=$!
	while [ "$(cat "round$round"-*.json | grep -c '"attachment"')" -lt $((8 * round)) ] && kill -0 $uploads; do sleep 0.05; done
	stop_inbox KILL && restore
	wait $uploads || exit 1
	each finish
	for stream in $(reporter list | grep -oE '\b[0-9a-f]{16}\b'); do reporter read "$stream"; done >held.log
	for source in "${sources[@]}"; do settle "$source"; done
done
told=$(grep -l '"files":\[\[' round*.json | wc -l)
[ "$told" -gt 0 ] || fail "no restore took a file, so the run proves nothing"
echo "Nothing arrived twice, every loss was told, and none without a cause. $told sources lost files."
