# Leads about calls and the reporters' commands

The testers, who are models, left these. Those that were bugs have files of their own.

| Lead | Outcome |
| --- | --- |
| Repeats of dropping a consumer or adding a token undo later calls. A call gets no try at a new leader. | [Fixed](bugs/failover-repeats-a-call.md). |
| A first attempt arrives after its repeat, or other closed calls come late. | [Fixed](bugs/closed-call-takes-effect.md): nobody waits for such an attempt. |
| A backup misses writes. | [Fixed](bugs/backup-misses-writes.md). |
| The reporters' commands hide or replace things. | [Fixed](bugs/reporters-commands-mislead.md). |
| The calls for a file's spool are charged twice if they are repeated. | Not so, by reading: each finds its spool or its piece. `TestAFileThatIsBeingPostedOutlastsItsLeader` runs some of them. |
| A batch of 4,000 replies passes a commit's 32 MiB. | Not tried. It would take 8 KiB of rows for each, and by reading a stream's record and its trails' pages have far less. |
| A reporter cannot read a colleague's reply, or get back a file that it has sent. | Those are sealed for others. It would be a new feature. |
| A reply that sends on a stored file gets `not_found` after a restore took the file. | The answer is true. The service must post the content. |
| A full log refuses a new leader's first entry for good. | Not so, by reading. At most one commit of its 160 MiB is unapplied, so it can be cut without another. |
| One failed measurement of free space halts a replica. | [Fixed](bugs/measurement-halts-replica.md). |
| `token revoke` fails on a lone inbox whose disk another program has filled, and the token still works. | Not changed. The command says that it has failed. |
| A stream whose only tip a restore took shows only in `inbox list --all`. | Not changed. It holds nothing. |
| On PostgreSQL, a file counts as lost if a failover undoes the deletion that made its piece absent. One failed read in a compaction counts as a jam. A message that is sent again after damage can get `ErrForked`. | Not tried. |
| `reporter list` leaves out a stream with the reporter's waiting reply, once it also holds a tip for a colleague only. | Fixed for texts (`TestAReportersReplyStaysListedBesideAColleaguesTip`). A file's name does not say whose it is. |
| `inbox reply` gives no warning on a sealed stream that has been cleared. | Not changed. The store keeps nothing that shows it, and the reply stays untaken. |
| A token that is made between `rotate-key` and the restart is refused. | Not changed. By reading, it names the new key, and works from the restart. |
| On PostgreSQL, `GET streams` and `GET messages` pass a closed call's deletion or ban that is still being committed. | Not tried. |
| A late ban follows a lifting, if the stream has never connected. | [Fixed](bugs/closed-call-takes-effect.md). |
| The retry of an upload that was deleted unfinished may arrive after 1,024 other files. | Not tried. It was never saved, so it would arrive only once. |
| `keys_forgotten` counts keys that are not forgotten. | Not changed. The manual gives it as an upper bound. |
| The lookup of a forgotten key gives `not_found`. | True by reading, and the manual now says so. |
| An `as_of` from before a restore is taken once its mark is too old to check. | [Fixed](bugs/skip-passes-a-new-message.md). |
