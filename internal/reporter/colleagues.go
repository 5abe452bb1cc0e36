package reporter

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// SetColleagues keeps the cards of an invitation that the reporter has checked. Replies and notes are sealed for no others.
// The cards that it drops are kept apart, so that what they have signed can still be shown.
func SetColleagues(dir string, cards seal.Cards) error {
	earlier, _ := loadCards(filepath.Join(dir, colleaguesFile)) // a check mends a damaged file
	if err := addFormer(dir, without(earlier, cards)); err != nil {
		return err
	}
	return storeCards(filepath.Join(dir, colleaguesFile), cards)
}

func addFormer(dir string, cards seal.Cards) error {
	path := filepath.Join(dir, formerFile)
	former, err := loadCards(path)
	if cards = without(cards, former); err != nil || len(cards) == 0 {
		return err
	}
	return storeCards(path, append(former, cards...))
}

func loadColleagues(dir string) (present, former seal.Cards, _ error) {
	present, err := loadCards(filepath.Join(dir, colleaguesFile))
	former, formerErr := loadCards(filepath.Join(dir, formerFile))
	return present, former, errors.Join(err, formerErr, present.Check())
}

// loadCards returns none if there is no file.
func loadCards(path string) (seal.Cards, error) {
	cards, err := load(path, func(text string) (cards seal.Cards, _ error) {
		for line := range strings.FieldsSeq(text) {
			card, err := seal.ParseCard(line)
			if err != nil {
				return nil, err
			}
			cards = append(cards, card)
		}
		return cards, nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return cards, err
}

func storeCards(path string, cards seal.Cards) error {
	var text []byte
	for _, card := range cards {
		text = fmt.Appendln(text, card)
	}
	return config.WriteAtomic(path, text, 0o600)
}

func without(cards, others seal.Cards) seal.Cards {
	return slices.DeleteFunc(slices.Clone(cards), func(card seal.Card) bool { return slices.Contains(others, card) })
}
