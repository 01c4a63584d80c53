# Pages of the manual contradicted each other

**Found by** a model-run reading of the documents. **Fixed.** No test covers prose.

| Subject | The contradiction | What holds |
|---|---|---|
| Appends | The changelog said that overlapping appends commit in any network, and the Java page that they can time out | They commit, apart from the known issues on appends |
| Wrong clocks | The guarantees said that they affect only progress, and the README that versions can fall | Both: the guarantees now name revivals and imports as exceptions |
| Overload | The guarantees put the collapse at 20 times the capacity, and the README at 5 | 5 |
| Siblings | One page said that no two own a shard, and another that this limit gives way | It never gives way |
| Watches | The Javadoc said that no version falls, and the guarantees that one can after a fork | It can |

**Cause.** A change rewrote one page and not the other. **Cost.** None.
