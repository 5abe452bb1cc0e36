# A refused `restore` made an earlier release's old copy serve

Status: fixed

**Found by** a model that tested restores under power cuts.

**How it showed.** An unpacked store of the sixth release was held as a copy, but not if `restore` had first been tried on it and refused.

**Cause.** The refusal opened the store, which wrote files whose times looked like an original's.

**Fix.** Whatever opens a stopped store first notes whether it is a copy.

**Cost.** None.

**Tests.** `TestARefusedRestoreHidesNoEarlierReleasesCopy`.
