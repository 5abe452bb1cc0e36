#!/bin/bash
# A service dies with the page that offers a message again, and then repeats its deletion of the stream.
# CONTROL=1: it has fetched no page.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
begin; write a hidden; write a last; backup
"$LP" inbox --dir tips delete --message "$(cursor_of hidden)" || rig delete
read_on; go_back
[ -n "${CONTROL:-}" ] || say "the service dies with [$(api 0 "messages?after=$cursor" | show)]"
[ "$(code 0 "streams/$STREAM?through=$cursor" -X DELETE)" = 204 ] || rig "deleting the stream"
read_on; judge
