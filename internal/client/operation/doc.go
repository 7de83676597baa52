// Package operation decides what a wallet has paid and reported.
package operation
