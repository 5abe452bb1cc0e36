# The work that was not released

Commit 08c8de6a is in the history, but not in the tree. It is one commit on cc7f4c5d, and CI refused it for [a test that failed by chance](bug-others-files-called-own.md#the-test-that-failed-by-chance).
Its bug fixes are brought over one at a time. Its speed work, new programs, moves and shorter manual stay out.
