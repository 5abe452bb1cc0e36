package conversation

import "errors"

// Without returns an error that matches all that err does, except hidden.
func Without(err, hidden error) error {
	if !errors.Is(err, hidden) {
		return err
	}
	return maskedError{err, hidden}
}

type maskedError struct {
	error
	hidden error
}

func (e maskedError) Is(target error) bool { return target != e.hidden && errors.Is(e.error, target) }
func (e maskedError) As(target any) bool   { return errors.As(e.error, target) }
