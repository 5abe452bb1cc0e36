#!/bin/bash
# Plays a sudden surge of 5 s on one core, and exits with 1 if a message is still unanswered 15 s after the last. It needs root.
# With CALM=1 there is no surge, and it should pass.
set -eu
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go build -C "$(dirname "$0")/../.." -o "$dir/" ./cmd/lanternpost || exit 2
cd "$dir"
flags=(--seed 24701 --relays 8 --median 200Mbit/s --authorities 1 --clients 1 --inboxes 1 --users 300 --small-per-attachment 128
	--load 0.02 --duration 8s --epoch 1h --warm-up 2s --drain 15s --dir run)
[ "${CALM:-}" ] || flags+=(--surge 0.88 --steady 2s --surge-for 5s)
core=$(grep -oP '^Cpus_allowed_list:\s*\K\d+' /proc/self/status) # one of its own, since CI's tests in real time have the others
HOME=$dir taskset -c "$core" unshare --net --pid --fork --kill-child --mount-proc \
	sh -c 'ip link set lo up && ./lanternpost testnet run calm "$@"' - "${flags[@]}" || exit $(($? == 3 ? 1 : 2))
