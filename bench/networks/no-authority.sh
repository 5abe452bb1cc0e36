#!/bin/bash
# A source sends no packet to the authority: when new, in memory only, back after many epochs or a week, or with its entry dead.
# A network file that names no entries is refused.
. "$(dirname "$0")/lab.sh"

EPOCH=2s ENTRIES=3; prepare; launch; firewall "iifname cl ip daddr $N.1 counter;"
sends() { send 45 --timeout 40s "$@"; echo "$*: exit status $RC after $TOOK s"; [ $RC = 0 ] || exit 1; }
sends --state-dir s new; sends --memory-only memory; sleep 20; sends --state-dir s back
# The saved consensus begins with the clock's offset, so to this client it expired a day ago.
python3 -c "f = open('s/consensus', 'r+b'); f.seek(1); f.write((8 * 86400000).to_bytes(8, 'big'))"; sends --state-dir s week
for r in r1 r2 r3; do grep -q "$(grep -oP '"id":"\K\w+' s/entry | head -n 1)" $r.log && kill -KILL $(cat $r.pid); done
sleep 5; sends --state-dir s dead
sed -i '/^\[\[entry/,$d' network.toml; send 45 --memory-only unnamed; cat send.out
echo "packets to the authority: $(counted)"; [ "$(counted)" = 0 ] && [ $RC = 1 ] && grep -q 'names no entries' send.out
