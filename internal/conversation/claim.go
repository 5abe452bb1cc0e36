package conversation

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/base/config"
)

// Claim is one command's hold on a reply's number. Storing it takes several syncs, and a kill during those would waste
// the number. So a token says that the reply has not been shown, until the very instant at which it is.
type Claim struct {
	entry    Numbered
	token    config.Token
	hasToken bool
}

// claimsOn returns one entry for each command that may have shown a reply under a number.
func (c *Conversation) claimsOn(number uint64) []Numbered {
	return slices.DeleteFunc(slices.Clone(c.claims.known), func(claim Numbered) bool { return claim.Number != number })
}

func (f *File) tokenOf(claim Numbered, index int) config.Token {
	return config.TokenOf(f.path, f.digest(fmt.Sprint("\x13", claim, index)))
}

// Claim follows a Reading's Take, within the same change of the file.
func (f *File) Claim(number uint64) Claim {
	all := f.claimsOn(number)
	if len(all) == 0 { // another command has shown the reply
		return Claim{}
	} else if len(all) == 1 {
		config.DropTokens(f.path)
	}
	token := f.tokenOf(all[0], len(all)-1)
	return Claim{all[0], token, token.Put()}
}

// Use must be the last step before a reply is shown. It reports whether the number is still that reply's.
func (f *File) Use(claim Claim) (holds bool, _ error) {
	if !claim.hasToken || claim.token.Take() {
		return true, nil
	}
	err := f.Update(func(c *Conversation) { // which waits for whoever has taken the token
		word := Numbered{wordOf(claim.entry.Print), claim.entry.Number}
		holds = slices.Contains(c.claims.known, claim.entry) || slices.Contains(c.replies.known, claim.entry) || slices.Contains(c.replies.known, word)
	})
	return holds, err
}

// Release follows Use, if the reply could not be shown. Where the file cannot be written, as on a full disk, the token says so again.
func (f *File) Release(claim Claim) {
	err := f.Update(func(c *Conversation) { c.GiveBack(claim.entry.Number) })
	if err != nil && claim.hasToken && !errors.Is(err, config.ErrTookEffect) && !errors.Is(err, ErrGone) {
		claim.token.Put() // or else it stays claimed, as after a kill
	}
}

// FreeSkipped is given the numbers that some new replies would get. If they skip the last that is claimed, it frees that unless a command has used it.
func (f *File) FreeSkipped(numbers []uint64) error {
	last := f.claims.last
	if i := slices.IndexFunc(numbers, func(n uint64) bool { return n >= last }); i < 0 || numbers[i] == last || len(f.claimsOn(last)) == 0 {
		return nil
	}
	return f.Update(func(c *Conversation) {
		all := c.claimsOn(last)
		for index, claim := range all {
			if !f.tokenOf(claim, index).Take() {
				return
			}
		}
		for range all {
			c.GiveBack(last)
		}
	})
}
