# Where the time goes

## The question

This was written before the cluster started. At the full size, a warm message's p99 was 0.85 s, where distance alone takes 0.61 s, and no stair above 41 Gbit/s was carried.
On one machine a message waits only about 30 ms beyond its distance, and at the full size its median waited 135 ms more. One machine cannot say what those are spent on, since it has neither 6,000 relays' sparse links nor a network between machines.

So the run asks how the typical wait and the slowest hundredth split into distance, lines, waiting for a process, commits and the rig's own network. It asks that for the steady load, an outage and stairs to 62 Gbit/s.
It has the last run's machines, and half its length. Four machines rehearse the commands first.
