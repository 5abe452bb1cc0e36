#!/bin/bash
# The proxy's documented limit is 16,384 connections, so 1,200 must open on an idle network.
. "$(dirname "$0")/lab.sh"

ulimit -n 8192; FOUND="--destination $N.50:7500" EPOCH=1h; prepare; start server inbox python3 lab.py; launch; start proxy cl lanternpost proxy; sleep 2
on cl python3 - <<'E'
from lab import *
held = []
try:
    while len(held) < 1200: t = time.time(); held.append(dial('203.0.113.50'))
except OSError as e: print('%s after %.0f s' % (e, time.time() - t))
print('connections open: %d of 1200' % len(held)); exit(len(held) < 1200)
E
