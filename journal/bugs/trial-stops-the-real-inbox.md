# A held trial on other machines stopped the real inbox

Status: fixed

**Found by** a model that tested the operator's tools on the real programs, before the change that caused it was released.

**How it showed.** A lone inbox had once been restored with `--alone`. Its operator tried a backup on three other machines. The real inbox then stopped, said that it had grown, and refused to start.

**Cause.** Peers [tell whoever has the inbox's address](early-backup-splits-the-inbox.md) that it has grown, unless they may be a rehearsal. They knew that by a file which only `restore --peers` writes, so a machine that its peers had filled, or that had grown, lacked it.

**Fix.** They ask the store. If that has ever been held, as each restore and each known copy is, a machine tells only once it has given a receipt.

**Cost.** The first machine reads the first shard's header each second, until it has given a receipt. The peers of a store that was once held tell nobody at a moved address between that hold and their first receipt.
A trial that is resumed with the real address in its settings, and then serves a source, is a second inbox, and still stops such a lone one.

**Test.** `TestATrialOnOtherMachinesStopsNoInboxThatWasOnceRestored`
