#!/bin/bash
# A download shares the client's line of 6 Mbit/s with one of the kernel's CUBIC flows. Each must get a third of a fair share.
CASES=${CASES:-20ms 100ms 1s policer}
. "$(dirname "$0")/lab.sh"

ENTRIES=1 with_proxy
for h in inbox r1; do
  ip -n $h link set eth0 gso_max_segs 1 # or a train of packets would count as one
done
ip -n inbox route change default via $N.254 dev eth0 onlink congctl cubic || exit 2
if [ $1 = policer ]; then
  firewall 'oifname cl limit rate over 750 kbytes/second burst 64 kbytes drop;'
else
  tc qdisc add dev cl root tbf rate 6mbit burst 3000 latency $1
fi
on cl python3 - <<'END'
import socket, threading, time
from lab import dial
got = [0, 0]
def count(side, s):
    s.sendall(b'd')
    while data := s.recv(65536): got[side] += len(data)
for side, s in enumerate([dial('203.0.113.50'), socket.create_connection(('203.0.113.50', 7500))]):
    threading.Thread(target=count, args=(side, s), daemon=True).start()
time.sleep(5); got[:] = 0, 0; time.sleep(95)
ours, theirs = got
print('the circuit had %.2f Mbit/s, and TCP %.2f' % (ours * 8 / 95e6, theirs * 8 / 95e6))
exit(min(ours, theirs) < (ours + theirs) / 6 or (ours + theirs) * 8 / 95e6 < 0.8 * 6)
END
