#!/bin/sh
# Writes the plan of the run in full-size.json. Usage: [MACHINES=226x8,7x4] [SEED=N] bench/results/full-size.sh OUTDIR
# By default the machines have that run's sizes: each one's score by bench/machine-speed.py, in percent of a good one's.
measured=94x100,7x99,8x98,14x97,4x96,9x95,11x94,10x93,9x92,4x91,5x90,11x89,6x88,5x87,1x86,2x85,7x84,3x83,3x82,2x81,1x80,3x77,1x74,2x70,1x65,1x61,1x53,1x51,7x50
exec lanternpost testnet plan peak --out "$1" --seed "${SEED:-47102}" --machines "${MACHINES:-$measured}" \
	--bundles --bundle-tcp --large-segments --alone 1400Mbit/s \
	--authorities 7 --relays 6000 --median 20Mbit/s --users 400000 --clients 472 --inboxes 426 \
	--probe-rate 1000Mbit/s --epoch 45s --probe-interval 225s --turnover 10m --warm-up 40s \
	--load 0.475 --ramp 15s --steady 205s --join 25 --join-at 10s --outage 20s --outage-at 206s --outage-cuts 0.052 \
	--surge 0.3 --stairs 5 --surge-at 256s --duration 331s --drain 30s
