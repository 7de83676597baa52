package coin

// TreeDepth is the depth of the Merkle tree over a coin's spend tokens.
const TreeDepth = 5

const leafCapacity = 1 << TreeDepth

// Root is the Merkle root over the spend tokens of one coin version. It is not secret.
type Root [16]byte

// Memo is chosen by the wallet that votes for a Root. Servers only store and compare it.
type Memo [8]byte

// Tag is a Root followed by a Memo. Records, votes and tickets compare the whole
// Tag; path checks and mint signatures use the Root alone. It is not secret.
type Tag [len(Root{}) + len(Memo{})]byte

// BuildTag returns the tag of root and memo.
func BuildTag(root Root, memo Memo) (tag Tag) {
	*(*Root)(tag[:]), *(*Memo)(tag[len(root):]) = root, memo
	return tag
}

// GetRoot returns the Merkle root of t.
func (t Tag) GetRoot() Root { return Root(t[:]) }

// GetMemo returns the memo of t.
func (t Tag) GetMemo() Memo { return Memo(t[len(Root{}):]) }

// Path holds the sibling hashes from one server's leaf to the root.
type Path [TreeDepth][16]byte

// Tree is the Merkle tree of one coin version in heap order: the children of
// node i are 2i and 2i+1. A subtree without a server is all zeros.
type Tree struct {
	nodes [2 * leafCapacity][16]byte
}

// Build fills t from tokens, which are indexed by server.
func (t *Tree) Build(version Version, tokens []SpendToken) {
	for server, token := range tokens {
		t.nodes[leafCapacity+server] = HashLeaf(version, ServerIndex(server), token)
	}
	nodeCount := len(tokens)
	for first := leafCapacity / 2; first >= 1; first /= 2 {
		nodeCount = (nodeCount + 1) / 2
		for index := first; index < first+nodeCount; index++ {
			t.nodes[index] = hashVersion(labelNode, version, byte(index), &t.nodes[2*index], &t.nodes[2*index+1])
		}
	}
}

// Root returns the root of t.
func (t *Tree) Root() Root { return t.nodes[1] }

// Path returns the Merkle path of server's leaf.
func (t *Tree) Path(server ServerIndex) Path {
	var path Path
	index := leafCapacity + int(server)
	for level := range path {
		path[level] = t.nodes[index^1]
		index /= 2
	}
	return path
}

// ComputeRoot returns the root of tokens, which are indexed by server.
func ComputeRoot(version Version, tokens []SpendToken) Root {
	var tree Tree
	tree.Build(version, tokens)
	return tree.Root()
}

// HashLeaf returns the leaf of server's token. A leaf is not secret.
func HashLeaf(version Version, server ServerIndex, token SpendToken) [16]byte {
	return hashVersion(labelLeaf, version, byte(server), (*[16]byte)(&token), &[16]byte{})
}

// ComputeRoot returns the root under which token is server's leaf, given its path p.
func (p *Path) ComputeRoot(version Version, server ServerIndex, token SpendToken) Root {
	node := HashLeaf(version, server, token)
	index := leafCapacity + int(server)
	for level := range p {
		left, right := &node, &p[level]
		if index%2 == 1 {
			left, right = right, left
		}
		index /= 2
		node = hashVersion(labelNode, version, byte(index), left, right)
	}
	return node
}
