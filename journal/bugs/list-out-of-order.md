# With shards, the last line of `list` was not the last source

Status: fixed

**Found by** the tester of the reporters' commands, a model.

**How it showed.** A reporter answered the last line, as the manual does. In 5 to 8 tries of 8, the reply went to an earlier source.

**Cause.** Times are rounded, so the list orders each step by place. Each shard counted its own places, so the busiest came last.

**Fix.** News of a commit, and each process's announcement, carry their shard's head. A shard issues places after the highest head that it has heard of. Two messages that are saved within one trip of that news may still be in either order.

**Not taken.** Finer times would undo `time_step`.

**Test.** `TestTheStreamThatWroteLastHasTheNewestPlaceInAnyShard`.

**Cost.** Places have gaps. A seized store shows the order of all its messages, as one with a single shard always did.
