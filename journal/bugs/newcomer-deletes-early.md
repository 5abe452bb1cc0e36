# A machine that joined while another was down deleted unread messages

Status: fixed

**Found by** a model that tested the replicas on real processes, and by one that read the code.

**How it showed.** One of three machines had a `retention` of 90 days, and the others one of 20 s. While the first was down, a fourth was added. It deleted 16 of 36 confirmed messages, and `status` on the others still said 90 days.

**Cause.** A machine learned another's settings only from that machine. So did one whose store had been emptied, and one that was away while the value was raised.

**Fix.** The machines pass on all settings that they know, with the map and the rosters, and before any other message on a link. While a machine of the map has a retention that a leader does not know, that leader deletes nothing by age. One that has yet to join does not count.

A count of each machine's changes was considered, to tell which report is the later. An emptied machine loses its count, and a clock in its place can be wrong. So only a machine's own word lowers its values. What others say can only raise them, and is kept only while that machine is out of reach. Otherwise it counts until its teller takes it back, since a machine that wakes from a pause believes in a dead link for up to 3 s.

**Cost.** A machine that missed a lowering brings the longer retention back, if the machine that had it is down by then. That lasts until it returns or is removed, and `status` shows the value in force. Each piece of gossip grows by about 70 bytes for each machine. A machine of the previous release passes nothing on.

**Tests.** `TestANewMachineKeepsToTheRetentionOfOneThatIsDown`, `TestNothingIsDeletedByAgeWhileAMachinesRetentionIsUnknown` and `TestOthersCanRaiseAMachinesSettingsAndOnlyItselfLowerThem`.
