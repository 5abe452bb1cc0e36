# A repeated `reporter save` confirmed a file that was not on disk

Status: fixed

**Found by** a model that tested power cuts and full disks.

**How it showed.** The first run was killed before it had synced the folder. The second printed the path, the reporter deleted the tip, and a power cut took the file.

**Cause.** A file that was there already was only compared.

**Fix.** It is synced too, with the folders that lead to it. The command also fails if a file is left out while the hand-overs cannot be read.

**Cost.** A repeat takes a few syncs.

**Test.** `TestAReportersCommandsBearAFailingDisk`.
