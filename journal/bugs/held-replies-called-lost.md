# Held replies were called lost, though nothing was restored

Status: fixed, and never released

**Found by** the tester of the repairs to replies, a model, on the real programs with PostgreSQL.

**How it showed.** After 7 replies without keys and 1,033 with keys, the first listing told of 7 lost replies, and deleting one of them gave `number_reused`.

**Cause.** The [comparison before a listing](replies-vanish.md) went back as far as the trail of replies knew. Each trail forgets eight items at a time by its own count, so the trail of keys could lack up to seven of those replies' keys. Such a reply was taken for one without a key, and so for another.

**Fix.** The comparison covers only a stream's last 1,024 replies, which both trails are sure to have. That was already its documented limit.

**Test.** `TestHeldRepliesAreNotCalledLostOnceTheirKeysAreForgotten` fails without the fix.
