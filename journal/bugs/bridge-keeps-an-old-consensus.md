# A bridge could not follow authorities that had all moved

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** The only authority moved, or was replaced. A running bridge kept its last consensus and forwarded to ever fewer entries. One that started with the older file waited for good.

**Cause.** A bridge asked only the authorities, and none greets a bridge to tell it a new address. Relays and inboxes did ask entries, but only after a day.

**Fix.** A bridge asks entries too, from its `--send-from` address. All three do so once their consensus is late and no authority answers.

**Tests.** `TestALateConsensusIsRenewedFromEntriesTwiceAnEpochAtMost` and `TestABridgeWhoseAuthoritiesAreGoneAsksAnEntry`.

**Cost.** While all authorities are down, each relay asks three entries up to twice an epoch.
