# `network-file` wrote a file that new sources could not use yet

Status: fixed

**Found by** the tester of the operator's tools, a model, with two authorities.

**How it showed.** Just after a change of authorities, a source with the new file was told "not signed by a quorum" for part of an epoch.

**Cause.** The file named the newest authorities that the command had heard of, while entries served a consensus that the outgoing ones had signed.

**Fix.** The command leaves the file alone, and says in which epoch to try again, if the consensus in force would not pass under the new list. Naming the outgoing authorities instead would silently keep a retired key trusted.

**Test.** `TestNoNetworkFileNamesAuthoritiesTooEarly` failed before.

**Cost.** The command fails in that part of an epoch.
