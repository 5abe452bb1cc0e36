# A write replaced a symbolic link

Status: fixed

**Found by** the testers of public bug reports and of the sources (the scripts reports/10 and sources/17).

**Cause.** Files are replaced by a rename, which replaces a link itself.

**Fix.** `config.Target` follows links, also to a file that is yet to be made, and every replacing write, lock and erasure uses it. A link into a missing folder is refused, since its volume may not be mounted.
Writes of a new file refuse a link. `rotate-key` makes the next key beside the target, so that it never lies outside the volume.

**Test.** `TestAWriteThroughALinkGoesToItsTarget`, which fails on fde07fa. Both scripts pass.

**Wrong guess.** The refusal first wrapped "no such file", which callers take for a first run.

**Cost.** None.
