# A phone was told that messages may be gone when only files were in doubt

Status: fixed

**Found by** the tester of the page and the phone bindings, a model, by reading.

**Cause.** `LossOf` set `EarlierMessages` for doubt about anything that had no receipt.

**Fix.** Each flag follows its own kind, at no cost.

**Test.** `TestDoubtAboutFilesCastsNoneOnMessages`.
