//go:build !linux

package fault

import "fmt"

// Volume is a scratch disk, which only Linux has. Here NewVolume always fails.
type Volume struct{}

// NewVolume returns ErrUnsupported.
func NewVolume(string) (*Volume, error) {
	return nil, fmt.Errorf("%w: scratch disks need Linux", ErrUnsupported)
}

// Freeze returns ErrUnsupported.
func (*Volume) Freeze() error { return ErrUnsupported }

// Thaw returns ErrUnsupported.
func (*Volume) Thaw() error { return ErrUnsupported }

// Throttle returns ErrUnsupported.
func (*Volume) Throttle(int, int) error { return ErrUnsupported }

// Fill returns ErrUnsupported.
func (*Volume) Fill() error { return ErrUnsupported }

// Free returns ErrUnsupported.
func (*Volume) Free() error { return ErrUnsupported }

// CutPower returns ErrUnsupported.
func (*Volume) CutPower() error { return ErrUnsupported }

// PowerOn returns ErrUnsupported.
func (*Volume) PowerOn() error { return ErrUnsupported }

// Close returns ErrUnsupported.
func (*Volume) Close() error { return ErrUnsupported }
