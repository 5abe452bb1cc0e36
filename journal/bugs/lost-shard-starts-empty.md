# An inbox that had lost one shard served without it

Status: fixed

**Found by** the testers of the source's commands and of the operator's recipes, both models. Without `store/shard-2`, a lone inbox listed 6 of 14 streams, and `status` showed nothing wrong.

**Cause.** Opening made whichever shards were missing. So did three replicas that all lacked one, and so did a process that found one of its PostgreSQL databases empty.

**Fix.** No shard is used until all have been made, so one that has been used proves that the others existed. A lone inbox and a process on PostgreSQL then refuse to start.
A replica may begin a store only in a folder that its machine made at its very first start. Each refusal says how to give the shard up.

**Test.** `TestALoneInboxDoesNotServeWithoutAShard`, `TestReplicasDoNotBeginALostShardAnew`, `TestAnInboxDoesNotServeWithOneOfItsDatabasesEmptied`. `TestAFirstStartThatMadeOnlyOneShardCanBeRepeated` holds the other side.

**Cost.** A lone inbox's other shards wait for the operator too.
