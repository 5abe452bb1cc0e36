# Backing up and moving a store

## The problem

The embedded store could be copied only while it was stopped. A replica's folder is no backup either: put back alone, it counts as an old disk and is overwritten, and with more than three machines it lacks some shards.

## Reading the store

We compared these by argument, and built the last.

| Option | Why not |
| --- | --- |
| A Pebble snapshot or iterator | `Reclaim` closes Pebble every few seconds. |
| A Pebble checkpoint | Its links keep deleted texts on the inbox's disk for as long as the copy takes, and it reaches only one machine's shards. |
| **Walk the live rows, and add the writes behind the walk** | |

That is how [replicas](replication.md#snapshots-and-erasing) copy a state too. A backup does it above `kv.DB`, as a call to the shard's leader, so one path serves lone and replicated stores.
The price is that a change of leader begins that shard again. Shards are copied one after another, which is safe since no transaction spans two.

The backup is a stream, so it can be piped to a program that encrypts, and a restore never opens it for writing.

## Restoring

A restore writes the rows as they were, and tells the store nothing, as [the rules](restores.md) ask. Sources find what is lost by their marks.

A restored replica begins a new log, whose origin comes from the backup's digest. Machines that restore the same file therefore agree without talking, and one that was left out is refused as foreign.
With the old origin, its longer log would have silently undone the restore.

That was not enough. When one file was restored twice, a machine that was left out the second time had the same origin, and did undo it. A random origin would need the machines to agree on one.
So each restored replica draws a number, and a group remembers the first that it sees in each of its three places. A replica that is restored again contradicts that, while one that is merely restored late fills a gap.

At first the two restored replicas also waited for ever for the third's greeting. A foreign disk now counts as an empty one, which is the one bad disk that the guard allows.

## Growing and importing

`grow` takes exactly three machines. With more, a shard that has no replica on the first machine would be founded empty, and nothing would show it. A restore on each machine does that job.

`import` copies each database's rows into one shard, and adds up PostgreSQL's rows of totals, of which there are up to 20. Places, marks and consumers stay as they are, so nobody sees a restore.
Comparing the copy would miss a process that is idle, so it also asks the server whether any inbox listens.

Neither changes the number of shards, since a place names its shard.
