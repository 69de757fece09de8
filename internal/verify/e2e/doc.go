// Package e2e holds tests that use the rove binary as a user does, on clusters of real processes.
package e2e
