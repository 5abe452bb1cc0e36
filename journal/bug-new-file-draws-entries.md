# A newer network file made a source draw new entries

Status: partly fixed

**Found by** the directory tester, a model, with the script directory/10.

**Cause.** The default state folder knew its network only by most of the keys in the last file that was used.

**Fix.** A folder also serves a file that matches any handover in its saved consensus. That works for folders of earlier releases too.

**Test.** `TestAnEditionThatTheClientHasFollowedKeepsTheStateFolder`.

**Cost.** None.

**Still open.** A source that was away while half of the authorities were replaced, and comes back with the newest file, gets a new folder. Nothing on its disk ties the two files together, and to match on fewer keys would let a false file reach the true network's folder.
A fix would have to change folders after the first fetch. `TestKnownBugNewFileDrawsEntries` shows it.
