# Short records: fewer bytes for each message

## The problem

Three replicas on one machine filled its disk's 1.2 GB a second at about 75,000 messages a second, with cores to spare. Each logged 2.9 kB a message, and wrote much of that again to Pebble's own log.
A forwarded message changes its sender's record as it is saved and deleted, and its recipient's as the reply is saved and taken. Those records had about 860 bytes, and were 1.8 kB of the log.

## The options

| Option | Verdict |
| --- | --- |
| Log only what has changed in a record | A snapshot that is given up leaves each key at some committed value, and the log mends that only because no write depends on what it replaces. |
| Split the record into counts, messages and replies | It would log about a quarter less than the short form, by our count. But a message would write six rows in place of four, and read more. |
| Compress the log's records on each disk | It needs no agreement between machines, but spares neither the links nor Pebble. We estimated a quarter of the log for 7 µs, and did not build it. |
| **A short form of the same record** | Kept. The rules see the same fields, and an old record changes its form when it is next written. |

The short form has varints, and leaves out the empty half of each reply's item. A stream with more than eight texts keeps none of their IDs in its record, and no filter of them, since [the database has a better one](rewriting-hashes.md).
Over a stream's first hundred messages and replies, its record has 390 bytes in place of 785, and the long form had another 108 in those IDs.

Before building it, we padded each entry by as much again as its records. Side by side, 480,000 messages then took 160 s of CPU against 154. So halving the records is worth only about 6 µs a message, and the gain is the disk's.

## Upgrading

Any replica may come to lead, and the seventh release cannot read the short form. So each machine tells the others which format it reads, and a sweep raises a shard to format 8 only once every machine in the map has told its leader so. A machine that is down holds that up until it returns or is removed.
Only a sweep with room on the disk raises it, and only a change rewrites a record. So no read ever needs a write.

Three processes of 67f89e29 with six shards were upgraded one at a time under 1,000 messages a second. Between the second and the third, each new one was killed, and the old one was stopped for a sweep. No process met a format that it could not read, and all 99,858 messages arrived once and in order.

## What it costs

- The seventh release refuses a store of format 8 by name. If such a process returns among upgraded replicas, the shards that it leads stop until it is ended.
- Without the record's filter, a new keyed text of a stream with 9 to about 500 texts is looked for in the database. A damaged block there now refuses it, as it did a longer stream's.

A message still writes as many rows as before, and its text is logged twice, once as a message and once as a reply.
