# A retention of "6 m" with a no-break space meant six minutes

Status: fixed

**Found by** a tester of files as people save them, a model. A saved message was deleted unread after 70 s.

**Cause.** The check against "minutes or months" knew only ASCII spaces, and the parser drops every kind, anywhere.

**Fix.** The check reads the text as the parser does. It also refuses `"6ms"`, which could be a plural.

**Test.** `TestSettingsThatCouldMeanTheOppositeAreRefused`. **Cost.** None.
