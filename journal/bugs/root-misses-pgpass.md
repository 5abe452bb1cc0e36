# Root's commands missed the inbox's `.pgpass`

Status: fixed

The tester of the libraries' contracts, a model, found it. The inbox ran with its password in `~/.pgpass`, and root's `inbox import` failed to log in.

**Cause.** The command went on as the inbox's user with root's `HOME`, where it could read nothing.

**Fix.** It takes the home of that user's account, unless `HOME` names a folder of that user already. A user ID without an account has no home to look up, so `HOME` or `PGPASSFILE` must be given, as it is for the inbox itself. The tester's script has such an ID, and passes only once it is given an account.

Reading root's own `.pgpass` first was rejected. The inbox's user writes the URL, and could have root's passwords sent to a server of its choice.

**Test.** `TestRootsCommandsTakeTheHomeOfTheInboxsUser`.

**Cost.** None.
