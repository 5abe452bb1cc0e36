# `--to` named one inbox, and another got the text

Status: fixed

**Found by** a tester of the clients. After one mistaken `--moved`, the right address counted as a former one of the wrong inbox.

Only an inbox's own handovers now make an address stand for it, as [old-key-stays-good](old-key-stays-good.md) describes. The test is `TestOnlyTheInboxsOwnHandoversMakeAnAddressStandForIt`, and the tester's script passes.

**Cost.** After `--moved` to another key, a command that still names the earlier address is refused.
