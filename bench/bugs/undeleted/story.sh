# Two databases, and a service that follows the manual's three steps. Its stored cursor is $cursor.
cursor=0
read_on() {
	local after=$cursor
	for _ in $(seq 20); do
		api 0 "messages?after=$after" >page; say "GET messages?after=$after: $(show <page)"
		if jq -e 'type == "object"' page >/dev/null; then after=$(jq -e .resume page) || rig "$(cat page)"; cursor=$after; continue; fi
		[ "$(jq length page)" != 0 ] || return 0
		show <page >>read; after=$(jq '.[-1].cursor' page) cursor=$after
	done
	rig "the service never comes to the end"
}
two() { pg_primary 1 alone; net_up; many 2; inbox_start 0; one_in_each; read_on; }
# hide has the service read past 'hidden' while the second database is an older copy. BEFORE runs first.
hide() {
	dump d1; mv d1.dump older.dump
	write $SOURCE1 hidden; write $SOURCE0 last; dump d1; mv d1.dump newer.dump
	inbox_stop 0; ${BEFORE:-true}; cp older.dump d1.dump; restore d1; inbox_start 0; say "the second database is restored from an older dump, by mistake"
	read_on; inbox_stop 0
}
bring_back() { cp newer.dump d1.dump; restore d1; inbox_start 0; say "the second database is restored from its newest dump"; }
judge() {
	grep -qw hidden read && holds "the service got every message"
	say "it trims through its cursor: $(code 0 "messages?through=$cursor" -X DELETE), and the log then holds [$(texts 0)]"
	shows "'hidden' has a receipt, and the service never got it"
}

# One store, embedded or with STORE=pg on PostgreSQL. A restore leaves the rest of the folder in place.
one() {
	if [ "${STORE:-}" = pg ]; then pg_primary 1 alone; net_up; many 1; else net_up; inbox_init; fi
	start
}
start() { if [ "${STORE:-}" = pg ]; then inbox_start 0; else embedded_start; fi; }
backup() { if [ "${STORE:-}" = pg ]; then dump d0; else inbox_stop 0; tar -cf backup.tar tips; start; fi; }
go_back() {
	inbox_stop 0
	if [ "${STORE:-}" = pg ]; then restore d0; else rm -rf set-aside; mv tips/store set-aside; tar -xf backup.tar tips/store; fi
	start; say "the backup is restored"
}
cursor_of() { api 0 "streams/$STREAM/messages" | jq -e --arg text "$1" '.[] | select(.body == ($text | @base64)).cursor'; }
begin() { one; write a first; read_on; STREAM=$(api 0 streams | jq -r '.[0].id'); }
