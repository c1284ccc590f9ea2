# Stored formats and upgrades: decisions

<!-- generated -->

- [740 The upgrade from the first release](../740-the-upgrade-from-the-first-release.md). The protocol breaks once, and each process converts the map that release 0.1.0 stored as it reads it, so the upgrade is to stop everything and start the new build on the same directories.
- [741 Everything stored has a version](../741-everything-stored-has-a-version.md). Bytes whose checksum is right and which cannot be read are another build's, so a process says that and stops before it changes anything.
- [890 The versions of RDB](../890-the-versions-of-rdb.md). Read every version of RDB that is current, and refuse an unknown type by its name rather than a file by its number.
- [2060 Old maps are converted as they open](../2060-old-maps-are-converted-as-they-open.md). Processes speak only versions 3 and 4, and a map, change or vote that was stored at version 1 or 2 becomes one of version 3 as it is read.
