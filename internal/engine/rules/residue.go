package rules

import "math/big"

// A sum of fractions can pass maxDigits on its way, and still end short, in one order of its elements and not in
// another. From there on only its remainder by a large prime is kept. A short fraction can be found from that again,
// and a long one looks like a short one about once in 10^78.

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 521), big.NewInt(1))
	// shortBound lies above the numerator and the denominator of any total.
	shortBound = powerOfTen(maxAssertDigits + 1)
)

// addResidue returns the remainder of sum + r. r's denominator must be no multiple of the prime.
func addResidue(sum *big.Int, r *big.Rat) *big.Int {
	next := new(big.Int).ModInverse(r.Denom(), prime)
	next.Add(next.Mul(next, r.Num()), sum)
	return next.Mod(next, prime)
}

// shortFraction returns the only fraction below shortBound that has a remainder, or nil.
func shortFraction(residue *big.Int) *big.Rat {
	// This is Euclid's algorithm, in which num is always den * residue, modulo the prime.
	lastNum, num, lastDen, den := new(big.Int).Set(prime), new(big.Int).Set(residue), big.NewInt(0), big.NewInt(1)
	for quotient := new(big.Int); num.Cmp(shortBound) >= 0; {
		quotient.Quo(lastNum, num)
		lastNum, num = num, lastNum.Rem(lastNum, num)
		lastDen, den = den, lastDen.Sub(lastDen, quotient.Mul(quotient, den))
	}
	if den.CmpAbs(shortBound) >= 0 {
		return nil
	}
	return new(big.Rat).SetFrac(num, den)
}
