#!/bin/bash
# Plays faults on four real authorities and eight relays, in namespaces of their own. Needs root.
#
#   bench/authorities.sh full-disk [TRIES]    two disks are full for 7 s
#   bench/authorities.sh old-disks            three start on old disks while the fourth is down
#   bench/authorities.sh upgrade OLD-PROGRAM  a network that OLD-PROGRAM founded carries on, from an epoch in which a relay left
#   bench/authorities.sh rolling OLD-PROGRAM  such a network is upgraded one host at a time, while old and new sources send
#   bench/authorities.sh replace              all four are replaced, and nobody gets a new network file
#
# It runs the lanternpost on PATH, and exits 0 only if that behaves.
set -euo pipefail
if [ -z "${IN_NAMESPACE:-}" ]; then
	IN_NAMESPACE=1 exec unshare --net --mount --pid --fork --kill-child "$0" "$@"
fi
ip link set lo up
cd "$(mktemp -d)"
echo "logs: $PWD"
program=lanternpost authorities=(1 2 3 4) relays=(1 2 3 4 5 6 7 8)
declare -A pid

fail() { echo "FAILED: $*"; exit 1; }
start_authority() { "$program" authority --config "a$1/authority.toml" >>"a$1.log" 2>&1 & pid[a$1]=$!; }
start_relay() { "$program" relay run -c "r$1/relay.toml" >>"r$1.log" 2>&1 & pid[r$1]=$!; }
stop() { for name; do kill -9 "${pid[$name]}"; wait "${pid[$name]}" 2>/dev/null || true; done; }
epoch() { { ls "a$1/state/epochs" 2>/dev/null | grep -x '[0-9]*' || echo 0; } | sort -n | tail -1; }
listed() { grep -o 'consensus published.* relays=[0-9]*' "a$1.log" | tail -1 | sed 's/.*=//'; }

# await_epoch N [OLD] waits until every authority holds epoch N. Authority OLD may instead say that a quorum has new rules.
await_epoch() {
	local a deadline=$((SECONDS + 90))
	for a in "${authorities[@]}"; do
		until [ "$(epoch "$a")" -ge "$1" ]; do
			[ "$a" = "${2:-}" ] && grep -q 'later release with new rules' "a$a.log" && break
			[ $SECONDS -lt $deadline ] || fail "authority $a is at epoch $(epoch "$a"), not $1"
			sleep 0.2
		done
	done
}

check_one_history() {
	forks=$(cat a?.log | sed -n 's/.*consensus published" epoch=\([0-9]*\).*hash=\([0-9a-f]*\).*/\1 \2/p' | sort -u | cut -d' ' -f1 | uniq -d)
	[ -z "$forks" ] || fail "two documents for epoch" $forks
}

found() {
	for a in "${authorities[@]}"; do
		"$program" authority init --dir "a$a" --address "127.0.0.1:90${a}0" --peer-address "127.0.0.1:90${a}1" >/dev/null
		mkdir -p "a$a/state"
		mount -t tmpfs -o size=32m,mode=700 none "a$a/state"
	done
	local kind=--test-network
	[ "$program" = lanternpost ] || kind=--private-network # earlier releases lack the former
	"$program" authority found a?/member.toml --destination 127.0.0.1:7400 --relays ${#relays[@]} --epoch 3s \
		"$kind" --shared-subnets >/dev/null 2>&1
	for a in "${authorities[@]}"; do
		cp charter.toml "a$a"
		start_authority "$a"
	done
	for r in "${relays[@]}"; do
		mkdir "r$r"
		"$program" relay init -c "r$r/relay.toml" --network "$PWD/network.toml" --bandwidth 5Mbit/s --listen "127.0.0.1:844$r" \
			--exit --allow-private 127.0.0.1/32 >/dev/null
		start_relay "$r"
	done
	await_epoch 3
}

full_disk() {
	for try in $(seq "${1:-6}"); do
		sleep "$((RANDOM % 3)).$((RANDOM % 10))"
		for a in 1 2; do cat /dev/zero >"a$a/state/filler" 2>/dev/null || true; done
		sleep 7
		rm a?/state/filler
		freed=$SECONDS
		await_epoch $(($(epoch 3) + 2))
		echo "try $try: all hold two more epochs $((SECONDS - freed)) s after there was room"
	done
	grep -q 'no space left' a1.log || fail "no write met the full disk"
}

old_disks() {
	for a in 1 2 3; do
		kill -STOP "${pid[a$a]}"
		cp -a "a$a/state" "backup$a"
		kill -CONT "${pid[a$a]}"
	done
	await_epoch $(($(epoch 4) + 4))
	stop a1 a2 a3 a4
	newest=$(epoch 4)
	for a in 1 2 3; do
		find "a$a/state" -mindepth 1 -delete
		cp -a "backup$a/." "a$a/state"
		start_authority "$a"
	done
	sleep 30
	check_one_history
	grep 'not voting' a1.log | tail -1
	echo "after 30 s they are at epoch $(epoch 1) of $newest; following docs/authorities.md"
	start_authority 4
	stop a1
	cp a4/state/log/checkpoint.json a1/state/log/
	start_authority 1
	await_epoch $((newest + 3))
}

upgrade() {
	stop r8
	unset 'relays[7]'
	local deadline=$((SECONDS + 90))
	until [ "$(listed 1)" = ${#relays[@]} ]; do
		[ $SECONDS -lt $deadline ] || fail "the relay that left is still listed"
		sleep 0.1
	done
	newest=$(epoch 1) program=lanternpost
	await_epoch "$newest"
	stop a1 a2 a3 a4
	for r in "${relays[@]}"; do
		stop "r$r"
		start_relay "$r"
	done
	for a in "${authorities[@]}"; do start_authority "$a"; done
	began=$SECONDS
	await_epoch $((newest + 2))
	echo "epoch $((newest + 2)) came $((SECONDS - began)) s after the upgrade"
	await_epoch $((newest + 12))
	grep -o 'consensus published" epoch=[0-9]* relays=[0-9]*' a1.log | cut -d' ' -f3,4 | paste -sd' '
	[ "$(listed 1)" = ${#relays[@]} ] || fail "only $(listed 1) relays are listed"
	! grep -E 'cannot serve|ignoring the saved' ./*.log || fail "what the old program signed was refused"
	"$program" authority status --dir a1
}

rolling() {
	local old=$program inbox
	inbox=$("$old" inbox --dir tips init --address 127.0.0.1:7400 --listen 127.0.0.1:7400)
	"$old" inbox --dir tips run >>inbox.log 2>&1 & pid[inbox]=$!
	"$old" network-file --out shipped.toml >/dev/null
	"$old" send --network shipped.toml --state-dir old --conversation old.toml --to "$inbox" --timeout 60s hello
	program=lanternpost
	stop inbox # which goes before its sources
	"$program" inbox --dir tips run >>inbox.log 2>&1 &
	for a in "${authorities[@]}"; do
		stop "a$a"
		start_authority "$a"
		for r in $((2 * a - 1)) $((2 * a)); do
			stop "r$r"
			start_relay "$r"
		done
		await_epoch $(($(epoch 1) + 3)) $((a == 3 ? 4 : 0))
		[ "$(listed "$a")" = ${#relays[@]} ] || fail "only $(listed "$a") relays are listed"
		for each in old program; do
			"${!each}" authority status --dir a1 >/dev/null
			key=(--key "$a") && [ "$each" = program ] || key=() # an early release has no such flag
			"${!each}" send "${key[@]}" --network shipped.toml --state-dir "$each" --conversation "$each.toml" --to "$inbox" --timeout 60s "hello $a"
		done
		echo "$a authorities and $((2 * a)) relays are upgraded by epoch $(epoch "$a")"
	done
}

replace() {
	local inbox
	inbox=$("$program" inbox --dir tips init --address 127.0.0.1:7400 --listen 127.0.0.1:7400)
	"$program" inbox --dir tips run >>inbox.log 2>&1 &
	"$program" network-file --out shipped.toml >/dev/null
	send() { "$program" send --key "$SRANDOM" --network shipped.toml --state-dir "$1" --conversation "$1.toml" --to "$inbox" --timeout 60s hello; }
	send returning
	for old in 1 2 3 4; do
		new=$((old + 4))
		"$program" authority init --dir "a$new" --address "127.0.0.1:90${new}0" --peer-address "127.0.0.1:90${new}1" >/dev/null
		"$program" authority replace "$(sed -n 's/^key = "\(.*\)"/\1/p' "a$old/member.toml")" "a$new/member.toml" >/dev/null
		stop "a$old"
		authorities=($(seq $((old + 1)) "$new"))
		for a in "${authorities[@]}"; do
			[ "$a" = "$new" ] || stop "a$a"
			cp charter.toml "a$a"
			start_authority "$a"
		done
		await_epoch $(($(epoch $((old + 1))) + 4))
		echo "authority $new has taken the place of $old by epoch $(epoch "$new")"
	done
	stop r8 # and it comes back knowing only of authorities that are gone
	rm r8/state/consensus
	cp shipped.toml r8/network.toml
	start_relay 8
	await_epoch $(($(epoch 8) + 10))
	send returning
	send newcomer
	for r in "${relays[@]}"; do "$program" status -c "r$r/relay.toml" | grep 'reachable  *yes, by 4 of 4' >/dev/null || fail "relay $r has not followed"; done
	"$program" authority status
	"$program" authority status | awk 'NR > 1 && $7 != 8 { exit 1 }' || fail "the new authorities have not measured every relay"
}

case ${1:-} in
full-disk) found; full_disk "${2:-}" ;;
replace) found; replace ;;
old-disks) found; old_disks ;;
upgrade) program=$2; found; upgrade ;;
rolling) program=$2; found; rolling ;;
*) sed -n '2,10s/^# \?//p' "$0"; exit 2 ;;
esac
check_one_history
echo PASSED
