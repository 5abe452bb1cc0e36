#!/bin/bash
# Plays one machine's part in the run of journal/one-service.md: 100,000 messages a second and 3 Gbit/s of files, at one replicated inbox.
# BIN is a folder with the programs, from `go build -o "$BIN/" ./cmd/lanternpost ./bench/inbox`. Every part prints its log. It needs Linux.
#
#   init FOLDER HOST=ZONE,...      makes the folder, which all machines get, and its file `address`
#   inbox FOLDER DIR               runs a machine that keeps its store in DIR, also after a crash. Then, once: inbox --dir DIR resume --empty
#   join FOLDER DIR HOST ZONE      adds this machine, and runs it
#   service FOLDER PART PARTS      forwards and checks its part of the shards
#   users FOLDER HOST,... START    is a 24th of the users, who send from that Unix time.
#   sum LOG...                     adds up the logs of the users and of the inbox's machines, for each 10 s
set -eu
bin=${BIN:-bin} part=$1 folder=$2
ulimit -n "$(ulimit -Hn)"

# serve runs the inbox, and logs each second its CPU and what the machine's host took, in hundredths of a second.
serve() {
	"$bin/lanternpost" inbox --dir "$1" run &
	while [ -e /proc/$!/stat ]; do
		echo "ticks $(date +%s) $(awk '{ print $14 + $15 }' /proc/$!/stat) $(awk 'NR == 1 { print $9 }' /proc/stat)"
		sleep 1
	done
}

case $part in
init)
	address=$("$bin/lanternpost" inbox --dir "$folder" init --peers "$3" --shards 64)
	echo "$address" >"$folder/address"
	;;
inbox)
	[ -e "$3" ] || cp -a "$folder" "$3"
	serve "$3"
	;;
join)
	"$bin/lanternpost" inbox --dir "$folder" peer add "$4" --zone "$5" | "$bin/lanternpost" inbox --dir "$3" join -
	serve "$3"
	;;
service)
	GOGC=400 exec "$bin/inbox" forward --dir "$folder" --part "$3" --parts "$4" --idle 40s --report 10s
	;;
users)
	echo "start $4"
	GOGC=200 exec "$bin/inbox" users --inbox "$(cat "$folder/address")" --processes "${3//,/:7400,}:7400" --count 16667 --arrivals 300 \
		--rate "$(yes 4167 | head -"${STEPS:-30}" | paste -sd,)" --for 10s --files 125 --start-at "$4" --drain 90s
	;;
sum)
	awk 'FNR == 1 { step = 0; before = "" }
		/^start / { start = $2; crowds++ }
		/^every message arrived/ { passed++ }
		/^ticks / {
			if (before != "" && $3 >= before) { used[$2] += $3 - before; stolen[$2] += $4 - taken }
			before = $3; taken = $4
		}
		/^offered / {
			gsub(/[,;]/, ""); step++; steps = step > steps ? step : steps
			median[step] += $11; late[step] += $25; all[step] += $27
			if ($13 > p99[step]) p99[step] = $13
			if ($15 > most[step]) most[step] = $15
		}
		END {
			print "second  receipts  mean p50  worst p99  most  % over 250 ms  cores used  taken by hosts"
			for (s = 1; s <= steps; s++) {
				cores = host = 0
				for (t = start + 10 * s - 9; t <= start + 10 * s; t++) { cores += used[t] / 1000; host += stolen[t] / 1000 }
				printf "%6d %9d %9.0f %10.0f %5.0f %14.2f %11.0f %15.0f\n", 10 * s - 10, all[s], median[s] / crowds, p99[s], most[s], 100 * late[s] / all[s], cores, host
			}
			printf "%d of %d users\047 machines passed their check\n", passed, crowds
		}' "${@:2}"
	;;
esac
