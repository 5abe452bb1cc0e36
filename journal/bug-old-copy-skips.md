# An old copy of a state can miss a reply that another copy took

Status: partly fixed

**How it showed.** After a loss, an old copy of a state got none of the held replies that a later copy had taken.

**Fix.** A replay leaves out only what the state itself had reached, and nothing if a later copy has passed a loss. [The rules for restores](restores.md#what-testers-found) have the options.

**What stays.** One copy takes a reply. The store goes back, an old copy takes another under that number, and the store goes forward again. The old copy then passes the first reply, which `TestKnownBugOldCopySkipsAfterTwoRestores` shows.
Two copies that both go on can do the same across one restore. Counts cannot name a branch. Marks could, but every loss beyond the recent list would then send a stream's whole history again.

**No bounded state can both skip nothing and repeat nothing.** A backup may be of any age, and each of its marks is random. To tell any ancestor from a rival, a state needs some bits for each mark that it has had.
So for a loss beyond what it remembers, it must either trust the store's `taken` or be sent those replies again.

**The design to try next** never trusts. It needs the model first, with its check for old copies on in every search.

1. Each group of the recent list stores the last reply that the state had passed, beside its marks. So do a few older checkpoints, at distances that double.
2. The hello after *recall* shows them. The inbox starts from the newest whose marks it knows, and walks on while each held, taken reply is in the list. Where it stops is `skip`.
3. `losses` then goes from the wire and the stream's record.

A loss within the list would repeat nothing. A longer one would repeat, after the warning, about as many taken replies as it lost items, which the commands drop.
Two things need care. A loss resets the groups' numbers, so replies that were passed as repeats must raise them, or a second restore repeats those. And the checkpoints must fit in the state's 4 kB.

**A smaller step that is not enough** is to stop `skip` before the first listed reply that the store lacks. The list has the app's numbers and no withdrawn replies, and it says nothing of an old copy that has passed a loss.
