#!/bin/bash
# Plays the full size. It needs root, and lanternpost on the PATH. Flags change the plan, as for a slice.
#   full-size.sh play OUTDIR DATADIR OWN-NAME "NAME..." [FLAG...]    on every machine at once
#   full-size.sh merge DIR [FLAG...]                                 with every machine's OUTDIR under DIR
set -eu -o pipefail

# plan SIZES OUTDIR [FLAG...]
plan() {
	lanternpost testnet plan peak --machines "$(sed 's/.* /1x/' "$1" | paste -sd,)" --out "$2" --seed 47104 \
		--bundles --bundle-tcp --large-segments --alone 1400Mbit/s \
		--authorities 7 --relays 6000 --median 20Mbit/s --users 400000 --clients 472 --inboxes 426 \
		--probe-rate 1000Mbit/s --epoch 45s --probe-interval 225s --turnover 10m --warm-up 40s \
		--load 0.475 --ramp 15s --steady 205s --join 25 --join-at 10s --outage 20s --outage-at 206s --outage-cuts 0.054 \
		--surge 0.3 --stairs 5 --surge-at 256s --duration 331s --drain 30s "${@:3}"
}

play() {
	local out=$1 data=$2 own=$3 names index
	read -ra names -d '' <<<"$4" || true
	mkdir -p "$out" "$data"
	"$(dirname "$0")/../machine-speed.py" "$own" "${names[@]}" >"$out/sizes"
	index=$(awk -v own="$own" '$1 == own { print NR - 1 }' "$out/sizes")
	if [ -z "$index" ]; then
		echo "This machine is too slow to get a part."
		return
	fi
	plan "$out/sizes" "$data/plan" "${@:5}"
	exec lanternpost testnet part "$data/plan" --index "$index" --hosts "$(cut -d' ' -f1 "$out/sizes")" --start "${START:-+56s}" --dir "$data/part" --out "$out"
}

merge() {
	plan "$(find "$1" -name sizes -size +0 -print -quit)" "$1/plan" "${@:2}"
	lanternpost testnet merge "$1/plan" "$1" --json "$1/report.json"
}

case ${1:-} in
play | merge) "$@" ;;
*) sed -n '2,4s/^# //p' "$0" >&2 && exit 2 ;;
esac
