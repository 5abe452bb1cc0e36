# The page said "Saved" before a letter's files had arrived

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** The page started while a letter's hidden copy was missing, and the user put it back. The letter was called saved with 2% of its file across.

**Cause.** An unreadable letter's entry had no parts, so after its first receipt none lacked one.

**Fix.** A receipt for a letter whose parts are not known has the page read the outbox first.

**Test.** `TestALetterWhoseCopyWasMissingIsNotSavedByItsFirstReceipt` failed before.

**Cost.** None.
