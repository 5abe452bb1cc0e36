# Odd input that the guards let through

Status: fixed

**Found by** a model that tested the guards, which saw the first three once and read the others in the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `peer add` took `0.0.0.0`, and a present machine's port with a leading zero. | Addresses were compared as text. | Both are refused, in `peer address` too. | `TestTheAPIRefusesChangesThatCutSourcesOrPeersOff` |
| 30 MB of U+FDFA as a codename took 23 s and 2 GB. | It was normalised before it was counted. | Over 16 KiB is refused first. | `TestWordsAreReadAsPeopleTypeThem` |
| A reply to a source whose key has a low order failed with age's own error, and status 500. | Only the key's length was checked. | The reporter is told that this source cannot be answered. Its tips still open. | `TestAKeyForRepliesOfLowOrderIsKnownToBeUseless` |
| Any token could post false keys for a tip, so that a later hand-over opened nothing. | The earliest key for an envelope won. | All are kept, and the one that fits age's header check is used. | `TestAFalseKeySpoilsNoHandOver` |
| A reply dated beyond the year 9999 could not be put into JSON. | The date was the signer's word. | It is kept between 1970 and 9999. | `TestAReplysDateCanAlwaysBeShown` |
| One token could hold all the memory for posted bodies, by sending slowly, and so delay everyone's replies. | All callers drew on one pool. | A reporter's token gets half of it, and its further calls wait. | `TestOneReportersSlowPostsHoldUpNobodyElse` |
| Other local users could read a store at the top of a disk with mode 755. | Only a folder that the inbox had made was private. | The inbox takes others' rights from that folder as it opens it. | `TestOtherUsersCannotEnterAStoreOnADiskOfItsOwn` |

**Cost.** A reply tries its source's key once more, and a tip that was handed over has its header checked once more. A local user who read the store by the rights of others now needs its group.

**Left as it is.** `peer address` takes an address at which nothing listens, since the manual uses it for a machine that is stopped.
A machine that has yet to join still counts among the three that must stay. We refused such a removal, and undid that, since it also refused one that came just after the newcomer's start. Nothing is lost by it: the leaving machine keeps its copies until another takes them, and `peer address` corrects a mistyped name.
