# The whole size, with every record checked

## The slices' questions

These were written before their cluster. [The last slice](worst-day.md#a-slice-before-the-next-full-run) once left receipts a minute late after a zone's outage, and nothing on one machine has shown that.
What were the replicas doing in that minute, and what are the 40,000 packets a second that each of their machines sends? Does the slice then pass its checker twice? It is the same slice on 15 machines, and this time the replicas' logs and sockets are kept.

## The full run's question

This was written before its cluster, once the slice had passed its checker on both seeds. Does the whole size carry 40 Gbit/s with a steady p99 under 1 s, with one replicated service on 30 machines that keeps up through an outage? Does the checker pass with every machine's record?
No slice has 6,000 relays' sparse links, or 140,000 streams that seek a new leader at once. It takes 256 machines, since 180 shared ones were three quarters busy in the last run and 53 hosts stand alone.
A rehearsal of 35 s at the full load comes first, and shows which machines lose their CPU. The run has no stairs and no drill, so that the budget lasts for draining and checking.
