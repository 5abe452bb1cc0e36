#!/bin/bash
# Times files, and texts beside them, through the commands and the page's API, in milliseconds. The relays have 60 Mbit/s, and the round trip is 160 ms.
# It uses the lanternpost on PATH, curl, jq, and loopback ports PORT (7400) and the next.
# Its arguments choose among the measures: large, photos, texts. ROUNDS (1) repeats them.
set -eu
scratch=$(mktemp -d) port=${PORT:-7400}
cd "$scratch"
export HOME=$scratch XDG_CONFIG_HOME=$scratch/config LANTERNPOST_NETWORK=.testnet/network.toml LANTERNPOST_INBOX=tips
trap 'kill $(jobs -p); wait; lanternpost testnet down >/dev/null; rm -rf "$scratch"' EXIT

quietly() { "$@" >"$BASHPID.log" 2>&1 </dev/null || { cat "$BASHPID.log" >&2; exit 1; }; }
await() { until "$@" >/dev/null 2>&1; do sleep 0.01; done; }
timed() {
	local name=$1 began=$(date +%s%3N)
	"${@:2}"
	printf '%-52s %6d\n' "$name" $(($(date +%s%3N) - began))
}

mkdir scenario
{
	echo name,kind,mbit,region,loss_percent,entry,exit
	echo client,client,1000,here,0,no,no
	echo inbox,destination,1000,here,0,no,no
	for i in 1 2 3 4; do echo "authority$i,authority,1000,here,0,no,no"; done
	for i in 1 2 3; do echo "entry$i,relay,60,here,0,yes,no"; echo "exit$i,relay,60,here,0,no,yes"; done
	for i in 1 2 3 4 5 6; do echo "middle$i,relay,60,here,0,no,no"; done
} >scenario/hosts.csv
printf 'from,to,one_way_ms\nhere,here,40\n' >scenario/delays.csv
echo at_ms,action,host,value >scenario/faults.csv
quietly lanternpost inbox init --address "127.0.0.1:$port" --listen "127.0.0.1:$port" --api "127.0.0.1:$((port + 1))"
lanternpost inbox run 2>inbox.log &
await lanternpost inbox status
quietly lanternpost testnet up --scenario scenario --epoch 10m --allow "127.0.0.1:$port"
quietly lanternpost inbox invite --unsealed
unset LANTERNPOST_NETWORK
export LANTERNPOST_INVITATION=invitation.txt

send() { quietly lanternpost send --key "$SRANDOM" "$@"; }
replies() { rm -rf got; quietly lanternpost replies --into got; }
reply() { quietly lanternpost inbox reply "$stream" "$@"; }
api() { quietly curl -fsS --noproxy '*' -H "Authorization: Bearer $token" "$url/api/$1" "${@:2}"; }
# letter takes whether to wait for the receipt, a text, and files.
letter() {
	local names=$(printf '"%s",' "${@:3}") file parts=()
	for file in "${@:3}"; do parts+=(-F "file=@$file"); done
	[ $# -gt 2 ] || names=
	api "letters?wait=$1" -F "letter={\"key\": \"key-$SRANDOM-$SRANDOM\", \"text\": \"$2\", \"files\": [${names%,}]}" "${parts[@]}"
}
letters() { for i in $(seq 20); do letter "$([ "$i" = 20 ] && echo true || echo false)" "$1" "$i.jpg"; done; }
# lettersAtOnce starts curl once, as an app keeps its connection. Twenty starts take half a second.
lettersAtOnce() {
	local requests=()
	for i in $(seq 20); do
		requests+=(--next -fsS --noproxy '*' -H "Authorization: Bearer $token" "$url/api/letters?wait=$([ "$i" = 20 ] && echo true || echo false)"
			-F "letter={\"key\": \"key-$SRANDOM-$SRANDOM\", \"text\": \"$1\", \"files\": [\"$i.jpg\"]}" -F "file=@$i.jpg")
	done
	quietly curl "${requests[@]:1}"
}
# The page has a conversation of its own, since it would take the command's replies.
send Hello.
stream=$(lanternpost inbox list | awk 'NR == 2 { print $1 }')
lanternpost open invitation.txt --json --conversation page.toml >api.json &
await test -s api.json
url=$(jq -r .url api.json) token=$(jq -r .token api.json)
api open -d '{}'
letter true Hello.
head -c 50000000 /dev/urandom >video
head -c 3000000 /dev/urandom >photo
for i in $(seq 20); do head -c 300000 /dev/urandom >"$i.jpg"; done

large() {
	for file in photo video; do
		timed "send, $(wc -c <$file) bytes" send --file $file
		reply --file $file
		timed "replies, $(wc -c <$file) bytes" replies
	done
}

photos() {
	for text in "" Caption.; do
		timed "page, 20 photos in one letter${text:+, with a caption}" letter true "$text" {1..20}.jpg
		timed "page, 20 photos in 20 letters${text:+, with captions}" letters "$text"
		timed "page, the same from one curl" lettersAtOnce "$text"
		for i in $(seq 20); do reply --file "$i.jpg" $text; done
		timed "replies, 20 photos${text:+, with captions}" replies
	done
}

texts() {
	timed "page, a text" letter true Text.
	letter false "" video
	sleep 2
	timed "page, a text behind 50 MB" letter true Text.
	letter true "" 1.jpg
	timed "send, a text" send Text.
	send --file video &
	sleep 2
	timed "send, a text behind 50 MB" send Text.
	wait $!
	reply --file video
	reply First.
	lanternpost replies --into got >shown.txt 2>/dev/null &
	timed "replies, a text behind 50 MB" await grep First. shown.txt
	sleep 2
	reply Second.
	timed "replies, a text that comes meanwhile" await sh -c "grep Second. shown.txt || ! kill -0 $!"
	wait $!
	replies
}

for _ in $(seq "${ROUNDS:-1}"); do
	for measure in ${@:-large photos texts}; do $measure; done
done
