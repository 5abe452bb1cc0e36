# A stranger's text could act on a terminal

Status: fixed

**Found by** the testers of privacy and of the stores (the scripts privacy/09, stores/09 and privacy/10).

**Cause.** The bar stood before each line, and the terminal made further rows. An inbox's address was printed as it came.

**Fix.** Texts and file names are folded to the terminal's width, with a bar before each row. Through a pipe the width is that of standard error, for a pager's sake.
A source's errors are escaped whole, and so is the address in them.

**Test.** `TestNoRowOfAQuoteLacksItsBar`. The three scripts pass.

**Not built.** A fixed width would break long lines in files, and fail on narrower terminals. A terminal that is made narrower afterwards may still wrap what it has shown.

**Cost.** None.
