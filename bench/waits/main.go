// Command waits measures, in virtual time, the waits that users notice beside a warm message's.
package main

import (
	"runtime"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Cold   cold   `cmd:"" help:"Phones open the app and send one message."`
		Faults faults `cmd:"" help:"A relay or an inbox fails under senders and idle recipients."`
	}
	runtime.GOMAXPROCS(1)
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
