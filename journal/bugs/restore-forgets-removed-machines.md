# After a restore, nobody told removed machines of their removal

Status: fixed

**Found by** a model that tested the operator's tools on the real programs, before the change that caused it was released.

**How it showed.** Three machines were removed, and the inbox was later restored. The three then booted from snapshots, with no link cut, and told sources "Saved".

**Cause.** [The calls to removed machines](every-copy-is-gone.md) went by the present map, and a restore begins a new one.

**Fix.** The calls also go by each map that a restore has set aside in the folder, as `peers.map.old-*`. They carry that map, since its machines would refuse any other. A machine that hears it ends at once, and keeps its replicas. A rehearsal on other machines has no such file, and calls nobody.

**Limits.** The machine that calls is the first in reach, and must have had that file as it started. An inbox that has gone back to one machine makes no such calls. [every-copy-is-gone](every-copy-is-gone.md) stays open for those cases.

**Cost.** Each start reads those files.

**Test.** `TestRemovedMachinesAreStillToldAfterARestore`
