# Authorities that all lose their disks can sign a second history

Status: partly fixed

**Found by** the model that listed the known bugs, in the threat model.

**How it showed.** Every authority started with its key and an empty disk, and no relay showed it a signed consensus. They then signed other documents for epochs that they had signed before.

**Cause.** An empty disk looked like that of a network which is being founded, and [only the relays knew better](../docs/authorities.md#losing-more-than-f-disks).

**Fix.** A founding needs proof that the key is new. `init` writes a file that names a key which it has just made, and the authority removes it at its first agreement. A lost disk or a restored key has no such file.

**Wrong guess.** We had thought of a file which says that the key has signed, and dropped it because it would be lost with the disk. A file that says the opposite can be lost safely, and adds no step to a founding.

**Tests.** `TestAuthoritiesThatAllLoseTheirDisksSignNoSecondHistory` and `TestARestoredKeyFoundsANetworkOnlyOnItsOperatorsWord`.

**Cost.** A key that was moved before the founding, or that an earlier release made, founds a network only with `--trust-disk`. An authority that cannot write to its own folder warns, and is protected only once its operator has removed the file.

**Copies of that file.** A folder that was backed up between `init` and the founding could found a network again for ever. The file now holds its date, and counts only for an authority that starts within three days of it. One that keeps running may wait for the others for any time.
`TestAnOldCopyFromBeforeTheFoundingFoundsNothing` fails without that. A later founding needs `--trust-disk`, as the authority says. A shorter life would make that flag a habit.

**Still open.** If whole folders go back to a copy, and no relay that answers remembers anything later, everything that the authorities can see is as it was when the copy was made.
They had to vote then, so they vote again. Only the clock differs, as it does after an honest outage. `TestKnownBugSecondHistory` shows it with copies that are under three days old.

**The argument, checked** by a model that did not write it. It holds for copies from after the founding, which must go on after any outage. For copies from before it, it was a choice, which the expiry has narrowed to three days.
