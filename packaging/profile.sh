#!/bin/sh
# Renews relay.pgo, the profile by which the compiler optimises the relay's program. A stale one only gains less.
set -eu
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

go build -trimpath -o "$work/" ./cmd/lanternpost
"$work/lanternpost" testnet run peak --relays 24 --median 20Mbit/s --users 1600 --clients 2 --inboxes 2 --authorities 1 --lanes 25 \
	--probe-rate 1000Mbit/s --probe-interval 24h --epoch 10m --load 0.4 --duration 40s --profile --dir "$work/run"
go tool pprof -proto "$work"/run/hosts/relay*/cpu.prof >packaging/relay.pgo
