package main

// Judges the versions of the map that `status` has shown.
//
// A version is a time of day, so the two sides of a fork never show the same one. What gives a fork away is a
// later version that lacks an earlier one's change. The check gives every change of the repair rate a value
// of its own, and uses that as a mark on the map.

import (
	"cmp"
	"fmt"
	"slices"
)

// A Sighting is one version of the map, as `status` showed it.
type Sighting struct {
	Span
	Cluster    string
	Version    uint64
	RepairRate uint64
}

// A RateChange is a run of `stripewell set repair-rate` that succeeded.
type RateChange struct {
	Span
	Rate uint64
}

func (r *Record) judgeSightings() (breaches []Breach) {
	changes := map[uint64]RateChange{}
	for _, it := range r.RateChanges {
		changes[it.Rate] = it
	}
	sightings := slices.Clone(r.Sightings)
	slices.SortStableFunc(sightings, func(a, b Sighting) int { return cmp.Compare(a.Version, b.Version) })
	var newest Sighting // Of the earlier versions, the one whose rate was asked for last.
	for _, it := range sightings {
		switch change, isConfirmed := changes[it.RepairRate]; {
		case it.Cluster != sightings[0].Cluster:
			breaches = append(breaches, Breach{"P64", "a second cluster was formed", fmt.Sprintf("%+v and %+v", sightings[0], it), it.End, -1})
		case isConfirmed && change.End < changes[newest.RepairRate].Start:
			breaches = append(breaches, Breach{"P59", "a later version lacked an earlier one's change", fmt.Sprintf("%+v and %+v", newest, it), it.End, -1})
		case isConfirmed && change.Start > changes[newest.RepairRate].Start:
			newest = it
		}
	}
	return breaches
}
