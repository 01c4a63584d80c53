# Message classes

## Problem

Protobuf took 13 to 15% of a node's CPU under C1, and 11% under warm C2. Less than half of that was
parsing and encoding. The lite runtime interprets a schema, through `Unsafe`, for every `build`,
`toBuilder` and `equals` too, and all types share that code, so no compiler specializes it. Locks,
votes and registers are messages, so a booking builds and copies hundreds of them at each owner.

## Options

Builds ran as different nodes of one network, as [node-cpu.md](node-cpu.md#method)
describes. Figures are the event loop's CPU against that of a lite node in the same run.

| Option | C1 | C2 | RSS, MiB |
|---|---|---|---|
| The full runtime with protoc's generated codecs | -2% | -5% | +3 to +6 |
| An own generator, commit 697d13ec | -12% | -11% | -4 to -7 |
| Overrides in the lite classes, through protoc's insertion points | Not built: the flag that makes a message immutable is private to the runtime, so `build` would stay slow | | |
| Wire or QuickBuffers | Not built: each has another API, in over 200 files | | |

The full runtime's builders hold every field twice and copy it in `build`, which presumably spends
what its codecs gain.

## The generator

It read protoc's descriptors and wrote plain classes with the methods that the project uses. The
library's coded streams still read and wrote every value. A builder edited its message in place until
`build`, and copied it at the next edit. The generated source fell from 80,000 to 19,000 lines.

A test compared its classes with protoc's on random bytes and builder calls. It found one difference
in the generator, which left default values out of map entries. It also found two between the lite
runtime's own decoders: that of a `ByteString` misreads an empty packed field, and accepts an overlong
varint that the decoder of an array rejects. No encoder writes either.

## Choice

**The lite runtime stays.** The generator was removed again, because codecs come from
maintained libraries in this project: it was 800 lines of own code between untrusted bytes, the stored
formats and every state machine. That costs about a tenth of a node's CPU.
