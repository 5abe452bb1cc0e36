#!/bin/bash
# A service that polls reads a page, acts, stores its cursor and deletes one message. A reporter then runs 'follow' from an
# earlier cursor. An ordinary restore follows. CONTROL=1: nobody runs 'follow'.
. "$(dirname "$0")/lib.sh"; . "$HERE/story.sh"
enter "$@"
begin; earlier=$cursor; write a second; write a third; backup
api 0 "messages?after=$cursor" >page; show <page >>read; cursor=$(jq '.[-1].cursor' page); say "the service acts on [$(show <page)]"
[ "$(code 0 "messages/$(jq '.[0].cursor' page)" -X DELETE)" = 204 ] || rig delete
[ -n "${CONTROL:-}" ] || timeout 2 "$LP" inbox --dir tips follow --after "$earlier"
say "the service's next polls:"; read_on; write a fourth; read_on
go_back; read_on
got=$(xargs <read)
[ "$got" = "first second third fourth" ] && holds "the service read [$got]"
shows "the service read [$got], each under a cursor that was new to it"
