#!/bin/sh
# Writes the plan of the run in full-size.json. Usage: [MACHINES=223x8,7x4] [SEED=N] bench/results/full-size.sh OUTDIR
# By default the machines have that run's sizes: each one's score by bench/machine-speed.py, in percent of a good one's.
measured=104x100,7x99,7x98,5x97,9x96,10x95,5x94,4x93,5x92,4x91,8x90,3x89,5x88,4x87,2x86,5x85,3x84,4x83,7x82,2x81,3x80,4x78,3x77,2x76,2x75,2x73,3x72,1x70,7x50
exec lanternpost testnet plan peak --out "$1" --seed "${SEED:-70402}" --machines "${MACHINES:-$measured}" \
	--bundles --bundle-tcp --large-segments --alone 1400Mbit/s \
	--authorities 7 --relays 6000 --median 20Mbit/s --users 400000 --clients 472 \
	--inboxes 400 --peers 30 --peers-chat 0.34 --peers-files 0.09 \
	--probe-rate 1000Mbit/s --believe-founders --epoch 45s --probe-interval 225s --turnover 10m --warm-up 42s \
	--load 0.475 --ramp 15s --steady 195s --join 25 --join-at 10s --outage 20s --outage-at 196s --outage-cuts 0.052 \
	--surge 0.24 --stairs 2 --surge-at 246s --duration 276s --drain 25s
