#!/bin/bash
# One process and one reader. An unread message is deleted by a trim, or with BY=retention by its age, and a restore brings it back.
# CONTROL=1: it is deleted with 'inbox delete --message'.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
begin; write a hidden; backup
if [ -n "${CONTROL:-}" ]; then "$LP" inbox --dir tips delete --message "$(cursor_of hidden)" || rig delete
elif [ "${BY:-}" = retention ]; then
	inbox_stop 0; cp tips/inbox.toml toml; echo 'retention = "5s"' >>tips/inbox.toml; start
	for _ in $(seq 90); do cursor_of hidden >/dev/null || break; sleep 1; done
	cursor_of hidden && rig "retention deleted nothing"
	inbox_stop 0; cp toml tips/inbox.toml; start; say "retention has deleted it, and the setting is taken out"
else say "a trim through it, by mistake: $(code 0 "messages?through=$(cursor_of hidden)" -X DELETE)"; fi
write a later; read_on; go_back
cursor_of hidden >/dev/null || rig "the backup lacks it"
read_on; judge
