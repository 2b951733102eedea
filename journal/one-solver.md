# One solver for all sizes

See [the methods](../docs/methods.md).
