# What is sent again under another key is a new letter

Status: partly fixed

**Found by** the tester of the source's side, a model.

**What no program can tell.** A restore takes a text that was sent at a terminal. In one history the source then sends it again, and in the other the source writes the same words as a new message.
The first key was erased, so that the conversation's file confirms no guess at the text. The file and the store are then the same in both histories, and only the first calls for the old `id` (`TestKnownBugNewKeyIsANewLetter`).

**What is mended.** A source was told to send message 2 again. A later backup then brought that message back, and nothing said so. The source doubled it, and was even told to send its copy again, and the page still called it lost.
A conversation now says what has come back, and counts on it again, so a further loss names it. After any loss, `send` at a terminal asks the inbox before its letter leaves, and stops if something has come back.
`TestASourceHearsOfWhatALaterBackupBringsBack` and `TestALostLetterThatALaterBackupBringsBackIsSaved` test this.

**Cost.** Such a `send` makes one more connection.

**Rejected.** What came back and went again used to be told only once. A source that has heard that it is back would then count on something that is gone.
Keeping the drawn keys would let whoever has the file test guesses at every letter.

**The two histories, checked** by the second reader of the replaced tests, a model. They hold, and would even if the first key were kept: the source types the same words in both, and only what it means differs.
A later loss that names one copy follows from the same pair, since in the second history that copy is a message of its own.

**Asking the user** whether a text is message 2 again does not mend it either. The file could keep that message's name, which confirms no guess, and the name would give the old `id`. But the program must then know that the words are the same, or the service would skip new words that were called saved.
Any test of that which the program can make, whoever has the file can make on a guess. So the choice is between a repeat, a loss and a file that confirms guesses, and we keep the repeat. This is an argument, and no code was tried.

**What a user can still meet.** What a source sends again under a new key, as at a terminal, is a new message to the service. A later loss can then name one copy although the inbox has the other.
