#!/bin/bash
# A message is deleted by mistake while the service is away. Someone looks at the log once, and the backup is restored.
# CONTROL=1: nobody looks.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
begin; write a second; write a third; backup
"$LP" inbox --dir tips delete --message "$(cursor_of second)" || rig delete
[ -n "${CONTROL:-}" ] || say "one GET messages?after=0 shows [$(texts 0)]"
go_back; read_on
got=$(xargs <read)
[ "$got" = "first second third" ] && holds "the service read [$got]"
shows "the service had passed nothing, and read one stream as [$got]"
