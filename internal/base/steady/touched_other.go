//go:build !unix

package steady

import (
	"os"
)

// touchedAt returns zero, since this system gives only the times that a program can set.
func touchedAt(*os.File) int64 { return 0 }
