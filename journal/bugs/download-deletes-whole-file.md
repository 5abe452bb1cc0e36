# A second DownloadFile deleted the only copy

Status: fixed

**Found by** the model that tested sources, with the script sources/06.

**Cause.** The second call judged by the length that it saw at its start, was told that the taken file was gone, and removed the path.

**Fix.** Calls with one path take turns under a file lock, also across processes. `Download` measures its destination again before it calls a file removed.

**Test.** `TestOverlappingDownloadsKeepTheFile`.

**Cost.** A hidden lock file lies beside the download while it runs, and stays on Windows.
