# A text in UTF-16 is shown as escapes

Status: fixed

**Found by** the tester of the reporters' desk, a model.

**How it showed.** A text that was saved as UTF-16 and piped into `send` reached the reporter as a row of `\x00`.

**Cause.** The commands took every text for UTF-8.

**Fix.** They show a text that is sound UTF-16 with a byte order mark as its characters. Its bytes travel unchanged.

**Test.** `TestATextInUTF16IsShownAsText`.

**Cost.** None.

**In the page.** The tester of the source's programs, a model, saw such a reply as garbage in Chromium. The page now decodes it in the same way (`TestAReplyInUTF16IsListedAsText`).
