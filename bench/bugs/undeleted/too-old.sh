#!/bin/bash
# 'inbox follow' passes a message that was deleted unread. Too old a backup is restored, and then the right one.
# CONTROL=1: only the right one is.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
keep() { if [ "${STORE:-}" = pg ]; then cp "$1.dump" "$2.dump"; else cp "$1.tar" "$2.tar"; fi; }
[ "${STORE:-}" = pg ] && latest=d0 || latest=backup
begin; backup; keep $latest older
write a second; read_on; write a hidden
for who in $(seq 10); do # so many that a Bookmark takes every cursor just before them for read
	for n in $(seq 27); do write "s$who" "later-$n"; done & senders+=($!)
done
wait "${senders[@]}"
backup; keep $latest newer
"$LP" inbox --dir tips delete --message "$(cursor_of hidden)" || rig delete
"$LP" inbox --dir tips follow --after "$cursor" >followed 2>follow.log &
sleep 3; grep -q later-1 followed || rig follow
[ -n "${CONTROL:-}" ] || { keep older $latest; go_back; sleep 3; }
keep newer $latest; go_back; sleep 3
grep -qw hidden followed && holds "follow has shown every message"
shows "'hidden' has a receipt, and follow never showed it"
