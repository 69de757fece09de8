// Package browsertest tests the page in Chromium. It is a module of its own, which keeps
// the browser's driver out of rove's dependencies.
package browsertest
