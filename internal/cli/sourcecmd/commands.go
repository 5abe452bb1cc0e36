// Package sourcecmd has the commands of sources.
package sourcecmd

// Commands is this role's part of a program's grammar.
type Commands struct {
	Open       openCommand       `cmd:"" help:"Send tips and read replies on a page in your browser."`
	Send       SendCommand       `cmd:"" help:"Send a message or files to an inbox, as an anonymous source."`
	Replies    repliesCommand    `cmd:"" help:"Fetch the replies to what you sent."`
	Invitation invitationCommand `cmd:"" help:"Show an invitation's reporters and fingerprint."`
	Lock       lockCommand       `cmd:"" help:"Lock a conversation with a passphrase."`
	Forget     forgetCommand     `cmd:"" help:"Erase a conversation, and all else that these commands keep."`
	Proxy      proxyCommand      `cmd:"" help:"Serve SOCKS5, so that ordinary programs can use the network."`
}
