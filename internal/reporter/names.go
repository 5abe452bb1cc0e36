package reporter

import (
	"fmt"
	"strings"

	"lanternpost/inbox"
)

var (
	adjectives = strings.Fields(`Amber Arctic Autumn Azure Breezy Bright Bronze Calm Cedar Chalk Cloudy Coastal Cobalt Copper Coral Crimson
		Crystal Dawn Desert Distant Dusk Early Eastern Emerald Forest Frosty Gentle Golden Granite Green Harbour Hazel
		Highland Indigo Island Ivory Jade Lilac Linen Lunar Maple Marble Meadow Misty Northern Ocean Olive Orange
		Pearl Polar Prairie Quiet Rainy River Saffron Sandy Silver Slate Solar Summer Sunny Velvet Violet Winter`)
	nouns = strings.Fields(`Acorn Anchor Badger Beacon Beaver Birch Bison Bridge Candle Canoe Canyon Castle Comet Compass Condor Crane
		Dolphin Eagle Falcon Feather Fern Finch Garden Gazelle Glacier Harp Heron Ibis Kestrel Kite Ladder Lagoon
		Lark Lotus Lynx Magpie Marten Mill Orchard Osprey Otter Owl Panda Pebble Pelican Penguin Pine Plover
		Puffin Raven Robin Sail Salmon Sparrow Spruce Swan Thistle Tiger Tower Tulip Valley Walnut Willow Wren`)
)

// NameOf returns what every reporter's page calls a source. It ends with the start of the stream's ID, which the commands take,
// and which is long enough that nobody can draw keys until one has another source's name.
func NameOf(id inbox.StreamID) string {
	return fmt.Sprintf("%s %s %x", adjectives[int(id[2])%len(adjectives)], nouns[int(id[3])%len(nouns)], id[:8])
}
