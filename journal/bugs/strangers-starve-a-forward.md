# Deletions of other streams kept a large file from being sent on

Status: fixed

**Found by** a model that checked a record of calls against the promises.

**How it showed.** A file took 19 s to reach another shard, where 60 other streams were deleted each second. Every try ended as `outdated`.

**Cause.** One stream in 256 shares the row that says when it was last deleted.

**Fix.** Each such row has a list of its last 32 deletions, with one more byte of each stream's ID. A row for each stream would have outlasted that stream. To mark copies on their way, as for posted files, does not fit, since one copy serves many streams.

**Cost.** A deletion writes up to 300 more bytes, and a shard keeps up to 76 kB. A copy that outlasts about 8,000 deletions in its shard is still outdated.

**Tests.** `TestOnlyItsOwnStreamsDeletionOutdatesARecentHorizon`.
