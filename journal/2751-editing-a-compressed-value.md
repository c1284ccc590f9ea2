# 2751 Editing a compressed value

Subject: speed. State: current.

A write to one field edits the compressed bytes of its hash, and no value is kept expanded.
