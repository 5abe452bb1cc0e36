#!/bin/sh
# Writes the plan of the run in full-size.json. Usage: [MACHINES=256x8] [SEED=N] bench/results/full-size.sh OUTDIR
exec lanternpost testnet plan peak --out "$1" --seed "${SEED:-70502}" --machines "${MACHINES:-256x8}" \
	--bundles --bundle-tcp --large-segments --alone 1400Mbit/s \
	--authorities 7 --relays 6000 --median 20Mbit/s --users 400000 --clients 472 \
	--inboxes 400 --peers 30 --peers-chat 0.34 --peers-files 0.09 \
	--probe-rate 1000Mbit/s --believe-founders --epoch 45s --probe-interval 24h --turnover 10m --warm-up 42s \
	--load 0.475 --ramp 15s --steady 160s --outage 20s --outage-at 106s --outage-cuts 0.052 --duration 165s --drain 60s
