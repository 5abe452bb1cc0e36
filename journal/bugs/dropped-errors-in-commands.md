# Dropped errors in the commands, the examples and the base packages

Status: fixed

**Found by** a model that read each ignored result, unchecked close, sync and write, and logged error in `cmd`, `internal/conversation`, `internal/base`, `mobile` and `examples`. None was seen on real processes.

| Where | What the error turned into | Now |
| --- | --- | --- |
| Listing the hidden files beside a conversation | `forget` and `lock` reported success and left notes or old copies. `send` missed a dead command's note, and delivered twice without a word. | They fail. |
| Reading a default state folder's list of authorities | Another folder, and so new entries. | It fails, unless another folder matches. |
| `inbox reply` asking what became of a reply | "Saved", although a reply under that key may have been deleted unread. | It fails, and gives the key. |
| The messenger printing a loss, or a file that is gone | The state moved on, and nobody was told. | It fails first, and the next run tells. |
| The messenger making a path absolute | An empty letter in place of the file. | It fails. |

**Tests.** `TestAFolderThatCannotBeListedDoesNotPassForEmpty` and `TestAFolderThatCannotBeReadIsNotPassedOver`. The other three have none.

**Left as they are.** A failed print of "Saved" or of a status hides no loss. After a reply is shown, a failure to tell the inbox is made good by the next command.
On Windows, a file system without hard links gives no way to overwrite a secret's earlier version, and to fail there would refuse every write.

**Cost.** None.
