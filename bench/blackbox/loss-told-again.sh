#!/bin/bash
# Restores an inbox during an upload, and exits with 1 if the one loss stops more than two other commands. It needs root.
if [ -z "${LAB:-}" ]; then
	bin=$(mktemp -d) && go build -C "$(dirname "$0")/../.." -o "$bin/" ./cmd/lanternpost || exit 2
	(PATH=$bin:$PATH && . "$(dirname "$0")/../networks/lab.sh")
	status=$? && rm -r "$bin" && exit $status
fi
. "$(dirname "$0")/../networks/lab.sh"
stop_inbox() { kill "-$1" "$(cat inbox.pid)" && tail --pid "$(cat inbox.pid)" -s 0.05 -f /dev/null; }
start_inbox() { start inbox inbox lanternpost inbox --dir tips run; }
as() { on cl timeout 150 lanternpost send --key "${!#}" --conversation "$1.toml" --state-dir "state-$1" --to "$TO" "${@:2}"; }
prepare && launch
tc -n cl qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 200ms
head -c 2M /dev/urandom >f0; files=(--file f0); for i in $(seq 300); do head -c 20k /dev/urandom >f$i; files+=(--file f$i); done
all="1 2"
for c in $all; do as $c first &>/dev/null || exit 2; done
stop_inbox TERM && tar -cf backup.tar tips/store && start_inbox
for c in $all; do as $c "${files[@]}" &>up$c.log & done
sleep 3; for c in $all; do as $c tip &>/dev/null || exit 2; done
stop_inbox KILL; rm -r tips/store; tar -xf backup.tar; start_inbox
until on inbox lanternpost inbox --dir tips resume --went-back --replies send >/dev/null 2>&1; do sleep 0.1; done
for c in $all; do
	(for _ in $(seq 300); do grep -q 'Saved\|error' up$c.log && break; sleep 0.3; done
	for _ in $(seq 8); do as $c note &>>note$c.log && break; done) & jobs+=($!)
done
wait "${jobs[@]}"
worst=0
for c in $all; do n=$(grep -c '^Warning: the inbox has lost' note$c.log); echo "source $c: $n commands were stopped by the one loss"; [ $n -le $worst ] || worst=$n; done
[ $worst -le 2 ]
