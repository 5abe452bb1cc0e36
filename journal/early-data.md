# Whether the first data rides with the build

## The problem

A new circuit's first message waits a whole round trip for the exit's key. One user in ten is cold in
`peak`, and their first messages are 0.17% of all, so they set p99.9.

## Options

Commit `c50399c` has both behind a switch. The scenario is `peak`, seed 2, 30 s.
All runs are the referee on a quiet 32-core machine, one run a row, and valid unless marked. Paths are drawn anew in each run, which alone moves p50 and p99 by 10 to 30 ms.

| option | cold p50 | cold p99 | small p99.9 |
| --- | --- | --- | --- |
| wait for the exit's answer | 520 | 1,109 | 662 |
| ride with the build (three runs) | 337, 337, 355 | 792, 799, 812 | 605, 615, 608 |

## The choice

Ride with the build. The first round trip's cells are sealed under a key that the build carries, so
they are forward-secret only once the exit erases that onion key. For a message stream they hold just
a TLS ClientHello, whose first message would otherwise need three round trips.

The price is replay. A middle could send the build and its cells again, and the exit would deliver
them twice. So an exit takes early cells only from a build dated within 8 s, and from after its own
start, and remembers builds for longer than that. Otherwise it ignores them, and the client resends.

## What failed

That resend could itself deliver twice: an exit takes the early cells, dies before its answer leaves,
restarts, and asks for them again. A review found it. The answer now carries the exit's uptime, and a
client that has sent data to an exit younger than the circuit gives up with an error.
