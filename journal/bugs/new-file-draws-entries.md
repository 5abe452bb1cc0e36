# A newer network file made a source draw new entries

Status: fixed

**Found by** the directory tester, a model, with the script directory/10.

**Cause.** The default state folder knew its network only by most of the keys in the last file that was used.

**Fix.** A folder also serves a file that matches any handover in its saved consensus. That works for folders of earlier releases too.

**Test.** `TestAnEditionThatTheClientHasFollowedKeepsTheStateFolder`.

**A source that was away.** If half of the authorities were replaced meanwhile, nothing on its disk ties the newest file to its folder, and to match on fewer keys would let a false file reach the true network's folder.
So it starts in a new folder. Once it has a consensus, and before any draw, it looks for default folders whose keys lead to that consensus by signed handovers, and are mostly those of one of them or include all who signed the first.
Each user without entries takes those of such a folder, which is then erased unless it holds a gateway's users. The second condition keeps one hostile authority's own network from lending its entries to the true one.

**Tests.** `TestAClientThatMissedTheHandoversKeepsItsEntries` replaces the known-bug test, which asked the same of two lists of keys alone. `TestAFalseNetworkAndTheTrueOneShareNoEntries` tries both conditions.

**Cost.** The first consensus comes from the entries in the network file, as on a first start. A gateway keeps its former folder until `EraseState`.

**Found after the fix.** A model that tested it named a state folder beside the default ones, with `--state-dir ~/.config/lanternpost/second`. Once the network had had any handover, each command there erased the default folder,
whose next user drew new entries. Any folder in that place had passed for a default one. It must now have their list of authorities too (`TestANamedFolderTakesOverNoDefaultOne`).
