# A locked page could not forget once its disk had been out

Status: fixed

**Found by** the tester of the fixes to replies and the page, a model.

**How it showed.** With the disk back, Forget still failed, and blamed another program.

**Cause.** [The fix for ejected disks](page-forgets-nothing-after-eject.md) closed a locked page too, which cannot tell whose the file is.

**Fix.** A locked page shows nothing, so it stays as it is, and its calls say that the disk is out.

**Test.** `TestALockedPageGoesOnOnceItsDiskIsBack` failed before.

**Cost.** None.
