# A saved consensus overrode a newer network file

Status: fixed

**Found by** the directory tester, a model, with the script directory/09. After the entries had moved, a source with a fresh network file could reach none of them.

**Cause.** Every link took its address from the consensus that was held, however old. The canvass also kept one address for each key.

**Fix.** An entry is asked for a consensus at the address that was given, and one that has two addresses is asked at both, as one witness. An idle link that still calls an old address
is dropped once a newer consensus has come. A relay's last resort dials in the same way.

**Test.** `TestAnEntryIsAskedForAConsensusAtTheAddressThatIsGiven` fails without the fix.

**Cost.** None.
