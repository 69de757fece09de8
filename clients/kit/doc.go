// Package kit checks that the client of any language keeps the contract of docs/reference/crossings.md.
// Its tests drive an agent, a small program that uses the client, through the steps of docs/internals/client-kit.md.
package kit
