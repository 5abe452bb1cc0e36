package sourcecmd

// Help is the long part of send's --help.
func (*sendCommand) Help() string {
	return `It prints "Saved" once the inbox has a text or file on its disk. The text arrives first, and then the files in order. A file must not change while it is being sent.

If it is interrupted, run the same command again, and nothing arrives twice. Once it has succeeded, or once you have read a reply, the same command counts as a new message. If it cannot tell which you mean, it sends again and warns you.

A text argument that looks like a path is refused, and so is a typed line that is long enough for the terminal to have cut it. Pipe such a text in instead.`
}

// Help is the long part of replies' --help.
func (*repliesCommand) Help() string {
	return `Each line of a reply starts with a bar. Characters that could act on your terminal are shown as escapes, such as \x1b, and a backslash is doubled.

Files are saved only with --into. Add --all for one that you were shown earlier. A saved file never replaces another, and its name ends in .part until it is whole. An interrupted download continues from where it stopped.

The newsroom sees a reply as received once it is printed, and a file once it is on your disk.`
}
