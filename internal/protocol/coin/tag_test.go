package coin

import "testing"

func TestEveryPathProducesTheTag(t *testing.T) {
	for serverCount := 1; serverCount <= MaxServers; serverCount++ {
		tokens := newTestSeed().DeriveTokens(testVersion, serverCount)
		var tree Tree
		tree.Build(testVersion, tokens)
		for server := range ServerIndex(serverCount) {
			if path := tree.Path(server); path.ComputeRoot(testVersion, server, tokens[server]) != tree.Root() {
				t.Errorf("the path of server %d of %d does not produce the tag", server, serverCount)
			}
		}
	}
}

func TestPathIsBoundToVersionServerAndToken(t *testing.T) {
	tokens := newTestSeed().DeriveTokens(testVersion, MaxServers)
	var tree Tree
	tree.Build(testVersion, tokens)
	const server = 6
	path := tree.Path(server)
	for name, root := range map[string]Root{
		"other generation": path.ComputeRoot(testVersion.Next(), server, tokens[server]),
		"other coin":       path.ComputeRoot(Version{Coin: 1, Generation: testVersion.Generation}, server, tokens[server]),
		"sibling's index":  path.ComputeRoot(testVersion, server+1, tokens[server]),
		"sibling's token":  path.ComputeRoot(testVersion, server, tokens[server+1]),
		"leaf as token":    path.ComputeRoot(testVersion, server, HashLeaf(testVersion, server, tokens[server])),
	} {
		if root == tree.Root() {
			t.Errorf("%s produces the tag", name)
		}
	}
	for level := range path {
		changed := path
		changed[level][15] ^= 1
		if changed.ComputeRoot(testVersion, server, tokens[server]) == tree.Root() {
			t.Errorf("a path with level %d changed produces the tag", level)
		}
	}
}

func BenchmarkComputeRoot(b *testing.B) {
	tokens := newTestSeed().DeriveTokens(testVersion, MaxServers)
	for b.Loop() {
		ComputeRoot(testVersion, tokens)
	}
}
