//go:build !linux

package node

func askForHugePages() {}
