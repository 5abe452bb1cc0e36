# Several ways led to a database that no key opened

Status: partly fixed, and no fix is possible for the rest

**Found by** the testers of the operator's tools and of the stores, both models (the scripts operator/03, operator/08, operator/09 and stores/06).

**How it showed.** The inbox said that its database was sealed under another key: after a backup of just the files that `rotate-key` named, after an earlier release's `rotate-key`,
after a rollback and a second upgrade, and after `init` was given an earlier release's database.

**Cause.** The store's key was derived from an identity that can be replaced, and was written down only by `rotate-key`. One stored key that did not open failed all the others.
And opening an unsealed store sealed it under any key.

**Fix.** Every start writes `store.key` if it is missing, once every database has accepted the key. `rotate-key` asks for a copy of the whole folder. A stored key that does not open is skipped.
`init`, and `Open` on a folder with no identity, look at the databases before they make a key, and refuse an earlier release's store.

The fix's tester, a model, closed two more ways. A folder whose key this release made has `database.sealed`, and refuses such a store whatever its URL is changed to.
And only a start seals a store: a running process did so too, unchecked, when a database that had been down at its start came back.

**Test.** `TestAStoreOutlivesTheIdentityThatItBeganWith`, `TestAKeyThatARestoreLeftBehindDoesNoHarm`, `TestANewInboxLeavesAnEarlierReleasesStoreAlone`,
`TestAnInboxThatBeganSealedLeavesAnEarlierReleasesStoreAlone` and `TestADatabaseThatComesBackWithAnEarlierReleasesStoreIsLeftAlone`.

**Cost.** A service that sets `Config.Identity` now has `store.key` in its folder. If the folder cannot be written, it gets a warning.

**A changed URL.** An inbox from an earlier release, or one with `Config.Identity`, sealed another inbox's old database whenever its URL was changed to that. Now each start writes the hosts and the database's name to `database.last`,
and an unsealed store anywhere else is refused (`TestAnInboxThatHasRunElsewhereLeavesAnEarlierReleasesStoreAlone`). The cost is that its own dump of the first two releases, restored on new servers, opens only once that file is deleted. The error says so.

**Left.** An unsealed store has no sign of its owner. So such an inbox still seals another's if the URL is wrong at its very first start with this release, or if the other's dump is loaded into its own database.
That looks just like its own upgrade, or the restore of its own old dump, which must open. The first two releases wrote nothing about their database into the folder, and nothing made from their key into the database, so the inbox has the same bytes before it in both cases.
A question at the first start would stop every unattended upgrade, and sealing under a key that anyone can find is no seal.
Nothing is lost while its folder is kept: a copy of its `store.key` in the owner's folder opens the store.
`TestKnownBugStoreKeyLost` shows the refusal, and that remedy.

**Found by the tester of `database.last`,** a model. Two inboxes shared a database, each with its own role and schema, and the noted place was the same for both. It now includes the role and the URL's options (`TestURLsThatCanNameOtherSchemasAreOtherPlaces`).
