# `locate` named another shard for a hashed key

**Fixed.** A lead from an independent, model-run test of the change feed, reproduced on ten embedded nodes.

**Cause.** `locate` hashed the text of the hashed key, which already holds its position.

**Fix.** It encodes the key as every other call does.

**Test.** `TestClusterTest#locatesHashedKeyInShardOfItsKey`.
