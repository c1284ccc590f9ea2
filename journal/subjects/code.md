# The code and its documents: decisions

<!-- generated -->

- [046 Plain names](../046-plain-names.md). Use the field's own words; with a table of old and new names.
- [047 The layout](../047-the-layout.md). Divide the crates at the line between sans-IO and real I/O.
- [048 Parts that own their state](../048-parts-that-own-their-state.md). Parts own their state, and talk through an outbox.
- [049 Formats with versions that code acts on](../049-formats-with-versions.md). Every codec acts on a protocol version, and its bytes are pinned.
- [095 Imports that run one way](../095-imports-that-run-one-way.md). A lane carries its schedulers' progress, in types that lie below both; each verb has one meaning.
- [131 Documents for their readers, and a release](../131-documents-for-readers.md). A page for each reader, generated or tested wherever it repeats the code; one tree in two packages.
- [770 Every language is linted and type-checked](../770-every-language-is-linted.md). `cargo xtask lint` finds Python, JavaScript, Go and Java files by their extensions, and checks them with pinned tools.
- [860 Walls around the lanes](../860-walls-around-the-lanes.md). The lanes keep their fields private, and meet the rest of the node only in an admission, their events and a table that is lent to jobs.
- [875 The HTTP server is hyper's](../875-hyper.md). `hyper` parses requests and writes responses, inside the same bounds on connections.
- [3970 Fixes without their features](../3970-fixes-without-their-features.md). Commit f4daadf6 holds work that CI had refused. Its fixes are kept, and its features are left in the history.
