#!/bin/bash
# echo.sh SEED has a service send back messages and files of every size, while connections to its inbox end
# in their midst and exits pause or die. It needs root, and lanternpost and this folder's echo, named lanternpost-echo, on PATH.
. "$(dirname "$0")/../networks/lab.sh"
RANDOM=$1 RATE=100Mbit/s
prepare
launch
ip netns exec inbox lanternpost-echo service --token tips/api.token & service=$!
ip netns exec cl lanternpost-echo sources --to "$TO" --seed "$1" & sources=$!

end() { # SIGNAL HOST
	local pid=$(cat "$2.pid")
	kill "-$1" "$pid" || { echo "FAILED: $2 had ended by itself: $(tail "$2.log")"; exit 1; }
	tail --pid "$pid" -s 0.05 -f /dev/null
}
pause() { kill -STOP "$(cat "$1.pid")" && sleep "$2" && kill -CONT "$(cat "$1.pid")"; }
faults=0
for ((SECONDS = 0; SECONDS < 90; faults++)); do
	sleep "$((RANDOM % 3)).$((RANDOM % 10))"
	exit=r$((7 + RANDOM % 2))
	case $((RANDOM % 10)) in
	0 | 1) end KILL inbox && start inbox inbox lanternpost inbox --dir tips run ;;
	2) end TERM inbox && start inbox inbox lanternpost inbox --dir tips run ;;
	3 | 4 | 5) firewall 'tcp dport 7400 reject with tcp reset; tcp sport 7400 reject with tcp reset;' && sleep 0.2 && firewall '' ;;
	6) pause inbox 2 ;;
	7 | 8) pause $exit 3 ;;
	9) end KILL $exit && relay $exit ;;
	esac
done
echo "There were $faults faults."
wait $sources && kill $service
