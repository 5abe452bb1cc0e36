#!/bin/bash
# A client never asks its resolver for a destination's name: not for an inbox, a SOCKS user or a name that is refused, by UDP or by TLS.
. "$(dirname "$0")/lab.sh"

cp hosts no-names; echo "$N.50 tips.example.org" >>hosts
INBOX=tips.example.org FOUND='--destination tips.example.org:7500' EPOCH=1h; prepare; start server inbox python3 lab.py; launch
mount --bind no-names /etc/hosts # the exits keep the file that they started with
start resolver cl python3 -u -c "
from socket import *
s = socket(AF_INET, SOCK_DGRAM); s.bind(('127.0.0.1', 53)); print('ready')
while True: query, asker = s.recvfrom(512); print(query); s.sendto(query[:2] + b'\x81\x83' + query[4:], asker)"
until grep -qs ready resolver.log; do sleep 0.1; done
on cl getent hosts control.example.net; grep -q control resolver.log || { echo 'set-up failed: the resolver sees no look-up'; exit 2; }

start proxy cl lanternpost proxy
until on cl ss -Hltn sport 9050 | grep -q .; do sleep 0.1; done
for rule in '' 'iifname cl meta l4proto udp drop;'; do
  firewall "$rule"
  send 60 --memory-only --timeout 50s hello; [ $RC = 0 ] || { cat send.out; exit 1; }
  on cl python3 - <<'P' || exit 1
from lab import *
echo(dial('tips.example.org'))
try: dial('refused.example.org')
except OSError: exit()
exit('a name that is not listed was reached')
P
done
echo "look-ups of a destination: $(grep -cE 'tips|refused' resolver.log)"; ! grep -E 'tips|refused' resolver.log
