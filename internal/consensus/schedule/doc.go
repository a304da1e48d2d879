// Package schedule advises each site which shards to run, and in what order.
//
// A shard's images are hundreds of times its predictions, so advice is sticky: a site has a [Plan], and
// [Board.Advise] changes it only where that brings a shard nearer its goal: [GoalHospitals] hospitals, and
// [GoalSites] sites from [GoalRegions] regions. [Board.Order] then puts the plan's neediest shards first.
//
// Hospitals come first, because each is a voice in the consensus, whereas the clinics share one. A hospital that can
// run every shard is given every shard. If the hospitals' capacity falls short of the goal, they are spread evenly.
//
// Everything here is a function of its arguments. Plans are advice: an upload outside one counts too,
// and a lost plan costs only the images that its site fetches anew.
package schedule

// What each shard should have, where the network allows.
const (
	GoalHospitals = 8
	GoalSites     = 10
	GoalRegions   = 3
)

// DefaultClinicShards is the capacity of a clinic that has stated none: about 300 MB of images, and half an hour
// on a small box. A hospital that has stated none runs every shard.
const DefaultClinicShards = 100

// draw is a number that looks random and is fixed for a site and a shard. It breaks ties, so that sites which see
// the same needs do not all choose alike. The steps are SplitMix64's finaliser.
func draw(site, shard uint32) uint32 {
	x := (uint64(site)<<32 | uint64(shard)) + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return uint32((x ^ x>>31) >> 32)
}
