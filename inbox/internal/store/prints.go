package store

import "lanternpost/internal/message"

// PrintsOf returns the prints that a stream's texts and files have once they are saved. A file's lacks the half that covers its content.
func (store *Store) PrintsOf(id message.StreamID, asked []message.Name) []message.Print {
	seals, prints := newNames(store.SealKey), make([]message.Print, len(asked))
	for i, name := range asked {
		if name.Kind == message.ItemFile {
			start := seals.printStartOf(name.ID)
			copy(prints[i][:], start[:])
		} else {
			prints[i] = seals.textEntry(Incoming{Name: name.ID}.idIn(id), 0, oldTexts{}).Print
		}
	}
	return prints
}
