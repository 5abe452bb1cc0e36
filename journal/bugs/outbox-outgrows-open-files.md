# A long outbox sent nothing under a limit on open files

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** 400 queued texts never left under a limit of 256, nor a sealed letter of 600 files under 1,024.

**Cause.** Every copy, envelope and file of a batch stayed open.

**Fix.** Copies and envelopes are opened for each read, and so are a letter's files after the first 32. A lack of descriptors no longer counts as damage.

**Cost.** Two more system calls for each read of up to 64 KiB. Such a later file must stay at its path until it is saved.

**Test.** `TestManyLettersAndFilesNeedFewDescriptors`, `TestAFileThatKeepsNoDescriptorNoticesItsReplacement`
