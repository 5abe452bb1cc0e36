// Package program names the running program, for advice that tells a person what to run.
package program

// Name is set once, before any command runs.
var Name = "lanternpost"

// Command quotes a command line of this program.
func Command(arguments string) string { return "`" + Name + " " + arguments + "`" }
