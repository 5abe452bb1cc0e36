#!/bin/bash
# One of two exits cannot resolve names. Each of 12 SOCKS users must get through within three tries.
. "$(dirname "$0")/lab.sh"

cp hosts no-names; echo "$N.50 tips.example.org" >>hosts
INBOX=tips.example.org FOUND='--destination tips.example.org:7500' EPOCH=1h; prepare; start server inbox python3 lab.py
start r8 r8 sh -c 'mount --bind no-names /etc/hosts; exec lanternpost relay run -c r8/relay.toml'
launch; start proxy cl lanternpost proxy; sleep 2
on cl python3 - <<'E' >out
from lab import *
stuck = []
def user(name):
    errors = []
    while len(errors) < 3:
        try: return echo(dial('tips.example.org', user=name))
        except OSError as e: errors.append(str(e)); time.sleep(5)
    stuck.append(errors)
users = [threading.Thread(target=user, args=('u%d' % i,)) for i in range(12)]
[u.start() for u in users]; [u.join() for u in users]
print(stuck[:1]); print('users who failed all three tries: %d of 12' % len(stuck)); exit(bool(stuck))
E
rc=$?; echo "warnings in the exit's log: $(grep -c WARN r8.log)"; status r8 | tail -n 1; cat out; exit $rc
