//go:build !unix

package inbox

func (*Inbox) limitThreads() {}
