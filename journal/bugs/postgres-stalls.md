# A cut commit woke nobody, a paused process kept its turn, and a full disk stopped reading

Status: fixed

**Found by** the testers of PostgreSQL and of the stores, both models (the scripts postgres/12, stores/10 and stores/08).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A confirmed reply reached a waiting source minutes late. | News is sent after the commit, and was lost with its session. Only that lane's next commit made up for it. | The next commit in any lane, which comes within 2 s, tells every process that anything may have happened. | `TestNewsThatIsLostWithItsSessionIsMadeUpFor` |
| With `track_activities = off`, a paused process stopped the others for a minute. | The server then does not say how long a session has been silent. | A transaction that is found waiting for its process twice, a second apart, is ended. | `TestAPausedProcessLosesItsTurnOnAServerThatTracksNoActivity` |
| On a full disk, replies got 503, and so did all reads. | Any failure dropped every session, and a new session begins with a write. The API did not know the store's error. | A commit that found no room is rolled back, and keeps its session. The API answers 507. | `TestAFullDiskCostsNoSession`, `TestAReplyThatFindsTheServersDiskFullIsRefusedAsFull` |

A listening connection is now also tested every 5 s, so that one which has gone silent alone is replaced.

**Cost.** After a commit of unknown outcome, every process asks the store for each connected stream's replies, and event feeds say `missed`.
A process that starts on a full disk may still have to wait for room, since its first commit writes.
