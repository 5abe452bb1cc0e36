#!/bin/bash
# One process, and no reader but the service reads on. An unread message is deleted with 'inbox delete'.
# By default someone has looked at one page first, and the inbox is killed 15 s after the deletion. CONTROL=1: it is stopped.
# CASE=twice: it is deleted again after the restore, and the backup is restored again. CONTROL=1: it is not deleted again.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
delete() { "$LP" inbox --dir tips delete --message "$(cursor_of hidden)" || rig delete; }
begin; write a hidden; write a last; backup
if [ "${CASE:-}" = twice ]; then
	delete; read_on; go_back; api 0 status >/dev/null
	[ -n "${CONTROL:-}" ] || { delete; write b later; read_on; }
else
	say "one look shows [$(texts 0)]"; delete; sleep 15
	[ -n "${CONTROL:-}" ] && inbox_stop 0 || inbox_stop 0 KILL
	start; read_on
fi
go_back; read_on; judge
