//go:build !linux

package node

import "rove.example/rove/internal/base/memory"

func askForHugePages(memory.Budget) {}

func residentProgram() int { return usualProgram }

func shedProgram() {}
