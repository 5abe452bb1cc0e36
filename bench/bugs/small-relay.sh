#!/bin/bash
# Starts a relay with the least memory beside an authority of the same program file, and exits with 1 if it is past that while idle. It needs root.
set -eu
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go build -C "$(dirname "$0")/../.." -o "$dir/" ./cmd/lanternpost || exit 2
cd "$dir"
resident=$(HOME=$dir unshare --net --pid --fork --kill-child --mount-proc sh -ec '
	{
		ip link set lo up
		./lanternpost authority init --dir auth --address 127.0.0.1:9030 --peer-address 127.0.0.1:9031
		./lanternpost authority found auth/member.toml --destination 127.0.0.1:8000 --relays 3 --test-network
		./lanternpost relay init -c relay.toml --network network.toml --bandwidth 10Mbit/s --listen 127.0.0.1:9101 --address 127.0.0.1:9101
		sed -i "1i memory = \"32 MiB\"" relay.toml
		cp charter.toml auth/
		./lanternpost authority --config auth/authority.toml &
		sleep 2
		./lanternpost relay run -c relay.toml &
	} >&2
	sleep 5
	grep -oP "^VmRSS:\s*\K\d+" /proc/$!/status' 2>log) || { cat log; exit 2; }
echo "an idle relay has $((resident / 1024)) MiB of its 32"
[ "$resident" -le $((32 * 1024)) ]
