# Who may seal an earlier release's database

**The problem.** The first two releases stored PostgreSQL's rows in the clear. They wrote nothing about the database into the folder, and nothing made from the key into the database.
An upgrade sealed such a store under whichever inbox opened it, so one wrong URL locked its owner out.

**What was tried.** Each patch closed one way there, and a tester, a model, found the next.

1. `init` looked at the database before it made a key. This stays, so that a new folder has no key to seal with.
2. A folder whose key was new got the file `database.sealed`, and refused every unsealed store.
3. Only a start sealed, since a running process had also done so when a database came back.
4. Each start noted its database in `database.last`, and refused an unsealed store elsewhere. That then needed the role and the URL's options too, since they choose the schema.

None could cover a URL that was wrong at the very first start, or another's dump in the inbox's own database. The inbox then has the same bytes before it as in its own upgrade.

**The choice.** Only the operator knows, so `inbox seal` names the database and asks, and both files are gone. That had been rejected because it stops an unattended upgrade.
But it stops only those from the first two releases, once, with an error that names the command, and `--yes` serves scripts. Sealing under a key that anyone can find was the other option, and is no seal.

`TestOnlySealGivesAnEarlierReleasesStoreItsKey` shows it. If the wrong inbox has sealed a store, a copy of its `store.key` in the owner's folder still opens it.
