//go:build !linux && !darwin

package delivery

import "errors"

func freeBytes(string) (int64, error) { return 0, errors.ErrUnsupported }
