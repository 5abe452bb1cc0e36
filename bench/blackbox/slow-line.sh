#!/bin/bash
# Six sources each fetch a reply of 1 MB over a line of 64 kbit/s. It exits with 1 if a line carries half as much again. It needs root.
if [ -z "${LAB:-}" ]; then
	bin=$(mktemp -d) && go build -C "$(dirname "$0")/../.." -o "$bin/" ./cmd/lanternpost || exit 2
	(PATH=$bin:$PATH && . "$(dirname "$0")/../networks/lab.sh")
	status=$? && rm -r "$bin" && exit $status
fi
. "$(dirname "$0")/../networks/lab.sh"
reporter() { on inbox lanternpost inbox --dir tips "$@"; }
as() { on "s$1" timeout 280 lanternpost "$2" --conversation "$1.toml" --state-dir "state-$1" "${@:3}"; }
EPOCH=1h prepare && launch
all=$(seq 6)
for s in $all; do host "s$s" "7$s" && as "$s" send --key hello --to "$TO" hello &>/dev/null || exit 2; done
for stream in $(reporter list | grep -oE '^[0-9a-f]{16}'); do head -c 1000000 /dev/zero | tr '\0' x | reporter reply "$stream" >/dev/null || exit 2; done
for s in $all; do
	tc qdisc add dev "s$s" root tbf rate 64kbit burst 4k limit 32k && tc -n "s$s" qdisc add dev eth0 root tbf rate 64kbit burst 4k limit 32k || exit 2
	as "$s" replies &>/dev/null &
	fetches+=($!)
done
wait "${fetches[@]}"
carried=$(for s in $all; do ip -j -s link show dev "s$s" | jq '.[0].stats64.tx.bytes'; done | sort -n)
echo "bytes on each line:" $carried
[ "$(tail -n 1 <<<"$carried")" -lt 1500000 ]
