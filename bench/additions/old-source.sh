#!/bin/bash
# Shows that the last release's `send` and `replies` work with this tree's inbox. It builds that release from Git, begins a
# conversation with its inbox, upgrades the inbox, and then restores it from backups. It needs what bench/networks/lab.sh does.
release=dadca897
if [ -z "${LAB:-}" ]; then
	root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel) && bin=$(mktemp -d) && mkdir "$bin/tree" &&
		git -C "$root" archive $release | tar -x -C "$bin/tree" &&
		go build -C "$bin/tree" -trimpath -o "$bin/old-lanternpost" ./cmd/lanternpost && go build -C "$root" -o "$bin/" ./cmd/lanternpost || exit 2
	(PATH=$bin:$PATH && . "$(dirname "$0")/../networks/lab.sh")
	status=$? && rm -r "$bin" && exit $status
fi
. "$(dirname "$0")/../networks/lab.sh"
fail() { cat said; tail -n 5 inbox.log; echo "FAILED: $*"; exit 1; }
desk() { on inbox "$program" inbox --dir tips "$@"; }
stop_inbox() { kill "$(cat inbox.pid)" && tail --pid "$(cat inbox.pid)" -s 0.05 -f /dev/null; }
start_inbox() {
	start inbox inbox "$program" inbox --dir tips run
	for _ in $(seq 100); do desk list &>/dev/null && return; sleep 0.1; done
	fail "the inbox did not start"
}
back_up() { stop_inbox && tar -cf backup.tar tips/store && start_inbox; }
restore() { stop_inbox && rm -r tips/store && tar -xf backup.tar && start_inbox; }
try() { on cl timeout 60 "$1" "$3" --conversation "$2.toml" --state-dir "state-$1" "${@:4}" &>said; } # PROGRAM SOURCE COMMAND...
old() { try old-lanternpost "$@" && ! grep -q Warning said || fail "the old program's ${*:2} failed, or warned"; }
shown() { [ "$(grep -oP '\breply-[a-z]+' said | paste -sd' ')" = "$*" ] || fail "the source was not shown exactly: $*"; }
stream_of() { for id in $(desk list | grep -oE '\b[0-9a-f]{16}\b'); do desk read "$id" | grep -q "$1" && echo "$id"; done; }
holds() { # STREAM PATTERN COUNT: so many different texts or files, each once
	desk read "$1" >said
	[ "$(grep -oP "$2" said | sort | uniq -u | wc -l)" = "$3" ] || fail "the stream does not hold $3 of $2, once each"
}

for i in $(seq 12); do head -c $((i * 20))k /dev/urandom >scan-$i; scans+=(--file scan-$i); done
head -c 300k /dev/urandom >draft
prepare && launch && stop_inbox && rm -r tips
program=old-lanternpost
TO=$($program inbox --dir tips init --address $N.50:7400) && start_inbox

old early send --to "$TO" --file scan-1 text-early
early=$(stream_of text-early)
desk reply "$early" reply-seen >/dev/null && old early replies && shown reply-seen
desk reply "$early" --file draft reply-waiting >/dev/null

stop_inbox && program=lanternpost && start_inbox
old early replies --into fetched && shown reply-waiting
cmp draft fetched/*draft || fail "a file from before the upgrade did not arrive whole"
old early send "${scans[@]:2}" text-upgraded
holds "$early" 'scan-\d+' 12 && holds "$early" 'text-\w+' 2
old early replies --all && shown reply-seen reply-waiting

old late send --to "$TO" "${scans[@]}" text-late
late=$(stream_of text-late)
desk reply "$late" --file draft reply-new >/dev/null
old late replies --into fetched-late && shown reply-new
cmp draft fetched-late/*draft || fail "a file from after the upgrade did not arrive whole"
holds "$late" 'scan-\d+' 12
[ "$(grep -c ', received' said)" = 2 ] || fail "the inbox does not know that its replies were received"

# A restore that takes nothing from a source costs it nothing. Otherwise it is stopped, and the new program says what is gone.
back_up
old late send text-gone
desk reply "$early" reply-unseen >/dev/null
restore
old early send text-restored && holds "$early" 'text-\w+' 3
! try old-lanternpost late send text-refused && grep -q 'another version' said || fail "the old program went on after a loss"
try lanternpost late replies
grep -q 'lost.*message 2\b' said || fail "the new program did not name the loss"
try lanternpost late send text-again || fail "the new program cannot go on with the old one's conversation"
holds "$late" 'text-(late|again)' 2 && holds "$late" text-gone 0
echo "PASSED: the source of $release works with this inbox, in $SECONDS s"
