package sim

import (
	"testing"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/env"
)

func TestRandomFaultsWithAdoptions(t *testing.T) {
	eachSeed(t, max(1, *seeds/6), func(seed uint64) error { return runRules(amendedRules(), seed, seedLog()) })
}

func TestRandomFaultsWithAdoptionsByCrowdedKeys(t *testing.T) {
	eachSeed(t, max(1, *seeds/20), func(seed uint64) error {
		return playCrowds(amendedRules(), Options{Seed: seed, Sizes: env.Sizes{Encoding: monitor.Pieces + monitor.Encoding(seed%2)}})
	})
}
