#!/bin/bash
# Plays a sudden surge on three cores, and exits with 1 if a message is still unanswered a minute after it. It needs root.
set -eu
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go build -C "$(dirname "$0")/../.." -o "$dir/" ./cmd/lanternpost ./bench/scenarios || exit 2
cd "$dir"
./scenarios sudden-surge case/ --users 4000 --seed 24701 || exit 2
HOME=$dir taskset -c 0-2 unshare --net --pid --fork --kill-child --mount-proc \
	sh -c 'ip link set lo up && ./lanternpost testnet run case/ --epoch 1h --warm-up 15s --drain 60s --dir run' || exit $(($? == 3 ? 1 : 2))
