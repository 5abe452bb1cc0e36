# A reporter's deletion took what its reporter had not seen

Status: fixed

**Found by** the model that mended the reporters' page, by reading. Another model then showed both cases in tests. A third, which tested the first fix, found the five cases in the table below.

**How it showed.** A reporter read a source, the source sent another tip, and `reporter delete STREAM --yes` deleted both. On the page, a colleague took a source just after Delete had checked it. The Take succeeded, and the tips were deleted all the same.

**Cause.** The command deleted whatever it found. The page checked and then deleted, and nothing ordered a Take between the two.

**Fix, for the command.** `read` and `save` note in the index which tips they have printed or saved. Without a question at a terminal, `delete` deletes nothing if any other tip is there, or if a colleague has the source.
Those notes are apart from the page's marks, so that a script's `read` does not keep the page's dialog from naming a source as unread.

**Fix, for the Take.** A deletion first posts a sealed note, its claim, and then reads the notes. A Take posts its note, reads the notes, and then looks whether the tips are still there. The notes have one order, so at least one of the two gives way.
The claim is withdrawn at the end. That of a program which has died counts for five minutes, and a long deletion renews its own each minute.

**Where that was not enough.** A deletion now refuses, and says why, when it has a sign of a Take that it cannot show. Only a question at a terminal overrides that.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A deletion passed the Take of a colleague who was not in the deleter's invitation. | An unknown key's note did not count, and claims were not sealed for that key. | Its Take stops a deletion if it has the stream's proof. Claims are sealed for the latest masthead's reporters. |
| A source wrote to one reporter, who took it, and then to all. A colleague deleted the second tip. | A Take is sealed only for those who share a tip then. To tell the rest would show whom a private tip is for. | Shared tips stay while the stream has others' tips and some note cannot be opened, unless the last change of hands was sealed for all who share them. |
| A deletion on a full inbox made room for a Take, and passed it. | A claim that had no room counted as made for a minute. | Until the claim is made, tips go one by one, each after a new try and a look at the notes. |
| A Take that was refused beside a deletion stayed in force. | Its note was posted before the checks that refused it. | A second note retracts it, since not every token may withdraw one. |
| A file that `save STREAM REF` had saved counted as unread. | Only a `save` of all files was recorded. | Both are recorded. |

| Other option | Why not |
| --- | --- |
| A deletion that the inbox refuses once there is a newer note | The notes and the tips are in different shards, often under different leaders, so the gap would only be shorter. |
| A Take that only looks for the tips afterwards | It can do so between the deletion's check and its first call. |
| A claim for each source, which we built first | A withdrawn note keeps its number, and every reading of the notes passes those. So clearing junk slowed all later commands, and 100 sources took 1,300 calls against 800. Up to 256 now share one. |
| A claim that is itself a Take | A Take that had lost to it would come into force when it is withdrawn, and a later one could pass it. |

**Cost.** A script must `read` or `save` before it deletes. Where there are colleagues, a deletion of up to 256 sources posts and withdraws one note, whose number stays in the notes' stream. Each source's look at the notes then takes one more call. A Take lists the source's tips once more, and so does a `save` of one file.
A source with both shared tips and a colleague's private ones is often refused though nobody has it, and must then be taken first or deleted at a terminal. While the notes have no room, each tip takes up to four calls, one after another. A refused Take leaves two notes.

**Limits.** A program of an earlier release neither makes nor heeds a claim, and nor does one whose clock is minutes off. The former also shows a retracted Take as standing. A Take whose retraction cannot be saved stands, and its error says so. [A later fix](deletion-passes-unseen-take.md) closed the remaining cases, and replaced the rule for a full inbox.

**Tests.** `TestADeletionThatDoesNotAskTakesNoUnreadTip`, `TestADeletionLeavesNoClaim`, `TestSourcesThatAreDeletedTogetherShareAClaim`, and `TestADeletionAndATakeNeverBothSucceed`, which runs each of the two before every call of the other.
The table's cases have `TestADeletionPassesNoTakeOfANewColleague`, `TestANewColleagueSeesAClaim`, `TestADeletionPassesNoTakeFromAPrivateTip`, `TestAReportersDeletionThatDoesNotAskPassesNoHiddenTake`, `TestADeletionOnAFullInboxPassesNoTake` and `TestATakeThatIsRefusedIsNotInForce`.
