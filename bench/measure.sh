#!/bin/sh
# Runs one system on the referee, and prints the report with a one-line summary last.
# It needs root. Usage: bench/measure.sh lanternpost|tor|direct [GENERATE-FLAGS] PRESET
# The results are kept in $OUT, a new folder, if that is set.
set -eu
system=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
out=$(realpath -m "${OUT:-$work/out}")
cd "$(dirname "$0")/.."

go build -buildvcs=false -o "$work/bin/" ./cmd/lanternpost ./bench/referee-adapter ./bench/referee/cmd/...
packaging/build.sh lanternpost-relay measured "$work/bin"
export PATH="$work/bin:$PATH"
case $system in
lanternpost) adapter=referee-adapter ;;
direct) adapter=direct-adapter ;;
tor)
	adapter="tor-adapter -nodelay"
	TOR_BIN=${TOR_BIN:-$(bench/referee/fetch-tor.sh)}
	export TOR_BIN
	;;
*)
	echo "unknown system $system: want lanternpost, tor or direct" >&2
	exit 2
	;;
esac

for preset; do scenario=$work/$preset; done # the last argument names the report
referee generate "$@" "$scenario"
# Status 3 means a run that the report marks as invalid.
referee run "$scenario" "$out" $adapter 2>"$work/log" || [ $? = 3 ] || { cat "$work/log" >&2 && exit 1; }
