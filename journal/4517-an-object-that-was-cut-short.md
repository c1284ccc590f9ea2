# 4517 An object that was cut short

Subject: backups. Kind: bug. State: current.

A survey compares sizes too, and reads each manifest.

**Found by** operator9-7. A segment of 0 bytes stayed confirmed, since [the survey](4500-a-lost-object-stayed-confirmed.md) compared only names.

**Fix.** Each put reports its exact size. The node keeps that for every needed segment, and a sum for each checkpoint's parts. A listing has the sizes anyway, so it costs no request.

**Test.** `backup_scripts/lost_objects.rs` also takes the last byte off each kind of object.
