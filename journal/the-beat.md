# When replicas batch, and whom their news wakes

**Problem.** In 67f89e29 a machine had a beat of 40 ms from about 700 messages a second, however idle its cores were. At 5,000 a second on three replicas with 32 cores, a message reached its recipient in 170 ms, where 81d37841 took 63.
And each commit woke every other machine with its news.

## The rule

A machine's beat follows the load on its CPUs. It has none up to 30% of them, and 20 ms from 55%. Between those it grows with the square.
The load is the larger of two shares: that of the machine's CPUs which is not idle, and that of the process's threads which it uses. The first counts neighbours and what a host takes, and the second a container's quota.

A machine whose sources make under 200 operations a second has no beat, since callers that wait for each other would only be slowed.

## News

Every machine still gets all of a shard's news, in order. But a commit wakes only those that have called for that stream or read that shard since they were last woken. Bans and other rare changes wake all.
The rest get it with their next frame, or after 10 ms for each other machine, and within 200 ms. So a service hears that much later that a source at another machine has connected or taken a reply.
