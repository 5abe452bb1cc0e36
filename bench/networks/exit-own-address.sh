#!/bin/bash
# With a wildcard destination, an exit must not connect to its own address, where a firewalled service listens.
. "$(dirname "$0")/lab.sh"

FOUND='--destination *:7500'; set -f; prepare; set +f; for r in r7 r8; do start server $r python3 lab.py; done; launch
firewall 'tcp dport 7500 reject with tcp reset;'; start proxy cl lanternpost proxy; sleep 2
on cl python3 - <<'E'
from lab import *
reached = 0
for host in '203.0.113.17', '203.0.113.18':
    try: echo(dial(host)); reached += 1
    except OSError as e: print(host, e)
print('firewalled services reached on the exits: %d' % reached); exit(reached)
E
