# One address, many processes

**Problem.** A service had to put a TCP balancer in front of its inbox processes. A process that was added had none of 2,000 connections 15 s later.
A hung one kept its idle users for 16 minutes, because its kernel answered every keep-alive. And a source met the process that held its prekey only by chance.

**Options.** These were settled by sequences of events, and only the last was built.

| Design | Why not |
| --- | --- |
| A name with several addresses, which exits try at random | A hung process still accepts connections, so with two processes half of all retries go back to it. The operator has to keep DNS current, and early data mostly fails. |
| The inbox names its processes in the welcome | A new stream has had no welcome, so it depends on the one process at the address. |
| Each process signs its place into its prekey, and the consensus lists those | Kept. Authorities already fetch a prekey from every destination that they allow, so neither they nor exits changed. Every source sees the same list, and has the right prekey. |

The consensus is up to an epoch old, so a welcome also names three living processes, and a pong does when they change. Each process costs the consensus 1.4 kB an hour.

**Spreading.** Every 2 s each process announces its load through the database. One with a tenth more than its share sends half of the excess away, idle streams only.
A process gets at most eight streams more than twice what it has in a round, so one that exits cannot reach costs few users a second dial.
A first version also counted a service that embeds the inbox without serving, which looked like an empty process at the inbox's address.

**The heartbeat.** The source pings, and only after a keep-alive of silence, so a stream in use pays nothing. A beat from the inbox would save a packet, but a phone could not
stop it to sleep, and the inbox would choose when its radio wakes. Each stream has its own jittered timer. One timer for the client would wake the radio less often,
and would let the inbox link that client's streams. A process answers only while its own announcements come back, which tests its commits and its notifications together.
The price is that a database which is away for more than about 20 s makes idle streams dial again, to no use.

**Result.** Real processes on one PostgreSQL server, a testnet, 1,000 streams of which half were idle, and the default keep-alive of 25 s. One run, on six cores, in which nothing was lost, repeated or reordered:

    go test ./cmd/lanternpost -run OneAddress -v -streams 1000 -keep-alive 0

| Event | Until |
| --- | --- |
| A process is added, and has two thirds of its share | 9.8 s and 14.5 s |
| The process at the address drains, and every idle stream has a reply | 4.8 s |
| A new stream then has its first echo | 0.3 s |
| A process hangs, and every idle stream has a reply | 35 s |
| A process is killed, and every idle stream has a reply | 26 s, since idle streams spread their return over 25 s |
