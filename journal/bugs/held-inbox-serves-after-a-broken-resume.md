# After an interrupted `resume`, a held inbox served

Status: fixed

**Found by** a model that tested restores under power cuts.

**How it showed.** Ctrl-C or a power cut ended `resume` midway. `status` said that no source was served, while some shards gave receipts. A repeat with `--replies withdraw` left their withdrawn replies to be sent.

**Cause.** The shards were released one after another, and a released one ignored that hold from then on.

**Fix.** One commit in the first shard decides, and lists the holds that it ends. Whoever next asks for the hold releases the other shards, and each machine keeps asking while it knows of one. To hold the released shards again was rejected, since they may have given receipts.

**Cost.** A held inbox reads each shard twice a second, and `status` takes one more round trip. Resuming takes three commits in a row, where it took one for each shard.

**Tests.** `TestAResumptionThatStopsMidwayHoldsEveryShardOrNone`.
