// Package program names the running program, so that advice gives commands that its user has.
package program

// Name is set once, before a command runs. An app that uses the library leaves it as it is.
var Name = "lanternpost"

// Command quotes one of the running program's commands for a sentence.
func Command(arguments string) string { return "`" + Name + " " + arguments + "`" }
