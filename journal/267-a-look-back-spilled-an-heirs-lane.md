# 267 A look back spilled an heir's lane

Subject: files. Kind: bug. State: current.

A lane that does not grow takes no room.

**How it showed.** One seed in 15,000. An heir's tmpfs was full, and its reserve was gone. A read looked back, the node was restarted, and its layer was lost, with the writes that it had taken.

**Cause.** A look back grows the lane to its earlier length, and room was reserved only if that was longer. But growing to the same length still allocated the rest of the last page, which at an heir may be absent. With no room for that, the lane spilled out of its files.
Room was also reserved for the length at the stable mark, where the look back goes to the last position that may be shown.

**Fix.** A lane that does not grow takes no room, and both steps use one position.

A node that cannot start for lack of room also says so in the system's words again, "No space left on device", by which the recorded check knows that refusal.

**Tests.** `an_heir_whose_last_page_is_absent_needs_no_room_to_keep_its_length`, `a_directory_with_no_room_is_refused_in_the_systems_own_words`.
